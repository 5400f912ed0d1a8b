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

  // Returns a sector of the same read that is current if its lock can be implied, or else null.
  using SectorFinder = std::function<SectorPtr(RecordNumber)>;
  // Follows Callbacks::accept_record.
  using DirectoryHandler = std::function<void(RecordNumber, const SectorFinder&)>;

  // The neighbors of a younger inode, such as a scratch file or a log, are likely to change too.
  static constexpr Duration kMinAge = 1s;

  RangeReader(Volume& volume, Callbacks callbacks);
  void set_directory_handler(DirectoryHandler handler) { accept_directory_ = std::move(handler); }

  // For an inode whose directory has been unchanged for kMinAge. True if try_lock_range() should
  // precede the requests for its own locks.
  [[nodiscard]] bool should_lock_range(RecordNumber number) const;
  Task<> try_lock_range(RecordNumber number, bool is_directory);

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
  DirectoryHandler accept_directory_ = [](RecordNumber, const SectorFinder&) {};
  // The files for which a range was locked. Each is read alone, in case no neighbor follows.
  ExpiringSet first_files_{volume_.get_loop(), kHistoryDuration};
  // These three hold range indexes.
  ExpiringSet missed_ranges_{volume_.get_loop(), kHistoryDuration};
  // A working set that exceeds the cache would otherwise load a whole range for each miss.
  ExpiringSet read_ranges_{volume_.get_loop(), kHistoryDuration};
  std::set<uint64_t> running_reads_;
  WaitQueue read_finished_;
};

}  // namespace rollfs
