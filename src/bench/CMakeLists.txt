add_module(bench DEPENDS client reference text
           TEST_DEPENDS base_testing model_testing)
