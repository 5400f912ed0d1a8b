// The part of the reservation holder that starts and ends quarantines, and moves their content.
#pragma once

#include <functional>

#include "membership/messages.h"
#include "membership/view_store.h"
#include "runtime/task_scope.h"

namespace rollfs {

// Works in rounds. A view starts the moves, every member stops accessing their ranges, the manager
// copies them, and a second view has their new locations. A successor cancels an unfinished round,
// and the members repeat their requests.
class QuarantineManager {
 public:
  struct Callbacks {
    std::function<const View&()> get_view;
    // Returns once a view with the changes of the function is committed.
    std::function<Task<>(std::function<void(View&)>)> commit_change;
    // Returns once every node has that view and accesses no moving range, or has lost its lease.
    std::function<Task<>()> wait_for_members;
    std::function<bool()> is_disk_working;
  };

  QuarantineManager(EventLoop& loop, BlockDevice& disk, const Superblock& superblock,
                    Callbacks callbacks);

  // Returns once every member respects the quarantine of the ranges. For those that cannot be
  // moved, it instead waits for kQuarantineDuration.
  Task<> execute_request(QuarantineRequest request);

 private:
  struct PendingRequest {
    QuarantineRequest remainder;
    std::chrono::seconds expiry;  // Compare with get_quarantine_time().
    TimePoint retry_time = TimePoint::min();
    int attempt_count = 0;
    bool is_complete = false;
  };
  using Batch = std::vector<std::shared_ptr<PendingRequest>>;

  Task<> run();
  Task<> run_clock();
  [[nodiscard]] std::chrono::seconds get_quarantine_time() const;
  [[nodiscard]] bool is_round_due() const;
  // These two return the ranges that were to be redirected, and are not.
  Task<std::vector<DiskRange>> run_round(const Batch& batch);
  std::vector<DiskRange> start_round(View& next, const Batch& batch);
  Task<Result<>> copy_range(Redirection move, std::vector<DiskRange>& failed_ranges);
  void record_attempt(PendingRequest& request, const std::vector<DiskRange>& failed_ranges);

  EventLoop& loop_;
  BlockDevice& disk_;
  const Superblock& superblock_;
  Callbacks callbacks_;
  Batch requests_;
  std::chrono::seconds uncommitted_time_{};  // By which Quarantine::time is behind.
  WaitQueue work_arrived_;
  WaitQueue round_finished_;
  TaskScope tasks_{loop_};
};

}  // namespace rollfs
