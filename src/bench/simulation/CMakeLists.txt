add_module(simulation
           DEPENDS bench controller expert_host model_generator orchestrator
                   session_client
           TEST_DEPENDS CLI11::CLI11
           TEST_SHARDS 16)
