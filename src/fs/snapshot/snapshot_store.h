// Reads and changes the snapshot table.
#pragma once

#include "format/snapshot_table.h"
#include "fs/system/system_files.h"

namespace rollfs {

// Takes only the lock kSystemFiles. Each call fails with kErrorCorrupt if the table is lost.
class SnapshotStore {
 public:
  SnapshotStore(const Volume& volume, SystemFiles& files) : volume_(volume), files_(files) {}

  Task<Result<SnapshotTable>> read_table();
  Task<Result<SnapshotSet>> read_snapshot_set();
  // The same before the first change of a node. If the table is lost for good, it ends the
  // snapshots on all members and returns none. Fails with kErrorCorrupt if an offline repair can
  // restore it.
  Task<Result<SnapshotSet>> read_initial_set();
  // Atomic and durable. Changes nothing if `change_table` fails.
  Task<Result<>> update_table(std::function<Result<>(SnapshotTable&)> change_table);

 private:
  [[nodiscard]] Result<SnapshotTable> decode_table(ByteSpan bytes) const;

  const Volume& volume_;
  SystemFiles& files_;
};

}  // namespace rollfs
