// Checks a recorded history against the promises of the filesystem.
#pragma once

#include "tools/bench/call_errors.h"
#include "tools/history/history_rules.h"

namespace rollfs {

inline constexpr Duration kSpaceReclaimLimit = 60s;

struct HistoryCheckOptions {
  Duration clock_skew{};  // The largest difference between the clocks of two recorders.
  // If present, a failed call on any other node is a violation.
  std::optional<std::set<uint32_t>> faulty_nodes;
  Duration file_time_resolution = 20ms;  // A file may get its times from a coarse clock.
};

struct HistoryNodeSummary {
  uint64_t call_count = 0;
  Duration longest_call{};
  std::vector<CallErrorInterval> errors;
  std::vector<StallInterval> stalls;
};

// Counts successful calls.
struct HistoryWorkloadSummary {
  uint64_t write_count = 0;
  uint64_t read_count = 0;
  uint64_t lost_read_count = 0;
};

struct HistoryVerdict {
  HistoryViolations violations;
  std::vector<HistoryNodeSummary> nodes;
  std::array<HistoryWorkloadSummary, kHistoryWorkloadNames.size()> workloads;
  std::optional<Duration> space_reclaim_time;
};

// `events` may be in any order.
HistoryVerdict check_history(std::vector<HistoryEvent> events, const HistoryCheckOptions& options);

}  // namespace rollfs
