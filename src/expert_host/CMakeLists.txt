add_module(expert_host DEPENDS expert_rpc kernels model
           TEST_DEPENDS cluster_testing kernels_testing model_testing)
