add_module(text DEPENDS base protobuf::libprotobuf)
