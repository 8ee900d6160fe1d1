add_module(text DEPENDS model protobuf::libprotobuf)
