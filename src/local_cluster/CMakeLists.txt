add_module(local_cluster DEPENDS api bench ledger model_generator supervisor)

# Embeds the script as a string literal.
set(script_file ${PROJECT_SOURCE_DIR}/deploy/generator/prepare_patroni.sh)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${script_file})
file(READ ${script_file} script)
file(CONFIGURE
     OUTPUT ${PROJECT_BINARY_DIR}/generated/local_cluster/prepare_patroni.inc
     CONTENT "R\"sh(@script@)sh\"\n" @ONLY)
