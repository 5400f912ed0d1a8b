// One lock that stands for many adjacent locks in PR. See docs/design/lock-manager.md#range-locks.
#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>

#include "dlm/lock_manager.h"
#include "runtime/task_scope.h"

namespace rollfs {

class LockClient;

// The members of a range are the locks of LockManagerOptions::range_member_types whose numbers have
// the same quotient by kSize. A node uses a member in a write mode only while it holds the range
// lock in CW. A node that holds the range lock in PR therefore needs no grant for a member in PR:
// that lock is implied, and its master does not know of it until the node registers it.
//
// Members are requested only in modes that cover PR, so that any grant can replace an implied lock.
// A registration can wait for the hook of a member, which must not wait for a write mode of
// another.
class LockRanges {
 public:
  static constexpr uint64_t kSize = 32;  // Part of the protocol.

  LockRanges(EventLoop& loop, LockClient& client, const LockManagerOptions& options);

  [[nodiscard]] bool is_member(LockName name) const { return member_types_[name.type]; }
  // Starts to acquire the range of `number` in PR. That delays no writer, and may never succeed.
  void request_range(uint64_t number);
  // Acquires that range in PR within one round trip, unless another node has it for writing.
  Task<bool> try_acquire_range(uint64_t number);
  [[nodiscard]] bool has_request(uint64_t number) const {
    return request_times_.contains(number / kSize);
  }
  // Returns once that request has ended, or is older than `max_age`.
  Task<> wait_for_request(uint64_t number, Duration max_age);
  // True if an acquisition of a member in PR needs no message.
  [[nodiscard]] bool is_readable(uint64_t number) const;
  // True if it is readable, and this node has had no write mode there since `time`.
  [[nodiscard]] bool is_unwritten_since(uint64_t number, TimePoint time) const;
  // True if this node is lowering the write modes in the range of `number` for a reader.
  [[nodiscard]] bool is_yielding(uint64_t number) const;
  // Returns a PR guard if the lock is implied or can be, and otherwise an empty one.
  LockGuard acquire_if_implied(LockName name);
  // The same, but also for a cached lock.
  LockGuard acquire_without_message(LockName name);
  [[nodiscard]] bool is_implied(LockName name) const;
  // Returns once the master knows the lock, of which the caller has a guard. An implied lock has
  // neither a value nor watchers.
  Task<> register_lock(LockName name);

  // When a writer needs the range, the idle implied locks that `is_in_use` rejects are released
  // instead of registered. Their hooks must not wait.
  void set_use_test(std::function<bool(LockName)> is_in_use) { is_in_use_ = std::move(is_in_use); }
  // A writer keeps a range from its readers for this long after its last use of a write mode. The
  // time grows whenever it has to take the range back.
  void set_min_quiet_duration(Duration duration) { min_quiet_duration_ = duration; }

  // The remaining functions are for LockClient.

  // Follows every change of `lock`, and precedes CachedLock::advance_state().
  void update_lock(CachedLock& lock);
  void handle_erasure(LockName name);
  void stop();
  // Such a lock exists only because its members need it, so restore_state() creates it again.
  [[nodiscard]] bool is_blank_range_lock(const CachedLock& lock) const;
  [[nodiscard]] size_t count_blank_range_locks() const;
  void save_state(StateWriter& writer) const;
  // `locks` are all the restored locks.
  void restore_state(StateReader& reader, const std::vector<CachedLock*>& locks);

 private:
  // Lives as long as `lock`, which is not erased while the range has a member in either list.
  struct Range {
    CachedLock* lock = nullptr;
    std::vector<CachedLock*> implied_locks;
    std::vector<CachedLock*> write_locks;  // Held or awaited in a write mode.
    TimePoint last_write_time = TimePoint::min();
    Duration quiet_duration;
    bool has_blocked_writers = false;
    bool is_ending_implied_locks = false;
    bool has_yield_task = false;
    bool was_writable = false;
  };

  [[nodiscard]] LockName make_range_name(uint64_t index) const { return {range_type_, index}; }
  [[nodiscard]] Range* find_range(uint64_t index) const;
  Range& open_range(uint64_t index);
  [[nodiscard]] bool is_readable(const Range& range) const;
  [[nodiscard]] bool is_quiet(const Range& range) const;

  void try_imply(CachedLock& lock);
  // Returns true if `lock` has entered or left a list of its range.
  bool update_member(CachedLock& lock);
  void update_range(Range& range);
  void end_implied_locks(Range& range);
  Task<> run_request(uint64_t index);
  Task<> yield_to_readers(uint64_t index);

  EventLoop& loop_;
  LockClient& client_;
  uint8_t range_type_;
  std::bitset<256> member_types_;
  std::function<bool(LockName)> is_in_use_ = [](LockName) { return true; };
  Duration min_quiet_duration_ = 250ms;
  bool is_stopped_ = false;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<Range>> ranges_;  // By index.
  boost::unordered_flat_map<uint64_t, TimePoint> request_times_;        // By index.
  size_t implied_count_ = 0;
  WaitQueue implied_lock_ended_;
  WaitQueue request_ended_;
  TaskScope requests_;
  TaskScope yield_tasks_;
};

}  // namespace rollfs
