// The calls that the kernel is repeating, because the daemon has answered ESTALE.
#pragma once

#include <map>
#include <set>

#include "fs/filesystem.h"
#include "fuse/state/inode_table.h"
#include "runtime/task_scope.h"

namespace rollfs {

// The kernel repeats a call once, and returns a second ESTALE to the program. No request marks the
// end of the repetition, so a record also ends after a timeout.
class KernelRetries {
 public:
  KernelRetries(EventLoop& loop, Filesystem& filesystem)
      : loop_(loop), filesystem_(filesystem), expiries_(loop) {}

  [[nodiscard]] bool is_retrying(uint32_t thread_id) const { return retries_.contains(thread_id); }
  [[nodiscard]] bool is_retrying(uint32_t thread_id, NameView name) const;
  [[nodiscard]] bool expects_lookups(uint32_t thread_id) const {
    return is_retrying(thread_id) && !retries_.at(thread_id).names.empty();
  }
  // True if the retry has found its source, so that a LOOKUP of `name` is that of its target.
  [[nodiscard]] bool is_retried_target(uint32_t thread_id, NameView name) const;
  // The thread must be retrying.
  [[nodiscard]] TimePoint get_start_time(uint32_t thread_id) const {
    return retries_.at(thread_id).start_time;
  }
  [[nodiscard]] bool has_freeze(uint32_t thread_id) const {
    return is_retrying(thread_id) && retries_.at(thread_id).freeze;
  }
  // True if the retry of a known rename or rmdir can send further requests.
  [[nodiscard]] bool has_unfinished_renames() const;
  // Takes over one reference to `found_file`, which the call has found under its only name.
  void begin_retry(uint32_t thread_id, std::initializer_list<NameView> names,
                   std::optional<InodeId> found_file = {});
  // Follows begin_retry() for a known rename, whose retry can wait long for the kernel's locks.
  void extend_timeout(uint32_t thread_id);
  // Follows begin_retry(). No other node moves a subdirectory of `parents` until the retry ends.
  Task<Result<>> lock_parents(uint32_t thread_id, std::set<InodeId> parents);
  // Precedes a change in `parents`. Ends a freeze of only one, which would break the lock order.
  void prepare_change(uint32_t thread_id, const std::set<InodeId>& parents);
  // Ends a retry that fails because `name` is absent. Returns its found file with the reference.
  // A revalidation can be followed by another LOOKUP of `name`.
  std::optional<InodeId> record_lookup(uint32_t thread_id, NameView name, bool exists,
                                       bool is_revalidation);
  void end_retry(uint32_t thread_id);
  void end_all_retries();

 private:
  struct Retry {
    std::vector<Name> names;
    std::optional<Name> found_name;  // The first of `names` that the retry has found.
    std::optional<InodeId> found_file;
    std::set<InodeId> frozen_parents;
    SubdirectoryFreeze freeze;
    TimePoint start_time;
    TimePoint expiry;
    bool is_known_rename = false;  // See extend_timeout().
  };

  void start_timeout(uint32_t thread_id, Duration timeout);
  Task<> expire_retry(uint32_t thread_id, TimePoint expiry);

  EventLoop& loop_;
  Filesystem& filesystem_;
  std::map<uint32_t, Retry> retries_;  // By thread.
  size_t pending_freeze_count_ = 0;    // Their retries are not in `retries_`.
  TaskScope expiries_;
};

}  // namespace rollfs
