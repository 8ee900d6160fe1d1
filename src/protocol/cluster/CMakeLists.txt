add_module(cluster DEPENDS node)
