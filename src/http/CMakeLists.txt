add_module(http DEPENDS rpc OpenSSL::SSL TEST_DEPENDS base_testing)
