// The replies that the kernel may not have processed yet.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/caller/thread_status.h"
#include "fuse/names/inode_table.h"
#include "fuse/protocol/request.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// The lock that keeps a cached name true.
enum class NameBacking : uint8_t {
  kInode,   // Revoked by KernelCache::revoke_name().
  kParent,  // Revoked by KernelCache::revoke_entries().
};

struct TrackedReply {
  uint32_t thread_id = 0;
  KernelInodeId inode = 0;  // 0 for an absent name.

  Name name;  // Has no parent unless `name_timeout` is positive.
  Duration name_timeout{0};
  NameBacking name_backing = NameBacking::kInode;

  bool has_attributes = false;
  Duration attribute_timeout{0};
  uint32_t opcode = 0;
  uint32_t invalidation_count = 0;  // That of MetadataState when the reply was sent.

  // Set by ReplyTracker.
  EventNumber number = 0;
  EventNumber preceding_event = 0;  // The kernel created the request after this event.
};

// The calling thread itself processes a reply and starts its timeouts, which can take seconds on a
// busy CPU. So no elapsed time proves that it has. These do: its next request, its exit, and /proc
// showing that it sleeps again or has used the CPU. See journal/late-callers.md.
class ReplyTracker {
 public:
  using Handler = std::function<void(TrackedReply)>;

  // `handle_processed` is called for each reply that is found to be processed.
  ReplyTracker(EventLoop& loop, WorkerThreads& workers, Handler handle_processed)
      : loop_(loop),
        workers_(workers),
        handle_processed_(std::move(handle_processed)),
        sweeper_(loop) {}

  // Call for each request that arrives.
  void observe_request(const Request& request);
  // Returns the number that the next reply gets.
  [[nodiscard]] EventNumber get_next_event() const { return last_event_ + 1; }
  // Call in the step in which the reply is sent. Its `thread_id` must not be 0.
  void add_reply(TrackedReply reply);
  // Call when the kernel has forgotten `inode`, which it does only after processing its replies.
  void erase_inode(KernelInodeId inode);

  [[nodiscard]] std::vector<TrackedReply> list_replies() const;
  // Returns the replies that describe `inode` or a name in it.
  [[nodiscard]] std::vector<TrackedReply> list_replies(KernelInodeId inode) const;
  // Returns false if `deadline` expired first.
  Task<bool> wait_until_processed(std::vector<TrackedReply> replies,
                                  TimePoint deadline = TimePoint::max());

 private:
  struct Thread {
    EventNumber last_event = 0;
    EventNumber preceding_event = 0;  // The last one before its last request.
    std::optional<TrackedReply> reply;
    ProgressDetector progress;  // Since `reply` was sent.
  };

  // Returns null if `reply` is processed.
  Thread* find_thread(const TrackedReply& reply);
  TrackedReply take_reply(Thread& thread);
  Task<> inspect_threads(std::vector<TrackedReply> replies, TimePoint deadline);
  void record_activity(Thread& thread, const ThreadActivity& activity);
  Task<> sweep_threads();

  EventLoop& loop_;
  WorkerThreads& workers_;
  Handler handle_processed_;
  boost::unordered_flat_map<uint32_t, Thread> threads_;  // The recent callers.
  // How many replies describe each inode or a name in it. Has no zeros.
  boost::unordered_flat_map<KernelInodeId, size_t> reply_counts_;
  EventNumber last_event_ = 0;
  WaitQueue reply_processed_;
  TaskScope sweeper_;
};

}  // namespace rollfs
