#include "fuse/data/futex_waker.h"

#include "fuse/host/futex_waiters.h"
#include "runtime/worker_call.h"

namespace rollfs {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr Duration kPollInterval = 1s;
constexpr Duration kMinScanInterval = 5s;
constexpr int kScanDelayFactor = 100;  // Limits the scans of all processes to 1% of a CPU.

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

// A mapping holds its descriptor.
void FutexWaker::record_release(KernelInodeId inode) {
  if (table_.get_inode(inode).open_count == 0 && mapped_files_.erase(inode) > 0) {
    unchecked_files_.erase(inode);
    unscanned_files_.erase(inode);
  }
}

void FutexWaker::record_invalidation(KernelInodeId inode) {
  if (!mapped_files_.contains(inode) || table_.get_inode(inode).open_count == 0) {
    return;
  }
  unchecked_files_.insert(inode);
  unscanned_files_.insert(inode);
  if (checks_.get_task_count() == 0) {
    checks_.spawn(run_checks());
  }
}

void FutexWaker::check_all_files() {
  for (KernelInodeId inode = FUSE_ROOT_ID; inode < table_.get_id_limit(); ++inode) {
    if (table_.get_inode(inode).open_count > 0) {
      record_page_read(inode);
      record_invalidation(inode);
    }
  }
}

Task<> FutexWaker::run_checks() {
  while (!unscanned_files_.empty()) {
    co_await sleep_for(loop_, kCheckInterval);
    if (loop_.get_time() >= next_scan_time_ && !unscanned_files_.empty()) {
      unchecked_files_ = std::exchange(unscanned_files_, {});
      co_await scan_processes();
    }
    if (!unchecked_files_.empty() && !process_ids_.empty()) {
      co_await check_processes(std::exchange(unchecked_files_, {}));
    }
  }
}

Task<> FutexWaker::scan_processes() {
  Duration cpu_time{0};
  std::tie(process_ids_, cpu_time) = co_await call_on_worker(threads_, [device = device_number_] {
    const Duration start_time = get_thread_cpu_time();
    std::vector<pid_t> process_ids = find_sharing_processes(device);
    return std::pair(std::move(process_ids), get_thread_cpu_time() - start_time);
  });
  next_scan_time_ = loop_.get_time() + std::max(kMinScanInterval, kScanDelayFactor * cpu_time);
}

Task<> FutexWaker::check_processes(std::set<KernelInodeId> inodes) {
  const auto waits = co_await call_on_worker(
      threads_, std::bind_front(list_futex_waits, process_ids_, device_number_));
  for (const KernelInodeId inode : inodes) {
    if (const auto found = waits.find(table_.get_inode(inode).id.number); found != waits.end()) {
      wakes_.spawn(wake_waiters(inode, {found->second.begin(), found->second.end()}));
    }
  }
}

// No invalidation follows a failed job, nor the death of a mutex's owner, which only a page READ
// repairs. So a file is polled while it has waiters.
Task<> FutexWaker::wake_waiters(KernelInodeId inode, std::vector<FutexWait> waits) {
  co_await worker_.run_job({WorkerJobKind::kWakeFutexes, inode}, {.waits = std::move(waits)});
  if (polled_files_.insert(inode).second) {
    co_await sleep_for(loop_, kPollInterval);
    polled_files_.erase(inode);
    record_invalidation(inode);
  }
}

}  // namespace rollfs
