add_module(model DEPENDS json kernels PkgConfig::xxhash
           TEST_DEPENDS base_testing kernels_testing model_generator)
