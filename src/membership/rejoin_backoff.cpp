#include "membership/rejoin_backoff.h"

#include <algorithm>

namespace rollfs {

void RejoinBackoff::record_eviction(const std::string& node_name, EvictionCause cause,
                                    TimePoint now) {
  std::erase_if(histories_, [&](const auto& entry) {
    return now - entry.second.eviction_time >= kHistoryDuration;
  });
  History& history = histories_[node_name];
  history.eviction_time = now;
  history.admission_time = now + history.next_delay * (cause == EvictionCause::kLinkFailed ? 4 : 1);
  history.next_delay = std::clamp<Duration>(2 * history.next_delay, 1s, 16s);
}

Duration RejoinBackoff::get_remaining_delay(const std::string& node_name, TimePoint now) const {
  const auto history = histories_.find(node_name);
  return history == histories_.end() ? Duration{}
                                     : std::max(history->second.admission_time - now, Duration{});
}

}  // namespace rollfs
