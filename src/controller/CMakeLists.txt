add_module(controller DEPENDS autoscaling client ledger placement Boost::json
           TEST_DEPENDS admin cluster_testing)
