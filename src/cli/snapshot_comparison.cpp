#include "cli/snapshot_comparison.h"

#include "cli/disk_task.h"
#include "fs/damage_report.h"
#include "node/control/control_client.h"
#include "node/control/snapshot_commands.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

Result<Json> request_records(const SnapshotPair& snapshots, RecordNumber first_record) {
  return call_daemon(snapshots.mountpoint,
                     {{"command", kSnapshotChangesCommand},
                      {"old_name", snapshots.old_name},
                      {"new_name", snapshots.new_name},
                      {"first_record", first_record}},
                     kNoControlTimeout);
}

Result<> check_epochs(const Json& response, const DiffQuery& query) {
  if (response.at("old_epoch") != query.old_snapshot ||
      response.at("new_epoch") != query.new_snapshot) {
    return make_error(ESTALE, "one of the snapshots was replaced during the comparison");
  }
  return {};
}

Result<DiffQuery> request_query(const SnapshotPair& snapshots) {
  Json response = TRY(request_records(snapshots, 0));
  DiffQuery query{response.at("old_epoch"), response.at("new_epoch"), std::nullopt};
  std::vector<RecordNumber> records;
  while (!response.at("records").is_null()) {
    std::ranges::copy(response.at("records").get<std::vector<RecordNumber>>(),
                      std::back_inserter(records));
    if (response.at("is_complete")) {
      query.changed_records = std::move(records);
      return query;
    }
    response = TRY(request_records(snapshots, records.back() + 1));
    TRY(check_epochs(response, query));
  }
  fmt::print(stderr, "the list of changes since '{}' is incomplete; comparing all files\n",
             snapshots.old_name);
  return query;
}

Task<Result<>> store_delta(const DeltaQuery& query, SnapshotDelta& delta, EventLoop& loop,
                           BlockDevice& disk, DiffQuery snapshots) {
  delta = CO_TRY(co_await compute_snapshot_delta(loop, disk, std::move(snapshots), query));
  co_return {};
}

}  // namespace

Result<> run_comparison(const SnapshotPair& snapshots, const SnapshotComparison& compare) {
  const DiffQuery query = TRY(request_query(snapshots));
  const std::string disk_location = TRY(resolve_disk(snapshots.mountpoint));
  Result<> result = run_disk_task(disk_location, [&](Environment environment, BlockDevice& disk) {
    return compare(environment.loop, disk, query);
  });
  // A destruction explains any failure, and voids a success.
  const Json response = TRY(request_records(snapshots, UINT64_MAX));
  TRY(check_epochs(response, query));
  if (!result && (is_damage(result.error()) || result.error().code == ESTALE)) {
    return add_context(result.error(), "a snapshot is damaged, so make a full backup");
  }
  return result;
}

Result<SnapshotDelta> request_delta(const SnapshotPair& snapshots, const DeltaQuery& query) {
  SnapshotDelta delta;
  TRY(run_comparison(snapshots, std::bind_front(store_delta, std::cref(query), std::ref(delta))));
  return delta;
}

}  // namespace rollfs
