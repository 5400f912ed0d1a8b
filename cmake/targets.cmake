# Functions that turn one directory into one target.

# Builds the sources of `directory` as the library rollfs_<directory>, linked to the remaining
# arguments. PARTS and LAYERS name the subdirectories that belong to it, and HEADERS names library
# headers to precompile besides the common ones.
function(add_layer directory)
  cmake_parse_arguments(PARSE_ARGV 1 layer "" "" "HEADERS;LAYERS;PARTS")
  list(APPEND layer_PARTS ${layer_LAYERS})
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

# Adds the target release_<version>, which builds that release from its commit as rollfs-<version>.
# In a checkout without that commit, building it fails.
function(add_release version)
  set(executable ${CMAKE_BINARY_DIR}/rollfs-${version})
  add_custom_command(OUTPUT ${executable}
                     COMMAND ${PROJECT_SOURCE_DIR}/scripts/build-release.sh ${version} ${executable}
                     COMMENT "Building release ${version}")
  add_custom_target(release_${version} ALL DEPENDS ${executable})
endfunction()

# Builds release `version` before `target`, which gets its path as ROLLFS_PREVIOUS_EXECUTABLE.
function(add_previous_release target version)
  add_dependencies(${target} release_${version})
  target_compile_definitions(
    ${target} PRIVATE ROLLFS_PREVIOUS_EXECUTABLE="${CMAKE_BINARY_DIR}/rollfs-${version}"
                      ROLLFS_PREVIOUS_VERSION="${version}")
endfunction()

# Adds each script below scenarios/`directory` as the test <directory>.<script>. The remaining
# arguments are options of scenarios/run.sh.
function(add_scenarios directory)
  file(GLOB_RECURSE scripts CONFIGURE_DEPENDS scenarios/${directory}/*.py)
  foreach(script IN LISTS scripts)
    cmake_path(GET script STEM name)
    add_test(NAME ${directory}.${name}
             COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/scenarios/run.sh ${ARGN} ${CMAKE_BINARY_DIR} ${script})
    set_tests_properties(${directory}.${name}
                         PROPERTIES TIMEOUT 700 LABELS scenario PROCESSORS 2 SKIP_RETURN_CODE 77)
  endforeach()
endfunction()
