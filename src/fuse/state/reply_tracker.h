// The replies that the kernel may not have processed yet.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/host/thread_status.h"
#include "fuse/protocol/request.h"
#include "fuse/state/inode_table.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// The lock that keeps a cached name true.
enum class NameBacking : uint8_t {
  kInode,   // Revoked by KernelCache::revoke_name().
  kParent,  // Revoked by KernelCache::revoke_entries().
};

// An entry of a READDIRPLUS reply that has an inode.
struct ListedFile {
  KernelInodeId inode = 0;  // Becomes 0 when the kernel has forgotten it.
  std::string name;
  bool has_attribute_timeout = false;
  uint32_t invalidation_count = 0;  // As in TrackedReply.
};

struct TrackedReply {
  uint32_t thread_id = 0;
  KernelInodeId inode = 0;  // 0 for an absent name and for a listing.

  Name name;  // Has no parent unless `name_timeout` is positive.
  Duration name_timeout{0};
  NameBacking name_backing = NameBacking::kInode;

  bool has_attributes = false;
  Duration attribute_timeout{0};
  uint32_t opcode = 0;
  uint32_t invalidation_count = 0;  // That of MetadataState when the reply was sent.

  TimePoint send_time;  // Only with kAbsentNameTimeout.
  // Not null for a *listing*. Its files have the timeouts above, and `name` has no text.
  std::shared_ptr<std::vector<ListedFile>> listed_files;

  // Set by ReplyTracker.
  EventNumber number = 0;
  EventNumber preceding_event = 0;  // The kernel created the request after this event.

  [[nodiscard]] std::span<ListedFile> get_listed_files() const {
    return listed_files ? std::span(*listed_files) : std::span<ListedFile>();
  }
  void visit_names(std::invocable<const std::string&> auto&& visit) const {
    if (!listed_files) {
      visit(name.text);
    }
    std::ranges::for_each(get_listed_files(), visit, &ListedFile::name);
  }
};

// The calling thread itself processes a reply and starts its timeouts, which can take seconds on a
// busy CPU. So no elapsed time proves that it has. These do: its next request, its exit, and /proc
// showing that it sleeps again or has used the CPU. See journal/late-callers.md.
//
// A thread can sleep within a listing, but holds the kernel's lock on the directory until its end.
// So after a sleep, a pass through that lock must follow. See journal/listings-and-lookups.md.
class ReplyTracker {
 public:
  using Handler = std::function<void(TrackedReply)>;

  // `handle_processed` is called for each reply that is found to be processed.
  ReplyTracker(EventLoop& loop, FuseChannel channel, WorkerThreads& workers,
               Handler handle_processed)
      : loop_(loop),
        channel_(channel),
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
  // Returns the listings that give the attributes of `inode` a timeout.
  [[nodiscard]] std::vector<TrackedReply> list_listings(KernelInodeId inode) const;
  // True if the thread of `listing` has been seen to run, so that it has finished or is blocked.
  bool has_thread_run(const TrackedReply& listing);
  // Returns false if `deadline` expired first.
  Task<bool> wait_until_processed(std::vector<TrackedReply> replies,
                                  TimePoint deadline = TimePoint::max());

 private:
  struct Thread {
    EventNumber last_event = 0;
    EventNumber preceding_event = 0;  // The last one before its last request.
    std::optional<TrackedReply> reply;
    ProgressDetector progress;  // Since `reply` was sent.
    bool has_run = false;       // Likewise.
  };

  // Returns null if `reply` is processed.
  Thread* find_thread(const TrackedReply& reply);
  TrackedReply take_reply(Thread& thread);
  Task<> inspect_threads(std::vector<TrackedReply> replies, TimePoint deadline);
  void record_activity(Thread& thread, const ThreadActivity& activity);
  void finish_listings(KernelInodeId directory);
  Task<> pass_directory_lock(TrackedReply listing);
  Task<> sweep_threads();

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  Handler handle_processed_;
  boost::unordered_flat_map<uint32_t, Thread> threads_;  // The recent callers.
  // How many replies describe each inode or a name in it. Has no zeros.
  boost::unordered_flat_map<KernelInodeId, size_t> reply_counts_;
  std::vector<TrackedReply> listings_;  // Copies of those in `threads_`.
  EventNumber last_event_ = 0;
  WaitQueue reply_processed_;
  TaskScope sweeper_;
  TaskScope lock_passes_{loop_};
};

}  // namespace rollfs
