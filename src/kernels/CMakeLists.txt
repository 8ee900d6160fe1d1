add_module(kernels DEPENDS base hwy::hwy)
