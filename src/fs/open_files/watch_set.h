// The locks of open files that this node has given up, and therefore watches.
#pragma once

#include "dlm/lock_table.h"
#include "fs/volume.h"

namespace rollfs {

class WatchSet {
 public:
  explicit WatchSet(Volume& volume) : volume_(volume) {}

  // Watches the lock of `type` until the last close of the open file `id`. Call it before that
  // lock is given up.
  Task<Result<>> watch_lock(LockType type, InodeId id);
  // Keeps the watch locks that the predecessor in a live upgrade has acquired from being evicted.
  void restore_guards(RecordNumber number);
  void release_locks(RecordNumber number);
  [[nodiscard]] bool is_watching(RecordNumber number) const;
  [[nodiscard]] bool is_watching(LockType type, RecordNumber number) const;
  void release_all();
  // Makes pending and later calls of watch_lock() keep no guard.
  void stop() { is_stopped_ = true; }

 private:
  Volume& volume_;
  LockMap<LockGuard> guards_;  // By the name of the watch lock.
  bool is_stopped_ = false;
};

}  // namespace rollfs
