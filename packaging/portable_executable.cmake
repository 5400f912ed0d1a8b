# The executable of the packages: the objects of `rollfs`, linked for Enterprise Linux 9. It needs
# only glibc 2.34, libgcc_s, libblkid and the packages' own copy of ISA-L, and its link fails if the
# code uses a newer glibc.
set(sysroot_prefix ${CMAKE_CURRENT_BINARY_DIR}/glibc-2.34)
add_custom_command(OUTPUT ${sysroot_prefix}/is_complete
  COMMAND micromamba create --quiet --yes --prefix ${sysroot_prefix} --override-channels
          --channel conda-forge sysroot_linux-64=2.34
  COMMAND ${CMAKE_COMMAND} -E touch ${sysroot_prefix}/is_complete
  COMMENT "Installing the sysroot of glibc 2.34 with micromamba")
add_custom_target(sysroot DEPENDS ${sysroot_prefix}/is_complete)
set(sysroot_options --sysroot=${sysroot_prefix}/x86_64-conda-linux-gnu/sysroot --gcc-toolchain=/usr)

add_library(rollfs-mmap MODULE EXCLUDE_FROM_ALL read_only_mappings.cpp)
target_link_options(rollfs-mmap PRIVATE ${sysroot_options} -nostdlib++ -static-libgcc)
target_compile_options(rollfs-mmap PRIVATE -fno-exceptions)
add_dependencies(rollfs-mmap sysroot)

# Debian has no static fmt or spdlog. The users of spdlog are therefore compiled again with its
# header-only variant, and take precedence over their objects in rollfs_base.
set(source_directory ${PROJECT_SOURCE_DIR}/src)
add_executable(portable_rollfs EXCLUDE_FROM_ALL missing_symbols.cpp ${source_directory}/cli/main.cpp
               ${source_directory}/base/log.cpp ${source_directory}/base/system_log.cpp)
set_target_properties(portable_rollfs PROPERTIES
                      OUTPUT_NAME rollfs RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/bin)
target_include_directories(portable_rollfs PRIVATE ${source_directory})
target_compile_definitions(portable_rollfs PRIVATE SPDLOG_FMT_EXTERNAL
                                                   ROLLFS_VERSION="${PROJECT_VERSION}")
add_dependencies(portable_rollfs sysroot rollfs rollfs-mmap)

# By their paths, since the targets would add their shared libraries.
get_directory_property(layers DIRECTORY ${source_directory} BUILDSYSTEM_TARGETS)
list(FILTER layers INCLUDE REGEX "^rollfs_")
list(TRANSFORM layers REPLACE ".+" "$<TARGET_FILE:\\0>")
find_library(SODIUM_ARCHIVE libsodium.a REQUIRED)
find_library(ZSTD_ARCHIVE libzstd.a REQUIRED)
find_library(BLKID_LIBRARY blkid REQUIRED)
find_library(GCC_LIBRARY libgcc_s.so.1 REQUIRED)
target_link_libraries(portable_rollfs PRIVATE ${layers} ${SODIUM_ARCHIVE} ${ZSTD_ARCHIVE}
                                              ${BLKID_LIBRARY} ${GCC_LIBRARY} PkgConfig::isal)
# The shared libraries of the build machine refer to its own glibc.
target_link_options(portable_rollfs PRIVATE ${sysroot_options}
                    -static-libstdc++ -static-libgcc LINKER:--allow-shlib-undefined)

# Enterprise Linux has no ISA-L, and Debian no static one, so the packages contain the shared one.
# The absolute path serves a copy of the executable in another directory.
set(private_library_directory lib/rollfs)
set_target_properties(portable_rollfs PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH
                      "$ORIGIN/../${private_library_directory};/usr/${private_library_directory}")
