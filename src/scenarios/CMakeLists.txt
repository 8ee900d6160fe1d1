add_module(scenarios DEPENDS bench model_generator supervisor)
