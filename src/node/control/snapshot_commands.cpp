#include "node/control/snapshot_commands.h"

#include "fs/snapshot/snapshot_service.h"
#include "node/control/control_protocol.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;
// Sets `output` to the result for `request`.
using SnapshotCommand = Task<Result<>> (*)(const Json& request, Json& output,
                                           SnapshotService& snapshots);

// After it, a listing omits what slow members have retained in the last seconds.
constexpr Duration kFlushTimeout = 3s;
constexpr Duration kSummaryTimeout = 1s;

Json encode_entry(const SnapshotEntry& entry) {
  return {{"name", entry.name},
          {"number", entry.epoch},
          {"creation_time", entry.creation_time.seconds},
          {"creation_nanoseconds", entry.creation_time.nanoseconds},
          {"is_scheduled", entry.is_scheduled}};
}

Json encode_schedule(const SnapshotSchedule& schedule) {
  return {{"hourly", schedule.hourly_count},
          {"daily", schedule.daily_count},
          {"weekly", schedule.weekly_count}};
}

uint64_t sum_retained_bytes(const DeadListIndex& index) {
  uint64_t size = 0;
  for (const auto& [snapshot, list] : index.lists) {
    size += list.block_count * kBlockSize;
  }
  return size;
}

Task<Result<>> run_create(const Json& request, Json& output, SnapshotService& snapshots) {
  const auto name = CO_TRY(get_control_argument<std::string>(request, "name"));
  std::optional<Timestamp> origin_time;
  if (request.contains("creation_time")) {
    const auto seconds = CO_TRY(get_control_argument<int64_t>(request, "creation_time"));
    const auto nanoseconds =
        CO_TRY(get_control_argument<uint32_t>(request, "creation_nanoseconds"));
    if (nanoseconds >= std::nano::den) {
      co_return make_error(EINVAL, "creation_nanoseconds is {}, which exceeds 1 s", nanoseconds);
    }
    origin_time = {seconds, nanoseconds};
  }
  const SnapshotCreation creation =
      CO_TRY(co_await snapshots.create_snapshot(name, /*is_scheduled=*/false, origin_time));
  output = encode_entry(creation.entry);
  output.update({{"attempt_count", creation.attempt_count},
                 {"drain_ms", creation.drain_duration / 1ms},
                 {"hold_ms", creation.hold_duration / 1ms}});
  co_return {};
}

Task<Result<>> run_destroy(const Json& request, Json& output, SnapshotService& snapshots) {
  const auto name = CO_TRY(get_control_argument<std::string>(request, "name"));
  const bool waits = CO_TRY(get_control_argument<bool>(request, "waits"));
  CO_TRY(co_await snapshots.destroy_snapshot(name));
  output = {{"name", name}};
  if (const Result<> result = waits ? co_await snapshots.wait_for_freed_space() : Result<>();
      !result) {
    co_return add_context(result.error(),
                          "the snapshot is destroyed, but its space is not free yet");
  }
  co_return {};
}

Task<Result<>> run_keep(const Json& request, Json& output, SnapshotService& snapshots) {
  const auto name = CO_TRY(get_control_argument<std::string>(request, "name"));
  output = {{"name", name}};
  co_return co_await snapshots.keep_snapshot(name);
}

Task<Result<>> run_list(const Json& /*request*/, Json& output, SnapshotService& snapshots) {
  std::ignore = co_await snapshots.flush_member_entries(kFlushTimeout);
  const SnapshotTable table = CO_TRY(co_await snapshots.read_table());
  DeadListIndex index = CO_TRY(co_await snapshots.read_dead_lists());
  output = {{"snapshots", Json::array()},
            {"retained_bytes", sum_retained_bytes(index)},
            {"schedule", encode_schedule(table.schedule)}};
  uint64_t retained_size = 0;
  for (const SnapshotEntry& entry : table.entries) {
    if (entry.is_complete) {
      retained_size += index.lists[entry.epoch].block_count * kBlockSize;
      output["snapshots"].emplace_back(encode_entry(entry))["retained_bytes"] = retained_size;
      index.lists.erase(entry.epoch);
    }
  }
  output["freeing_bytes"] = sum_retained_bytes(index);
  co_return {};
}

Result<SnapshotEntry> find_named_snapshot(const SnapshotTable& table, const Json& request,
                                          const char* key) {
  const auto name = TRY(get_control_argument<std::string>(request, key));
  TRY(check_snapshot_name(name));
  if (const SnapshotEntry* entry = table.find_by_name(name)) {
    return *entry;
  }
  return make_error(ENOENT, "there is no snapshot '{}'", name);
}

Task<Result<>> run_changes(const Json& request, Json& output, SnapshotService& snapshots) {
  constexpr size_t kMaxRecordCount = kMaxControlMessageSize / 16;
  const auto first_record = CO_TRY(get_control_argument<uint64_t>(request, "first_record"));
  const SnapshotTable table = CO_TRY(co_await snapshots.read_table());
  const SnapshotEntry first = CO_TRY(find_named_snapshot(table, request, "old_name"));
  const SnapshotEntry last = CO_TRY(find_named_snapshot(table, request, "new_name"));
  if (first.epoch > last.epoch) {
    co_return make_error(EINVAL, "snapshot '{}' is newer than '{}'; swap the two", first.name,
                         last.name);
  }
  output = {{"old_epoch", first.epoch}, {"new_epoch", last.epoch}, {"records", nullptr}};
  if (first_record == UINT64_MAX) {
    co_return {};
  }
  Result<std::vector<RecordNumber>> records =
      co_await snapshots.list_changed_records(first.epoch, last.epoch);
  if (!records) {
    co_return records.error().code == kErrorCorrupt || records.error().code == ENOSPC
        ? Result<>()
        : Failure(records.error());
  }
  records->erase(records->begin(), std::ranges::lower_bound(*records, first_record));
  output["is_complete"] = records->size() <= kMaxRecordCount;
  records->resize(std::min(records->size(), kMaxRecordCount));
  output["records"] = *records;
  co_return {};
}

Task<Result<>> run_schedule(const Json& request, Json& output, SnapshotService& snapshots) {
  SnapshotSchedule schedule;
  schedule.hourly_count = CO_TRY(get_control_argument<uint16_t>(request, "hourly"));
  schedule.daily_count = CO_TRY(get_control_argument<uint16_t>(request, "daily"));
  schedule.weekly_count = CO_TRY(get_control_argument<uint16_t>(request, "weekly"));
  output = encode_schedule(schedule);
  co_return co_await snapshots.set_schedule(schedule);
}

Task<Result<>> read_summary(Json& output, SnapshotService& snapshots) {
  SnapshotTable table = CO_TRY(co_await snapshots.read_table());
  const DeadListIndex index = CO_TRY(co_await snapshots.read_dead_lists());
  std::erase_if(table.entries, std::not_fn(&SnapshotEntry::is_complete));
  output["snapshot_count"] = table.entries.size();
  output["snapshot_bytes"] = sum_retained_bytes(index);
  if (!table.entries.empty()) {
    output["newest_snapshot_time"] = table.entries.back().creation_time.seconds;
  }
  co_return {};
}

Task<Result<>> run_summary(const Json& /*request*/, Json& output, SnapshotService& snapshots) {
  return run_with_timeout(snapshots.get_loop(), kSummaryTimeout, read_summary(output, snapshots));
}

Task<Result<Json>> handle_command(Node& node, SnapshotCommand command, ControlRequest request) {
  Json output;
  CO_TRY(co_await node.run_with_filesystem([&](ClusterFilesystem& filesystem) -> Task<Result<>> {
    return command(request.message, output, filesystem.get_snapshots());
  }));
  co_return output;
}

}  // namespace

void add_snapshot_commands(ControlCommandTable& commands, Node& node) {
  const auto add_command = [&](std::string_view name, SnapshotCommand command) {
    commands.emplace(name, std::bind_front(handle_command, std::ref(node), command));
  };
  add_command(kSnapshotCreateCommand, run_create);
  add_command(kSnapshotDestroyCommand, run_destroy);
  add_command(kSnapshotKeepCommand, run_keep);
  add_command(kSnapshotListCommand, run_list);
  add_command(kSnapshotChangesCommand, run_changes);
  add_command(kSnapshotScheduleCommand, run_schedule);
  add_command(kSnapshotSummaryCommand, run_summary);
}

}  // namespace rollfs
