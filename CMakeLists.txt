cmake_minimum_required(VERSION 3.25)
project(moeserve VERSION 0.9.0 LANGUAGES C CXX)

option(MOESERVE_BUILD_TESTS "Build tests and microbenchmarks" ON)
option(MOESERVE_BUILD_FUZZERS "Build libFuzzer targets; requires clang" OFF)
set(MOESERVE_SANITIZER "" CACHE STRING "Value of -fsanitize=, such as thread")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

# A contracted multiply-add would make tokens depend on the instruction set.
add_compile_options(-ffp-contract=off -Wall -Wextra -Werror
                    -Wno-missing-field-initializers -Wno-sign-compare)
if(MOESERVE_SANITIZER)
  add_compile_options(-fsanitize=${MOESERVE_SANITIZER}
                      -fno-sanitize-recover=all -fno-omit-frame-pointer
                      -Wno-error)
  add_link_options(-fsanitize=${MOESERVE_SANITIZER})
endif()

include(cmake/Dependencies.cmake)
include(cmake/Modules.cmake)
enable_testing()

file(GLOB_RECURSE module_lists CONFIGURE_DEPENDS src/CMakeLists.txt)
foreach(module_list ${module_lists})
  get_filename_component(module_directory ${module_list} DIRECTORY)
  add_subdirectory(${module_directory})
endforeach()

get_property(modules GLOBAL PROPERTY MOESERVE_MODULES)
target_link_libraries(moeserve PRIVATE ${modules})

# Highway includes each kernel's file once per instruction set.
set_target_properties(kernels PROPERTIES UNITY_BUILD OFF)
if(MOESERVE_SANITIZER)
  include(cmake/Sanitizers.cmake)
endif()

include(cmake/Packaging.cmake)
