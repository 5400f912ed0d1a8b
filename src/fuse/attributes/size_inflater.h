// Keeps calls from finding the end of a file at an outdated size, while no node sends the new one.
#pragma once

#include <map>

#include "fuse/attributes/size_synchronizer.h"
#include "runtime/sync.h"

namespace rollfs {

// sendfile(), splice(), copy_file_range(), AIO reads and page faults end at the cached size without
// a request. Above kMaxFileSize they send one, before whose reply ReplySizeGuard lowers the size.
// An append takes the same size as its position, and compares it with RLIMIT_FSIZE.
// See docs/open-files.md.
class SizeInflater {
 public:
  SizeInflater(const SizeSynchronizer::Dependencies& dependencies,
               const DescriptorCounts& descriptors, SizeSynchronizer& synchronizer,
               std::function<void(KernelInodeId)> forget_inode)
      : dependencies_(dependencies),
        descriptors_(descriptors),
        synchronizer_(synchronizer),
        forget_inode_(std::move(forget_inode)),
        tasks_(dependencies.loop) {}

  void handle_lease_expiry();
  void handle_lease_renewal();
  // See KernelCache::invalidate_size().
  Task<> invalidate_size(KernelInodeId inode);
  // Lowers the sizes for a successor that does not inflate them. None is inflated until enable().
  Task<> disable();
  void enable();

  // The thread `thread_id` has opened `inode` with O_APPEND, or has appended to it.
  void record_appender(KernelInodeId inode, uint32_t thread_id);
  // Call when the last descriptor of `inode` is closed.
  void record_close(KernelInodeId inode) { files_.erase(inode); }

  [[nodiscard]] bool can_inflate(KernelInodeId inode) const;
  [[nodiscard]] bool has_appender(KernelInodeId inode) const {
    return get_file(inode).has_appender;
  }
  // True if invalidate_size() has inflated the size since the file was opened.
  [[nodiscard]] bool was_invalidated(KernelInodeId inode) const {
    return get_file(inode).was_invalidated;
  }
  // Returns when the last inflation has ended.
  [[nodiscard]] TimePoint get_inflation_time(KernelInodeId inode) const {
    return get_file(inode).inflation_time;
  }

  // Removes the inflation from a range that the kernel has computed for SEEK_END.
  void correct_lock_range(KernelInodeId inode, fuse_file_lock& range) const;

  [[nodiscard]] bool is_idle() const {
    return inflations_.get_task_count() == 0 && scan_waiter_count_ == 0;
  }
  Task<> join();

  // Requires is_idle().
  void save_state(SnapshotWriter& writer) const;
  void restore_state(SnapshotReader& reader);
  // For the open files of a previous daemon, of which nothing is known. Precedes restore_state().
  void inherit_files();
  // The same after a crash, before which any size can have been inflated.
  void recover_files();

 private:
  struct File {
    bool was_invalidated = false;
    bool has_appender = false;
    bool has_size_limit = false;  // An appender has a finite RLIMIT_FSIZE.
    bool has_new_append = false;  // Since the last invalidate_size().
    TimePoint inflation_time;
  };

  [[nodiscard]] File get_file(KernelInodeId inode) const;
  [[nodiscard]] std::vector<KernelInodeId> list_open_inodes() const;
  Task<> find_inherited_limits();
  void assume_inflated_size(KernelInodeId inode);
  Task<> inflate_size(KernelInodeId inode);
  Task<> run_inflation(KernelInodeId inode, std::shared_ptr<WaitQueue> finished);
  Task<Result<>> inflate_without_lease(KernelInodeId inode);
  Task<Result<>> repeat_invalidation(KernelInodeId inode);
  Task<Result<>> restore_size(KernelInodeId inode);
  Task<Result<>> restore_size_permanently(KernelInodeId inode);
  // `visit` is a coroutine.
  Task<> visit_open_inodes(Task<Result<>> (SizeInflater::*visit)(KernelInodeId));

  SizeSynchronizer::Dependencies dependencies_;
  const DescriptorCounts& descriptors_;
  SizeSynchronizer& synchronizer_;
  std::function<void(KernelInodeId)> forget_inode_;
  bool has_lease_ = true;
  bool is_enabled_ = true;
  std::map<KernelInodeId, File> files_;  // Only open ones.
  bool has_unknown_limits_ = false;  // Of the processes whose files a previous daemon has opened.
  size_t scan_waiter_count_ = 0;
  Mutex scan_mutex_;
  TaskScope inflations_{dependencies_.loop};
  TaskScope tasks_;
};

}  // namespace rollfs
