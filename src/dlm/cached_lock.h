// The state of one lock on one client: its mode, guards, local waiters and outstanding requests.
#pragma once

#include <array>
#include <optional>

#include "dlm/lock_index.h"
#include "dlm/lock_snapshot.h"
#include "runtime/sync.h"

namespace rollfs {

class LockClient;

// A suspended acquisition. It lives in the frame of the acquiring coroutine.
struct LockWaiter : ListHook {
  LockMode mode = LockMode::kNull;
  LockQueueing queueing = LockQueueing::kFair;
  bool accepts_read_mode = false;  // See LockRequest.
  // The latest grant was for this waiter, so it is served before any downconversion.
  bool has_priority = false;
  // Once the waiter is unlinked, it has either a guard or an errno value.
  LockGuard guard;
  int error_code = 0;
  WaitQueue completed;
};

// What LockRanges records in a member of a range.
struct RangeMembership {
  bool is_listed_as_implied : 1 = false;
  bool is_write_lock : 1 = false;
  bool was_written : 1 = false;  // A guard in a write mode was issued since the last update.
};

template <typename Tag>
using TaggedListHook = boost::intrusive::list_base_hook<AutoUnlinkMode, boost::intrusive::tag<Tag>>;
using IdleListHook = TaggedListHook<struct IdleListTag>;
using WorkListHook = TaggedListHook<struct WorkListTag>;

// A state machine that sends nothing and calls no hook. After each change LockClient calls
// advance_state(), and later performs the actions that the take_*() functions return.
class CachedLock : public IdleListHook, public WorkListHook {
 public:
  struct Downconversion {
    LockMode source_mode;
    LockMode target_mode;
  };

  CachedLock(LockClient& client, LockName name) : client_(client), name_(name) {}

  [[nodiscard]] LockClient& get_client() const { return client_; }
  [[nodiscard]] LockName get_name() const { return name_; }
  [[nodiscard]] LockValue& get_value() { return value_; }
  [[nodiscard]] LockMode get_held_mode() const { return held_mode_; }
  // Returns the held mode as far as the master knows.
  [[nodiscard]] LockMode get_registered_mode() const {
    return is_implied_ ? LockMode::kNull : held_mode_;
  }
  [[nodiscard]] LockMode get_usable_mode() const {
    return is_write_blocked_ ? meet_modes(usable_mode_, LockMode::kProtectedRead) : usable_mode_;
  }
  [[nodiscard]] LockMode get_yielding_conflict() const { return conflicts_.yielding_mode; }
  [[nodiscard]] LockMode get_conflicting_mode() const { return conflicts_.fair_mode; }
  [[nodiscard]] bool has_conflict() const { return conflicts_ != LockConflicts{}; }

  // Local users.
  [[nodiscard]] bool can_issue_guard(LockMode mode) const;
  void add_guard(LockMode mode);
  void remove_guard(LockMode mode);
  void add_pin();
  void remove_pin() { --pin_count_; }
  void add_waiter(LockWaiter& waiter) { waiters_.push_back(waiter); }
  // Called when the coroutine of `waiter` resumes or is cancelled.
  void remove_waiter(LockWaiter& waiter);
  void request_prefetch(LockMode mode);
  void request_release() { is_release_requested_ = true; }
  // Fails all current and future acquisitions. The held mode never drops again.
  void set_failed(int error_code);

  // For LockRanges.
  [[nodiscard]] RangeMembership& get_range_membership() { return range_membership_; }
  [[nodiscard]] bool awaits_only_read_mode() const;
  [[nodiscard]] bool holds_or_awaits_write_mode() const;
  [[nodiscard]] bool is_implied() const { return is_implied_; }
  // True if the lock is neither held nor requested.
  [[nodiscard]] bool is_blank() const;
  // Raises the mode to PR without the master.
  void imply();
  void restore_implied() { is_implied_ = true; }
  void request_registration() { needs_registration_ = is_implied_; }
  [[nodiscard]] bool is_write_blocked() const { return is_write_blocked_; }
  // A blocked lock neither requests nor issues a guard in a mode that PR does not cover.
  void set_write_blocked(bool is_blocked);
  // No downconversion gives up the part of the held mode that `mode` covers.
  void set_retained_mode(LockMode mode) { retained_mode_ = mode; }
  // While set, a yielding request of another node causes no downconversion. The lock can be idle.
  void set_yielding_deferred(bool is_deferred) { is_yielding_deferred_ = is_deferred; }

  // Messages from the master.
  void apply_grant(const LockGrant& grant);
  void apply_denial(LockMode mode);
  void apply_conflicts(LockConflicts conflicts);
  // Forgets the requests and conflicts that only the previous master knew.
  void reset_master_state();

  // Serves local waiters, then decides on a downconversion if the guards permit one.
  void advance_state();
  // True if no local user needs more than `target_mode`, which is below the held mode.
  [[nodiscard]] bool can_downconvert(LockMode target_mode) const;
  void begin_downconversion(LockMode target_mode);
  void retain_ownership();
  // Returns the message for the master, or nothing if the lock was implied or a grant arrived
  // during the downconversion.
  std::optional<LockRelease> finish_downconversion();

  // True if the lock is held and could be released at once.
  [[nodiscard]] bool is_idle() const;
  // True if nothing refers to the lock and it holds no information.
  [[nodiscard]] bool is_unused() const;
  // True if one of the following functions would return an action.
  [[nodiscard]] bool has_actions() const;
  // Returns a mode for LockHooks::handle_conflict().
  std::optional<LockMode> take_conflict();
  // Returns the modes for LockHooks::prepare_downconversion().
  std::optional<Downconversion> take_downconversion();
  std::optional<LockRequest> take_request();

  // A running downconversion is not saved: its conflict starts it again.
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  friend class LockIndex<CachedLock>;

  enum class Phase : uint8_t { kStable, kHookPending, kHookRunning, kFailed };

  // Returns the mode that other nodes await and that new guards must not delay.
  [[nodiscard]] LockMode get_preferred_remote_mode() const;
  void serve_waiters(bool is_new_grant);
  void complete_waiter(LockWaiter& waiter, int error_code);
  void activate_grant();
  [[nodiscard]] LockMode get_minimum_mode() const { return meet_modes(held_mode_, retained_mode_); }
  [[nodiscard]] LockMode get_awaited_mode() const;
  [[nodiscard]] LockMode choose_target_mode() const;
  [[nodiscard]] const LockWaiter* find_first_waiter(LockQueueing queueing) const;
  [[nodiscard]] LockMode get_required_mode(LockQueueing queueing) const;
  [[nodiscard]] std::optional<LockRequest> find_request() const;
  [[nodiscard]] bool has_deliverable_conflict() const;

  LockClient& client_;
  std::unique_ptr<CachedLock> next_in_bucket_;
  LockName name_;
  IntrusiveList<LockWaiter> waiters_;  // In order of arrival.
  std::array<uint32_t, kLockModeCount> guard_counts_{};
  uint32_t woken_waiter_count_ = 0;  // Completed waiters whose coroutines have not resumed yet.
  uint32_t pin_count_ = 0;
  int error_code_ = 0;  // Nonzero in Phase::kFailed.
  Phase phase_ = Phase::kStable;
  LockMode held_mode_ = LockMode::kNull;    // As of the last grant received or release sent.
  LockMode usable_mode_ = LockMode::kNull;  // The target during a downconversion, else held_mode_.
  LockMode source_mode_ = LockMode::kNull;  // held_mode_ when the downconversion began.
  LockMode guard_mode_ = LockMode::kNull;   // The join of all guards.
  LockMode prefetch_mode_ = LockMode::kNull;
  LockMode retained_mode_ = LockMode::kNull;
  RangeMembership range_membership_;
  bool is_implied_ : 1 = false;  // `held_mode_` is PR because of the range lock.
  bool needs_registration_ : 1 = false;
  bool is_write_blocked_ : 1 = false;
  bool is_yielding_deferred_ : 1 = false;
  bool accepts_read_mode_ : 1 = false;  // Of the last fair request.
  bool retains_ownership_ : 1 = false;  // In the running downconversion.
  // The unanswered request of each LockQueueing, or kNull.
  std::array<LockMode, kLockQueueingCount> requested_modes_{};
  LockConflicts conflicts_;
  LockConflicts undelivered_conflicts_;  // The part of conflicts_ that the hooks have yet to see.
  bool is_release_requested_ = false;
  LockValue value_{};
};

}  // namespace rollfs
