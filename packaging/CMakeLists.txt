# The files of an installation, and the Debian and RPM packages. They have no maintainer scripts, so
# that installing or removing one cannot affect a running mount.
include(portable_executable.cmake)

set(manual_directory ${CMAKE_CURRENT_BINARY_DIR}/man8)
set(completion_file ${CMAKE_CURRENT_BINARY_DIR}/rollfs)
add_custom_target(documentation
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${manual_directory}
  COMMAND rollfs generate manual ${manual_directory}
  COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_CURRENT_SOURCE_DIR}/mount.rollfs.8 ${manual_directory}
  COMMAND gzip -9 --no-name --recursive ${manual_directory}
  COMMAND rollfs generate completion > ${completion_file})

install(TARGETS portable_rollfs DESTINATION bin)
file(REAL_PATH ${isal_LINK_LIBRARIES} isal_file)
execute_process(COMMAND ${CMAKE_OBJDUMP} --private-headers ${isal_file}
                COMMAND awk "$1 == \"SONAME\" {printf $2}"
                OUTPUT_VARIABLE isal_soname COMMAND_ERROR_IS_FATAL ANY)
string(REPLACE .so. "" isal_package ${isal_soname})  # Debian Policy, 8.1
install(FILES ${isal_file} DESTINATION ${private_library_directory} RENAME ${isal_soname})
install(FILES /usr/share/doc/${isal_package}/copyright DESTINATION share/doc/rollfs
        RENAME copyright.isa-l)
install(TARGETS rollfs-mmap DESTINATION ${private_library_directory})
install(DIRECTORY sbin/ DESTINATION sbin USE_SOURCE_PERMISSIONS)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY ${manual_directory} DESTINATION share/man)
foreach(helper IN ITEMS umount.fuse mkfs fsck)
  set(link ${CMAKE_CURRENT_BINARY_DIR}/${helper}.rollfs.8.gz)
  file(CREATE_LINK mount.rollfs.8.gz ${link} SYMBOLIC)
  install(FILES ${link} DESTINATION share/man/man8)
endforeach()
install(FILES ${completion_file} DESTINATION share/bash-completion/completions)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/rollfs)
install(FILES prometheus-alerts.yml DESTINATION share/doc/rollfs)
install(DIRECTORY ../docs DESTINATION share/doc/rollfs)

set(CPACK_GENERATOR DEB RPM)
set(CPACK_PACKAGE_CONTACT "rollfs maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "shared-disk cluster filesystem")
set(CPACK_PACKAGE_DESCRIPTION "Lets many machines mount one SAN volume at the same time.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "fuse3, mount")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "multipath-tools, open-iscsi, prometheus-node-exporter")
set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
set(CPACK_RPM_PACKAGE_GROUP "System Environment/Base")
set(CPACK_RPM_PACKAGE_VENDOR ${CPACK_PACKAGE_CONTACT})
set(CPACK_RPM_PACKAGE_RELOCATABLE OFF)
set(CPACK_PACKAGE_RELOCATABLE OFF)
set(CPACK_RPM_PACKAGE_REQUIRES "fuse3, util-linux")
set(CPACK_RPM_SPEC_MORE_DEFINE "%define _build_id_links none
%define __requires_exclude ^${isal_soname}
%define __provides_exclude_from ^/usr/${private_library_directory}/")
set(CPACK_RPM_SPEC_INSTALL_POST /bin/true)  # Keeps the executable identical in both packages.
# Other packages own these, with modes that would conflict.
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION
    /usr/sbin /usr/lib/systemd /usr/lib/systemd/system /usr/share/man /usr/share/man/man8
    /usr/share/bash-completion /usr/share/bash-completion/completions)
include(CPack)
