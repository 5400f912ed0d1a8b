// Recognizes the two requests into which the kernel puts its cached size without saying so.
#pragma once

#include "format/file_types.h"
#include "fuse/data/size_updater.h"
#include "fuse/host/thread_status.h"

namespace rollfs {

// That size can be outdated while a change of another node is in progress, or after a rejoin.
class CallerIntent {
 public:
  CallerIntent(WorkerThreads& workers, SizeUpdater& sizes, dev_t device_number)
      : workers_(workers), size_updater_(sizes), device_number_(device_number) {}

  // Call for each WRITE that fails.
  void record_failed_write(const Request& request);
  void erase_inode(KernelInodeId inode) { failed_writes_.erase(inode); }

  // True if the truncation `request` is not a call of the program, but the kernel's attempt to undo
  // a failed asynchronous write that would have extended the file (fuse_do_truncate()). Returns
  // nothing if it can be either.
  Task<std::optional<bool>> is_write_rollback(const Request& request);
  // True if the WRITE `request` is from a call whose RWF flags reverse O_APPEND. The kernel
  // sends only the flags of the descriptor (fuse_write_flags()). Returns nothing if /proc does not
  // show the call.
  Task<std::optional<bool>> overrides_append_mode(const Request& request,
                                                  RecordNumber inode_number);
  // True if the WRITE `request` looks like an io_uring write with RWF_NOAPPEND. Neither result is
  // certain.
  Task<bool> may_be_positioned_ring_write(const Request& request);

 private:
  struct FailedWrite {
    uint32_t thread_id = 0;
    uint64_t file_handle = 0;
    SizeBounds sizes;  // Those that the kernel has cached since the write began.
    uint64_t locked_request_count = 0;
  };

  WorkerThreads& workers_;
  SizeUpdater& size_updater_;
  dev_t device_number_;
  boost::unordered_flat_map<KernelInodeId, FailedWrite> failed_writes_;  // The last of each file.
};

}  // namespace rollfs
