// The part of MetadataState that only a directory with cached names needs.
#pragma once

#include <list>

#include "fuse/names/entry_cache_policy.h"
#include "fuse/names/lock_queue_detector.h"
#include "fuse/state/inode_table.h"
#include "runtime/sync.h"

namespace rollfs {

struct DirectoryState {
  struct CachedLookup {
    std::string name;
    TimePoint expiry;
  };

  DirectoryUsage usage;
  LockQueueDetector lock_queue;
  // The names of files and the absent names with a timeout, in the order of their processing.
  std::list<CachedLookup> cached_lookups;
  TimePoint last_lookup_expiry = TimePoint::min();
  size_t revocation_count = 0;  // The running ones.
  bool is_blocked = false;      // Path walks wait until no revocation is running.
  WaitQueue revocations_finished;
};

// Creates the state on first use.
inline DirectoryState& get_directory_state(KernelInode& directory) {
  if (!directory.metadata.directory) {
    directory.metadata.directory = std::make_shared<DirectoryState>();
  }
  return *directory.metadata.directory;
}

}  // namespace rollfs
