add_module(scenarios DEPENDS bench supervisor)
