add_module(model
  DEPENDS base kernels text Boost::json PkgConfig::xxhash
  TEST_DEPENDS base_testing)
