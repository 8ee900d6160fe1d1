add_module(expert_rpc DEPENDS cluster)
