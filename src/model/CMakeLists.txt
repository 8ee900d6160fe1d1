add_module(model DEPENDS base kernels Boost::json PkgConfig::xxhash
           TEST_DEPENDS base_testing model_generator)
