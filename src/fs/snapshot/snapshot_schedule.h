// Decides which scheduled snapshots to create and to destroy. Reads no clock.
#pragma once

#include "format/snapshot_table.h"

namespace rollfs {

Result<> check_schedule(const SnapshotSchedule& schedule);

// A name is the period and its start in UTC, such as "hourly-2027-01-09-14", so that no two
// coordinators create one each. Returns those of the periods at `now` that have no snapshot.
std::vector<std::string> list_due_snapshots(const SnapshotTable& table, Timestamp now);
// Returns the oldest scheduled snapshots of each period that has more than its count.
std::vector<std::string> list_expired_snapshots(const SnapshotTable& table);

}  // namespace rollfs
