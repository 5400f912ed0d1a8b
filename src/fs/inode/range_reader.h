// Decides which ranges of inode records to lock for reading, and reads their records together.
#pragma once

#include <set>

#include "dlm/lock_ranges.h"
#include "format/inode.h"
#include "fs/policy/expiring_set.h"
#include "fs/volume.h"

namespace rollfs {

class RangeReader {
 public:
  struct Callbacks {
    std::function<bool(RecordNumber)> is_cached;
    // Receives an inode record while its kInode lock has a guard.
    std::function<void(RecordNumber, SectorPtr)> accept_record;
  };

  RangeReader(Volume& volume, Callbacks callbacks)
      : volume_(volume), ranges_(volume.locks.get_ranges()), callbacks_(std::move(callbacks)) {}

  // Follows a reference whose lock was not cached. The second old inode of a range requests it.
  void record_miss(RecordNumber number, const InodeFields& fields);
  // True if read_range() should precede a read of this record, whose kInode lock has a guard.
  [[nodiscard]] bool should_read_range(RecordNumber number) const;
  // Reads the uncached inodes in the range of `number` whose locks that range implies, with one
  // command. Reports no failure: it recurs in the read of the record that it concerns.
  Task<> read_range(RecordNumber number);

 private:
  static constexpr Duration kHistoryDuration = 30s;

  Volume& volume_;
  LockRanges& ranges_;
  Callbacks callbacks_;
  // These three hold range indexes.
  ExpiringSet missed_ranges_{volume_.get_loop(), kHistoryDuration};
  // A working set that exceeds the cache would otherwise load a whole range for each miss.
  ExpiringSet read_ranges_{volume_.get_loop(), kHistoryDuration};
  std::set<uint64_t> running_reads_;
  WaitQueue read_finished_;
};

}  // namespace rollfs
