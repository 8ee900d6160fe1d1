# The command files register themselves, so they are linked as objects.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(moeserve ${sources})
target_link_libraries(moeserve PRIVATE CLI11::CLI11)
