add_module(placement DEPENDS cluster expert_rpc)
