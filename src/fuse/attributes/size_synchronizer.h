// Keeps the size that the kernel has cached for an open file equal to the real one.
#pragma once

#include <set>

#include "fuse/attributes/descriptor_counts.h"
#include "fuse/attributes/size_updater.h"
#include "fuse/worker/attribute_refetch.h"

namespace rollfs {

// The kernel uses that size without a request for appends, copies, AIO and page faults. A STORE
// notification raises it, and a stat() from a worker lowers it. One task per file applies the
// newest size, so updates that arrive meanwhile share a step. See docs/open-files.md.
class SizeSynchronizer {
 public:
  struct Dependencies {
    EventLoop& loop;
    FuseChannel channel;
    WorkerThreads& workers;
    InodeTable& table;
    PageInvalidator& pages;
    SizeUpdater& sizes;
    dev_t device_number = 0;
  };

  SizeSynchronizer(const Dependencies& dependencies, const DescriptorCounts& descriptors)
      : dependencies_(dependencies), descriptors_(descriptors), tasks_(dependencies_.loop) {}

  // Starts to bring the cached size of the open file `inode` to `size`.
  void start_update(KernelInodeId inode, uint64_t size, bool may_have_shrunk);
  // The same for an unknown size, which the GETATTR of the refetch supplies.
  void start_refetch(KernelInodeId inode);
  // Starts to make the kernel store the real size under the lock of `inode`. Nobody may wait for
  // it.
  void start_forced_update(KernelInodeId inode);
  // Returns the number of the last update of `inode`, or 0 if all are complete.
  [[nodiscard]] uint64_t get_update_number(KernelInodeId inode) const;
  // Returns true when that update is complete, or false at `deadline`.
  Task<bool> wait_for_update(KernelInodeId inode, uint64_t number,
                             TimePoint deadline = TimePoint::max());
  // Call after the reply to a request that held the lock of `inode`. A successful SETATTR passes
  // the size that the kernel will store.
  void record_locked_reply(KernelInodeId inode, std::optional<uint64_t> stored_size);
  // Call when the last descriptor of `inode` is closed.
  void record_close(KernelInodeId inode);

 private:
  struct Update {
    uint64_t size = 0;
    bool needs_refetch = false;
    bool is_running = false;
    // The kernel discards each refetched size until its locked request has been answered.
    bool is_refetch_deferred = false;
    uint64_t requested_number = 0;
    uint64_t completed_number = 0;
    WaitQueue completed;
  };

  bool try_raise_inline(KernelInodeId inode, uint64_t size);
  void start_task(KernelInodeId inode, const std::shared_ptr<Update>& update);
  Task<> run_updates(KernelInodeId inode, std::shared_ptr<Update> update);
  Task<bool> lower_size(KernelInodeId inode, Update& update);
  Task<std::optional<RefetchOutcome>> run_refetch(KernelInodeId inode, const Update& update,
                                                  uint64_t number);
  Task<> raise_size(KernelInodeId inode, Update& update);
  Task<> run_forced_update(KernelInodeId inode, MountedFile file);
  [[nodiscard]] MountedFile make_mounted_file(KernelInodeId inode) const;
  [[nodiscard]] bool is_open(KernelInodeId inode) const {
    return descriptors_.get_counts(inode).total > 0;
  }

  Dependencies dependencies_;
  const DescriptorCounts& descriptors_;
  // Of the open files with a running or a deferred update.
  boost::unordered_flat_map<KernelInodeId, std::shared_ptr<Update>> updates_;
  std::set<KernelInodeId> forced_inodes_;  // Those with a running forced update.
  uint64_t last_update_number_ = 0;
  TaskScope tasks_;
};

}  // namespace rollfs
