// The time after the failure of a member in which it can rejoin and restore its references. The
// replay has released its open locks, so only this period protects its open, unlinked files.
#pragma once

#include <memory>

#include "fs/volume.h"

namespace rollfs {

// Why an orphan waits. Each kind has its own end.
enum class GraceKind : uint8_t {
  kFailure,  // It may have been an orphan at the failure.
  kRemoval,  // It was removed during the period. A lack of space ends this wait.
  // It was adopted soon after the start of this incarnation, which has not seen the earlier
  // failures. A lack of space ends this wait.
  kStart,
};

class GracePeriod {
 public:
  // Exceeds the longest backoff of a rejoin after a crash. With the 30 s of a further recovery, it
  // fits in the 60 s within which an orphan is freed.
  static constexpr Duration kDuration = 25s;

  // Exists until its orphan is freed.
  struct Deferral : ListHook {};

  explicit GracePeriod(const Volume& volume) : volume_(volume), tasks_(volume.get_loop()) {}

  // Starts or extends the period if `view` shows a failure.
  void apply_view(std::shared_ptr<const View> view);
  void handle_failure();
  void end_now(GraceKind kind);
  void handle_space_shortage();

  // Is negative after the end, and stands still while the disk does not answer, since no node can
  // join then.
  [[nodiscard]] Duration get_remaining_time(GraceKind kind) const;
  [[nodiscard]] bool is_active(GraceKind kind) const { return get_remaining_time(kind) > 0s; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // Returns how long ago the last wait of any kind has ended. Requires that kStart has.
  [[nodiscard]] Duration get_time_since_end() const;

  // Returns after `duration`, or after end_now() for `kind`.
  Task<> defer_orphan(Deferral& deferral, GraceKind kind, Duration duration);
  // Waits until the orphans whose wait has ended are freed, or until `timeout` after that end.
  Task<> wait_for_reclaims(Duration timeout);

  void save_state(SnapshotWriter& writer) const;
  void restore_state(SnapshotReader& reader);

 private:
  struct Period {
    TimePoint end_time;  // In the scale of get_time().
    WaitQueue ended;
  };

  Period& get_period(GraceKind kind) { return periods_.at(static_cast<size_t>(kind)); }
  // The time of the event loop, less the stalls of the disk.
  [[nodiscard]] TimePoint get_time() const;
  void start_disk_probes();
  Task<> run_disk_probes();

  const Volume& volume_;
  std::shared_ptr<const View> view_;
  Duration stall_duration_{};
  TimePoint stall_start_time_ = TimePoint::max();  // When the pending probe counts as stalled.
  TimePoint start_time_;
  std::array<Period, 3> periods_{{{get_time()}, {get_time()}, {get_time() + kDuration}}};
  size_t waiting_count_ = 0;
  IntrusiveList<Deferral> ended_deferrals_;
  TaskScope tasks_;
};

}  // namespace rollfs
