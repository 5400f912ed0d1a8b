#include "tools/history/history_checker.h"

#include <algorithm>

#include "tools/bench/bench_run.h"

namespace rollfs {
namespace {

// A node that gives up on a call after kStallLimit needs some time to deliver the error.
constexpr Duration kFailedCallGrace = 1s;
// A node cannot be fenced without stalling some call for this long, or failing it.
constexpr Duration kFaultEvidenceStall = 2s;
// How long after the failure of an orphan the other calls of its node may first show a fault.
constexpr Duration kFaultEvidenceDelay = 5s;

using EventSpan = std::span<const HistoryEvent>;

bool is_call(const HistoryEvent& event) {
  constexpr std::array kMarkers = {HistoryAction::kLogEntry,        HistoryAction::kSharedLock,
                                   HistoryAction::kExclusiveLock,   HistoryAction::kStart,
                                   HistoryAction::kFinish,          HistoryAction::kRelease,
                                   HistoryAction::kUnconfirmedWrite};
  return std::ranges::find(kMarkers, event.action) == kMarkers.end();
}

Duration get_duration(const HistoryEvent& event) {
  return is_call(event) ? event.end_time - event.start_time : Duration{};
}

void count_access(HistoryAction action, HistoryWorkloadSummary& workload) {
  using enum HistoryAction;
  workload.write_count += action == kWrite || action == kExclusiveLock ? 1 : 0;
  workload.lost_read_count += action == kLostRead ? 1 : 0;
  constexpr std::array kReads = {kRead, kLogStatus, kLogSize, kTimeStatus, kAccess, kSharedLock};
  workload.read_count += std::ranges::count(kReads, action);
}

class SyncTracker {
 public:
  // Returns CallErrorInterval::previous_sync_time for a failure of `event`.
  std::optional<WallTime> add_call(const HistoryEvent& event) {
    const bool is_mapping = event.workload == HistoryWorkload::kMapping;
    const std::tuple file{event.node, event.workload,
                          is_mapping ? event.object / kMappedRegistersPerFile : event.object};
    std::optional<WallTime> time;
    if (event.action == HistoryAction::kSync) {
      time = std::exchange(sync_times_[file], event.start_time);
    } else if (is_mapping && event.argument == kMappedAccess) {
      time = std::max(sync_times_[file], mapping_times_[event.node]);
    }
    if (is_mapping && event.error_code != 0) {
      mapping_times_[event.node] = event.start_time;
    }
    return time;
  }

 private:
  std::map<std::tuple<uint32_t, HistoryWorkload, uint64_t>, WallTime> sync_times_;
  // By node. The client maps its files again after each failed call.
  std::map<uint32_t, WallTime> mapping_times_;
};

// Requires events in the order of their end times.
void summarize_calls(EventSpan events, HistoryVerdict& verdict) {
  SyncTracker sync_tracker;
  for (const HistoryEvent& event : events) {
    const uint64_t node_count = event.action == HistoryAction::kStart ? event.argument : 0;
    verdict.nodes.resize(std::max<size_t>({verdict.nodes.size(), event.node + 1, node_count}));
    HistoryWorkloadSummary& workload = verdict.workloads.at(static_cast<size_t>(event.workload));
    if (event.error_code == 0) {
      count_access(event.action, workload);
    }
    if (!is_call(event)) {
      continue;
    }
    HistoryNodeSummary& node = verdict.nodes[event.node];
    ++node.call_count;
    node.longest_call = std::max(node.longest_call, get_duration(event));
    if (get_duration(event) > kStallLimit) {
      add_stalled_call(node.stalls, event.start_time, event.end_time,
                       fmt::format("{} of {} {}", get_name(event.action), get_name(event.workload),
                                   event.object));
    }
    const std::optional<WallTime> previous_sync_time = sync_tracker.add_call(event);
    if (event.error_code != 0) {
      add_call_error(node.errors, get_name(event.action), event.error_code, event.end_time,
                     previous_sync_time);
    }
  }
}

void check_call(const HistoryEvent& event, const HistoryCheckOptions& options,
                HistoryViolations& violations) {
  if (event.action == HistoryAction::kTornRead) {
    violations.add(HistoryRule::kTornRead,
                   fmt::format("the read mixed the values {} and {}", event.value, event.argument),
                   {event});
  } else if (event.action == HistoryAction::kCorruptRead) {
    violations.add(HistoryRule::kCorruptRead,
                   fmt::format("the data is wrong from offset {}", event.argument), {event});
  } else if (event.action == HistoryAction::kMissingName) {
    violations.add(HistoryRule::kMissingName, "a name that is only ever replaced did not exist",
                   {event});
  }
  if (get_duration(event) > kStallLimit + (event.error_code != 0 ? kFailedCallGrace : 0s)) {
    violations.add(
        HistoryRule::kStall,
        fmt::format("the call took {:.1f} s", to_fractional_seconds(get_duration(event))), {event});
  }
  if (event.error_code != 0 && options.faulty_nodes &&
      !options.faulty_nodes->contains(event.node)) {
    violations.add(HistoryRule::kUnexpectedError, "the call failed on a node without a fault",
                   {event});
  }
}

bool is_failed_orphan_access(const HistoryEvent& event) {
  return event.workload == HistoryWorkload::kOrphan && event.error_code != 0 &&
         (event.action == HistoryAction::kRead || event.action == HistoryAction::kWrite);
}

bool is_fault_evidence(const HistoryEvent& event) {
  const bool is_disconnected = event.error_code == ENOTCONN || event.error_code == ECONNABORTED;
  return is_disconnected || get_duration(event) >= kFaultEvidenceStall ||
         (event.error_code != 0 && event.workload != HistoryWorkload::kOrphan);
}

// The history does not show fencing, but its effects on the calls of the node.
class FaultEvidence {
 public:
  explicit FaultEvidence(EventSpan events) {
    for (const HistoryEvent& event : events) {
      if (is_fault_evidence(event)) {
        faults_by_node_.emplace(event.node, &event);
      }
    }
  }

  [[nodiscard]] bool has_fault(uint64_t node, WallTime begin, WallTime end) const {
    const auto [first, last] = faults_by_node_.equal_range(node);
    return std::any_of(first, last, [&](const auto& fault) {
      return fault.second->end_time >= begin &&
             fault.second->start_time <= end + kFaultEvidenceDelay;
    });
  }

 private:
  std::multimap<uint64_t, const HistoryEvent*> faults_by_node_;
};

// Deferred data may be lost only by a fault of its writer, and only until an fsync or a close.
// Requires events in the order of their end times.
void check_lost_reads(EventSpan events, const FaultEvidence& evidence,
                      const ObjectCheckContext& context, HistoryViolations& violations) {
  struct File {
    WallTime creation_time;
    std::vector<const HistoryEvent*> flushes;  // Each names the last register that it covers.
  };
  std::map<uint64_t, File> files;
  for (const HistoryEvent& event : events) {
    if (event.workload != HistoryWorkload::kDeferral) {
      continue;
    }
    const uint64_t number = event.object / kDeferredRegistersPerFile;
    File& file = files.try_emplace(number, File{.creation_time = event.start_time}).first->second;
    if (is_success(event, HistoryAction::kSync) || is_success(event, HistoryAction::kClose)) {
      file.flushes.push_back(&event);
    }
    // A call that has stalled can also have failed by a fault of its own node.
    if (event.action != HistoryAction::kLostRead || is_fault_evidence(event)) {
      continue;
    }
    const auto flush = std::ranges::find_if(file.flushes, [&](const HistoryEvent* candidate) {
      return candidate->object >= event.object &&
             candidate->end_time + context.clock_skew < event.start_time;
    });
    if (flush != file.flushes.end()) {
      violations.add(HistoryRule::kLostSyncedWrite,
                     "data is unreadable although an fsync or a close had covered it",
                     {event, **flush});
    } else if (const uint64_t writer = number % kMaximumHistoryNodeCount;
               !context.unfinished_nodes.contains(writer) &&
               !evidence.has_fault(writer, file.creation_time, event.end_time)) {
      violations.add(HistoryRule::kUnexplainedLoss,
                     "the file has lost data, but its writer shows no fault", {event});
    }
  }
}

// A node may lose its orphans only by being fenced, at some time since the file was opened.
void check_orphan_failures(EventSpan events, const FaultEvidence& evidence,
                           HistoryViolations& violations) {
  for (const HistoryEvent& event : events) {
    if (is_failed_orphan_access(event) &&
        !evidence.has_fault(event.node, WallTime(Duration(event.argument)), event.end_time)) {
      violations.add(HistoryRule::kUnusableOrphan,
                     "a call on an open file failed on a node that shows no fault", {event});
    }
  }
}

// Requires events in the order of their end times.
void check_space(EventSpan events, HistoryVerdict& verdict) {
  const auto release = std::ranges::find(events, HistoryAction::kRelease, &HistoryEvent::action);
  for (const HistoryEvent& sample : EventSpan(release, events.end())) {
    if (sample.action != HistoryAction::kSpace || sample.error_code != 0) {
      continue;
    }
    const Duration delay = sample.start_time - release->end_time;
    if (sample.value <= sample.argument) {
      verdict.space_reclaim_time = delay;
      return;
    }
    if (delay >= kSpaceReclaimLimit) {
      verdict.violations.add(
          HistoryRule::kLeakedSpace,
          fmt::format("{} more bytes are in use than before the run; the tolerance is {}",
                      sample.value, sample.argument),
          {sample, *release});
      return;
    }
  }
  verdict.violations.add(HistoryRule::kIncompleteHistory, "the check of free space did not finish");
}

// Returns the nodes whose record is cut short.
std::set<uint64_t> check_completeness(EventSpan events, HistoryVerdict& verdict) {
  std::vector<size_t> start_counts(verdict.nodes.size());
  std::set<uint64_t> unfinished_nodes;
  for (size_t node = 0; node < verdict.nodes.size(); ++node) {
    unfinished_nodes.insert(node);
  }
  for (const HistoryEvent& event : events) {
    if (event.action == HistoryAction::kStart) {
      ++start_counts[event.node];
    } else if (event.action == HistoryAction::kFinish) {
      unfinished_nodes.erase(event.node);
    }
  }
  for (size_t node = 0; node < start_counts.size(); ++node) {
    if (start_counts[node] != 1) {
      verdict.violations.add(
          HistoryRule::kIncompleteHistory,
          fmt::format("node {} has {} records, expected 1", node, start_counts[node]));
    }
  }
  return unfinished_nodes;
}

void check_objects(std::vector<HistoryEvent>& events, const ObjectCheckContext& context,
                   HistoryViolations& violations) {
  // The logs are read just before the release. Without that, every append would count as lost.
  const bool has_final_logs =
      std::ranges::find(events, HistoryAction::kRelease, &HistoryEvent::action) != events.end();
  const auto get_object = [](const HistoryEvent& event) {
    return std::pair(event.workload, event.object);
  };
  std::ranges::sort(events, {}, get_object);
  for (auto begin = events.begin(); begin != events.end();) {
    const auto end =
        std::ranges::upper_bound(begin, events.end(), get_object(*begin), {}, get_object);
    switch (begin->workload) {
      case HistoryWorkload::kLock:
      case HistoryWorkload::kBarrier:
        check_file_locks({begin, end}, context, violations);
        break;
      case HistoryWorkload::kLog:
      case HistoryWorkload::kAppend:
      case HistoryWorkload::kGrowth:
        if (has_final_logs) {
          check_log({begin, end}, context, violations);
        }
        break;
      case HistoryWorkload::kTime:
        check_times({begin, end}, context, violations);
        check_link_counts({begin, end}, context, violations);
        break;
      case HistoryWorkload::kPermission:
        check_permissions({begin, end}, context, violations);
        break;
      case HistoryWorkload::kSeal:
        check_seal({begin, end}, context, violations);
        [[fallthrough]];
      default:
        check_register({begin, end}, context, violations);
    }
    begin = end;
  }
}

// After an abort, the kernel still uses its cached pages and sizes, and recent kernels accept no
// notification. The call before each such use fails then, unless the abort falls between the two.
// If another failed call of the node shows that, the read need only be current at the start of that
// previous call. Requires the order of end times.
void extend_reads_after_aborts(std::vector<HistoryEvent>& events) {
  std::map<uint32_t, WallTime> abort_times;
  std::map<std::pair<uint32_t, HistoryWorkload>, WallTime> previous_start_times;
  for (HistoryEvent& event : events) {
    if (event.error_code == ENOTCONN || event.error_code == ECONNABORTED) {
      abort_times[event.node] = event.end_time;
    } else if (is_call(event) && event.argument != kTransferStepArgument &&
               (event.workload == HistoryWorkload::kGrowth ||
                event.workload == HistoryWorkload::kMapping)) {
      const WallTime previous_start_time =
          std::exchange(previous_start_times[{event.node, event.workload}], event.start_time);
      if (event.action == HistoryAction::kRead && previous_start_time < abort_times[event.node]) {
        event.start_time = previous_start_time;
      }
    }
  }
}

}  // namespace

HistoryVerdict check_history(std::vector<HistoryEvent> events, const HistoryCheckOptions& options) {
  HistoryVerdict verdict;
  std::ranges::sort(events, {}, [](const HistoryEvent& event) {
    return std::pair(event.end_time, event.action);
  });
  summarize_calls(events, verdict);
  extend_reads_after_aborts(events);
  const ObjectCheckContext context{.clock_skew = options.clock_skew,
                                   .file_time_resolution = options.file_time_resolution,
                                   .unfinished_nodes = check_completeness(events, verdict)};
  for (const HistoryEvent& event : events) {
    check_call(event, options, verdict.violations);
  }
  const FaultEvidence evidence(events);
  check_orphan_failures(events, evidence, verdict.violations);
  check_lost_reads(events, evidence, context, verdict.violations);
  check_space(events, verdict);
  check_objects(events, context, verdict.violations);
  return verdict;
}

}  // namespace rollfs
