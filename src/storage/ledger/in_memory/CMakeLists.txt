add_module(in_memory_ledger DEPENDS ledger TEST_DEPENDS ledger_testing
           TEST_SHARDS 2)
