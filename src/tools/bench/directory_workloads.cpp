// The workloads in which all mounts change the names of one directory. The phases that end in
// "_private" are controls, with one directory per mount.
#include "tools/bench/data_pattern.h"
#include "tools/bench/farm_scratch.h"
#include "tools/bench/workloads.h"

namespace rollfs {
namespace {

using DirectoryOperation = std::function<Result<>(PhaseClient&, const std::string& path)>;

std::string get_shared_path(uint64_t index) { return fmt::format("shared/{}", index); }

Result<> create_parent_directories(WorkloadRun& run) {
  for (BenchMount& mount : run.get_mounts()) {
    TRY(mount.create_directory(fmt::format("private{}", mount.get_index())));
  }
  return run.get_mounts().get_mount(0).create_directory("shared");
}

// Repeats `operation` on new paths, first in the private directories and then in the shared one.
// Returns the number of paths in the shared one.
Result<uint64_t> run_timed_phases(WorkloadRun& run, const std::string& name,
                                  const DirectoryOperation& operation) {
  Phase phase{.name = name + "_private",
              .client_count = run.get_total_thread_count(),
              .duration = run.get_parameters().duration};
  TRY(run.run_operations(phase, [&](PhaseClient& client, uint64_t index) {
    return operation(client, fmt::format("private{}/{}", client.mount.get_index(), index));
  }));
  std::atomic<uint64_t> path_count = 0;
  phase.name = name;
  TRY(run.run_operations(phase, [&](PhaseClient& client, uint64_t) {
    return operation(client, get_shared_path(path_count++));
  }));
  return path_count.load();
}

Result<> verify_shared_file_count(WorkloadRun& run, uint64_t expected_count) {
  BenchMount& mount = run.get_mounts().get_mount(run.get_last_mount_index());
  if (const size_t count = TRY(mount.list_files("shared")).size(); count != expected_count) {
    return make_error(kErrorWrongData, "{}: the listing has {} files, expected {}",
                      mount.get_full_path("shared"), count, expected_count);
  }
  return {};
}

Result<> run_shared_names(WorkloadRun& run) {
  TRY(create_parent_directories(run));
  const uint64_t file_count = TRY(
      run_timed_phases(run, "create", [](PhaseClient& client, const std::string& path) -> Result<> {
        return TRY(client.mount.create_file(path)).close();
      }));
  TRY(verify_shared_file_count(run, file_count));

  Phase phase{.name = "rename",
              .client_count = run.get_total_thread_count(),
              .operation_count = file_count};
  TRY(run.run_operations(phase, [&](PhaseClient& client, uint64_t index) {
    return client.mount.rename_file(get_shared_path(index), get_shared_path(file_count + index));
  }));
  TRY(verify_shared_file_count(run, file_count));

  phase.name = "unlink";
  TRY(run.run_operations(phase, [&](PhaseClient& client, uint64_t index) {
    return client.mount.unlink_file(get_shared_path(file_count + index));
  }));
  TRY(verify_shared_file_count(run, 0));

  // The removal of the tree has only one thread.
  return run_parallel_tasks(
      run.get_mounts().size(), run.get_mounts().size(), [&](size_t index, MutableByteSpan) {
        return run.get_mounts().get_mount(index).remove_tree(fmt::format("private{}", index));
      });
}

Result<> create_and_remove_directory(PhaseClient& client, const std::string& path) {
  TRY(client.mount.create_directory(path));
  return client.mount.remove_directory(path);
}

Result<> run_task(PhaseClient& client, const std::string& path) {
  const std::string file_path = path + "/output";
  const uint64_t key = client.random.generate_key();
  const uint64_t size = generate_scratch_size(client.random);
  TRY(client.mount.create_directory(path));
  BenchFile file = TRY(client.mount.create_file(file_path));
  TRY(file.write_pattern(key, size, client.buffer));
  TRY(file.verify_file(key, size, client.buffer));
  TRY(file.close());
  TRY(client.mount.unlink_file(file_path));
  return client.mount.remove_directory(path);
}

Result<> verify_shared_link_count(WorkloadRun& run, uint64_t expected_count) {
  for (BenchMount& mount : run.get_mounts()) {
    if (const uint64_t count = TRY(mount.read_link_count("shared")); count != expected_count) {
      return make_error(kErrorWrongData, "{}: the link count is {}, expected {}",
                        mount.get_full_path("shared"), count, expected_count);
    }
  }
  return {};
}

Result<> run_task_directories(WorkloadRun& run) {
  TRY(create_parent_directories(run));
  const uint64_t link_count = TRY(run.get_mounts().get_mount(0).read_link_count("shared"));
  TRY(run_timed_phases(run, "pair", create_and_remove_directory));
  TRY(verify_shared_link_count(run, link_count));
  TRY(run_timed_phases(run, "task", run_task));
  return verify_shared_link_count(run, link_count);
}

}  // namespace

std::vector<Workload> get_directory_workloads() {
  return {{.name = "shared-names",
           .description = "Create, rename and unlink lasting files in one directory, on all mounts",
           .defaults = {.duration = 5s, .thread_count = 2},
           .run_phases = run_shared_names},
          {.name = "task-directories",
           .description = "Create and remove subdirectories of one directory, on all mounts",
           .defaults = {.duration = 5s, .thread_count = 2},
           .run_phases = run_task_directories}};
}

}  // namespace rollfs
