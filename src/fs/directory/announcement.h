// The announcement of changes in a term, which their calls await before they release their locks.
#pragma once

#include "format/directory_term.h"
#include "wal/write_ahead_log.h"

namespace rollfs {

struct Announcement {
  std::vector<Tally> tallies;
  WriteAheadLog::CommitMark commit_mark;
  std::optional<Result<>> result;
  WaitQueue completed;
};

inline Task<Result<>> wait_for_announcement(std::shared_ptr<Announcement> announcement) {
  while (!announcement->result) {
    co_await announcement->completed.wait();
  }
  co_return *announcement->result;
}

}  // namespace rollfs
