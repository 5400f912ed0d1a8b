// Issues the heartbeats of a member, and derives its lease from them.
#pragma once

#include <functional>

#include "membership/membership_context.h"
#include "membership/trigger.h"
#include "runtime/task_scope.h"

namespace rollfs {

// The kernel repeats a lost SCSI command only after 30 s. So once a heartbeat has been pending for
// the lease duration, further ones overtake it, and show that the member is alive. If only the
// reply was lost, the repetition restores a content that an observer has seen before, and can hide
// them from it. So they renew the lease only after they have stayed on the disk for
// kMaxObservationGap, and only while reads still return them. The same holds after a heartbeat
// that may have been repeated, until a later one has stayed that long. Meanwhile, each read
// gives kHideableLease.
class HeartbeatWriter {
 public:
  struct Callbacks {
    // Returns the content of the next heartbeat, other than its sequence.
    std::function<Heartbeat()> describe_member;
    // Follows each completed write, and each later renewal.
    std::function<void(const Result<>&)> on_completion;
  };

  HeartbeatWriter(MembershipContext& context, const Timeouts& timeouts, Callbacks callbacks)
      : context_(context), timeouts_(timeouts), callbacks_(std::move(callbacks)) {}

  // Writes heartbeats until the key is preempted.
  Task<> run();
  // Issues the next heartbeat as soon as the previous one has completed.
  void request_heartbeat() { trigger_.signal(); }
  // Returns once a heartbeat issued after this call has completed, or heartbeats have stopped.
  Task<> flush_heartbeat();

  [[nodiscard]] TimePoint get_lease_expiry() const { return lease_expiry_; }
  [[nodiscard]] uint64_t get_success_count() const { return success_count_; }

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  Task<> write_heartbeat();
  // Returns the sequence of this member's heartbeat on the disk, or 0.
  Task<uint64_t> read_stored_sequence(Duration timeout);
  Task<> renew_while_stored(uint64_t sequence, Duration lease, TimePoint max_expiry);

  MembershipContext& context_;
  Timeouts timeouts_;
  Callbacks callbacks_;
  TimePoint lease_expiry_{};
  NodeId id_;
  uint64_t issued_sequence_ = 0;
  uint64_t flushed_sequence_ = 0;        // No earlier heartbeat can replace this one.
  uint64_t repeated_sequence_ = 0;       // The last heartbeat whose first copy may still land.
  bool has_repeated_heartbeat_ = false;  // An observer may have seen nothing after that one.
  uint64_t success_count_ = 0;
  size_t pending_count_ = 0;
  std::optional<bool> has_latest_succeeded_;  // Empty while the latest heartbeat is pending.
  bool is_fenced_ = false;
  Trigger trigger_;
  WaitQueue completed_;
};

}  // namespace rollfs
