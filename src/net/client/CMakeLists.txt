find_package(Boost 1.81 REQUIRED COMPONENTS url)
add_module(client DEPENDS json rpc Boost::url OpenSSL::SSL)
