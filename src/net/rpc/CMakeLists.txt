add_module(rpc DEPENDS base Boost::headers PkgConfig::xxhash
           OpenSSL::SSL protobuf::libprotobuf)
