add_module(session_client DEPENDS cluster session_rpc
           TEST_DEPENDS grammar_testing)
