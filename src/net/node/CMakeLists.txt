add_module(node DEPENDS http rpc PkgConfig::prometheus)
