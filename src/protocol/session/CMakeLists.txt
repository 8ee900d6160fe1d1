add_module(session_rpc DEPENDS rpc)
