add_module(controller DEPENDS client ledger placement Boost::json
           TEST_DEPENDS admin cluster_testing)
