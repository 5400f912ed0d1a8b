# Functions that turn one directory into one target.

# Builds the sources of `directory` as the library rollfs_<directory>, linked to the remaining
# arguments.
function(add_layer directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  set(scope PUBLIC)
  if(sources)
    add_library(rollfs_${directory} STATIC ${sources})
  else()
    add_library(rollfs_${directory} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(rollfs_${directory} ${scope} ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(rollfs_${directory} ${scope} ${ARGN})
endfunction()

# Builds the sources of `directory` as the GoogleTest program <directory>_test, linked to the
# remaining arguments. Each test case is one CTest test, labelled with the directory.
function(add_test_program directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  if(NOT sources)
    return()
  endif()
  add_executable(${directory}_test ${sources})
  target_link_libraries(${directory}_test PRIVATE rollfs_support GTest::gtest_main ${ARGN})
  target_compile_definitions(${directory}_test
                             PRIVATE ROLLFS_DATA_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/data")
  gtest_discover_tests(${directory}_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES
                       PROPERTIES TIMEOUT 600 LABELS ${directory})
endfunction()
