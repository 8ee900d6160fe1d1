add_module(orchestrator
           PARTS admission execution kv scheduling
           DEPENDS cluster expert_client model session_rpc text
           TEST_DEPENDS model_testing reference)
