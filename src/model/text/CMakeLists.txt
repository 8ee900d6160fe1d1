add_module(text DEPENDS grammar model protobuf::libprotobuf)
