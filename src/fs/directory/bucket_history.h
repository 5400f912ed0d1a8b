// The lock value block of a kDirectoryIndex lock: the buckets that its last writers have changed.
// A reader that has lost the lock then keeps the other buckets.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "dlm/lock_types.h"
#include "format/file_types.h"

namespace rollfs {

// Invariant: each change of a bucket either appends it to the history, or ends the series.
struct BucketHistory {
  static constexpr size_t kMaxBucketCount = 32;

  struct Position {
    uint64_t series = 0;  // Random.
    uint64_t change_count = 0;

    bool operator==(const Position&) const = default;
  };

  Position position;
  std::vector<RecordNumber> buckets;  // Of the last changes, oldest first.

  bool operator==(const BucketHistory&) const = default;

  void append_changes(std::span<const RecordNumber> changed_buckets);
  // Returns the buckets that have changed since `earlier`, or nothing if they are unknown.
  [[nodiscard]] std::optional<std::span<const RecordNumber>> list_changes(Position earlier) const;
};

LockValue encode_bucket_history(const BucketHistory& history);
// Returns nothing for a value that is unset or has an unknown layout.
std::optional<BucketHistory> decode_bucket_history(const LockValue& value);

}  // namespace rollfs
