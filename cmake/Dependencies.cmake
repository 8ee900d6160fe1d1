find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(CLI11 REQUIRED)
find_package(hwy REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tomlplusplus REQUIRED) # Used header-only.
pkg_check_modules(libpq REQUIRED IMPORTED_TARGET libpq)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core
                  prometheus-cpp-pull)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

if(MOESERVE_BUILD_TESTS)
  find_package(benchmark REQUIRED)
  find_package(GTest REQUIRED)
endif()
