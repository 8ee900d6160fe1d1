add_module(rpc DEPENDS base Boost::headers PkgConfig::xxhash
           protobuf::libprotobuf)
