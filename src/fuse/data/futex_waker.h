// Ends the waits for futexes in shared mappings whose value another node has changed.
#pragma once

#include <set>

#include "fuse/state/mount_worker.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// FUTEX_WAKE reaches only the waiters of one kernel, and sends no request. But a wait begins on a
// cached page, so an invalidation precedes each remote change. After one, /proc supplies the waits,
// and the worker wakes those whose futex has changed. That caches the page again.
class FutexWaker {
 public:
  FutexWaker(EventLoop& loop, WorkerThreads& threads, MountWorker& worker, const InodeTable& table,
             dev_t device_number)
      : loop_(loop),
        threads_(threads),
        worker_(worker),
        table_(table),
        device_number_(device_number) {}

  void record_page_read(KernelInodeId inode) { mapped_files_.insert(inode); }
  // Call it when a descriptor of `inode` has been released.
  void record_release(KernelInodeId inode);
  // Call it before another node can change `inode`.
  void record_invalidation(KernelInodeId inode);
  // The same for each open file, whose pages a previous daemon may have served.
  void check_all_files();

 private:
  Task<> run_checks();
  Task<> scan_processes();
  Task<> check_processes(std::set<KernelInodeId> inodes);
  Task<> wake_waiters(KernelInodeId inode, std::vector<FutexWait> waits);

  EventLoop& loop_;
  WorkerThreads& threads_;
  MountWorker& worker_;
  const InodeTable& table_;
  dev_t device_number_;
  std::set<KernelInodeId> mapped_files_;  // The open ones that may have had pages.
  // Those with an invalidation since the last check of `process_ids_`, and since the last scan.
  std::set<KernelInodeId> unchecked_files_;
  std::set<KernelInodeId> unscanned_files_;
  std::set<KernelInodeId> polled_files_;
  std::vector<pid_t> process_ids_;  // The result of the last scan.
  TimePoint next_scan_time_;
  TaskScope wakes_{loop_};
  TaskScope checks_{loop_};
};

}  // namespace rollfs
