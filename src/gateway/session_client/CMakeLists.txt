add_module(session_client DEPENDS cluster session_rpc)
