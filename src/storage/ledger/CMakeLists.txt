add_module(ledger DEPENDS model node postgres absl::time Boost::json
           TEST_DEPENDS base_testing supervisor
           TEST_SHARDS 4)

# Embeds the files of each directory, in the order of their names, as string
# literals.
foreach(directory functions migrations)
  file(GLOB sql_files CONFIGURE_DEPENDS ${directory}/*.sql)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${sql_files})
  set(literals "")
  foreach(sql_file ${sql_files})
    file(READ ${sql_file} sql)
    string(APPEND literals "R\"sql(${sql})sql\",\n")
  endforeach()
  file(CONFIGURE
       OUTPUT ${PROJECT_BINARY_DIR}/generated/storage/ledger/${directory}.inc
       CONTENT "@literals@" @ONLY)
endforeach()
