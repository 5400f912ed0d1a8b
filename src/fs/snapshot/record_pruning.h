// Frees the copies of records that no snapshot needs, without a lock or a change of the records.
#pragma once

#include "fs/space/space_manager.h"

namespace rollfs {

// Requires kDeadListLock in EX, and a checkpoint before its release. `snapshots` is from the table.
// Returns the epochs of a needed copy for each of `origins` that still has one. Idempotent.
Task<Result<std::map<RecordNumber, EpochRange>>> prune_records(
    Volume& volume, SpaceManager& space, const std::set<RecordNumber>& origins,
    const SnapshotSet& snapshots);

}  // namespace rollfs
