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
pkg_check_modules(oniguruma REQUIRED IMPORTED_TARGET oniguruma)
# Debian's Oniguruma exports another regcomp(), so glibc must be searched first.
set_property(TARGET PkgConfig::oniguruma PROPERTY INTERFACE_LINK_LIBRARIES
             -l:libc.so.6 ${oniguruma_LINK_LIBRARIES})
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(utf8proc REQUIRED IMPORTED_TARGET libutf8proc)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

if(MOESERVE_BUILD_TESTS)
  find_package(benchmark REQUIRED)
  find_package(GTest REQUIRED)
endif()
