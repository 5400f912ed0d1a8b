// Tells a congested network path of this member from a failed one.
#pragma once

#include <deque>
#include <map>

#include "format/view.h"
#include "rpc/messenger.h"

namespace rollfs {

// Congestion stalls many links, and each recovers at its own time. A failed link stays failed, and
// the links of a flapping interface recover together. Reads no clock.
class CongestionMeter {
 public:
  // Call it about every 100 ms with the results of the Messenger.
  void record_sample(const View& view, const std::vector<LinkFailure>& failures,
                     bool has_responsive_peer, TimePoint now);

  [[nodiscard]] bool is_congested(TimePoint now) const { return now < congestion_end_time_; }
  // False if no link has completed a round trip for several seconds.
  [[nodiscard]] bool has_working_link(TimePoint now) const;

 private:
  // The end of a stall while another one continued.
  struct Recovery {
    TimePoint time;
    NodeId peer;
  };

  [[nodiscard]] bool has_scattered_recoveries() const;

  std::map<NodeId, Duration> stalls_;           // Of the previous sample.
  std::deque<Recovery> recoveries_;             // Oldest first.
  TimePoint response_time_ = TimePoint::min();  // Of the last sample with a responsive peer.
  TimePoint outage_time_ = TimePoint::min();    // Of the last sample in an outage of all links.
  TimePoint congestion_end_time_ = TimePoint::min();
};

}  // namespace rollfs
