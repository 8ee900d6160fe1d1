add_module(placement DEPENDS cluster)
