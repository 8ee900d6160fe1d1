add_custom_target(generated_headers)

# Defines the library `name` from the files of the current source directory
# and of its subdirectories PARTS.
#
#   *.proto          compiled into the library
#   *_test.cc        linked into the test program `<name>_test`
#   *_testing.cc     test support, as the library `<name>_testing`
#   *_benchmark.cc   one Google Benchmark program each
#   *_fuzz.cc        one libFuzzer program each
#   other *.cc       compiled into the library
#
# TEST_SHARDS divides a slow test program among that many CTest processes.
function(add_module name)
  cmake_parse_arguments(ARG "" "TEST_SHARDS" "PARTS;DEPENDS;TEST_DEPENDS" ${ARGN})
  list(TRANSFORM ARG_PARTS APPEND /*.cc)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${ARG_PARTS})
  foreach(kind test testing benchmark fuzz)
    set(${kind}_sources ${sources})
    list(FILTER ${kind}_sources INCLUDE REGEX "_${kind}\\.cc$")
    list(FILTER sources EXCLUDE REGEX "_${kind}\\.cc$")
  endforeach()

  set_property(SOURCE ${fuzz_sources} PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)

  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  file(RELATIVE_PATH directory ${PROJECT_SOURCE_DIR}/src
       ${CMAKE_CURRENT_SOURCE_DIR})
  file(GLOB protos CONFIGURE_DEPENDS *.proto)
  foreach(proto ${protos})
    get_filename_component(stem ${proto} NAME_WE)
    set(output ${generated_directory}/${directory}/${stem}.pb)
    add_custom_command(
      OUTPUT ${output}.cc ${output}.h
      COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src
              --cpp_out=${generated_directory} ${proto}
      DEPENDS ${proto})
    list(APPEND sources ${output}.cc)
    add_custom_target(${name}_${stem}_proto DEPENDS ${output}.h)
    add_dependencies(generated_headers ${name}_${stem}_proto)
    set_property(SOURCE ${output}.cc PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
  endforeach()

  add_library(${name} STATIC ${sources})
  set_property(GLOBAL APPEND PROPERTY MOESERVE_MODULES ${name})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(${name} PUBLIC ${ARG_DEPENDS})

  if(fuzz_sources AND MOESERVE_BUILD_FUZZERS)
    target_compile_options(${name} PRIVATE -fsanitize=fuzzer-no-link)
    foreach(source ${fuzz_sources})
      get_filename_component(program ${source} NAME_WE)
      add_executable(${program} ${source})
      target_compile_options(${program} PRIVATE -fsanitize=fuzzer)
      target_link_options(${program} PRIVATE -fsanitize=fuzzer)
      target_link_libraries(${program} PRIVATE ${name})
    endforeach()
  elseif(fuzz_sources AND MOESERVE_BUILD_TESTS)
    # Compiled without libFuzzer, so that every build covers them.
    add_library(${name}_fuzz_objects OBJECT ${fuzz_sources})
    target_link_libraries(${name}_fuzz_objects PRIVATE ${name})
  endif()

  if(NOT MOESERVE_BUILD_TESTS)
    return()
  endif()
  set(test_libraries ${name} ${ARG_TEST_DEPENDS})
  if(testing_sources)
    add_library(${name}_testing STATIC ${testing_sources})
    target_link_libraries(${name}_testing PUBLIC ${test_libraries} GTest::gmock)
    list(APPEND test_libraries ${name}_testing)
  endif()
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE ${test_libraries}
                          GTest::gmock_main)
    if(ARG_TEST_SHARDS)
      math(EXPR last_index "${ARG_TEST_SHARDS} - 1")
      foreach(index RANGE ${last_index})
        add_test(NAME ${name}_test_${index} COMMAND ${name}_test)
        set_property(TEST ${name}_test_${index} PROPERTY ENVIRONMENT
                     GTEST_TOTAL_SHARDS=${ARG_TEST_SHARDS}
                     GTEST_SHARD_INDEX=${index})
        # The sharded tests are the longest, so they start first.
        set_property(TEST ${name}_test_${index} PROPERTY COST ${ARG_TEST_SHARDS})
      endforeach()
    else()
      add_test(NAME ${name}_test COMMAND ${name}_test)
    endif()
  endif()
  foreach(source ${benchmark_sources})
    get_filename_component(program ${source} NAME_WE)
    add_executable(${program} ${source})
    target_link_libraries(${program} PRIVATE ${test_libraries}
                          benchmark::benchmark_main)
  endforeach()
endfunction()
