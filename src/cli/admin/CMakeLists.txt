add_module(admin DEPENDS cluster ledger supervisor absl::time)

# Embeds the SQL that a point-in-time restore runs too, as string literals.
foreach(name union union_bills union_check union_requests union_tenants)
  set(sql_file ${PROJECT_SOURCE_DIR}/deploy/ledger_member/${name}.sql)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${sql_file})
  file(READ ${sql_file} sql)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/cli/admin/${name}.inc
       CONTENT "R\"sql(@sql@)sql\"\n" @ONLY)
endforeach()
