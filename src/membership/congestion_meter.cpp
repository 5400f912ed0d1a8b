#include "membership/congestion_meter.h"

#include <algorithm>
#include <utility>

namespace rollfs {
namespace {

constexpr Duration kWindow = 6s;
constexpr Duration kMinRecoveryGap = 1s;
constexpr int kMinRecoveryCount = 3;
// Recoveries become rare as the retransmission timeouts grow.
constexpr Duration kVerdictDuration = 10s;
// After an outage of all links, the backoff of TCP scatters their recoveries too.
constexpr Duration kMinOutageDuration = 2s;
// The coordinator learns of it before the ordinary timeout of a link.
constexpr Duration kMaxSilence = 5s;

}  // namespace

void CongestionMeter::record_sample(const View& view, const std::vector<LinkFailure>& failures,
                                    bool has_responsive_peer, TimePoint now) {
  if (has_responsive_peer) {
    response_time_ = now;
  } else if (response_time_ < now - kMinOutageDuration) {
    outage_time_ = now;
  }
  const std::map<NodeId, Duration> earlier_stalls = std::exchange(stalls_, {});
  bool has_continued_stall = false;
  for (const LinkFailure& failure : failures) {
    if (!failure.is_process_dead) {
      stalls_.emplace(failure.peer, failure.duration);
      has_continued_stall |= earlier_stalls.contains(failure.peer);
    }
  }
  for (const auto& [peer, duration] : earlier_stalls) {
    const bool has_recovered = view.find_member(peer) != nullptr &&
                               !std::ranges::binary_search(failures, peer, {}, &LinkFailure::peer);
    if (has_recovered && has_continued_stall && now - duration > outage_time_) {
      recoveries_.push_back({now, peer});
    }
  }
  while (!recoveries_.empty() && recoveries_.front().time < now - kWindow) {
    recoveries_.pop_front();
  }
  if (has_scattered_recoveries() && recoveries_.back().time == now) {
    congestion_end_time_ = now + kVerdictDuration;
  }
}

bool CongestionMeter::has_scattered_recoveries() const {
  int count = 0;
  bool has_several_peers = false;
  TimePoint next_time = TimePoint::min();
  for (const auto& [time, peer] : recoveries_) {
    has_several_peers |= peer != recoveries_.front().peer;
    if (time >= next_time) {
      next_time = time + kMinRecoveryGap;
      ++count;
    }
  }
  return count >= kMinRecoveryCount && has_several_peers;
}

bool CongestionMeter::has_working_link(TimePoint now) const {
  return response_time_ >= now - kMaxSilence;
}

}  // namespace rollfs
