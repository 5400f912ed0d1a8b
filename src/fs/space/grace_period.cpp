#include "fs/space/grace_period.h"

#include <algorithm>

namespace rollfs {
namespace {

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
    if (loop_.get_time() >= end_time_) {
      start_time_ = loop_.get_time();
    }
    end_time_ = adoption_end_time_ = loop_.get_time() + kDuration;
  }
  view_ = std::move(view);
}

void GracePeriod::end_now() {
  end_time_ = std::min(end_time_, loop_.get_time());
  adoption_end_time_ = std::min(adoption_end_time_, loop_.get_time());
  ended_.notify_all();
}

}  // namespace rollfs
