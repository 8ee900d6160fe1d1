add_module(scenarios DEPENDS bench expert_client model_generator supervisor)
