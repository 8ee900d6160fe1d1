add_module(ledger DEPENDS model node postgres absl::time Boost::json
           TEST_DEPENDS base_testing supervisor
           TEST_SHARDS 4)

# Embeds the migrations, in the order of their names, as string literals.
file(GLOB migration_files CONFIGURE_DEPENDS migrations/*.sql)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS
             ${migration_files})
set(literals "")
foreach(migration_file ${migration_files})
  file(READ ${migration_file} migration)
  string(APPEND literals "R\"sql(${migration})sql\",\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/storage/ledger/migrations.inc
     CONTENT "@literals@" @ONLY)
