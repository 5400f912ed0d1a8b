#include "tools/bench/farm_logs.h"

namespace rollfs {
namespace {

constexpr size_t kSharedLogCount = 16;
constexpr size_t kTaskLogsPerMount = 4;
constexpr size_t kThreadCount = 16;

}  // namespace

FarmLogs::FarmLogs(BenchMounts& mounts, uint64_t seed, uint32_t process_index) : mounts_(mounts) {
  for (size_t index = 0; index < kSharedLogCount; ++index) {
    logs_.emplace_back(fmt::format("logs/shared{}.log", index), derive_key(seed, logs_.size()),
                       process_index);
  }
  for (size_t index = 0; index < kTaskLogsPerMount * mounts.size(); ++index) {
    logs_.emplace_back(fmt::format("logs/task{}.{}.log", process_index, index),
                       derive_key(derive_key(seed, logs_.size()), process_index));
  }
}

Result<> FarmLogs::create_shared_files() {
  TRY(mounts_.get_mount(0).create_directory("logs"));
  return create_files(0, kSharedLogCount);
}

Result<> FarmLogs::create_task_files() { return create_files(kSharedLogCount, logs_.size()); }

Result<> FarmLogs::create_files(size_t begin, size_t end) {
  return run_parallel_tasks(end - begin, kThreadCount, [&](size_t index, MutableByteSpan) {
    return logs_[begin + index].create_file(mounts_.get_mount(0));
  });
}

Result<FarmKind> FarmLogs::append_record(FarmClient& client) {
  const size_t first_task_log = kSharedLogCount + (kTaskLogsPerMount * client.mount.get_index());
  RecordLog& log = logs_[client.random.generate_bool(0.5)
                             ? client.random.generate_below(kSharedLogCount)
                             : first_task_log + client.random.generate_below(kTaskLogsPerMount)];
  BenchFile file = TRY(log.open_for_append(client.mount));
  TRY(log.append_record(file, client.buffer));
  TRY(file.close());
  return FarmKind::kAppend;
}

Result<> FarmLogs::verify_files() {
  return run_parallel_tasks(logs_.size(), kThreadCount, [&](size_t index, MutableByteSpan buffer) {
    const size_t reader_index =
        index < kSharedLogCount ? index : ((index - kSharedLogCount) / kTaskLogsPerMount) + 1;
    return mounts_.run_on_any_mount(
        reader_index, [&](BenchMount& mount) { return logs_[index].verify_file(mount, buffer); });
  });
}

}  // namespace rollfs
