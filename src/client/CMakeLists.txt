add_module(client DEPENDS json rpc OpenSSL::SSL)
