// Measures how promptly this member runs, and how promptly its disk path and its links respond.
#pragma once

#include "format/heartbeat.h"

namespace rollfs {

// Condenses the samples between two heartbeats into a LagReport. Reads no clock.
class LagMeter {
 public:
  // Totals of the process.
  struct Usage {
    Duration cpu_time{};  // Of the event loop.
    uint64_t transferred_size = 0;
  };

  // Returns the time until the next sample. It varies, so that no periodic fault avoids them all.
  Duration choose_sample_interval();
  // `run_delay` is the lateness of the timer for that interval.
  void record_delays(Duration run_delay, Duration round_trip_time);
  // A link has left a message unacknowledged for `duration`.
  void record_link_failure(bool is_coordinator_link, Duration duration, TimePoint now);
  // Follows the record_link_failure() calls of one sample, if there are any.
  void finish_link_sample(TimePoint now);
  void record_heartbeat_completion(TimePoint now) {
    disk_latency_ = disk_latency_.value_or(now - report_time_);
  }
  // Returns the report for a heartbeat that is issued at `now`.
  LagReport take_report(Usage usage, TimePoint now);

  [[nodiscard]] bool is_coordinator_link_failing() const { return coordinator_delay_ > 0s; }

 private:
  uint64_t sample_index_ = 0;
  int64_t sample_count_ = 0;  // Since the last report.
  Duration run_delay_sum_{};
  Duration round_trip_sum_{};
  // Of the last report that had a sample.
  Duration mean_run_delay_{};
  Duration mean_round_trip_time_{};

  Duration coordinator_delay_{};
  bool has_coordinator_link_worked_ = false;  // Since the last report.
  TimePoint coordinator_failure_time_ = TimePoint::min();
  TimePoint peer_failure_time_ = TimePoint::min();

  std::optional<Duration> disk_latency_ = Duration{};  // Empty while the heartbeat is pending.
  TimePoint report_time_;
  Usage reported_usage_;
};

}  // namespace rollfs
