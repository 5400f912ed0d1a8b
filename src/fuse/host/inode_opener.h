// Opens the inodes of a mount for the threads of the worker process.
#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>

#include "fuse/host/worker_protocol.h"

namespace rollfs {

// Tells the daemon how to treat the next requests of the calling thread.
using StageReporter = std::function<void(JobStage)>;

struct OpenedInode {
  FileDescriptor descriptor;  // Has O_PATH.
  bool is_detached = false;   // It is on a copy of the mount, and cannot make umount(2) fail.
};

// Opens the file of `descriptor` for reading, without a lock of the cluster. The holder of one can
// be waiting for this job. The session does not count the result among the open files.
FileDescriptor reopen_file(int descriptor, const StageReporter& report_stage);

// Thread-safe. Only `path` in a WorkerTarget causes requests that can wait.
class InodeOpener {
 public:
  // The mount can leave `mountpoint`. `channel_descriptor` is that of /dev/fuse in the parent
  // process.
  InodeOpener(dev_t device_number, std::filesystem::path mountpoint, int channel_descriptor = -1)
      : device_number_(device_number),
        channel_descriptor_(channel_descriptor),
        mountpoint_(std::move(mountpoint)) {}

  // Tries the descriptor of a running job, the handle, the path, and the descriptors of other
  // processes. Returns null if all fail.
  std::shared_ptr<const OpenedInode> open_inode(const WorkerTarget& target,
                                                const StageReporter& report_stage);
  // A handle also finds a file that has been renamed or unlinked.
  Result<FileDescriptor> open_handle(const WorkerTarget& target, const StageReporter& report_stage);
  // Opens the parent of one element of `path`, and removes the earlier elements.
  std::shared_ptr<const OpenedInode> open_ancestor(std::span<const PathElement>& path,
                                                   const StageReporter& report_stage);
  // The copy keeps the filesystem mounted, so call this when idle and when the mount table changes.
  void release_detached_mount();
  // Call before each job. No event shows the end of a mount in another namespace.
  void release_expired_mount();

  [[nodiscard]] dev_t get_device_number() const { return device_number_; }

 private:
  struct Mount {
    FileDescriptor path_root;  // Has O_PATH.
    FileDescriptor root;       // open_by_handle_at() refuses O_PATH.
    bool is_detached = false;
    std::chrono::steady_clock::time_point expiry = std::chrono::steady_clock::time_point::max();
  };

  struct ScanResult {
    uint64_t scan_number = 0;
    std::filesystem::path link;
  };

  std::shared_ptr<const Mount> open_mount(const StageReporter& report_stage);
  std::filesystem::path find_mountpoint();
  [[nodiscard]] FileDescriptor mount_channel() const;
  FileDescriptor open_through_process(const WorkerTarget& target);
  // Returns an invalid descriptor unless `path` leads to `target`.
  [[nodiscard]] FileDescriptor open_path(const WorkerTarget& target, int directory,
                                         const std::string& path, int flags) const;

  dev_t device_number_;
  int channel_descriptor_;

  std::mutex mutex_;  // Guards the next three, and is never held during a system call.
  std::filesystem::path mountpoint_;
  std::shared_ptr<const Mount> detached_mount_;
  std::map<InodeId, std::weak_ptr<const OpenedInode>> opened_inodes_;

  std::mutex scan_mutex_;  // Guards `scan_results_`.
  std::atomic<uint64_t> scan_count_ = 0;
  std::map<RecordNumber, ScanResult> scan_results_;
};

}  // namespace rollfs
