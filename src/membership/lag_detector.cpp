#include "membership/lag_detector.h"

#include <algorithm>

#include "membership/eviction_policy.h"

namespace rollfs {
namespace {

constexpr int kOutlierFactor = 8;
// A smaller lag is never a symptom.
constexpr Duration kMinRunDelay = 25ms;
constexpr Duration kMinLatency = 50ms;
// At the mean sample interval, the process is then stopped for two thirds of the time.
constexpr Duration kSevereRunDelay = 200ms;
// A recovery takes about 20 sequential commands of the coordinator.
constexpr Duration kSevereCoordinatorLatency = 400ms;

constexpr Duration kMaxDemotionStep = 1s;
constexpr Duration kDemotionScore = 2400ms;
constexpr Duration kMaxDemotionScore = 5s;
// The eviction score falls this much faster than it rises.
constexpr int kRecoveryFactor = 8;

Duration select_nth_smallest(std::vector<Duration> values, size_t index) {
  std::ranges::nth_element(values, values.begin() + static_cast<ptrdiff_t>(index));
  return values[index];
}

EvictionCause to_eviction_cause(LagCause cause) {
  switch (cause) {
    case LagCause::kSlowProcess:
      return EvictionCause::kMostlyStopped;
    case LagCause::kSlowLink:
      return EvictionCause::kFlappingLink;
    default:
      return EvictionCause::kSlowDisk;
  }
}

}  // namespace

void LagDetector::record_heartbeat(const Heartbeat& heartbeat, TimePoint now) {
  if (!heartbeat.lag) {
    records_.erase(heartbeat.id);
    return;
  }
  const TimePoint issue_time = heartbeat.issue_time.value_or(TimePoint());
  const Record first{.sequence = heartbeat.sequence,
                     .change_time = now,
                     .issue_time = issue_time,
                     .report = *heartbeat.lag};
  Record& record = records_.try_emplace(heartbeat.id, first).first->second;
  if (heartbeat.sequence > record.sequence) {
    const auto count =
        static_cast<int64_t>(std::min<uint64_t>(heartbeat.sequence - record.sequence, INT32_MAX));
    record.sequence = heartbeat.sequence;
    record.period = (now - std::exchange(record.change_time, now)) / count;
    record.issue_period = (issue_time - std::exchange(record.issue_time, issue_time)) / count;
    record.report = *heartbeat.lag;
    record.is_scored = false;
  }
}

void LagDetector::classify_members(const View& view, TimePoint now) {
  std::erase_if(records_,
                [&](const auto& entry) { return view.find_member(entry.first) == nullptr; });
  const Baseline baseline = compute_baseline(view, now);
  for (auto& [id, record] : records_) {
    if (std::exchange(record.is_scored, true)) {
      continue;
    }
    const bool is_coordinator = id == view.coordinator;
    Symptom symptom = find_symptom(
        record, is_coordinator ? baseline.coordinator_delay : record.report.coordinator_delay,
        is_coordinator, view.timeouts);
    symptom.is_busy |=
        symptom.cause == LagCause::kSlowLink && is_link_congested(id, view.coordinator);
    const bool is_member_link = symptom.cause == LagCause::kSlowLink && !is_coordinator;
    const bool is_outlier =
        symptom.lag / kOutlierFactor > (is_member_link ? baseline.link_lag : baseline.local_lag);
    // SuspicionTracker observes the links that fail.
    const bool has_failed_link = symptom.cause == LagCause::kSlowLink && symptom.is_severe;
    update_demotion(record, is_outlier && !has_failed_link ? symptom.cause : LagCause::kNone);
    update_eviction(record, symptom, is_outlier, view.timeouts);
  }
}

LagDetector::Baseline LagDetector::compute_baseline(const View& view, TimePoint now) const {
  // A member without a report proves nothing, so it counts as slow.
  const size_t member_count = view.members.size();
  std::vector<Duration> local_lags(member_count - records_.size(), Duration::max());
  std::vector<Duration> link_lags = local_lags;
  std::vector<Duration> coordinator_delays(local_lags.size());
  Duration coordinator_lag = Duration::max();
  for (const auto& [id, record] : records_) {
    const LagReport& report = record.report;
    const Duration interval = view.timeouts.heartbeat_interval;
    const Duration lag =
        std::max({report.disk_latency, report.run_delay, record.period - (2 * interval),
                  now - record.change_time - (3 * interval)});
    local_lags.push_back(lag);
    link_lags.push_back(std::max({lag, report.coordinator_delay, report.round_trip_time}));
    coordinator_delays.push_back(report.has_failed_peer_link ? 0s : report.coordinator_delay);
    coordinator_lag = id == view.coordinator ? lag : coordinator_lag;
  }
  const size_t median_index = (member_count - 1) / 2;
  return {.local_lag = select_nth_smallest(std::move(local_lags), median_index),
          .link_lag =
              std::max(coordinator_lag, select_nth_smallest(std::move(link_lags), median_index)),
          .coordinator_delay = select_nth_smallest(std::move(coordinator_delays), median_index)};
}

// A process that does not run delays its commands and messages too, so that symptom comes first.
LagDetector::Symptom LagDetector::find_symptom(const Record& record, Duration link_delay,
                                               bool is_coordinator, const Timeouts& timeouts) {
  const LagReport& report = record.report;
  // Once heartbeats overtake each other, their period is the better measure.
  const Duration period = std::max(record.period, record.issue_period);
  const bool loses_lease = 2 * period >= timeouts.lease - timeouts.heartbeat_interval;
  const Duration latency = std::max(report.disk_latency, loses_lease ? period : 0s);
  const bool is_process_slow = report.run_delay >= kMinRunDelay &&
                               report.run_delay >= std::max(latency, link_delay) / kOutlierFactor;
  if (is_process_slow) {
    return {LagCause::kSlowProcess, report.run_delay, report.run_delay >= kSevereRunDelay,
            report.is_cpu_busy};
  }
  // The queue of a stream delays messages too, if the disk shares their network.
  if (std::max({latency, link_delay, report.round_trip_time}) <
      (report.is_disk_busy ? kOutlierFactor : 1) * kMinLatency) {
    return {};
  }
  if (link_delay > latency) {
    return {LagCause::kSlowLink, link_delay, /*is_severe=*/true, report.is_disk_busy};
  }
  if (report.round_trip_time > latency && !loses_lease) {
    return {LagCause::kSlowLink, report.round_trip_time};
  }
  const bool delays_recoveries = is_coordinator && latency >= kSevereCoordinatorLatency;
  return {LagCause::kSlowDisk, latency, loses_lease || delays_recoveries, report.is_disk_busy};
}

void LagDetector::update_demotion(Record& record, LagCause cause) {
  const Duration step = std::min(record.period, kMaxDemotionStep);
  record.demotion_score = std::clamp<Duration>(
      record.demotion_score + (cause == LagCause::kNone ? -step : step), 0s, kMaxDemotionScore);
  const bool is_demoted = record.demotion_cause != LagCause::kNone;
  if (record.demotion_score == 0s) {
    record.demotion_cause = LagCause::kNone;
  } else if (!is_demoted && record.demotion_score >= kDemotionScore) {
    record.demotion_cause = cause;
  }
}

void LagDetector::update_eviction(Record& record, const Symptom& symptom, bool is_outlier,
                                  const Timeouts& timeouts) {
  // One failure adds a lease and a heartbeat interval at most, so it takes three.
  const Duration limit = (2 * timeouts.lease) + (3 * timeouts.heartbeat_interval);
  // A long failure of a link has its own timeout.
  const bool is_link_down =
      symptom.cause == LagCause::kSlowLink && symptom.lag >= get_noise_threshold(timeouts);
  record.has_severe_lag = symptom.is_severe;
  record.eviction_cause.reset();
  if (!symptom.is_severe) {
    record.eviction_score -= std::min(record.eviction_score, kRecoveryFactor * record.period);
  } else if (is_outlier && !symptom.is_busy && !is_link_down) {
    record.eviction_score =
        std::min(record.eviction_score + std::min(record.period, timeouts.lease), limit);
    if (record.eviction_score == limit) {
      record.eviction_cause = to_eviction_cause(symptom.cause);
    }
  }
}

LagCause LagDetector::get_demotion_cause(NodeId id) const {
  const auto entry = records_.find(id);
  return entry == records_.end() ? LagCause::kNone : entry->second.demotion_cause;
}

std::optional<EvictionCause> LagDetector::find_eviction_cause(NodeId id) const {
  const auto entry = records_.find(id);
  return entry == records_.end() ? std::nullopt : entry->second.eviction_cause;
}

bool LagDetector::is_link_congested(NodeId first, NodeId second) const {
  if (!records_.contains(first) || !records_.contains(second)) {
    return false;
  }
  const LagReport& first_report = records_.at(first).report;
  const LagReport& second_report = records_.at(second).report;
  return (first_report.is_congested || second_report.is_congested) &&
         first_report.has_working_link && second_report.has_working_link;
}

std::string LagDetector::describe_lag(NodeId id) const {
  const LagReport report = records_.contains(id) ? records_.at(id).report : LagReport{};
  return fmt::format("disk latency {} ms, run delay {} ms, link delay {} ms",
                     report.disk_latency / 1ms, report.run_delay / 1ms,
                     report.coordinator_delay / 1ms);
}

bool LagDetector::has_severe_lag(NodeId id) const {
  const auto entry = records_.find(id);
  return entry != records_.end() && entry->second.has_severe_lag;
}

}  // namespace rollfs
