add_module(expert_client DEPENDS expert_rpc
           TEST_DEPENDS cluster_testing expert_host_testing)
