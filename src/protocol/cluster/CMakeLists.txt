add_module(cluster DEPENDS node)
set_property(SOURCE release.cc PROPERTY COMPILE_DEFINITIONS
             MOESERVE_VERSION="${PROJECT_VERSION}")
