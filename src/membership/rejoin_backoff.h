// Delays the admission of a node that is evicted repeatedly.
#pragma once

#include <map>
#include <string>

#include "base/units.h"
#include "membership/eviction_policy.h"

namespace rollfs {

// The first eviction costs nothing. Further ones cost 1, 2, 4, 8 and then 16 s, and four times as
// much after a link failure, which stalls the other members for longer.
class RejoinBackoff {
 public:
  // The history of a node is dropped this long after its last eviction.
  static constexpr Duration kHistoryDuration = 5min;

  void record_eviction(const std::string& node_name, EvictionCause cause, TimePoint now);
  // Returns zero if the node may join.
  [[nodiscard]] Duration get_remaining_delay(const std::string& node_name, TimePoint now) const;

 private:
  struct History {
    TimePoint eviction_time;
    TimePoint admission_time;
    Duration next_delay{};
  };

  std::map<std::string, History> histories_;
};

}  // namespace rollfs
