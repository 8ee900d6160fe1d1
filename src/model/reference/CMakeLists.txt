add_module(reference DEPENDS api model TEST_DEPENDS model_testing text_testing)
