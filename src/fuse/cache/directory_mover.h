// Moves the dentry of a directory that another node has renamed.
#pragma once

#include <filesystem>

#include "fs/filesystem.h"
#include "fuse/cache/inode_table.h"
#include "fuse/protocol/request_queue.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// getcwd(), /proc and the mounts below a directory follow its dentry, without a request. No
// notification moves a dentry, but a lookup of the new name does, so a thread of the daemon makes
// one. See journal/remote-renames.md.
class DirectoryMover {
 public:
  DirectoryMover(EventLoop& loop, WorkerThreads& workers, InodeTable& table, RequestQueue& requests,
                 std::filesystem::path mountpoint, dev_t device_number)
      : loop_(loop),
        workers_(workers),
        table_(table),
        requests_(requests),
        mountpoint_(std::move(mountpoint)),
        device_number_(device_number) {}

  // See KernelCache::follow_directory().
  Task<> move_directory(InodeId id, DirectoryLocator& locator);
  // True if a local call that holds the kernel's lock on a directory may wait for a name lock.
  [[nodiscard]] bool is_changing_directories() const;

 private:
  // Returns null if the kernel has no name for `id`.
  [[nodiscard]] const Name* find_name(InodeId id) const;
  Task<Result<DirectoryLocation>> locate_directory(InodeId id, DirectoryLocator& locator);

  EventLoop& loop_;
  WorkerThreads& workers_;
  InodeTable& table_;
  RequestQueue& requests_;
  std::filesystem::path mountpoint_;
  dev_t device_number_;
};

}  // namespace rollfs
