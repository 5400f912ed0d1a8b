// The replies with attributes of a directory that the kernel may not have processed yet.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/units.h"
#include "fuse/protocol/channel.h"

namespace rollfs {

// The calling thread processes a reply when it wakes, so its next request proves that it has.
class ReplyTracker {
 public:
  // Any reply counts as unprocessed until `deadline`, such as those of a previous daemon.
  explicit ReplyTracker(TimePoint deadline) : untracked_deadline_(deadline) {}

  // The reply is processed by `deadline` at the latest. `thread_id` is 0 if it is unknown.
  void add_reply(uint32_t thread_id, KernelInodeId inode, TimePoint deadline);
  void observe_request(uint32_t thread_id);
  // Returns true if a reply about `inode` may be unprocessed, and stops tracking those replies.
  bool take_replies(KernelInodeId inode, TimePoint now);

 private:
  static constexpr size_t kMaxReplyCount = 32;

  struct TrackedReply {
    uint32_t thread_id = 0;
    KernelInodeId inode = 0;
    TimePoint deadline;
  };

  boost::container::static_vector<TrackedReply, kMaxReplyCount> replies_;  // Oldest first.
  TimePoint untracked_deadline_;
};

}  // namespace rollfs
