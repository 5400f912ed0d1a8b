#include "cli/snapshot_catalog.h"

#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"
#include "node/control/snapshot_commands.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

Result<Json> send_request(const std::string& mountpoint, std::string_view command,
                          Json request = Json::object()) {
  request["command"] = command;
  return call_daemon(mountpoint, request, kClusterCommandTimeout);
}

Result<SnapshotEntry> decode_entry(const Json& entry) {
  if (!entry.contains("creation_nanoseconds")) {
    return make_error(EOPNOTSUPP, "this needs a daemon of release 1.4.0 or later on this node");
  }
  return SnapshotEntry{entry.at("number"),
                       entry.at("name"),
                       {entry.at("creation_time"), entry.at("creation_nanoseconds")},
                       /*is_complete=*/true,
                       entry.at("is_scheduled")};
}

}  // namespace

Result<std::vector<SnapshotEntry>> request_snapshots(const std::string& mountpoint) {
  const Json list = TRY(send_request(mountpoint, kSnapshotListCommand));
  std::vector<SnapshotEntry> snapshots;
  for (const Json& entry : list.at("snapshots")) {
    snapshots.push_back(TRY(decode_entry(entry)));
  }
  return snapshots;
}

Result<SnapshotEntry> request_snapshot(const std::string& mountpoint, const std::string& name) {
  const std::vector<SnapshotEntry> snapshots = TRY(request_snapshots(mountpoint));
  const auto snapshot = std::ranges::find(snapshots, name, &SnapshotEntry::name);
  if (snapshot == snapshots.end()) {
    return make_error(ENOENT, "there is no snapshot '{}'", name);
  }
  return *snapshot;
}

Result<> check_snapshot_exists(const std::string& mountpoint, const SnapshotEntry& snapshot) {
  const std::vector<SnapshotEntry> snapshots = TRY(request_snapshots(mountpoint));
  if (std::ranges::count(snapshots, snapshot.epoch, &SnapshotEntry::epoch) == 0) {
    return make_error(ESTALE, "snapshot '{}' was destroyed during the transfer", snapshot.name);
  }
  return {};
}

Result<SnapshotEntry> request_creation(const std::string& mountpoint, const std::string& name,
                                       std::optional<Timestamp> creation_time) {
  Json request{{"name", name}};
  if (creation_time) {
    request["creation_time"] = creation_time->seconds;
    request["creation_nanoseconds"] = creation_time->nanoseconds;
  }
  const Json entry = TRY(send_request(mountpoint, kSnapshotCreateCommand, std::move(request)));
  return decode_entry(entry);
}

Result<> request_destruction(const std::string& mountpoint, const std::string& name) {
  const Result<Json> result =
      send_request(mountpoint, kSnapshotDestroyCommand, {{"name", name}, {"waits", false}});
  return result || result.error().code == ENOENT ? Result<>() : Failure(result.error());
}

Result<> request_retention(const std::string& mountpoint, const std::string& name) {
  TRY(send_request(mountpoint, kSnapshotKeepCommand, {{"name", name}}));
  return {};
}

}  // namespace rollfs
