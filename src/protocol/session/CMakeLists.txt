add_module(session_rpc DEPENDS grammar rpc)
