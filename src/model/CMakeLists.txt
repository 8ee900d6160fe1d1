add_module(model DEPENDS base Boost::json PkgConfig::xxhash)
