// Removes file data from the page cache, which mappings, exec and sendfile use.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "base/saved_state.h"
#include "fuse/protocol/request.h"
#include "fuse/state/shared_state.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// The kernel locks a page until its READ is answered, and an invalidation waits for that lock. The
// READ may in turn wait for the cluster lock whose release needs the invalidation. So a pass skips
// the ranges of unanswered READs, whose pages are empty, and no READ of the inode is answered until
// a pass has finished. A pass that blocks on a later READ is superseded by one that skips it too.
// That ends, because each reader blocks on its READ.
//
// A pass also waits for the write-back of each dirty page, which the kernel withholds until a
// truncation of the inode is answered. So neither a truncation nor the release of a lock that it
// may need waits for such a pass, which then finishes in the background.
//
// PageWriter withholds the reply to one write-back until the others are collected and committed. A
// pass skips that range too, and is repeated after the reply.
class PageInvalidator {
 public:
  // `handle_start` is called when an invalidation of an inode starts. `may_have_stores` returns
  // false if no page of an inode is dirty.
  PageInvalidator(EventLoop& loop, FuseChannel channel, WorkerThreads& workers,
                  InodeBitmap& inodes_with_pages, std::function<void(KernelInodeId)> handle_start,
                  std::function<bool(KernelInodeId)> may_have_stores)
      : loop_(loop),
        channel_(channel),
        workers_(workers),
        inodes_with_pages_(inodes_with_pages),
        handle_start_(std::move(handle_start)),
        may_have_stores_(std::move(may_have_stores)),
        inode_tasks_(loop),
        background_tasks_(loop) {}

  // Call these when a request arrives and when it is answered.
  void begin_request(const Request& request);
  void end_request(const Request& request);
  // True if an unanswered page READ of `inode` begins at `min_offset` or above.
  [[nodiscard]] bool has_pending_read(KernelInodeId inode, uint64_t min_offset = 0) const;

  // While this is true, the data of `inode` must not be sent in reply to a page READ.
  [[nodiscard]] bool is_invalidating(KernelInodeId inode) const {
    return invalidations_.contains(inode);
  }
  [[nodiscard]] bool is_invalidating_any() const { return !invalidations_.empty(); }
  Task<> wait_for_invalidation(KernelInodeId inode);

  // False while an invalidation of `inode` waits for its turn, or for a thread.
  [[nodiscard]] bool have_passes_started(KernelInodeId inode) const {
    return is_invalidating(inode) && *invalidations_.at(inode).queued_count == 0;
  }
  // True while a pass runs that can cause further write-backs of `inode`.
  [[nodiscard]] bool has_unfinished_pass(KernelInodeId inode) const;
  // The same until stop_collecting().
  [[nodiscard]] bool is_collecting(KernelInodeId inode) const;
  // Makes is_collecting(), which is true, false until the invalidations of `inode` have finished.
  void stop_collecting(KernelInodeId inode) { invalidations_.at(inode).is_stalled = true; }
  // While this is true, the kernel sends no write-back of `inode`.
  [[nodiscard]] bool is_truncating(KernelInodeId inode) const {
    return truncating_inodes_.contains(inode);
  }
  // Resumes at `deadline`, or earlier if is_collecting() may have become false.
  Suspension wait_for_pass(TimePoint deadline) { return pass_finished_.wait_until(deadline); }
  // Each withheld range blocks up to two threads, and the other invalidations need some too.
  [[nodiscard]] bool can_withhold_range(KernelInodeId inode) const {
    return withheld_ranges_.size() < WorkerThreads::kMaxThreadCount / 4 ||
           withheld_ranges_.contains(inode);
  }
  // Call these before and after the reply to the write-back of `range` is withheld.
  void withhold_range(KernelInodeId inode, FileRange range) { withheld_ranges_[inode] = range; }
  void release_range(KernelInodeId inode);
  // Unmaps the withheld pages of `inode`, and locks them until the reply. False if there are none.
  bool lock_withheld_range(KernelInodeId inode);
  // False if the kernel has no page of `inode`, or its invalidations only wait for a withheld one.
  [[nodiscard]] bool has_unwithheld_pages(KernelInodeId inode) const;

  // Returns when the kernel has no page of `inode`; without suspending if it had none.
  Task<> invalidate_pages(KernelInodeId inode, bool waits_for_withheld_range = true);
  // The following two also wait for a truncation if necessary. `ranges` are sorted.
  Task<> drop_all_pages(KernelInodeId inode);
  Task<> invalidate_ranges(KernelInodeId inode, std::vector<FileRange> ranges);
  void start_invalidating_all();
  // Returns when no invalidation runs in the background.
  Task<> join();

  [[nodiscard]] bool has_pages(KernelInodeId inode) const {
    return inodes_with_pages_.contains(inode);
  }

  // No invalidation starts or finishes while the session reads no requests: it could not wait
  // for a write-back.
  void set_suspended(bool is_suspended);
  void save_state(StateWriter& writer) const;
  // Repeats the unfinished invalidations once the event loop runs.
  void restore_state(StateReader& reader);

 private:
  struct Invalidations {
    size_t count = 0;
    size_t collecting_count = 0;  // Those that wait for a pass.
    bool is_stalled = false;
    // The first passes that have no thread yet.
    std::shared_ptr<std::atomic<size_t>> queued_count = std::make_shared<std::atomic<size_t>>();
  };

  // Returns false if it has skipped a withheld range.
  Task<bool> run_passes(KernelInodeId inode, const std::vector<FileRange>& ranges);
  [[nodiscard]] std::vector<FileRange> list_unlocked_ranges(KernelInodeId inode) const;
  bool may_wait_for_truncation(KernelInodeId inode);
  Task<> invalidate_inode(KernelInodeId inode, std::shared_ptr<bool> is_finished);
  Task<> invalidate_queued_inodes();
  Task<> wait_until_resumed();

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  InodeBitmap& inodes_with_pages_;
  std::function<void(KernelInodeId)> handle_start_;
  std::function<bool(KernelInodeId)> may_have_stores_;
  std::set<KernelInodeId> truncating_inodes_;  // The kernel sends one truncation at a time.
  // The page-aligned range of each unanswered page READ, by inode and request identifier.
  std::map<std::pair<KernelInodeId, uint64_t>, FileRange> pending_reads_;
  std::map<KernelInodeId, FileRange> withheld_ranges_;
  std::map<KernelInodeId, Invalidations> invalidations_;
  WaitQueue pass_finished_;
  WaitQueue range_released_;
  WaitQueue invalidation_finished_;
  std::vector<KernelInodeId> queued_inodes_;
  bool is_suspended_ = false;
  WaitQueue resumed_;
  TaskScope inode_tasks_;
  TaskScope background_tasks_;
};

}  // namespace rollfs
