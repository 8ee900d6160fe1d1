# CPack reads this file once per generator. The third field of
# CPACK_INSTALL_CMAKE_PROJECTS is the component to package.
if(CPACK_GENERATOR STREQUAL "DEB")
  list(TRANSFORM CPACK_INSTALL_CMAKE_PROJECTS REPLACE "^ALL$" program)
endif()
