// The content of the system file kSnapshotTable. See docs/design/disk-format.md.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "format/file_types.h"
#include "format/snapshot_set.h"

namespace rollfs {

inline constexpr size_t kMaxSnapshotCount = 256;

struct SnapshotEntry {
  Epoch epoch = 0;
  std::string name;
  Timestamp creation_time;
  bool is_complete = false;   // Until then it retains data, but must not be listed or read.
  bool is_scheduled = false;  // The schedule destroys it.

  bool operator==(const SnapshotEntry&) const = default;
};

// How many scheduled snapshots of each period are kept.
struct SnapshotSchedule {
  uint16_t hourly_count = 0;
  uint16_t daily_count = 0;
  uint16_t weekly_count = 0;

  bool operator==(const SnapshotSchedule&) const = default;
};

struct SnapshotTable {
  Epoch current_epoch = 0;
  SnapshotSchedule schedule;
  std::vector<SnapshotEntry> entries;  // By ascending epoch, all below `current_epoch`.

  // These two return null unless there is such a complete snapshot.
  [[nodiscard]] const SnapshotEntry* find_by_name(std::string_view name) const;
  [[nodiscard]] const SnapshotEntry* find_by_epoch(Epoch epoch) const;
  [[nodiscard]] SnapshotSet get_snapshot_set() const;
  bool operator==(const SnapshotTable&) const = default;
};

// Accepts a file name without control characters.
Result<> check_snapshot_name(std::string_view name);

Bytes encode_snapshot_table(const SnapshotTable& table);
// Empty `bytes` stand for the table of a new volume.
Result<SnapshotTable> decode_snapshot_table(ByteSpan bytes);

}  // namespace rollfs
