add_module(controller DEPENDS ledger placement Boost::json
           TEST_DEPENDS admin cluster_testing)
