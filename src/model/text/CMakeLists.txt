add_module(text DEPENDS grammar model protobuf::libprotobuf
           PkgConfig::pcre2 PkgConfig::utf8proc)
