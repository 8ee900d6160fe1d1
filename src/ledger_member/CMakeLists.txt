find_package(Boost 1.81 REQUIRED COMPONENTS url)
# Nothing in rules/ performs I/O.
add_module(ledger_member PARTS backup io rules
  DEPENDS http json supervisor Boost::url OpenSSL::SSL PkgConfig::libpq
  TEST_DEPENDS base_testing)
