// The inodes whose names or attributes were changed by calls that returned before their commit.
#pragma once

#include <deque>
#include <vector>

#include "fs/filesystem.h"
#include "wal/write_ahead_log.h"

namespace rollfs {

class UncommittedChanges {
 public:
  explicit UncommittedChanges(const WriteAheadLog& log) : log_(log) {}

  void record_change(InodeId id) {
    while (!changes_.empty() && log_.is_durable(changes_.front().mark)) {
      changes_.pop_front();
    }
    changes_.push_back({log_.get_commit_mark(), id});
  }

  [[nodiscard]] bool is_empty() const {
    return changes_.empty() || log_.is_durable(changes_.back().mark);
  }

  // May list an inode several times, and one whose commit has reached the disk unacknowledged.
  [[nodiscard]] std::vector<InodeId> list_inodes() const {
    std::vector<InodeId> ids;
    for (const Change& change : changes_) {
      if (!log_.is_durable(change.mark)) {
        ids.push_back(change.id);
      }
    }
    return ids;
  }

 private:
  struct Change {
    WriteAheadLog::CommitMark mark;
    InodeId id;
  };

  const WriteAheadLog& log_;
  std::deque<Change> changes_;  // Oldest first.
};

}  // namespace rollfs
