add_module(orchestrator
           DEPENDS cluster expert_client model session_rpc text
           TEST_DEPENDS model_testing reference)
