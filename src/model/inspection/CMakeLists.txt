add_module(inspection
  DEPENDS bench reference
  TEST_DEPENDS reference_testing text_testing)
