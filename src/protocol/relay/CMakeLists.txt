add_module(relay DEPENDS rpc)
