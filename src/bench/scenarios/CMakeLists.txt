add_module(scenarios DEPENDS bench expert_client model_generator supervisor
           TEST_DEPENDS expert_host_testing)
