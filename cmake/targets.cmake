# Functions that turn one directory into one target.

# Builds the sources of `directory` as the library rollfs_<directory>, linked to the remaining
# arguments. PARTS names the subdirectories that belong to it, and HEADERS names library headers
# to precompile besides the common ones.
function(add_layer directory)
  cmake_parse_arguments(PARSE_ARGV 1 layer "" "" "HEADERS;PARTS")
  cmake_path(GET directory FILENAME name)
  list(TRANSFORM layer_PARTS REPLACE ".+" "${directory}/\\0/*.cpp")
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp ${layer_PARTS})
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  set(scope PUBLIC)
  if(sources)
    add_library(rollfs_${name} STATIC ${sources})
    if(layer_HEADERS)
      target_precompile_headers(rollfs_${name} PRIVATE ${ROLLFS_COMMON_HEADERS} ${layer_HEADERS})
    else()
      target_precompile_headers(rollfs_${name} REUSE_FROM layer_headers)
    endif()
  else()
    add_library(rollfs_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(rollfs_${name} ${scope} ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(rollfs_${name} ${scope} ${layer_UNPARSED_ARGUMENTS})
endfunction()

# Builds the sources of `directory` as the GoogleTest program <directory>_test, linked to the
# remaining arguments. Each test case is one CTest test, labelled with the directory.
function(add_test_program directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  if(NOT sources)
    return()
  endif()
  add_executable(${directory}_test ${sources})
  target_precompile_headers(${directory}_test REUSE_FROM test_headers)
  target_link_libraries(${directory}_test PRIVATE rollfs_support GTest::gtest_main ${ARGN})
  target_compile_definitions(${directory}_test
                             PRIVATE ROLLFS_DATA_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/data")
  gtest_discover_tests(${directory}_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                       PROPERTIES TIMEOUT 600 LABELS ${directory})
endfunction()

# Builds release `version` from its commit before `target`, which gets the path of the executable as
# ROLLFS_PREVIOUS_EXECUTABLE. In a checkout without that commit, building `target` fails.
function(add_previous_release target version)
  set(executable ${CMAKE_BINARY_DIR}/rollfs-${version})
  add_custom_command(OUTPUT ${executable}
                     COMMAND ${PROJECT_SOURCE_DIR}/scripts/build-release.sh ${version} ${executable}
                     COMMENT "Building release ${version}")
  add_custom_target(previous_release DEPENDS ${executable})
  add_dependencies(${target} previous_release)
  target_compile_definitions(${target} PRIVATE ROLLFS_PREVIOUS_EXECUTABLE="${executable}"
                                               ROLLFS_PREVIOUS_VERSION="${version}")
endfunction()
