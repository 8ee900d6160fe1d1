# Copies the Debian copyright file of each library in lib/moeserve.
set(prefix $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX})
set(license_directory ${prefix}/share/doc/moeserve/licenses)
file(MAKE_DIRECTORY ${license_directory})
file(GLOB libraries RELATIVE ${prefix}/lib/moeserve ${prefix}/lib/moeserve/*)
list(TRANSFORM libraries PREPEND "*/x86_64-linux-gnu/")
execute_process(COMMAND dpkg-query --search ${libraries}
                OUTPUT_VARIABLE owners COMMAND_ERROR_IS_FATAL ANY)
string(REGEX REPLACE ":[^\n]*\n" ";" packages "${owners}")
foreach(package ${packages})
  file(COPY_FILE /usr/share/doc/${package}/copyright
       ${license_directory}/${package})
endforeach()
