# Sanitizer builds use clang. See journal/design/build-time.md.

# Selects the portable kernels that g++ builds. Highway's emulated vectors, the
# default with clang, are not shipped and are far slower to compile and to run.
target_compile_definitions(kernels PRIVATE HWY_BROKEN_EMU128=1)

if(NOT MOESERVE_SANITIZER MATCHES address)
  return()
endif()

# Instrumented code compiles 2 to 3 times faster without optimization. That
# suits flag parsing and the tests' own code, which take little time to run.
target_compile_options(moeserve PRIVATE -O0)
foreach(module_list ${module_lists})
  cmake_path(GET module_list PARENT_PATH module_directory)
  get_directory_property(targets DIRECTORY ${module_directory}
                         BUILDSYSTEM_TARGETS)
  list(FILTER targets INCLUDE REGEX "_(test|benchmark)$")
  list(REMOVE_ITEM targets kernels_test)
  foreach(target ${targets})
    target_compile_options(${target} PRIVATE -O0)
  endforeach()
endforeach()

# With UBSan, one unrolled kernel takes over 10 minutes to compile. The kernels
# keep their bounds checks; in the longest functions, those are calls.
target_compile_options(
  kernels PRIVATE -fno-sanitize=undefined -fno-sanitize-address-use-after-scope
  "SHELL:-mllvm -asan-instrumentation-with-call-threshold=400")
