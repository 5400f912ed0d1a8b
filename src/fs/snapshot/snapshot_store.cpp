#include "fs/snapshot/snapshot_store.h"

#include "base/log.h"

namespace rollfs {

// A damaged system file counts as empty.
Result<SnapshotTable> SnapshotStore::decode_table(ByteSpan bytes) const {
  if (bytes.empty() &&
      (volume_.superblock.has_snapshot_table || volume_.snapshots.current_epoch > 0)) {
    return make_error(kErrorCorrupt, "the snapshot table is lost; run `rollfs fsck --repair`");
  }
  return decode_snapshot_table(bytes);
}

Task<Result<SnapshotTable>> SnapshotStore::read_table() {
  const Bytes bytes = CO_TRY(co_await files_.read_file(SystemFile::kSnapshotTable));
  co_return decode_table(bytes);
}

Task<Result<SnapshotSet>> SnapshotStore::read_snapshot_set() {
  const SnapshotTable table = CO_TRY(co_await read_table());
  co_return table.get_snapshot_set();
}

Task<Result<SnapshotSet>> SnapshotStore::read_initial_set() {
  Result<SnapshotSet> snapshots = co_await read_snapshot_set();
  if (snapshots || snapshots.error().code != kErrorCorrupt) {
    co_return snapshots;
  }
  // Other members can have the table cached, and must stop serving what this node will overwrite.
  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kSnapshots, kSnapshotTableLock, LockMode::kExclusive));
  const Result<> result = co_await files_.discard_if_damaged(SystemFile::kSnapshotTable);
  if (!result) {
    co_return add_context(result.error(),
                          "cannot read the snapshot table, which `rollfs fsck --repair` restores");
  }
  snapshots = co_await read_snapshot_set();
  if (!snapshots && snapshots.error().code == kErrorCorrupt) {
    log_error("{}", snapshots.error().to_string());
    co_return SnapshotSet();
  }
  co_return snapshots;
}

Task<Result<>> SnapshotStore::update_table(std::function<Result<>(SnapshotTable&)> change_table) {
  return files_.update_file(
      SystemFile::kSnapshotTable,
      [this, change = std::move(change_table)](ByteSpan bytes) -> Result<Bytes> {
        SnapshotTable table = TRY(decode_table(bytes));
        TRY(change(table));
        return encode_snapshot_table(table);
      });
}

}  // namespace rollfs
