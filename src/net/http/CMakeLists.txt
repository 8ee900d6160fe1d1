find_package(Boost 1.81 REQUIRED COMPONENTS url)
add_module(http DEPENDS rpc Boost::url OpenSSL::SSL TEST_DEPENDS base_testing)
