// Protects the open, unlinked files of a failed member, whose open locks the replay has released,
// until it has restored its references. See docs/design/architecture.md#absent-mounts.
#pragma once

#include <memory>

#include "fs/space/reference_claims.h"
#include "fs/volume.h"

namespace rollfs {

// The periods that follow a failure. Only a mount that cannot send a claim needs the last two.
enum class GraceKind : uint8_t {
  kClaimDelivery,  // A claim may be on its way, so every orphan begins to wait.
  kFailure,        // For the files that may have been orphans at the failure.
  // For the files that were removed later, or adopted soon after the start of this incarnation,
  // which has not seen the earlier failures. A lack of space ends it.
  kRevocable,
};

class GracePeriod {
 public:
  // With the 30 s of a further recovery, it fits in the 60 s within which an orphan is freed.
  static constexpr Duration kDuration = 25s;
  static constexpr Duration kClaimDeliveryDuration = 4s;

  explicit GracePeriod(const Volume& volume) : volume_(volume), tasks_(volume.get_loop()) {}

  // Starts or extends the periods if `view` shows a failure.
  void apply_view(std::shared_ptr<const View> view);
  void handle_failure();
  void handle_space_shortage() { end_period(GraceKind::kRevocable); }
  void end_all_periods();

  // Answers a call with an encoded ClaimMessage.
  Result<Bytes> receive_claim(ByteSpan request);
  [[nodiscard]] bool is_claimed(RecordNumber number) const { return claims_.contains(number); }
  Task<> wait_until_unclaimed(RecordNumber number);
  // Returns how many blocks growth must leave free for the cached data of absent mounts.
  [[nodiscard]] uint64_t get_claimed_block_count() const;
  // Call it with 1 and -1 around the writes of such data, which may take those blocks.
  void add_data_restorations(int count) { data_restoration_count_ += count; }

  // Is negative after the end, and stands still while the disk does not answer, since no node can
  // join then.
  [[nodiscard]] Duration get_remaining_time(GraceKind kind) const;
  [[nodiscard]] bool is_active(GraceKind kind) const { return get_remaining_time(kind) > 0s; }
  [[nodiscard]] TimePoint get_last_failure_time() const { return last_failure_time_; }
  // Returns how long ago the last period has ended, which is negative during kClaimDelivery.
  // Requires that kRevocable has ended.
  [[nodiscard]] Duration get_time_since_end() const;
  // Returns after `duration`, or when the period of `kind` is ended early, but not before the
  // claims of the nodes that have failed so far are due. Later failures add at most
  // kClaimDeliveryDuration.
  Task<> defer_orphan(GraceKind kind, Duration duration);

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  struct Period {
    TimePoint end_time;  // In the scale of get_time().
    WaitQueue ended;
  };

  Period& get_period(GraceKind kind) { return periods_.at(static_cast<size_t>(kind)); }
  void start_periods(Duration duration);
  void end_period(GraceKind kind);
  // The time of the event loop, less the stalls of the disk.
  [[nodiscard]] TimePoint get_time() const;
  Task<> wait_for_period(GraceKind kind, TimePoint deadline);
  void notify_unclaimed_orphans();
  void await_earlier_claims();
  Task<> query_claims(Address address, TimePoint end_time);
  void start_disk_probes();
  Task<> run_disk_probes();

  const Volume& volume_;
  std::shared_ptr<const View> view_;
  Duration stall_duration_{};
  TimePoint stall_start_time_ = TimePoint::max();  // When the pending probe counts as stalled.
  TimePoint last_failure_time_;
  std::array<Period, 3> periods_{{{get_time()}, {get_time()}, {get_time() + kDuration}}};
  ReferenceClaims claims_;
  uint64_t notified_release_count_ = 0;  // Of `claims_`.
  WaitQueue claim_released_;
  size_t waiting_count_ = 0;
  int data_restoration_count_ = 0;
  TaskScope tasks_;
  TaskScope query_task_{volume_.get_loop()};
};

}  // namespace rollfs
