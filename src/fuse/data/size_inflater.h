// Keeps calls from finding the end of a file at an outdated size, while the node has no lease.
#pragma once

#include "fuse/data/reply_size_guard.h"
#include "fuse/state/descriptor_counts.h"

namespace rollfs {

// sendfile(), splice(), copy_file_range(), AIO reads and page faults end at the cached size without
// a request. Above kMaxFileSize they send one, before whose reply ReplySizeGuard lowers the size.
//
// An append would take the same size as its position, but only under the kernel's lock on the
// inode. So a SETATTR of the worker first takes that lock, unless a request of a program has it. No
// request is answered without a lease, and that reply restores the size. See
// docs/design/open-files.md.
class SizeInflater {
 public:
  // This long after SharedState::lease_expiry, the supervisor inflates the sizes that the daemon
  // has not. The other nodes evict this one only 2 s after that expiry.
  static constexpr Duration kSupervisorDelay = 1s;

  SizeInflater(SizeUpdater& sizes, const DescriptorCounts& descriptors, ReplySizeGuard& guard)
      : services_(sizes.get_services()),
        size_updater_(sizes),
        descriptors_(descriptors),
        guard_(guard),
        tasks_(services_.loop) {}

  void handle_lease_expiry();
  void handle_lease_renewal();
  // Call it if the daemon may not have run for kSupervisorDelay after the end of its lease.
  void assume_supervisor_inflation();

  // `inode` has been opened with O_APPEND, or has been appended to.
  void record_appender(KernelInodeId inode) { appended_inodes_.insert(inode); }
  // Call when the last descriptor of `inode` is closed.
  void record_close(KernelInodeId inode);

  // True if the kernel has derived `offset` from an inflated size of `inode`.
  [[nodiscard]] bool is_inflated_offset(KernelInodeId inode, uint64_t offset) const {
    return offset > kMaxFileSize && increments_.contains(inode);
  }
  // Removes the inflation from a range that the kernel has computed for SEEK_END.
  void correct_lock_range(KernelInodeId inode, fuse_file_lock& range) const;

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);
  // Call it after a crash, before which any size can have been inflated.
  void recover_files();

 private:
  [[nodiscard]] std::vector<KernelInodeId> list_readable_inodes() const;
  Task<> inflate_sizes(std::vector<KernelInodeId> inodes);
  Task<Result<>> inflate_size(KernelInodeId inode, std::shared_ptr<WorkerJob> lock_holder,
                              TimePoint deadline);
  Task<> deflate_sizes();
  void assume_inflated_size(KernelInodeId inode, uint64_t size = 0);

  const SizeUpdater::Dependencies& services_;
  SizeUpdater& size_updater_;
  const DescriptorCounts& descriptors_;
  ReplySizeGuard& guard_;
  std::set<KernelInodeId> appended_inodes_;
  // What the last inflation has added, for the open files that have had one.
  std::map<KernelInodeId, uint64_t> increments_;
  std::vector<KernelInodeId> deflation_queue_;  // The last one is next.
  TaskScope tasks_;
};

}  // namespace rollfs
