add_module(local_cluster DEPENDS api bench ledger model_generator supervisor)

# Embeds deploy/ledger_member as pairs of a path and its contents.
set(deploy_directory ${PROJECT_SOURCE_DIR}/deploy)
file(GLOB member_files CONFIGURE_DEPENDS ${deploy_directory}/ledger_member/*.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${member_files})
set(entries "")
foreach(member_file ${member_files})
  file(RELATIVE_PATH path ${deploy_directory} ${member_file})
  file(READ ${member_file} contents)
  string(APPEND entries "{\"${path}\", R\"source(${contents})source\"},\n")
endforeach()
file(CONFIGURE
     OUTPUT ${PROJECT_BINARY_DIR}/generated/cli/up/ledger_member.inc
     CONTENT "@entries@" @ONLY)
