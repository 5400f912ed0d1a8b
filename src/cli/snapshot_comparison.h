// Runs a comparison of two snapshots on the disk of a mount.
#pragma once

#include "fsck/snapshot_delta.h"

namespace rollfs {

struct SnapshotPair {
  std::string mountpoint;
  std::string old_name;
  std::string new_name;
};

using SnapshotComparison = std::function<Task<Result<>>(EventLoop&, BlockDevice&, DiffQuery)>;

// Asks the daemon for the changed records. Fails if a snapshot is destroyed before the end.
Result<> run_comparison(const SnapshotPair& snapshots, const SnapshotComparison& compare);

Result<SnapshotDelta> request_delta(const SnapshotPair& snapshots, const DeltaQuery& query);

}  // namespace rollfs
