#include "bench/farm_logs.h"

#include <fcntl.h>

#include <algorithm>

#include "bench/data_pattern.h"

namespace rollfs {
namespace {

constexpr size_t kSharedLogCount = 16;
constexpr size_t kTaskLogsPerMount = 4;
constexpr size_t kThreadCount = 16;

// Includes the sequence number.
size_t get_record_size(uint64_t record_key) {
  return BenchRandom(record_key).generate_between(64, 512);
}

}  // namespace

FarmLogs::FarmLogs(BenchMounts& mounts, uint64_t seed)
    : mounts_(mounts), logs_(kSharedLogCount + (kTaskLogsPerMount * mounts.size())) {
  for (size_t index = 0; index < logs_.size(); ++index) {
    const bool is_shared = index < kSharedLogCount;
    const size_t number = is_shared ? index : index - kSharedLogCount;
    logs_[index].path = fmt::format("logs/{}{}.log", is_shared ? "shared" : "task", number);
    logs_[index].key = derive_key(seed, index);
    logs_[index].reader_index = is_shared ? index : (number / kTaskLogsPerMount) + 1;
  }
}

Result<> FarmLogs::create_files() {
  BenchMount& mount = mounts_.get_mount(0);
  TRY(mount.create_directory("logs"));
  return run_parallel_tasks(logs_.size(), kThreadCount,
                            [&](size_t index, MutableByteSpan) -> Result<> {
                              BenchFile file = TRY(mount.create_file(logs_[index].path));
                              TRY(file.sync());
                              return file.close();
                            });
}

Result<FarmKind> FarmLogs::append_record(FarmClient& client) {
  const size_t first_task_log = kSharedLogCount + (kTaskLogsPerMount * client.mount.get_index());
  Log& log = logs_[client.random.generate_bool(0.5)
                       ? client.random.generate_below(kSharedLogCount)
                       : first_task_log + client.random.generate_below(kTaskLogsPerMount)];
  BenchFile file = TRY(client.mount.open_file(log.path, O_WRONLY | O_APPEND));

  const Le64 sequence_number = log.record_count++;
  const uint64_t key = derive_key(log.key, sequence_number);
  const MutableByteSpan record = client.buffer.first(get_record_size(key));
  std::ranges::copy(as_bytes(sequence_number), record.begin());
  generate_pattern(key, 0, record.subspan(sizeof(Le64)));
  if (const Result<> result = file.write_at(0, record); !result) {
    const std::scoped_lock lock(log.mutex);
    log.failed_records.insert(sequence_number);
    return Failure(result.error());
  }
  TRY(file.close());
  return FarmKind::kAppend;
}

Result<> FarmLogs::verify_contents(const Log& log, ByteSpan contents) {
  std::vector<bool> is_present(log.record_count);
  for (ByteReader reader(contents); !reader.is_complete();) {
    const size_t offset = contents.size() - reader.get_remaining().size();
    const uint64_t sequence_number = reader.read<Le64>();
    const uint64_t key = derive_key(log.key, sequence_number);
    const ByteSpan payload = reader.read_bytes(get_record_size(key) - sizeof(Le64));
    if (reader.has_failed() || sequence_number >= is_present.size() ||
        !verify_pattern(key, 0, payload)) {
      return make_error(kErrorWrongData, "the record at offset {} is torn or foreign", offset);
    }
    if (is_present[sequence_number]) {
      return make_error(kErrorWrongData, "record {} is duplicated at offset {}", sequence_number,
                        offset);
    }
    is_present[sequence_number] = true;
  }
  for (uint64_t sequence_number = 0; sequence_number < is_present.size(); ++sequence_number) {
    if (!is_present[sequence_number] && !log.failed_records.contains(sequence_number)) {
      return make_error(kErrorWrongData, "record {} of {} is lost", sequence_number,
                        is_present.size());
    }
  }
  return {};
}

Result<> FarmLogs::verify_file(const Log& log, BenchMount& mount, MutableByteSpan buffer) {
  BenchFile file = TRY(mount.open_file(log.path, O_RDONLY));
  Bytes contents;
  for (ByteSpan data = buffer; !data.empty();) {
    data = TRY(file.read_at(contents.size(), buffer));
    append_bytes(contents, data);
  }
  if (const Result<> result = verify_contents(log, contents); !result) {
    return add_context(result.error(), file.get_full_path());
  }
  return file.close();
}

Result<> FarmLogs::verify_files() {
  return run_parallel_tasks(logs_.size(), kThreadCount, [&](size_t index, MutableByteSpan buffer) {
    const Log& log = logs_[index];
    return mounts_.run_on_any_mount(
        log.reader_index, [&](BenchMount& mount) { return verify_file(log, mount, buffer); });
  });
}

}  // namespace rollfs
