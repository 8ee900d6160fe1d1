add_module(reference DEPENDS model TEST_DEPENDS model_testing)
