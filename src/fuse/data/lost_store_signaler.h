// Sends SIGBUS to the processes to which no call may ever report their lost stores.
#pragma once

#include <sys/types.h>

#include <set>

#include "format/file_types.h"
#include "fuse/data/process_scanner.h"
#include "runtime/worker_threads.h"

namespace rollfs {

// munmap() cannot fail. So a process that has a writable shared mapping of the file, but no
// descriptor whose close() would fail, gets the signal that its next access would raise anyway.
class LostStoreSignaler {
 public:
  // What a scan has found of the processes that can have stored to one file.
  struct ScanResult {
    bool has_notified_process = false;  // It is terminated, or one of its calls will fail.
    // They have no descriptor of the file, and wait in munmap(), execve() or a successful exit.
    // /proc does not show the file of that mapping.
    std::set<pid_t> unmapping_process_ids;
    bool has_mapping_process = false;  // It has a mapping that can store, and no descriptor.
    bool has_descriptor = false;       // In any process and mode.
    bool is_complete = false;          // Otherwise each other member can be false by omission.
  };

  LostStoreSignaler(EventLoop& loop, WorkerThreads& workers, dev_t device_number)
      : loop_(loop),
        workers_(workers),
        device_number_(device_number),
        scanner_(loop, std::bind_front(&LostStoreSignaler::inspect_process, this,
                                       /*sends_signals=*/true)),
        passive_scanner_(loop, std::bind_front(&LostStoreSignaler::inspect_process, this,
                                               /*sends_signals=*/false)) {}

  // Signals in the background. Omits the processes that the daemon may not trace.
  void add_file(RecordNumber inode_number) { scanner_.start_scan(inode_number); }
  // The same, but waits for the scan, or for its timeout.
  Task<ScanResult> scan_file(RecordNumber inode_number);
  // The same without a signal, and with a timeout that precedes an eviction.
  Task<ScanResult> find_writers(RecordNumber inode_number);
  // True if the sender of an unanswered FLUSH is seen to get its error, or to fail anyway.
  Task<bool> will_notice_close_error(uint32_t thread_id);
  // The same without a timeout. For execve(), it ends only after the reply to the FLUSH.
  Task<Result<bool>> inspect_close(uint32_t thread_id);
  // A signal counts as ScanResult::has_notified_process until clear_signal().
  void record_signal(RecordNumber inode_number) { signaled_numbers_.insert(inode_number); }
  void clear_signal(RecordNumber inode_number) { signaled_numbers_.erase(inode_number); }

 private:
  using Scanner = ProcessScanner<ScanResult>;

  Task<ScanResult> run_scan(Scanner& scanner, RecordNumber inode_number, Duration timeout);
  Task<> inspect_process(bool sends_signals, pid_t process_id, Scanner::Batch scans);

  EventLoop& loop_;
  WorkerThreads& workers_;
  dev_t device_number_;
  std::set<RecordNumber> signaled_numbers_;
  Scanner scanner_;
  Scanner passive_scanner_;
};

}  // namespace rollfs
