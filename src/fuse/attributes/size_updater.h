// Tracks the size that the kernel has cached for each file, and raises it before a reply needs it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/mapping/page_invalidator.h"
#include "fuse/protocol/request.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// What is known about the cached size of one file, as of the time when all replies are processed.
// The defaults apply to an inode of a previous daemon, whose size is unknown.
struct CachedSize {
  static constexpr uint64_t kUnknown = UINT64_MAX;
  // An inflation keeps the low 32 bits, from which the kernel answers FIONREAD without a request.
  static constexpr uint64_t kKeptModulus = uint64_t{1} << 32U;
  static constexpr uint64_t kMinInflatedSize = kMaxFileSize + kKeptModulus;

  uint64_t min_size = 0;
  uint64_t max_size = kUnknown;
  uint64_t confirmed_size = 0;  // Like `min_size`, but without the effect of unprocessed replies.
  uint64_t refetched_max_size = 0;  // Replaces `max_size` if the running refetch succeeds.
  uint64_t last_size = 0;           // The cached size if the kernel has discarded no reply.
  // The bounds of the size since the last reply to a request that holds the lock of the inode.
  uint64_t min_append_offset = 0;
  uint64_t max_append_offset = kUnknown;    // Omits inflated sizes.
  uint64_t max_uninflated_size = kUnknown;  // Like `max_size` without them, if that is inflated.
  uint64_t inflation_increment = kMinInflatedSize;  // What the last inflation has added.
  // The end of the last WRITE, if that can be part of an append of several requests.
  std::optional<uint64_t> next_append_offset;
  std::optional<uint32_t> last_write_size;  // Of the last successful WRITE of a program, or 0.
  // The size in a SETATTR, LINK or CREATE reply that may be unprocessed. The kernel stores it even
  // after an invalidation.
  std::optional<uint64_t> forced_size;
  bool is_forced_size_smaller = false;  // Than `max_size` was before that reply.
  bool is_forced_size_larger = false;   // Than `min_size` was before that reply.
  // The requests that have arrived with the lock of the inode, which the earlier ones had released.
  uint64_t locked_request_count = 0;
  uint64_t last_truncation_number = 0;  // `locked_request_count` after the last truncation arrived.
  // `locked_request_count` when their replies were last known to be processed.
  std::optional<uint64_t> processed_request_count;
  std::shared_ptr<WorkerThreads::Job> lock_barrier;  // Takes that lock after the last such reply.
  uint64_t extended_size = 0;                        // To which that reply raises the size.
  uint32_t unanswered_locked_count = 0;              // Above 1 for writes that share the lock.
  uint32_t locking_thread_id = 0;                    // The sender of the last one.
  uint32_t running_store_count = 0;                  // `min_size` already includes their sizes.
  uint32_t creating_thread_id = 0;   // Of a CREATE that may be unprocessed. It has no lock.
  bool has_size_query = false;       // An unanswered lseek() holds that lock.
  bool is_unreachable = false;       // The last refetch could not open the file.
  bool may_read_beyond_end = false;  // A readahead that began at an inflated size can be pending.
  bool is_truncating = false;
  bool is_size_unstable = false;  // The kernel stores no attributes until the next locked reply.
  bool is_copying = false;  // The last locked request is a COPY_FILE_RANGE that may be unprocessed.
  uint64_t updating_request_id = 0;  // Of the request whose update `min_size` includes, or 0.

  void lower_min_size(uint64_t size) {
    min_size = std::min(min_size, size);
    confirmed_size = std::min(confirmed_size, size);
    min_append_offset = std::min(min_append_offset, size);
  }
  void raise_max_size(uint64_t size) {
    max_uninflated_size = get_max_uninflated_size();
    max_size = std::max(max_size, size);
    refetched_max_size = std::max(refetched_max_size, size);
    if (size > kMaxFileSize) {
      max_size = size;  // Also replaces kUnknown.
      may_read_beyond_end = true;
    } else {
      max_uninflated_size = std::max(max_uninflated_size, size);
      max_append_offset = std::max(max_append_offset, size);
    }
  }
  [[nodiscard]] uint64_t get_max_uninflated_size() const {
    return std::min(max_size, max_uninflated_size);
  }
  // True if the size can be above kMaxFileSize. See SizeInflater.
  [[nodiscard]] bool is_inflated() const { return max_size > kMaxFileSize && max_size != kUnknown; }
  void raise_to(uint64_t size) {
    min_size = std::max(min_size, size);
    raise_max_size(size);
    last_size = std::max(last_size, size);
  }
  // Call when the kernel has executed a STORE notification for `size`.
  void confirm_size(uint64_t size) {
    confirmed_size = std::max(confirmed_size, std::min(size, min_size));
  }
  // Call while a request holds the lock of the inode, so that no other append has an offset yet.
  void reset_append_offsets() {
    min_append_offset = running_store_count > 0 ? confirmed_size : min_size;
    max_append_offset = get_max_uninflated_size();
    next_append_offset.reset();
  }
  // Unlike `max_size`, this allows for an unprocessed reply that lowers the size.
  [[nodiscard]] bool may_exceed(uint64_t size) const {
    return max_size > size || (forced_size && is_forced_size_smaller && !is_locked());
  }
  [[nodiscard]] bool is_locked() const { return unanswered_locked_count > 0 || has_size_query; }
  [[nodiscard]] bool has_waiting_barrier() const {
    return lock_barrier && !lock_barrier->is_finished();
  }
  // False if the kernel cannot have chosen `offset` for an append.
  [[nodiscard]] bool may_be_append_offset(uint64_t offset) const {
    return (offset >= min_append_offset && offset <= max_append_offset) ||
           offset == next_append_offset || offset > kMaxFileSize;
  }
};

// Returns the inode whose lock the kernel holds during `request`, if that can change its size, or
// 0.
KernelInodeId find_resized_inode(const Request& request);
// Returns the size to which the kernel extends that inode after `reply`, or 0.
uint64_t get_extended_size(const Request& request, const Reply& reply);

// The kernel discards a GETATTR reply that an invalidation has overtaken, and lseek(SEEK_END) then
// uses the cached size. During a truncate or fallocate it also limits the size that stat() returns
// to the cached one. Either can begin after the reply was sent, so the cached size must be right
// before. See journal/kernel-attributes.md.
class SizeUpdater {
 public:
  SizeUpdater(EventLoop& loop, FuseChannel channel, WorkerThreads& workers, PageInvalidator& pages)
      : loop_(loop), channel_(channel), workers_(workers), pages_(pages), invalidations_(loop) {}

  // Call for the reply from which the kernel creates `inode`.
  void add_inode(KernelInodeId inode, uint64_t size) {
    CachedSize& state = inodes_[inode] = {.min_size = size,
                                          .max_size = size,
                                          .confirmed_size = size,
                                          .last_size = size,
                                          .last_write_size = 0};
    state.reset_append_offsets();
  }
  // Call these when a request arrives, and when it is answered with any result.
  void begin_request(const Request& request);
  void end_request(const Request& request);
  // Call for each successful reply about `inode` after the first.
  void record_reply(const Request& request, const Reply& reply, KernelInodeId inode);
  // Call after the reply to a CREATE of the thread `thread_id`, whose file has `size`.
  void record_creation(KernelInodeId inode, uint32_t thread_id, uint64_t size);
  void erase_inode(KernelInodeId inode) { inodes_.erase(inode); }
  // The result is valid until the next suspension.
  CachedSize& get_state(KernelInodeId inode) { return inodes_[inode]; }

  [[nodiscard]] bool has_shrunk(KernelInodeId inode, uint64_t size) {
    return size < inodes_[inode].last_size;
  }
  // True if the cached size of the regular file `inode` may be below `size`.
  [[nodiscard]] bool needs_update(KernelInodeId inode, uint64_t size) {
    const CachedSize& state = inodes_[inode];
    return size > (state.running_store_count > 0 ? 0 : state.min_size);
  }
  // True if the cached size of `inode` may be below `size` when the kernel processes the reply to
  // `request`, which is not a page READ.
  [[nodiscard]] bool may_be_smaller(const Request& request, KernelInodeId inode, uint64_t size);
  // True if the kernel may limit the reply to the GETATTR `request` to the size before an extending
  // truncation, which another node can have seen although its caller has yet to run.
  [[nodiscard]] bool may_precede_extension(const Request& request) {
    const CachedSize& state = inodes_[request.header.nodeid];
    return state.forced_size && state.is_forced_size_larger && !request.is_size_query() &&
           request.header.pid != state.locking_thread_id;
  }
  // Raises the cached size of the file of the GETATTR `request` to `size`. If that changes it, the
  // kernel returns the reply to a stat(), but does not store it. Returns false if it had to wait
  // for the kernel instead, so that `size` may be outdated. No update of the file may be running.
  Task<bool> try_raise_size(const Request& request, uint64_t size);
  // Returns when the cached size of `inode` is at least the result of `get_size`, and no STORE is
  // running. Waits for no lock of the cluster.
  Task<> raise_before_reply(const Request& request, KernelInodeId inode,
                            std::function<uint64_t()> get_size);

  // True if the caller of an answered request of `inode` still holds the lock of the inode, and
  // waits for a page. The kernel stores no attributes until then.
  [[nodiscard]] bool is_lock_holder_blocked(KernelInodeId inode);

  // A running update would undo a reply with a smaller size.
  [[nodiscard]] bool is_updating(KernelInodeId inode) {
    return inodes_[inode].updating_request_id != 0;
  }
  Task<> wait_for_update(KernelInodeId inode);
  // Returns true when the kernel has processed the replies to the requests that held the lock of
  // `inode`, and to its CREATE. Returns false after a timeout if /proc does not show the caller.
  Task<bool> wait_for_locked_replies(KernelInodeId inode);
  // The same, but only if `forced_size` has a value, which it also loses after the timeout.
  Task<> wait_for_forced_size(KernelInodeId inode);
  // Follows wait_for_locked_replies(). Returns false if the caller of the last of those replies can
  // still raise the size above `size`: a write drops its pages first.
  Task<bool> wait_for_extension(KernelInodeId inode, uint64_t size);
  Task<> wait_for_stores(KernelInodeId inode);
  // Removes the earlier sizes from the append offsets, unless an append can still be using one.
  Task<> narrow_append_offsets(KernelInodeId inode);
  // Returns true when the thread `thread_id` has also zeroed and dropped the pages that its reply
  // about `inode` makes it drop. Returns false after a
  // timeout. That thread can wait for a page READ.
  Task<bool> wait_for_page_truncation(KernelInodeId inode, uint32_t thread_id,
                                      bool holds_inode_lock);

  // Returns when the cached size of `inode` is at least `size`. Waits for no request.
  Task<> store_size(KernelInodeId inode, uint64_t size);
  // Raises it above kMaxFileSize, after the callers of the earlier replies have used it.
  Task<> inflate_size(KernelInodeId inode);

 private:
  // Counts as a running STORE while the result exists.
  [[nodiscard]] std::shared_ptr<void> begin_store(KernelInodeId inode);
  Task<bool> wait_for_caller(uint32_t thread_id, WorkerThreads::Job* barrier,
                             std::function<bool()> is_obsolete, bool includes_page_waits = false);
  std::shared_ptr<WorkerThreads::Job> start_lock_barrier(KernelInodeId inode);
  Task<> drop_pages(KernelInodeId inode);
  Task<> run_invalidation(KernelInodeId inode, std::shared_ptr<bool> is_finished);
  Task<> run_update(KernelInodeId inode, uint64_t request_id, Task<> update);
  Task<> store_latest_size(KernelInodeId inode, std::function<uint64_t()> get_size);

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  PageInvalidator& pages_;
  boost::unordered_flat_map<KernelInodeId, CachedSize> inodes_;
  WaitQueue update_finished_;
  TaskScope invalidations_;
};

}  // namespace rollfs
