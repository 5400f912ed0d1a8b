// Carries the stores to shared mappings from the kernel's write-backs into the filesystem.
#pragma once

#include <set>

#include "fs/filesystem.h"
#include "fuse/cache/inode_table.h"
#include "fuse/cache/page_invalidator.h"

namespace rollfs {

// A store sends no request, so several nodes can have the same page dirty. Each write-back is
// therefore queued together with the twin of its page, and only their difference is merged into the
// file. The reply waits for the merge, unless the inode is being invalidated: that waits for the
// reply, and the merge may need the lock whose release waits for the invalidation.
//
// A write-back never fails, because the kernel would pass its error to an unrelated read() or
// write(). FSYNC reports the lost stores instead.
class PageWriter {
 public:
  // Twins and queued pages may take `max_memory_size` bytes. `forget_inode` lowers a lookup count
  // by one.
  PageWriter(EventLoop& loop, FuseChannel channel, InodeTable& table, PageTwins& twins,
             PageInvalidator& pages, size_t max_memory_size,
             std::function<void(KernelInodeId)> forget_inode);

  void attach_filesystem(Filesystem& filesystem) { filesystem_ = &filesystem; }
  // Loses the queued stores, and those in the pages that the kernel has now.
  void detach_filesystem();

  // Call these when a descriptor with the open() flags `flags` is opened and released.
  void add_descriptor(KernelInodeId inode, uint32_t flags);
  void remove_descriptor(KernelInodeId inode, uint32_t flags);
  // Call it when the kernel has forgotten `inode`.
  void erase_inode(KernelInodeId inode);
  // Call it when `data` is sent in reply to the page READ `request`.
  void record_page_read(const Request& request, const BufferList& data);

  // Handles a WRITE with FUSE_WRITE_CACHE, and replies to it now or later. Needs no lease.
  void queue_write_back(const Request& request);
  // Replies to the write-backs of `inode` without waiting for their merge.
  void send_early_replies(KernelInodeId inode);

  // While this is true, wait_for_merges() does nothing.
  [[nodiscard]] bool is_idle() const { return queues_.empty() && !is_over_capacity(); }
  // Returns when the stores written back so far to the files of `request` are merged or lost. For a
  // page READ, also frees memory for its twins.
  Task<> wait_for_merges(const Request& request);
  // Returns when the stores written back so far to `inode` are merged or lost.
  Task<> wait_for_inode(KernelInodeId inode);
  // Records a loss of stores, or of other changes that fsync covers.
  void set_error(KernelInodeId inode, int error_code);
  // Returns the error of the last loss, once to each descriptor that was open at the loss.
  Result<> take_error(KernelInodeId inode, uint64_t file_handle);
  // Returns when no store is queued.
  Task<> join() { return merge_tasks_.join(); }
  [[nodiscard]] bool has_queued_stores() const { return !queues_.empty(); }

  // No store may be queued.
  void save_state(SnapshotWriter& writer) const { writer.write(losses_); }
  void restore_state(SnapshotReader& reader) { reader.read_into(losses_); }

 private:
  struct ChangedPage {
    Buffer original;
    Buffer modified;
  };
  using ChangedPages = std::map<uint64_t, ChangedPage>;  // By offset.

  struct DeferredReply {
    uint64_t request_id = 0;
    uint32_t size = 0;
    uint64_t batch = 0;  // The batch that contains the pages of the request.
  };

  // Exists while the inode has a task that merges, and holds one lookup count.
  struct MergeQueue {
    ChangedPages pages;          // Those of the next batch.
    uint64_t running_batch = 0;  // Batch numbers increase across all inodes.
    uint64_t last_batch = 0;     // Equals `running_batch` unless `pages` has a batch of its own.
    std::vector<DeferredReply> replies;
  };

  struct StoreLoss {
    int error_code = 0;
    uint32_t handle_limit = 0;  // The descriptors with a lower serial number were open.
    std::set<uint32_t> notified_handles;

    static constexpr auto get_snapshot_fields() {
      return std::tuple(&StoreLoss::error_code, &StoreLoss::handle_limit,
                        &StoreLoss::notified_handles);
    }
  };

  [[nodiscard]] bool is_over_capacity() const;
  void queue_page(KernelInodeId inode, uint64_t offset, ByteSpan data);
  void send_replies(MergeQueue& queue, uint64_t last_batch);
  void record_loss(KernelInodeId inode, const Error& error);
  Task<> free_memory();
  Task<> merge_batches(KernelInodeId inode);
  Task<Result<>> merge_pages(InodeId id, const ChangedPages& pages);
  Task<Result<>> merge_run(InodeId id, ChangedPages::const_iterator begin,
                           ChangedPages::const_iterator end);

  EventLoop& loop_;
  FuseChannel channel_;
  InodeTable& table_;
  PageTwins& twins_;
  PageInvalidator& pages_;
  size_t page_size_;
  size_t max_page_count_;
  std::function<void(KernelInodeId)> forget_inode_;
  Filesystem* filesystem_ = nullptr;

  std::map<KernelInodeId, MergeQueue> queues_;
  std::map<KernelInodeId, StoreLoss> losses_;
  size_t queued_page_count_ = 0;  // Includes the running batches.
  uint64_t last_batch_ = 0;
  WaitQueue batch_finished_;
  Mutex eviction_mutex_;
  TaskScope merge_tasks_;
};

}  // namespace rollfs
