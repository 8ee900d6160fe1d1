add_module(bench DEPENDS client reference text OpenSSL::SSL
           TEST_DEPENDS base_testing model_testing)
