// Decides when the requests of a mount start, are repeated or fail, across lease expiries and
// the incarnations of the node.
#pragma once

#include <optional>

#include "node/mount_backend.h"
#include "runtime/cancellation.h"
#include "runtime/task_scope.h"

namespace rollfs {

enum class RequestState : uint8_t {
  kWaiting,    // Has not called the filesystem.
  kRunning,    // Has a task.
  kAbandoned,  // Has a task, but has already failed.
};

// What happens to a request that changes the volume and has not started.
enum class ChangePolicy : uint8_t {
  kStart,
  kWait,
  kFail,  // With EROFS.
};

struct ScheduledRequest : ListHook {
  RequestState state = RequestState::kWaiting;
  TimePoint arrival_time;
  bool is_repeatable = false;        // Has no effect that an execution could duplicate.
  bool is_change = false;            // Subject to the ChangePolicy.
  bool ignores_timeout = false;      // Waits as if Options::timeout had no value.
  ChangeReceipt* receipt = nullptr;  // With one, a change continues in the next incarnation.
  CancellationFlag cancellation;  // If set, the filesystem starts no change for the task any more.
  TimePoint abandon_time;         // Set together with `cancellation`.
};

// The owner of the requests.
class RequestExecutor {
 public:
  virtual ~RequestExecutor() = default;

  // Calls the filesystem, then RequestScheduler::confirm_lease(), and replies unless `request` is
  // abandoned. Cancelled only together with the filesystem.
  virtual Task<> execute_request(ScheduledRequest& request) = 0;
  // Replies with an error. If `request` is abandoned, its task goes on using its inodes.
  virtual void fail_request(ScheduledRequest& request, int error_code) = 0;
  // Drops the references of a result that was not returned, if there is one.
  virtual void discard_result(ScheduledRequest& request) = 0;
  // True if the owner of a pause waits for something that needs `request` to be answered.
  virtual bool must_start_during_pause(ScheduledRequest& /*request*/) { return false; }
  // The scheduler no longer uses `request`.
  virtual void release_request(ScheduledRequest& request) = 0;
};

class RequestScheduler {
 public:
  struct Options {
    // How long a request waits for a node that cannot serve, or while a log is damaged. Without a
    // value, it waits forever.
    std::optional<Duration> timeout;
    int unknown_outcome_code = EIO;  // Of a change without a receipt whose incarnation has ended.
  };

  RequestScheduler(EventLoop& loop, RequestExecutor& executor, Options options)
      : loop_(loop), executor_(executor), options_(options), tasks_(loop) {}

  void set_backend(MountBackend& backend) { backend_ = &backend; }
  // Also applies to the requests that wait already.
  void set_timeout(std::optional<Duration> timeout);
  void set_change_policy(ChangePolicy policy);
  [[nodiscard]] ChangePolicy get_change_policy() const { return change_policy_; }
  // Must run while requests are submitted. Cancel it before the backend is destroyed or replaced.
  Task<> supervise_requests();

  // Requests are submitted in the order of their `arrival_time`.
  void submit_request(ScheduledRequest& request);
  // Ends the wait of a caller that no longer needs the result, unless a change could still follow
  // the reply. Call it again until `request` has failed or finished.
  void try_abandon_request(ScheduledRequest& request, int error_code);

  // A result may be returned once the lease is valid, because it was computed after its request
  // arrived. Yields true without suspending if it is valid now. Only then may it be cached.
  Task<bool> confirm_lease();
  [[nodiscard]] bool has_lease() const;
  Task<> wait_for_lease();
  // True if the node has a filesystem with all references, and a lease.
  [[nodiscard]] bool can_serve() const { return is_attached_ && has_lease(); }
  [[nodiscard]] bool has_unreachable_node() const {
    return can_serve() && backend_->has_unreachable_node();
  }
  // True if a request must fail with EIO. Call it periodically once the timeout has passed.
  [[nodiscard]] bool has_timed_out(TimePoint arrival_time);

  void attach_filesystem();
  // Cancels every task. The requests wait for the next filesystem, but changes without a receipt
  // fail. Call reset_requests() once the references are detached too.
  void detach_filesystem();
  void reset_requests();
  // No request starts or times out while the scheduler is paused.
  void set_paused(bool is_paused);
  // Fails the waiting and all later requests with ENOTCONN.
  void stop();
  // As stop(), for when the callers have already got an error. A running change then starts no
  // further step.
  void abort_requests();
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

  [[nodiscard]] bool has_running_requests() const { return tasks_.get_task_count() > 0; }
  [[nodiscard]] bool has_running_changes() const;
  // True if a waiting request may have taken effect.
  [[nodiscard]] bool has_interrupted_changes() const;
  Task<> join() { return tasks_.join(); }

 private:
  void try_start_request(ScheduledRequest& request);
  void start_waiting_requests();
  Task<> await_request(ScheduledRequest& request, Task<> execution);
  Task<bool> wait_for_expired_lease();
  void fail_request(ScheduledRequest& request, int error_code);
  void release_request(ScheduledRequest& request);
  Task<> expire_requests();

  EventLoop& loop_;
  RequestExecutor& executor_;
  Options options_;
  MountBackend* backend_ = nullptr;
  bool is_attached_ = false;
  bool is_paused_ = false;
  bool is_stopped_ = false;
  ChangePolicy change_policy_ = ChangePolicy::kStart;
  WaitQueue timeout_changed_;
  bool needs_lease_ = false;  // A request waits only for the lease.
  WaitQueue lease_needed_;
  TimePoint disk_outage_time_ = TimePoint::min();  // When one was last seen.
  IntrusiveList<ScheduledRequest> requests_;
  TaskScope tasks_;
};

}  // namespace rollfs
