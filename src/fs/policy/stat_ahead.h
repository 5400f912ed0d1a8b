// Detects a program that visits the entries of a directory after listing it, such as `ls -l`, and
// loads the locks and inodes of the remaining entries in parallel.
#pragma once

#include <deque>

#include "fs/inode/inode_cache.h"

namespace rollfs {

class StatAhead {
 public:
  StatAhead(Volume& volume, InodeCache& inodes)
      : volume_(volume), inodes_(inodes), tasks_(volume.get_loop()) {}

  // `ids` are the next entries that a listing of `directory` returned.
  void record_listing(RecordNumber directory, bool is_first_part, const std::vector<InodeId>& ids);
  void record_lookup(RecordNumber directory, InodeId id);
  void stop() { tasks_.cancel_all(); }

 private:
  struct Listing {
    RecordNumber directory = 0;
    std::deque<InodeId> unloaded_ids;
    TimePoint last_activity;
    size_t miss_count = 0;  // Lookups of uncached inodes in quick succession.
  };

  Task<> load_inode(InodeId id);

  Volume& volume_;
  InodeCache& inodes_;
  std::deque<Listing> listings_;  // The most recent is at the back.
  TaskScope tasks_;
};

}  // namespace rollfs
