add_module(model_generator DEPENDS model text
           TEST_DEPENDS inspection model_testing)
