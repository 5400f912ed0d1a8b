# Layers, lowest first. A layer includes headers only from the layers that it links.
# LAYERS lists the subdirectories of a layer, lowest first. Each includes only from those before it.
add_layer(base Boost::headers fmt::fmt spdlog::spdlog tl::expected PkgConfig::isal
          PkgConfig::sodium Threads::Threads)
target_compile_definitions(rollfs_base PUBLIC ROLLFS_VERSION="${PROJECT_VERSION}")
add_layer(runtime rollfs_base)
pkg_check_modules(blkid REQUIRED IMPORTED_TARGET blkid)
add_layer(disk rollfs_runtime PkgConfig::blkid)
add_layer(format rollfs_base PkgConfig::zstd)
add_layer(rpc rollfs_runtime)
add_layer(membership rollfs_disk rollfs_format rollfs_rpc PARTS quarantine)
add_layer(dlm rollfs_format rollfs_rpc)
add_layer(file_locks rollfs_dlm)
add_layer(wal rollfs_disk rollfs_format)
add_layer(fs rollfs_dlm rollfs_wal
          PARTS damage directory forwarding inode open_files operations policy quota shared_memory snapshot
                space system)
add_layer(node rollfs_file_locks rollfs_fs rollfs_membership nlohmann_json::nlohmann_json
          PARTS admin control)
add_layer(node/frontend rollfs_node)
add_layer(fuse rollfs_frontend LAYERS protocol host state names data locks operations session)
add_layer(daemon rollfs_fuse PARTS supervisor upgrade)
add_layer(fsck rollfs_membership rollfs_wal)
add_layer(monitor rollfs_node)
add_layer(trees rollfs_base nlohmann_json::nlohmann_json)
add_layer(replication rollfs_fsck rollfs_trees)
add_layer(tools/disk_server rollfs_disk)
add_layer(tools/bench rollfs_base nlohmann_json::nlohmann_json)
add_layer(tools/bench/floor rollfs_daemon)
add_layer(tools/history rollfs_bench)
add_layer(tools/cluster rollfs_node rollfs_disk_server)
add_layer(cli rollfs_cluster rollfs_daemon rollfs_disk_server rollfs_floor rollfs_fsck rollfs_history
          rollfs_monitor rollfs_replication CLI11::CLI11 HEADERS <CLI/CLI.hpp> <nlohmann/json.hpp>)

add_executable(rollfs cli/main.cpp)
target_link_libraries(rollfs PRIVATE rollfs_cli)
# Debuggers and profilers find rollfs.debug beside the executable.
add_custom_command(TARGET rollfs POST_BUILD WORKING_DIRECTORY $<TARGET_FILE_DIR:rollfs>
                   COMMAND ${CMAKE_OBJCOPY} --only-keep-debug rollfs rollfs.debug
                   COMMAND ${CMAKE_OBJCOPY} --strip-debug --add-gnu-debuglink=rollfs.debug rollfs)
