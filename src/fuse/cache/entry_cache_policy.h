// Decides which replies with a directory entry the kernel may cache, besides names of directories.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "base/units.h"
#include "fuse/protocol/channel.h"
#include "runtime/task.h"

namespace rollfs {

// Revoking a name can delay another node until the name expires, so names are cached only where
// that is unlikely. See journal/scratch-capacity.md.
class EntryCachePolicy {
 public:
  // True if the running kernel discards the attributes in a LOOKUP reply that an invalidation and
  // then an eviction of the inode have overtaken. Linux does since 6.13.
  static bool supports_lookup_attributes();

  // Call when a file is unlinked while it is open.
  void record_scratch_file(KernelInodeId parent);
  // Returns how long the kernel may cache the name and the attributes of a file that was just
  // created in `parent`. Positive only if this node is likely to unlink the file at once.
  Duration choose_new_file_duration(KernelInodeId parent, TimePoint now);
  // Call when another node needs a file whose name is still cached.
  void record_new_file_revocation(TimePoint now);

  // Returns how long the kernel may cache the result of a LOOKUP in `parent` that started at
  // `start_time`. `stable_since` is the result of Filesystem::get_entries_stable_time().
  Duration choose_lookup_duration(KernelInodeId parent, TimePoint start_time,
                                  std::optional<TimePoint> stable_since);
  // Call when such a result is sent with a timeout that ends by `expiry`.
  void record_cached_lookup(KernelInodeId parent, TimePoint expiry);
  // Returns when the results that are now cached in `parent` have expired. An invalidation would
  // wait for the lookups in the directory, which wait for the lock that is being revoked.
  Task<> revoke_lookups(KernelInodeId parent, TimePoint now);
  // Between these calls, choose_lookup_duration() returns 0. They nest.
  void suspend_lookups() { ++lookup_suspension_count_; }
  void resume_lookups() { --lookup_suspension_count_; }

  void erase_inode(KernelInodeId inode) { directories_.erase(inode); }

 private:
  static constexpr Duration kMinStableDuration = 10s;

  struct DirectoryState {
    uint32_t scratch_credit = 0;  // The number of further files that are taken for scratch files.
    uint32_t lookup_count = 0;    // Since `window_start`.
    TimePoint window_start;
    TimePoint lookup_expiry;
    Duration required_stable_duration = kMinStableDuration;
  };

  boost::unordered_flat_map<KernelInodeId, DirectoryState> directories_;
  TimePoint new_file_suspension_end_;
  size_t lookup_suspension_count_ = 0;
};

}  // namespace rollfs
