#include "node/eviction_checker.h"

#include <algorithm>

#include "base/probe.h"

namespace rollfs {
namespace {

// The coordinator sees a fault this much longer than it lasts: a link reconnects within 0.5 s, the
// next heartbeat reports that, and the coordinator reads heartbeats every 0.5 s.
constexpr Duration kMaxDetectionLag = 1500ms;
// The limits of "Repeated failures" in docs/design/membership.md.
constexpr Duration kMinCountedFailure = 2500ms;
constexpr Duration kLinkTimeout = 7s;
constexpr Duration kMaxOutageGap = 2500ms;
constexpr Duration kMaxOutage = 20s;
constexpr Duration kMinFailureInOutage = 7500ms;
constexpr Duration kMinFailureAfterRecovery = 4s;
constexpr Duration kMaxAccumulatedFailure = 30s;
// The limits of "Lag" in docs/design/slow-nodes.md.
constexpr Duration kMaxLagPerFailure = 3500ms;
constexpr Duration kLagTimeout = 7500ms;
constexpr Duration kSampleInterval = 100ms;

// Returns how long the coordinator must observe `fault` before it evicts.
std::optional<Duration> get_eviction_timeout(Fault fault) {
  switch (fault) {
    case Fault::kPauseNode:
    case Fault::kCutOffNode:
    case Fault::kGrayFault:
      return Timeouts().silence;
    case Fault::kIsolateNode:
    case Fault::kPartition:
    case Fault::kOneWayPartition:
      return kLinkTimeout;
    case Fault::kPauseDiskOfNode:
    case Fault::kLoseDiskOfNode:
    case Fault::kHoldWrite:
      return Timeouts().partial_failure;
    default:
      return std::nullopt;
  }
}

bool can_fail_link(Fault fault, bool involves_faulty_node, bool is_heartbeat) {
  switch (fault) {
    case Fault::kPartition:
    case Fault::kOneWayPartition:
      return !is_heartbeat;
    case Fault::kIsolateNode:
      return involves_faulty_node && !is_heartbeat;
    case Fault::kPauseDiskOfNode:
    case Fault::kLoseDiskOfNode:
    case Fault::kHoldWrite:
      return involves_faulty_node && is_heartbeat;
    default:
      return involves_faulty_node;
  }
}

}  // namespace

EvictionChecker::EvictionChecker(SimulatedCluster& cluster)
    : cluster_(cluster), deadlines_(cluster.get_node_count()) {
  EventLoop& loop = cluster.get_simulator().add_process("eviction-checker").get_environment().loop;
  sampler_.emplace(loop).spawn(sample_recoveries(loop));
}

// A recovery that falls between two samples shows as a member that has left the view.
Task<> EvictionChecker::sample_recoveries(EventLoop& loop) {
  std::shared_ptr<const View> newest_view;
  while (true) {
    bool has_recovery = false;
    for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
      const std::shared_ptr<const View> view = cluster_.get_node(index).get_status().view;
      has_recovery |= view && !view->recoveries.empty();
      if (view && (!newest_view || view->epoch > newest_view->epoch)) {
        const auto has_left = [&](const auto& member) {
          return view->find_member(member.id) == nullptr;
        };
        has_recovery |= newest_view && std::ranges::any_of(newest_view->members, has_left);
        newest_view = view;
      }
    }
    if (has_recovery) {
      recovery_times_.push_back(cluster_.get_simulator().get_elapsed_time());
    }
    co_await sleep_for(loop, kSampleInterval);
  }
}

void EvictionChecker::record_members() {
  const Duration now = cluster_.get_simulator().get_elapsed_time();
  expected_ids_.clear();
  for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
    expected_ids_.push_back(
        is_eviction_allowed(index, now) ? std::nullopt : cluster_.get_node(index).get_status().id);
  }
  // The silence of a killed node precedes its recovery, and no fault has recorded that.
  for (const Duration time : std::exchange(recovery_times_, {})) {
    const Duration start_time = std::max(record_time_, time - Timeouts().silence);
    extend_outage(start_time, time + kSampleInterval - start_time);
    has_recovery_in_outage_ = true;
  }
  record_time_ = now;
}

void EvictionChecker::record_single_fault(Fault fault, size_t node_index, Duration duration) {
  if (fault == Fault::kKillAllNodes || fault == Fault::kSitePowerLoss) {
    std::ranges::fill(expected_ids_, std::nullopt);
  } else if (fault == Fault::kRestartNode || fault == Fault::kKillNode ||
             fault == Fault::kCrashHost) {
    expected_ids_.at(node_index).reset();
  }
  const std::optional<Duration> timeout = get_eviction_timeout(fault);
  const Duration start_time = cluster_.get_simulator().get_elapsed_time() - duration;
  const std::vector<Link> links = list_links(fault, node_index);
  if (fault == Fault::kCrashHost) {
    accumulate_failure(links, start_time,
                       std::min(duration, Timeouts().silence) + kMaxDetectionLag);
  }
  if (!timeout) {
    return;
  }
  const bool is_either_side =
      fault == Fault::kPartition || fault == Fault::kOneWayPartition ||
      ((fault == Fault::kIsolateNode || fault == Fault::kGrayFault) && deadlines_.size() == 2);
  // The eviction ends a failure, unless the victim can rejoin and fail its links again.
  const Duration failure_duration = is_either_side ? duration : std::min(duration, *timeout);
  bool is_overdue = accumulate_failure(links, start_time, failure_duration + kMaxDetectionLag);
  if (std::ranges::count(links, Link(node_index, node_index)) > 0) {
    FailureSum& sum = disk_lag_sums_[node_index];
    sum = {start_time + duration,
           std::min(duration, kMaxLagPerFailure) +
               (start_time - sum.end_time < kMaxDetectionLag ? sum.duration : 0s)};
    is_overdue |= sum.duration >= kLagTimeout;
  }
  if (duration + kMaxDetectionLag < *timeout) {
    if (!is_overdue) {
      return;
    }
    count_probe("eviction.allowed_by_earlier_faults");
  }
  for (size_t index = 0; index < deadlines_.size(); ++index) {
    if (is_either_side || index == node_index) {
      allow_eviction(index);
    }
  }
}

void EvictionChecker::record_compound_fault(const std::vector<InjectedFault>& faults,
                                            Duration duration) {
  std::ranges::fill(expected_ids_, std::nullopt);
  // A fault can last until the last one is healed.
  std::map<size_t, Duration> disk_lags;
  for (const InjectedFault& injected : faults) {
    if (get_eviction_timeout(injected.fault) &&
        can_fail_link(injected.fault, /*involves_faulty_node=*/true, /*is_heartbeat=*/true)) {
      disk_lags[injected.node_index] += kMaxLagPerFailure;
    }
  }
  for (const auto& [index, lag] : disk_lags) {
    disk_lag_sums_[index] = {cluster_.get_simulator().get_elapsed_time(),
                             std::min({lag, duration, kLagTimeout})};
  }
  const bool is_overdue = accumulate_failure(list_links(std::nullopt, 0),
                                             cluster_.get_simulator().get_elapsed_time() - duration,
                                             duration + kMaxDetectionLag);
  if (is_overdue || duration + kMaxDetectionLag >= Timeouts().silence) {
    for (size_t index = 0; index < deadlines_.size(); ++index) {
      allow_eviction(index);
    }
  }
}

std::vector<EvictionChecker::Link> EvictionChecker::list_links(std::optional<Fault> fault,
                                                               size_t node_index) const {
  std::vector<Link> links;
  for (size_t second = 0; second < deadlines_.size(); ++second) {
    for (size_t first = 0; first <= second; ++first) {
      if (!fault || can_fail_link(*fault, first == node_index || second == node_index,
                                  /*is_heartbeat=*/first == second)) {
        links.emplace_back(first, second);
      }
    }
  }
  return links;
}

bool EvictionChecker::accumulate_failure(const std::vector<Link>& links, Duration start_time,
                                         Duration duration) {
  if (duration < kMinCountedFailure) {
    return false;
  }
  const Duration end_time = start_time + duration;
  extend_outage(start_time, duration);
  bool is_overdue =
      outage_.duration >= kMaxOutage &&
      duration >= (has_recovery_in_outage_ ? kMinFailureAfterRecovery : kMinFailureInOutage);
  for (const Link& link : links) {
    FailureSum& sum = link_sums_[link];
    const Duration working_duration = std::max(start_time - sum.end_time, Duration{});
    sum = {end_time, duration + std::max(sum.duration - working_duration, Duration{})};
    is_overdue |= sum.duration >= kMaxAccumulatedFailure;
  }
  return is_overdue;
}

void EvictionChecker::extend_outage(Duration start_time, Duration duration) {
  // Negative if this starts while the coordinator may still see the previous failure.
  const Duration gap = start_time - outage_.end_time;
  if (gap > kMaxOutageGap) {
    outage_ = {start_time + duration, duration};
    has_recovery_in_outage_ = false;
    return;
  }
  const Duration end_time = std::max(outage_.end_time, start_time + duration);
  outage_ = {end_time, end_time - std::min(start_time, outage_.end_time - outage_.duration)};
}

void EvictionChecker::allow_eviction(size_t node_index) {
  expected_ids_.at(node_index).reset();
  deadlines_.at(node_index) = cluster_.get_simulator().get_elapsed_time() + kMaxDetectionLag;
}

Result<> EvictionChecker::check_members() const {
  for (size_t index = 0; index < expected_ids_.size(); ++index) {
    const NodeStatus status = cluster_.get_node(index).get_status();
    if (expected_ids_[index] && status.id != expected_ids_[index]) {
      return make_error(EIO, "node {} lost its membership without a cause: {}", index,
                        status.last_error);
    }
  }
  return {};
}

}  // namespace rollfs
