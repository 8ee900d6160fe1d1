add_module(controller
           PARTS workers
           DEPENDS autoscaling client ledger placement relay supervisor Boost::json
           TEST_DEPENDS admin cluster_testing)
