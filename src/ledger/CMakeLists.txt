add_module(ledger DEPENDS node PkgConfig::libpq TEST_DEPENDS base_testing)
