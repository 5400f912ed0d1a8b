include(GoogleTest)

add_layer(support rollfs_runtime GTest::gmock)
add_layer(sim rollfs_runtime)
add_layer(sim_disk rollfs_sim rollfs_disk_server rollfs_format)
add_layer(sim_cluster rollfs_sim_disk rollfs_frontend rollfs_fsck rollfs_support)
target_compile_definitions(rollfs_sim_cluster
                           PRIVATE ROLLFS_DATA_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/data")
add_layer(fuzz_targets rollfs_daemon rollfs_replication rollfs_sim_cluster rollfs_support)

add_test_program(base rollfs_base)
add_test_program(runtime rollfs_sim)
add_test_program(disk rollfs_sim_disk)
add_executable(disk_benchmark disk/benchmark/main.cpp)
target_link_libraries(disk_benchmark PRIVATE rollfs_disk CLI11::CLI11)
add_test_program(format rollfs_format)
add_test_program(rpc rollfs_rpc rollfs_sim)
add_test_program(membership rollfs_membership rollfs_dlm rollfs_sim_disk)
add_test_program(dlm rollfs_dlm rollfs_sim)
add_test_program(wal rollfs_wal rollfs_sim_disk)
add_test_program(fs rollfs_sim_cluster)
add_test_program(file_locks rollfs_sim_cluster)
add_test_program(fsck rollfs_sim_cluster)
add_test_program(node rollfs_sim_cluster)
add_executable(volume_filler node/filler/main.cpp)
target_link_libraries(volume_filler PRIVATE rollfs_bench rollfs_node CLI11::CLI11)
add_test_program(fuse rollfs_daemon)
target_compile_definitions(fuse_test PRIVATE ROLLFS_EXECUTABLE="$<TARGET_FILE:rollfs>")
add_dependencies(fuse_test rollfs)
add_test_program(floor rollfs_bench rollfs_floor)
add_test_program(monitor rollfs_monitor)
add_test_program(bench rollfs_history)
target_compile_definitions(bench_test
                           PRIVATE ROLLFS_SCRIPT_DIRECTORY="${PROJECT_SOURCE_DIR}/scripts")

add_test_program(fuzz rollfs_fuzz_targets)
# Every build compiles the entry points, but only `make fuzz` has libFuzzer to link them with.
add_library(fuzzer_main OBJECT fuzz_targets/main.cpp)
target_link_libraries(fuzzer_main PUBLIC rollfs_fuzz_targets)
if(ROLLFS_SANITIZERS MATCHES fuzzer-no-link)
  add_executable(rollfs_fuzzer)
  target_link_libraries(rollfs_fuzzer PRIVATE fuzzer_main)
  target_link_options(rollfs_fuzzer PRIVATE -fsanitize=fuzzer)
endif()

add_release(1.2.0)
add_release(1.3.0)
add_release(1.3.1)

add_library(lagging_clock MODULE mount/lagging_clock/main.cpp)
add_scenarios(regressions)
add_scenarios(limits)
add_scenarios(known_issues --expect-failure)
# These take minutes, so they start first.
set(long_scenarios flagged_append_duplicated directory_rename_estale repeated_replay_loss
    sqlite_unlock_without_fsync sqlite_unlock_after_daemon_crash sqlite_unlock_loses_commit
    full_volume_unlink_enospc shrink_leaves_old_size large_append_duplicated)
list(TRANSFORM long_scenarios PREPEND regressions.)
set_tests_properties(${long_scenarios} PROPERTIES COST 1000)

add_test_program(mount rollfs_cluster rollfs_fuse)
target_compile_definitions(mount_test PRIVATE ROLLFS_EXECUTABLE="$<TARGET_FILE:rollfs>")
add_executable(fake_successor mount/fake_successor/main.cpp)
target_link_libraries(fake_successor PRIVATE rollfs_daemon)
target_compile_definitions(mount_test
                           PRIVATE ROLLFS_FAKE_SUCCESSOR="$<TARGET_FILE:fake_successor>")
add_dependencies(mount_test rollfs fake_successor)

add_previous_release(mount_test 1.3.1)
add_library(late_worker MODULE mount/late_worker/main.cpp)
target_compile_definitions(mount_test PRIVATE ROLLFS_LATE_WORKER="$<TARGET_FILE:late_worker>")
add_library(slow_store MODULE mount/slow_store/main.cpp)
target_compile_definitions(mount_test PRIVATE ROLLFS_SLOW_STORE="$<TARGET_FILE:slow_store>")
add_dependencies(mount_test late_worker slow_store release_1.3.0)
