add_module(kernels DEPENDS base hwy::hwy)
target_compile_definitions(kernels PRIVATE HWY_WANT_AVX3_DL
                           HWY_DISABLED_TARGETS=HWY_SSSE3)
