add_module(grammar DEPENDS json protobuf::libprotobuf)
