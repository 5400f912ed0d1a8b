# Profile-guided and link-time optimization of the daemon (journal/user-time.md).
# `make` selects `use`. The default is `none`, whose executable links in seconds.
set(ROLLFS_PROFILE none CACHE STRING
    "use: optimize with cmake/daemon.profdata.xz; generate: instrument; none: neither")

# The profile names a static function by the name of its file, without the directory.
set(profile_name_option "SHELL:-mllvm -static-func-full-module-prefix=false")

if(ROLLFS_PROFILE STREQUAL "generate")
  add_compile_options(-fprofile-generate ${profile_name_option})
  add_link_options(-fprofile-generate)
elseif(ROLLFS_PROFILE STREQUAL "use")
  # A new profile gets a new path, which makes its users recompile.
  set(profile_archive ${CMAKE_CURRENT_LIST_DIR}/daemon.profdata.xz)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${profile_archive})
  file(MD5 ${profile_archive} profile_hash)
  set(profile_file ${CMAKE_BINARY_DIR}/${profile_hash}.profdata)
  if(NOT EXISTS ${profile_file})
    execute_process(COMMAND xz --decompress --stdout ${profile_archive}
                    OUTPUT_FILE ${profile_file}.partial COMMAND_ERROR_IS_FATAL ANY)
    file(RENAME ${profile_file}.partial ${profile_file})
  endif()
elseif(NOT ROLLFS_PROFILE STREQUAL "none")
  message(FATAL_ERROR "ROLLFS_PROFILE is '${ROLLFS_PROFILE}', expected use, generate or none")
endif()

# Code that the training did not run is still optimized for speed, not for size.
set(profile_size_option -pgso=false)

# Compiles each named layer with the profile. Its objects hold both machine code, which the tests
# link, and the bitcode for link_with_profile().
function(compile_with_profile)
  if(ROLLFS_PROFILE STREQUAL "use")
    foreach(layer IN LISTS ARGN)
      # A function that has changed since the training is compiled without a profile or a warning.
      target_compile_options(rollfs_${layer} PRIVATE
                             -fprofile-use=${profile_file} -Wno-backend-plugin ${profile_name_option}
                             "SHELL:-mllvm ${profile_size_option}" -flto=thin -ffat-lto-objects)
    endforeach()
  endif()
endfunction()

function(link_with_profile executable)
  if(ROLLFS_PROFILE STREQUAL "generate")
    target_sources(${executable} PRIVATE ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/write_profile.cpp)
    target_link_options(${executable} PRIVATE LINKER:--wrap=_exit)
  elseif(ROLLFS_PROFILE STREQUAL "use")
    # The last three options keep the hot code small and contiguous.
    target_link_options(${executable} PRIVATE
                        -flto=thin -ffat-lto-objects LINKER:-mllvm=${profile_size_option}
                        LINKER:--thinlto-cache-dir=${CMAKE_BINARY_DIR}/lto-cache
                        LINKER:-mllvm=-hot-callsite-threshold=300
                        LINKER:-mllvm=-enable-split-machine-functions
                        LINKER:-zkeep-text-section-prefix)
  endif()
endfunction()
