cmake_minimum_required(VERSION 3.25)
project(rollfs VERSION 1.4.0 LANGUAGES CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "rollfs requires clang 19 or newer (g++ 12 miscompiles coroutines); found "
                      "${CMAKE_CXX_COMPILER_ID} ${CMAKE_CXX_COMPILER_VERSION}. Run `make build`.")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

set(ROLLFS_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers
                    -Wno-missing-designated-field-initializers -fno-omit-frame-pointer)
# Debian builds fmt and spdlog with g++ 12, which mangles some template names as clang 17 did.
add_compile_options(-fclang-abi-compat=17)
# A library call without the PLT touches one line less of the instruction cache.
add_compile_options(-ffunction-sections -fno-plt)
add_link_options(-fuse-ld=lld)
if(ROLLFS_SANITIZERS)
  add_compile_options(-fsanitize=${ROLLFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${ROLLFS_SANITIZERS})
endif()

find_package(Boost 1.81 REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tl-expected REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

include(cmake/compiler_cache.cmake)
include(cmake/profile.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)
enable_testing()
add_subdirectory(src)
add_subdirectory(tests)
add_subdirectory(packaging)

# The layers of the daemon. The disk stand-in and the load generator are not among them.
apply_profiles(base runtime disk format rpc membership dlm file_locks wal fs node frontend fuse)
