add_module(quota DEPENDS cluster)
