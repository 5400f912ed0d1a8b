// `rollfs top`: the rates of each member, from two samples of its counters.
#pragma once

#include <chrono>

#include "monitor/cluster_query.h"

namespace rollfs {

// Returns the rates between two answers of one node to the activity query. They are null if its
// counters have restarted in between, or if `previous` is null.
nlohmann::json compute_activity_rates(const nlohmann::json& previous,
                                      const nlohmann::json& current);

class ActivitySampler {
 public:
  // Returns the report for the time since the previous call, busiest node first.
  // docs/monitoring.md describes it.
  nlohmann::json sample_activity(ClusterQuery& cluster);

 private:
  ClusterQuery::Answers previous_answers_;
  std::chrono::steady_clock::time_point previous_time_ = std::chrono::steady_clock::now();
};

// Prints at most `max_node_count` nodes.
std::string format_activity_report(const nlohmann::json& report, size_t max_node_count);

}  // namespace rollfs
