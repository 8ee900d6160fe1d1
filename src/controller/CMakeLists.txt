add_module(controller DEPENDS ledger placement Boost::json
           TEST_DEPENDS cluster_testing)
