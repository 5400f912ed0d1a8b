# Library headers, parsed once for all targets.

set(ROLLFS_COMMON_HEADERS
    <algorithm> <chrono> <coroutine> <deque> <filesystem> <functional> <map> <memory> <ranges> <set>
    <thread> <variant> <boost/container/small_vector.hpp> <boost/endian/arithmetic.hpp>
    <boost/unordered/unordered_flat_map.hpp> <fmt/format.h> <tl/expected.hpp>)

# Adds the target `name`, which precompiles the common headers and the remaining arguments.
function(add_precompiled_headers name)
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "")
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  target_link_libraries(${name} PRIVATE Boost::headers fmt::fmt tl::expected Threads::Threads)
  target_precompile_headers(${name} PRIVATE ${ROLLFS_COMMON_HEADERS} ${ARGN})
endfunction()

add_precompiled_headers(layer_headers)
add_precompiled_headers(test_headers <gmock/gmock.h> <nlohmann/json.hpp>)
target_link_libraries(test_headers PRIVATE GTest::gmock)
