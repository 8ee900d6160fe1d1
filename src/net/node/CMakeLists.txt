add_module(node DEPENDS rpc PkgConfig::prometheus)
