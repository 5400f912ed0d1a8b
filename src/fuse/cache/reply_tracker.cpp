#include "fuse/cache/reply_tracker.h"

#include <algorithm>

namespace rollfs {
namespace {

// Returns true if any element was erased.
bool erase_matching(auto& container, auto predicate) {
  const auto erased = std::ranges::remove_if(container, predicate);
  container.erase(erased.begin(), erased.end());
  return !erased.empty();
}

}  // namespace

void ReplyTracker::add_reply(uint32_t thread_id, KernelInodeId inode, TimePoint deadline) {
  if (replies_.size() == kMaxReplyCount) {
    untracked_deadline_ = std::max(untracked_deadline_, replies_.front().deadline);
    replies_.erase(replies_.begin());
  }
  replies_.push_back({thread_id, inode, deadline});
}

void ReplyTracker::observe_request(uint32_t thread_id) {
  if (thread_id != 0) {
    erase_matching(replies_,
                   [&](const TrackedReply& reply) { return reply.thread_id == thread_id; });
  }
}

bool ReplyTracker::take_replies(KernelInodeId inode, TimePoint now) {
  erase_matching(replies_, [&](const TrackedReply& reply) { return reply.deadline <= now; });
  return erase_matching(replies_,
                        [&](const TrackedReply& reply) { return reply.inode == inode; }) ||
         now < untracked_deadline_;
}

}  // namespace rollfs
