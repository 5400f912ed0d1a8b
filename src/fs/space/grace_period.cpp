#include "fs/space/grace_period.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace rollfs {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kReclaimPollInterval = 5ms;
constexpr SnapshotSection kSection{"fs.grace_period"};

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
    handle_failure();
  }
  view_ = std::move(view);
}

void GracePeriod::handle_failure() {
  start_time_ = is_active(GraceKind::kFailure) ? start_time_ : volume_.get_loop().get_time();
  for (Period& period : periods_) {
    period.end_time = get_time() + kDuration;
  }
  start_disk_probes();
}

void GracePeriod::end_now(GraceKind kind) {
  Period& period = get_period(kind);
  period.end_time = std::min(period.end_time, get_time());
  period.ended.notify_all();
}

void GracePeriod::handle_space_shortage() {
  end_now(GraceKind::kRemoval);
  end_now(GraceKind::kStart);
}

Duration GracePeriod::get_remaining_time(GraceKind kind) const {
  return periods_.at(static_cast<size_t>(kind)).end_time - get_time();
}

Duration GracePeriod::get_time_since_end() const {
  Duration duration = -get_remaining_time(GraceKind::kStart);
  for (const GraceKind kind : {GraceKind::kFailure, GraceKind::kRemoval}) {
    if (!is_active(kind)) {
      duration = std::min(duration, -get_remaining_time(kind));
    }
  }
  return duration;
}

Task<> GracePeriod::defer_orphan(Deferral& deferral, GraceKind kind, Duration duration) {
  deferral.unlink();
  ++waiting_count_;
  const ScopeExit end_wait([this] { --waiting_count_; });
  start_disk_probes();
  const TimePoint end_time = get_time() + duration;
  for (bool has_ended = false; !has_ended && get_time() < end_time;) {
    has_ended = co_await get_period(kind).ended.wait_until(
        volume_.get_loop().get_time() + std::max(end_time - get_time(), kProbeInterval));
  }
  ended_deferrals_.push_back(deferral);
}

Task<> GracePeriod::wait_for_reclaims(Duration timeout) {
  if (waiting_count_ > 0) {
    co_await sleep_for(volume_.get_loop(), kReclaimPollInterval);  // Lets the notified ones resume.
  }
  while (!ended_deferrals_.empty() && !is_active(GraceKind::kStart) &&
         get_time_since_end() < timeout) {
    co_await sleep_for(volume_.get_loop(), kReclaimPollInterval);
  }
}

void GracePeriod::save_state(SnapshotWriter& writer) const {
  if (is_active(GraceKind::kFailure)) {
    writer.write_section(kSection, [&] { writer.write(get_remaining_time(GraceKind::kFailure)); });
  }
}

// Also ends the period of kStart, which each upgrade would otherwise start again.
void GracePeriod::restore_state(SnapshotReader& reader) {
  Duration remaining_time = std::max<Duration>(get_remaining_time(GraceKind::kFailure), 0s);
  reader.read_section(kSection, [&] { reader.read_into(remaining_time); });
  start_time_ = volume_.get_loop().get_time();
  for (Period& period : periods_) {
    period.end_time = get_time() + std::clamp<Duration>(remaining_time, 0s, kDuration);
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
  while (waiting_count_ > 0 || is_active(GraceKind::kFailure)) {
    stall_start_time_ = loop.get_time() + kProbeInterval;
    std::ignore = co_await volume_.disk.read(0, volume_.superblock.sector_size);
    stall_duration_ += std::max<Duration>(loop.get_time() - stall_start_time_, 0s);
    stall_start_time_ = TimePoint::max();
    co_await sleep_for(loop, kProbeInterval);
  }
}

}  // namespace rollfs
