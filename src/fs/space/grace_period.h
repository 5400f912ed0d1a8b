// The time after the failure of a member in which it can rejoin and restore its references. The
// replay has released its open locks, so only this period protects its open, unlinked files.
#pragma once

#include <memory>

#include "fs/volume.h"

namespace rollfs {

class GracePeriod {
 public:
  // Exceeds the longest backoff of a rejoin after a crash. With the 30 s of a further recovery, it
  // fits in the 60 s within which an orphan is freed.
  static constexpr Duration kDuration = 25s;

  // Exists from the deferral of an orphan until it is freed.
  struct Deferral : ListHook {};

  explicit GracePeriod(const Volume& volume) : volume_(volume), tasks_(volume.get_loop()) {}

  // Starts or extends the period if `view` shows a failure.
  void apply_view(std::shared_ptr<const View> view);
  void end_now();

  // Is negative after the end, and stands still while the disk does not answer, since no node can
  // join then. An adopted orphan also has a period from the start of this incarnation, which has
  // not seen the earlier failures.
  [[nodiscard]] Duration get_remaining_time(bool is_adopted) const;
  [[nodiscard]] bool is_active(bool is_adopted) const {
    return get_remaining_time(is_adopted) > 0s;
  }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

  // Returns at the present end of the period, even if a further failure extends it.
  Task<> defer_orphan(Deferral& deferral, bool is_adopted);
  // After the end of a period, waits until its orphans are freed, or until `timeout` after that
  // end.
  Task<> wait_for_reclaims(Duration timeout);

 private:
  // The time of the event loop, less the stalls of the disk.
  [[nodiscard]] TimePoint get_time() const;
  void start_disk_probes();
  Task<> run_disk_probes();

  const Volume& volume_;
  std::shared_ptr<const View> view_;
  Duration stall_duration_{};
  TimePoint stall_start_time_ = TimePoint::max();  // When the pending probe counts as stalled.
  TimePoint start_time_;
  TimePoint end_time_ = get_time();  // This and the next are in the scale of get_time().
  TimePoint adoption_end_time_ = get_time() + kDuration;
  WaitQueue ended_;
  IntrusiveList<Deferral> deferrals_;
  TaskScope tasks_;
};

}  // namespace rollfs
