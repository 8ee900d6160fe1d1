add_module(controller DEPENDS admin ledger placement Boost::json
           TEST_DEPENDS cluster_testing)
