# Profile-guided and link-time optimization of the daemon (journal/user-time.md). `make profile`
# records two profiles: compile.profdata.xz guides the inlining, and link.profdata.xz, which counts
# the inlined code, guides its layout. A function that has changed since then has no profile.
set(ROLLFS_PROFILE none CACHE STRING
    "use: optimize with the profiles; generate: instrument for the first one; none: neither")

# Sets `output_variable` to the path of the decompressed profile. A new profile gets a new path,
# which makes its users rebuild.
function(extract_profile name output_variable)
  set(archive ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/${name}.profdata.xz)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive})
  file(MD5 ${archive} hash)
  set(path ${CMAKE_BINARY_DIR}/${hash}.profdata)
  if(NOT EXISTS ${path})
    execute_process(COMMAND xz --decompress --stdout ${archive}
                    OUTPUT_FILE ${path}.partial COMMAND_ERROR_IS_FATAL ANY)
    file(RENAME ${path}.partial ${path})
  endif()
  set(${output_variable} ${path} PARENT_SCOPE)
endfunction()

# A profile names a static function by the name of its file, without the directory.
set(profile_name_option -static-func-full-module-prefix=false)
# Code that the training did not run is still optimized for speed, not for size.
set(profile_use_options ${profile_name_option} -pgso=false -no-pgo-warn-mismatch)
list(TRANSFORM profile_use_options PREPEND -mllvm=)
# The low inlining threshold keeps the hot code small. A static function that another file inlines a
# call of is renamed after its source path, instead of a hash that would differ in every checkout.
set(lto_link_options ${profile_use_options} -mllvm=-hot-callsite-threshold=300
                     -mllvm=-use-source-filename-for-promoted-locals)
list(TRANSFORM lto_link_options PREPEND LINKER:)
list(APPEND lto_link_options -flto=thin -ffat-lto-objects LINKER:--no-lto-pgo-warn-mismatch)

if(ROLLFS_PROFILE STREQUAL "generate")
  add_compile_options(-fprofile-generate -mllvm=${profile_name_option})
  add_link_options(-fprofile-generate)
elseif(ROLLFS_PROFILE STREQUAL "use")
  extract_profile(compile compile_profile)
  extract_profile(link link_profile)
elseif(NOT ROLLFS_PROFILE STREQUAL "none")
  message(FATAL_ERROR "ROLLFS_PROFILE is '${ROLLFS_PROFILE}', expected use, generate or none")
endif()

function(add_profile_writer executable)
  target_sources(${executable} PRIVATE ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/write_profile.cpp)
  target_link_options(${executable} PRIVATE LINKER:--wrap=_exit)
endfunction()

# Applies ROLLFS_PROFILE to the named layers and to the executables.
function(apply_profiles)
  if(ROLLFS_PROFILE STREQUAL "generate")
    add_profile_writer(rollfs)
  elseif(ROLLFS_PROFILE STREQUAL "use")
    # The objects also hold machine code, which the tests link.
    foreach(layer IN LISTS ARGN)
      target_compile_options(rollfs_${layer} PRIVATE -fprofile-use=${compile_profile}
                             ${profile_use_options} -flto=thin -ffat-lto-objects)
      set_property(TARGET rollfs_${layer} PROPERTY CXX_COMPILER_LAUNCHER
                   ${PROJECT_SOURCE_DIR}/scripts/run-with-relative-paths.sh
                   ${PROJECT_SOURCE_DIR}/src ${CMAKE_CXX_COMPILER_LAUNCHER})
    endforeach()
    # The last two options make the hot code contiguous. The keys of the cache omit the profile.
    foreach(executable IN ITEMS rollfs portable_rollfs)
      target_link_options(${executable} PRIVATE ${lto_link_options} -fprofile-use=${link_profile}
                          LINKER:--thinlto-cache-dir=${link_profile}.cache
                          LINKER:-mllvm=-enable-split-machine-functions
                          LINKER:-zkeep-text-section-prefix)
    endforeach()
    # Records the second profile.
    add_executable(instrumented_rollfs EXCLUDE_FROM_ALL src/cli/main.cpp)
    add_profile_writer(instrumented_rollfs)
    set_source_files_properties(cmake/write_profile.cpp PROPERTIES
                                COMPILE_OPTIONS "-flto=thin;-fcs-profile-generate")
    target_link_libraries(instrumented_rollfs PRIVATE rollfs_cli)
    target_link_options(instrumented_rollfs PRIVATE ${lto_link_options} -fcs-profile-generate)
  endif()
endfunction()
