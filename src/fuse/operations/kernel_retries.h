// The calls that the kernel is repeating, because the daemon has answered ESTALE.
#pragma once

#include <map>

#include "fs/filesystem.h"
#include "fuse/cache/inode_table.h"
#include "runtime/task_scope.h"

namespace rollfs {

// The kernel repeats a call once, and returns a second ESTALE to the program. No request marks the
// end of the repetition, so a record also ends after a timeout.
class KernelRetries {
 public:
  KernelRetries(EventLoop& loop, Filesystem& filesystem)
      : loop_(loop), filesystem_(filesystem), expiries_(loop) {}

  [[nodiscard]] bool is_retrying(uint32_t thread_id) const { return retries_.contains(thread_id); }
  // Takes over one reference to `found_file`, which the call has found under `name`.
  void begin_retry(uint32_t thread_id, NameView name, std::optional<InodeId> found_file = {});
  // Returns that file with its reference, if the retry concerns `name`.
  std::optional<InodeId> take_found_file(uint32_t thread_id, NameView name);
  void end_retry(uint32_t thread_id);
  void end_all_retries();

 private:
  struct Retry {
    Name name;
    std::optional<InodeId> found_file;
    TimePoint expiry;
  };

  Task<> expire_retry(uint32_t thread_id, TimePoint expiry);

  EventLoop& loop_;
  Filesystem& filesystem_;
  std::map<uint32_t, Retry> retries_;  // By thread.
  TaskScope expiries_;
};

}  // namespace rollfs
