add_module(postgres DEPENDS rpc PkgConfig::libpq)
