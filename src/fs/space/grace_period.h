// The time after the failure of a member in which it can rejoin and restore its references. The
// replay has released its open locks, so only this period protects its open, unlinked files.
#pragma once

#include <memory>

#include "format/view.h"
#include "runtime/sync.h"

namespace rollfs {

class GracePeriod {
 public:
  // Exceeds the longest backoff of a rejoin after a crash. With the 30 s of a further recovery, it
  // fits in the 60 s within which an orphan is freed.
  static constexpr Duration kDuration = 25s;

  explicit GracePeriod(EventLoop& loop)
      : loop_(loop), adoption_end_time_(loop.get_time() + kDuration) {}

  // Starts or extends the period if `view` shows a failure.
  void apply_view(std::shared_ptr<const View> view);
  void end_now();

  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // An adopted orphan also has a period from the start of this incarnation, which has not seen the
  // earlier failures.
  [[nodiscard]] TimePoint get_end_time(bool is_adopted) const {
    return is_adopted ? adoption_end_time_ : end_time_;
  }
  // Returns at `end_time`, or at the next end_now().
  Suspension wait_until(TimePoint end_time) { return ended_.wait_until(end_time); }

 private:
  EventLoop& loop_;
  std::shared_ptr<const View> view_;
  TimePoint start_time_;
  TimePoint end_time_ = TimePoint::min();
  TimePoint adoption_end_time_;
  WaitQueue ended_;
};

}  // namespace rollfs
