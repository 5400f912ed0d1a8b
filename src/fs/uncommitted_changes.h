// The inodes whose names or attributes were changed by calls that returned before their commit.
#pragma once

#include <deque>
#include <vector>

#include "fs/filesystem.h"
#include "runtime/continuation.h"
#include "wal/write_ahead_log.h"

namespace rollfs {

class UncommittedChanges {
 public:
  UncommittedChanges(EventLoop& loop, const WriteAheadLog& log) : loop_(loop), log_(log) {}

  // Runs `change`, and records `first` and `second` as changed if it succeeds.
  template <typename T>
  Task<Result<T>> track_change(Task<Result<T>> change, InodeId first, InodeId second) {
    return then(start_task(loop_, std::move(change)), [this, first, second](Result<T>&& result) {
      if (result) {
        record_change(first, second);
      }
      return std::move(result);
    });
  }

  template <typename T>
  Task<Result<T>> track_change(Task<Result<T>> change, InodeId id) {
    return track_change(std::move(change), id, id);
  }

  // May list an inode several times, and one whose commit has reached the disk unacknowledged.
  [[nodiscard]] std::vector<InodeId> list_inodes() const {
    std::vector<InodeId> ids;
    for (const Change& change : changes_) {
      if (!log_.is_durable(change.mark)) {
        ids.insert(ids.end(), {change.first, change.second});
      }
    }
    return ids;
  }

 private:
  struct Change {
    WriteAheadLog::CommitMark mark;
    InodeId first;
    InodeId second;
  };

  void record_change(InodeId first, InodeId second) {
    while (!changes_.empty() && log_.is_durable(changes_.front().mark)) {
      changes_.pop_front();
    }
    changes_.push_back({log_.get_commit_mark(), first, second});
  }

  EventLoop& loop_;
  const WriteAheadLog& log_;
  std::deque<Change> changes_;  // Oldest first.
};

}  // namespace rollfs
