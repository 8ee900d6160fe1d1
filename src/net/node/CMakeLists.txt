add_module(node DEPENDS rpc civetweb::civetweb PkgConfig::prometheus)
