// Inspects each process in a task of its own, so that a blocked one delays no other.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "format/file_types.h"
#include "fuse/host/process_status.h"
#include "runtime/task_scope.h"

namespace rollfs {

// An inspection can block for as long as any mount of the machine stalls. It then occupies one
// thread, and the later scans of its process wait behind it as one batch.
template <typename Findings>
class ProcessScanner {
 public:
  // The search for the users of one file. It outlives a cancelled caller.
  struct Scan {
    // Until then, `findings` prove only what they contain, and nothing by what they lack.
    [[nodiscard]] bool is_complete() const { return pending_count == 0; }

    RecordNumber inode_number = 0;
    Findings findings;
    size_t pending_count = 1;  // The listing of /proc, and then the uninspected processes.
    WaitQueue progress;        // Notified after each inspection.
  };
  using Batch = std::vector<std::shared_ptr<Scan>>;
  // Adds what one process contributes to the findings of each scan.
  using Inspection = std::function<Task<>(pid_t process_id, Batch scans)>;

  ProcessScanner(EventLoop& loop, Inspection inspect)
      : inspect_(std::move(inspect)), tasks_(loop) {}

  // Each inspection of the scan begins after this call.
  std::shared_ptr<Scan> start_scan(RecordNumber inode_number) {
    if (new_scans_.empty()) {
      tasks_.spawn(distribute_scans());
    }
    new_scans_.push_back(std::make_shared<Scan>());
    new_scans_.back()->inode_number = inode_number;
    return new_scans_.back();
  }

  static std::set<RecordNumber> get_inode_numbers(const Batch& scans) {
    std::set<RecordNumber> numbers;
    for (const std::shared_ptr<Scan>& scan : scans) {
      numbers.insert(scan->inode_number);
    }
    return numbers;
  }

 private:
  static void record_progress(const Batch& scans) {
    for (const std::shared_ptr<Scan>& scan : scans) {
      --scan->pending_count;
      scan->progress.notify_all();
    }
  }

  Task<> distribute_scans() {
    const Batch scans = std::exchange(new_scans_, {});
    for (const pid_t process_id : list_processes()) {
      const auto [queue, is_idle] = queues_.try_emplace(process_id);
      for (const std::shared_ptr<Scan>& scan : scans) {
        ++scan->pending_count;
        queue->second.push_back(scan);
      }
      if (is_idle) {
        tasks_.spawn(inspect_process(process_id));
      }
    }
    record_progress(scans);
    co_return;
  }

  Task<> inspect_process(pid_t process_id) {
    while (!queues_.at(process_id).empty()) {
      const Batch scans = std::exchange(queues_.at(process_id), {});
      co_await inspect_(process_id, scans);
      record_progress(scans);
    }
    queues_.erase(process_id);
  }

  Inspection inspect_;
  Batch new_scans_;
  std::map<pid_t, Batch> queues_;  // Has an entry for each process with a task.
  TaskScope tasks_;
};

}  // namespace rollfs
