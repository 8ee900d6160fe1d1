add_module(supervisor DEPENDS base Boost::json TEST_DEPENDS base_testing)
