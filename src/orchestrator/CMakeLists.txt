add_module(orchestrator
           PARTS admission execution kv pair relay scheduling transfer
           DEPENDS cluster expert_client model relay session_rpc text
           TEST_DEPENDS grammar_testing model_testing reference)
