// The workloads that unlink open files.
#include <fcntl.h>

#include "tools/bench/farm_scratch.h"
#include "tools/bench/workloads.h"

namespace rollfs {
namespace {

constexpr Duration kMaximumWarmUpDuration = 5s;
constexpr Duration kSpacePollInterval = 2ms;
constexpr Duration kSpaceTimeout = 60s;

// Runs `operation` on all mounts, first in a warm-up phase.
Result<> run_with_warm_up(WorkloadRun& run,
                          const std::function<Result<>(PhaseClient&, uint64_t)>& operation) {
  const Duration duration = *run.get_parameters().duration;
  const size_t client_count = run.get_total_thread_count();
  TRY(run.run_operations({.name = "warm_up",
                          .client_count = client_count,
                          .duration = std::min(duration / 2, kMaximumWarmUpDuration)},
                         operation));
  return run.run_operations({.name = "scratch", .client_count = client_count, .duration = duration},
                            operation);
}

Result<> use_scratch_file(PhaseClient& client, std::string_view directory) {
  const uint64_t key = client.random.generate_key();
  const uint64_t size = generate_scratch_size(client.random);
  const std::string path = fmt::format("{}{:016x}.tmp", directory, key);
  BenchFile file = TRY(client.mount.create_file(path));
  TRY(client.mount.unlink_file(path));
  TRY(file.write_pattern(key, size, client.buffer));
  TRY(file.verify_file(key, size, client.buffer));
  return file.close();
}

Result<> run_private_scratch(WorkloadRun& run) {
  for (BenchMount& mount : run.get_mounts()) {
    TRY(mount.create_directory(std::to_string(mount.get_index())));
  }
  return run_with_warm_up(run, [](PhaseClient& client, uint64_t) {
    return use_scratch_file(client, fmt::format("{}/", client.mount.get_index()));
  });
}

Result<> run_shared_scratch(WorkloadRun& run) {
  return run_with_warm_up(
      run, [](PhaseClient& client, uint64_t) { return use_scratch_file(client, ""); });
}

Result<> run_unlink_storm(WorkloadRun& run) {
  ExpiringFiles expiring_files(run.get_mounts().size());
  ScratchFiles files(run.get_mounts(), expiring_files, ScratchForm::kUnlinkFirst,
                     /*syncs_files=*/false);
  TRY(files.create_directories());
  return run_with_warm_up(run, [&](PhaseClient& client, uint64_t) -> Result<> {
    FarmClient farm_client{.mount = client.mount,
                           .random = BenchRandom(client.random.generate_key()),
                           .buffer = client.buffer};
    TRY(files.run_operation(farm_client));
    return {};
  });
}

// Waits until the used space is above `threshold`, or with `is_above` false, until it is not.
Result<> wait_for_used_space(WorkloadRun& run, BenchMount& mount, uint64_t threshold,
                             bool is_above) {
  const TimePoint deadline = read_bench_clock() + kSpaceTimeout;
  while ((TRY(mount.measure_used_size()) > threshold) != is_above) {
    TRY(run.check_interruption());
    if (read_bench_clock() > deadline) {
      return make_error(ETIMEDOUT, "the used space of {} did not {} {} bytes within {} s",
                        mount.get_mountpoint(), is_above ? "rise above" : "fall to", threshold,
                        kSpaceTimeout / 1s);
    }
    std::this_thread::sleep_for(kSpacePollInterval);
  }
  return {};
}

// One mount writes and unlinks a file, the next closes it last, and the one after that observes.
Result<> reclaim_file(WorkloadRun& run, PhaseClient& client, uint64_t index) {
  BenchMount& writer = run.get_mounts().get_mount(index);
  BenchMount& holder = run.get_mounts().get_mount(index + 1);
  BenchMount& observer = run.get_mounts().get_mount(index + 2);
  const uint64_t size = *run.get_parameters().size;
  const uint64_t key = client.random.generate_key();
  const std::string path = std::to_string(index);
  // `holder` observed the previous file, so its figure no longer includes that file.
  const uint64_t threshold = TRY(holder.measure_used_size()) + (size / 2);

  BenchFile written_file = TRY(writer.create_file(path));
  TRY(written_file.write_pattern(key, size, client.buffer));
  TRY(written_file.sync());
  BenchFile held_file = TRY(holder.open_file(path, O_RDONLY));
  TRY(writer.unlink_file(path));
  TRY(written_file.close());
  TRY(wait_for_used_space(run, observer, threshold, /*is_above=*/true));
  TRY(held_file.verify_file(key, size, client.buffer));

  client.restart_timer();
  TRY(held_file.close());
  return wait_for_used_space(run, observer, threshold, /*is_above=*/false);
}

Result<> run_reclaim(WorkloadRun& run) {
  if (const uint64_t size = *run.get_parameters().size; size < kMiB) {
    return make_error(EINVAL, "the size {} is less than 1 MiB", size);
  }
  return run.run_operations(
      {.name = "reclaim", .operation_count = run.get_parameters().file_count},
      [&](PhaseClient& client, uint64_t index) { return reclaim_file(run, client, index); });
}

}  // namespace

std::vector<Workload> get_orphan_workloads() {
  return {{.name = "scratch-private",
           .description = "Use scratch files at full speed, in one directory per mount",
           .defaults = {.duration = 10s, .thread_count = 1},
           .run_phases = run_private_scratch},
          {.name = "scratch-shared",
           .description = "Use scratch files at full speed, in one directory for all mounts",
           .defaults = {.duration = 10s, .thread_count = 1},
           .run_phases = run_shared_scratch},
          {.name = "unlink-storm",
           .description = "Run the scratch files of the farm at full speed",
           .defaults = {.duration = 600s, .thread_count = 4},
           .run_phases = run_unlink_storm},
          {.name = "reclaim",
           .description = "Time the release of space after the last close of an unlinked file",
           .defaults = {.file_count = 200, .size = 32 * kMiB},
           .run_phases = run_reclaim}};
}

}  // namespace rollfs
