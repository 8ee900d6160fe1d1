add_module(client DEPENDS json rpc)
