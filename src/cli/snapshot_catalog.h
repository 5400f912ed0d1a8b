// The requests with which a transfer lists, creates and destroys snapshots.
#pragma once

#include <optional>

#include "format/snapshot_table.h"

namespace rollfs {

// Oldest first.
Result<std::vector<SnapshotEntry>> request_snapshots(const std::string& mountpoint);
// Fails with ENOENT if there is none with that name.
Result<SnapshotEntry> request_snapshot(const std::string& mountpoint, const std::string& name);
// Fails if `snapshot` has been destroyed, even if another one has its name.
Result<> check_snapshot_exists(const std::string& mountpoint, const SnapshotEntry& snapshot);

Result<SnapshotEntry> request_creation(const std::string& mountpoint, const std::string& name,
                                       std::optional<Timestamp> creation_time = std::nullopt);
// Succeeds if there is no such snapshot.
Result<> request_destruction(const std::string& mountpoint, const std::string& name);
// Exempts the snapshot from the schedule.
Result<> request_retention(const std::string& mountpoint, const std::string& name);

}  // namespace rollfs
