add_module(text DEPENDS grammar model protobuf::libprotobuf
           PkgConfig::oniguruma PkgConfig::utf8proc)
