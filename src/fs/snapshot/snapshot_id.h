// The inode numbers below `.snapshots`, each of which names a record and a snapshot.
#pragma once

#include <string_view>

#include "format/file_types.h"
#include "format/snapshot_set.h"

namespace rollfs {

inline constexpr std::string_view kSnapshotListName = ".snapshots";

// The numbers so have 62 bits, which leaves one each for file locks and for node identifiers.
inline constexpr unsigned kSnapshotNumberShift = 38;

constexpr RecordNumber make_snapshot_number(Epoch snapshot, RecordNumber record) {
  return ((uint64_t{snapshot} + 1) << kSnapshotNumberShift) | record;
}
constexpr bool is_snapshot_number(RecordNumber number) {
  return number >> kSnapshotNumberShift != 0;
}
constexpr Epoch get_snapshot_epoch(RecordNumber number) {
  return static_cast<Epoch>((number >> kSnapshotNumberShift) - 1);
}
constexpr RecordNumber get_snapshot_record(RecordNumber number) {
  return number % (uint64_t{1} << kSnapshotNumberShift);
}

constexpr InodeId make_snapshot_id(Epoch snapshot, InodeId id) {
  return {make_snapshot_number(snapshot, id.number), id.generation};
}
constexpr bool is_snapshot_inode(InodeId id) { return is_snapshot_number(id.number); }

// The directory `.snapshots` itself. No inode has record 0.
inline constexpr InodeId kSnapshotListInode = make_snapshot_id(0, {.number = 0, .generation = 1});

}  // namespace rollfs
