# The command files register themselves, so they are linked as objects.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
file(GLOB module_lists ${PROJECT_SOURCE_DIR}/src/*/CMakeLists.txt)
list(TRANSFORM module_lists REPLACE "^.*/([^/]+)/CMakeLists.txt$" "\\1"
     OUTPUT_VARIABLE modules)
list(REMOVE_ITEM modules cli)

add_executable(moeserve ${sources})
target_compile_definitions(moeserve PRIVATE
                           MOESERVE_VERSION="${PROJECT_VERSION}")
target_link_libraries(moeserve PRIVATE ${modules} CLI11::CLI11)
