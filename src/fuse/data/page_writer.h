// Carries the kernel's write-backs into the filesystem, in batches.
#pragma once

#include "fs/filesystem.h"
#include "fuse/data/page_invalidator.h"
#include "fuse/data/store_errors.h"

namespace rollfs {

// The reply to a write-back waits for its write, which throttles the kernel and makes munmap()
// durable. An invalidation, however, writes back one page at a time and waits for each reply, so
// those replies are sent at once, and its pages are collected for one commit. Only the first reply
// is withheld until that commit: munmap() sends no request, but waits for each page of the file
// that is under write-back.
class PageWriter {
 public:
  // `forget_inode` lowers a lookup count by one.
  PageWriter(WorkerThreads& workers, FuseChannel channel, InodeTable& table, PageInvalidator& pages,
             StoreErrors& errors, std::function<void(KernelInodeId)> forget_inode);

  void attach_filesystem(Filesystem& filesystem) { filesystem_ = &filesystem; }
  // Loses the queued pages.
  void detach_filesystem();

  // Handles a WRITE with FUSE_WRITE_CACHE, and replies to it now or later. Ignores its data from
  // the file offset `end` on. Needs no lease.
  void queue_write_back(const Request& request, uint64_t end);
  // Handles one whose stores are lost. See StoreErrors::check_notification().
  void discard_write_back(const Request& request);
  // Call it when a process that can have stored to the queued pages will learn nothing of their
  // loss.
  void record_departure(KernelInodeId inode);
  // Sends the replies for which an invalidation of `inode` must not wait.
  void send_early_replies(KernelInodeId inode);
  // Makes invalidations of `inode` wait for none of its present write-backs.
  void stop_withholding(KernelInodeId inode);

  // True if a munmap() of `inode` can have returned before the commit of its queued pages.
  [[nodiscard]] bool has_released_mappings(KernelInodeId inode) const {
    return queues_.contains(inode) && !queues_.at(inode).may_withhold_reply;
  }

  // Replies to the FLUSH `request` once the queued pages of its file are written or lost.
  void finish_close(const Request& request);
  // Fails the FLUSH `request`, after StoreErrors::record_failed_close() if that applies.
  void reject_close(const Request& request, int error_code);

  [[nodiscard]] FuseChannel get_channel() const { return channel_; }
  [[nodiscard]] bool is_idle() const {
    return queues_.empty() && checked_inodes_.empty() && checked_close_count_ == 0;
  }
  [[nodiscard]] bool is_writing(KernelInodeId inode) const { return queues_.contains(inode); }
  // Returns when the pages of `inode` that are queued now are written or lost.
  Task<> wait_for_inode(KernelInodeId inode);

 private:
  using Pages = std::map<uint64_t, Buffer>;  // By offset.

  struct DeferredReply {
    uint64_t request_id = 0;
    uint64_t offset = 0;
    uint32_t size = 0;
    uint64_t batch = 0;  // The batch that contains the pages of the request.
  };

  struct DeferredClose {
    uint64_t request_id = 0;
    uint64_t file_handle = 0;
    uint32_t thread_id = 0;
    uint64_t batch = 0;  // The last one that it waits for.
  };

  // Exists while the inode has a task that writes, and holds one lookup count.
  struct WriteQueue {
    Pages pages;                 // Those of the next batch.
    uint64_t running_batch = 0;  // Batch numbers increase across all inodes.
    uint64_t last_batch = 0;     // Equals `running_batch` unless `pages` has a batch of its own.
    std::vector<DeferredReply> replies;
    std::optional<DeferredReply> withheld_reply;  // Waits for all batches.
    std::vector<DeferredClose> closes;
    bool may_withhold_reply = true;
    uint64_t departure_batch = 0;  // The last one that precedes a record_departure().
  };

  // All files share it, so that a slow node does not start a thread for each.
  struct DeadlockScan {
    TimePoint start_time = TimePoint::min();
    std::shared_ptr<WorkerThreads::Job> job;
    std::shared_ptr<bool> has_found_thread;
  };

  // True if a scan that has started since `min_time` shows that the kernel withholds write-backs.
  // Otherwise starts the next one, if that is due.
  bool poll_deadlock_scan(TimePoint min_time);
  void queue_page(KernelInodeId inode, uint64_t offset, ByteSpan data);
  void send_reply_after_loss(KernelInodeId inode, const DeferredReply& reply);
  Task<> check_loss(KernelInodeId inode, std::optional<DeferredReply> reply);
  void withhold_range(KernelInodeId inode, const DeferredReply& reply);
  void send_reply(const DeferredReply& reply);
  void send_withheld_reply(KernelInodeId inode, WriteQueue& queue);
  void send_replies(WriteQueue& queue, uint64_t last_batch);
  void send_close_reply(KernelInodeId inode, const DeferredClose& close);
  void send_close_error(KernelInodeId inode, const DeferredClose& close, int error_code);
  Task<> fail_close(KernelInodeId inode, DeferredClose close, int error_code);
  void finish_batch(KernelInodeId inode, WriteQueue& queue, uint64_t batch);
  Task<> collect_pages(KernelInodeId inode, const WriteQueue& queue);
  Task<> write_batches(KernelInodeId inode);
  Task<Result<>> write_pages(KernelInodeId inode, const Pages& pages);
  Task<Result<>> write_run(KernelInodeId inode, PageRun run);

  WorkerThreads& workers_;
  EventLoop& loop_ = workers_.get_reactor().get_environment().loop;
  FuseChannel channel_;
  InodeTable& table_;
  PageInvalidator& page_invalidator_;
  StoreErrors& errors_;
  std::function<void(KernelInodeId)> forget_inode_;
  Filesystem* filesystem_ = nullptr;

  std::map<KernelInodeId, WriteQueue> queues_;
  uint64_t last_batch_ = 0;
  WaitQueue batch_finished_;
  DeadlockScan deadlock_scan_;
  std::set<KernelInodeId> checked_inodes_;  // By check_loss(). Each holds one lookup count.
  size_t checked_close_count_ = 0;          // By fail_close().
  TaskScope write_tasks_;
  TaskScope loss_checks_{loop_};
};

}  // namespace rollfs
