add_module(supervisor DEPENDS ledger TEST_DEPENDS base_testing)
