add_module(bench DEPENDS reference rpc text Boost::json OpenSSL::SSL
           TEST_DEPENDS base_testing model_testing)
