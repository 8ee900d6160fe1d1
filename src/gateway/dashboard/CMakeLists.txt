add_module(dashboard DEPENDS http)

# Embeds each asset as a pair of string literals: its name and its contents.
file(GLOB asset_files CONFIGURE_DEPENDS assets/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_files})
set(pairs "")
foreach(asset_file ${asset_files})
  get_filename_component(name ${asset_file} NAME)
  file(READ ${asset_file} contents)
  string(APPEND pairs "{\"${name}\", R\"asset(${contents})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/gateway/dashboard/assets.inc
     CONTENT "@pairs@" @ONLY)
