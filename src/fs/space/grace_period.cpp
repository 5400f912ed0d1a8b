#include "fs/space/grace_period.h"

#include <algorithm>

namespace rollfs {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kReclaimPollInterval = 5ms;

// A skipped view can have held the whole recovery of a departed member.
bool may_have_recovered(const View& previous, const View& view) {
  return !previous.recoveries.empty() ||
         (view.epoch > previous.epoch + 1 &&
          std::ranges::any_of(previous.members, [&](const Member& member) {
            return view.find_member(member.id) == nullptr;
          }));
}

}  // namespace

void GracePeriod::apply_view(std::shared_ptr<const View> view) {
  if (!view->recoveries.empty() || (view_ && may_have_recovered(*view_, *view))) {
    if (!is_active(/*is_adopted=*/false)) {
      start_time_ = volume_.get_loop().get_time();
    }
    end_time_ = adoption_end_time_ = get_time() + kDuration;
    start_disk_probes();
  }
  view_ = std::move(view);
}

void GracePeriod::end_now() {
  end_time_ = std::min(end_time_, get_time());
  adoption_end_time_ = std::min(adoption_end_time_, get_time());
  ended_.notify_all();
}

Duration GracePeriod::get_remaining_time(bool is_adopted) const {
  return (is_adopted ? adoption_end_time_ : end_time_) - get_time();
}

Task<> GracePeriod::defer_orphan(Deferral& deferral, bool is_adopted) {
  if (!deferral.is_linked()) {
    deferrals_.push_back(deferral);
  }
  start_disk_probes();
  const TimePoint end_time = is_adopted ? adoption_end_time_ : end_time_;
  for (bool has_ended = false; !has_ended && get_time() < end_time;) {
    has_ended = co_await ended_.wait_until(volume_.get_loop().get_time() +
                                           std::max(end_time - get_time(), kProbeInterval));
  }
}

Task<> GracePeriod::wait_for_reclaims(Duration timeout) {
  while (!deferrals_.empty() && !is_active(/*is_adopted=*/true) &&
         get_time() < adoption_end_time_ + timeout) {
    co_await sleep_for(volume_.get_loop(), kReclaimPollInterval);
  }
}

TimePoint GracePeriod::get_time() const {
  return std::min(volume_.get_loop().get_time(), stall_start_time_) - stall_duration_;
}

void GracePeriod::start_disk_probes() {
  if (tasks_.get_task_count() == 0) {
    tasks_.spawn(run_disk_probes());
  }
}

Task<> GracePeriod::run_disk_probes() {
  EventLoop& loop = volume_.get_loop();
  while (is_active(/*is_adopted=*/true)) {
    stall_start_time_ = loop.get_time() + kProbeInterval;
    std::ignore = co_await volume_.disk.read(0, volume_.superblock.sector_size);
    stall_duration_ += std::max<Duration>(loop.get_time() - stall_start_time_, 0s);
    stall_start_time_ = TimePoint::max();
    co_await sleep_for(loop, kProbeInterval);
  }
}

}  // namespace rollfs
