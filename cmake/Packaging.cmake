# The .deb depends on Debian's libraries. The .tar.gz carries every library
# except glibc in lib/moeserve, as the component `libraries`.
install(TARGETS moeserve RUNTIME_DEPENDENCY_SET libraries
        DESTINATION bin COMPONENT program)
install(RUNTIME_DEPENDENCY_SET libraries
        DESTINATION lib/moeserve COMPONENT libraries
        PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|dl|m|pthread|resolv|rt)\\.so")
install(SCRIPT cmake/InstallLibraryLicenses.cmake COMPONENT libraries)
install(FILES CHANGELOG.md README.md DESTINATION share/doc/moeserve
        COMPONENT program)
install(DIRECTORY deploy docs examples journal tools
        DESTINATION share/doc/moeserve
        USE_SOURCE_PERMISSIONS COMPONENT program PATTERN __pycache__ EXCLUDE)
# docs/monitoring.md links to these definitions of the admin API's bodies.
install(FILES src/protocol/cluster/cluster.proto
              src/protocol/cluster/status.proto
              src/protocol/cluster/summary.proto
        DESTINATION share/doc/moeserve/src/protocol/cluster COMPONENT program)

# Unlike DT_RUNPATH, DT_RPATH also applies to the libraries' own dependencies.
set_target_properties(moeserve PROPERTIES
                      INSTALL_RPATH "$ORIGIN/../lib/moeserve")
target_link_options(moeserve PRIVATE LINKER:--disable-new-dtags)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/dist)
set(CPACK_PACKAGE_FILE_NAME moeserve-${PROJECT_VERSION}-linux-x86_64)
set(CPACK_PACKAGE_CONTACT "moeserve developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY
    "Serverless mixture-of-experts inference service")
set(CPACK_PACKAGE_DESCRIPTION
    "Serves one model to many tenants through an OpenAI-compatible API.")
set(CPACK_PROJECT_CONFIG_FILE ${PROJECT_SOURCE_DIR}/cmake/PackageContents.cmake)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS postgresql-15)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "patroni, etcd-server, python3-etcd")
include(CPack)
