add_module(admin DEPENDS cluster ledger supervisor absl::time)

# Embeds the SQL that a point-in-time restore runs too, as a string literal.
set(restrictions_file ${PROJECT_SOURCE_DIR}/deploy/ledger_member/restrictions.sql)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS
             ${restrictions_file})
file(READ ${restrictions_file} restrictions)
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/cli/admin/restrictions.inc
     CONTENT "R\"sql(@restrictions@)sql\"\n" @ONLY)
