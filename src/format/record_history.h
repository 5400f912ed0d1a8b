// The link from a record to its state in earlier snapshots. See docs/design/disk-format.md.
#pragma once

#include "base/bytes.h"
#include "format/file_types.h"
#include "format/snapshot_set.h"

namespace rollfs {

// All zeros on a volume that has never had a snapshot.
struct RecordHistory {
  Epoch epoch = 0;            // Of the last change.
  RecordNumber previous = 0;  // The copy from before that epoch, or 0. See open_record_copy().

  [[nodiscard]] bool is_empty() const { return *this == RecordHistory{}; }
  bool operator==(const RecordHistory&) const = default;
};

// Record numbers and block numbers fit this type.
using Le40 = boost::endian::little_uint40_t;

struct DiskHistory {
  Le40 previous;
  boost::endian::little_uint24_t epoch;
};
static_assert(sizeof(DiskHistory) == 8);

inline DiskHistory encode_history(RecordHistory history) {
  return {history.previous, history.epoch};
}

inline RecordHistory decode_history(DiskHistory history) {
  return {history.epoch, history.previous};
}

}  // namespace rollfs
