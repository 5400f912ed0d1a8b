#include "tools/bench/farm_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "tools/bench/bench_json.h"
#include "tools/bench/data_pattern.h"
#include "tools/bench/latency_report.h"

namespace rollfs {
namespace {

// Includes the messages that the other parts of the workload cause.
std::optional<double> get_lock_messages_per_file(const FarmTrial& trial) {
  const uint64_t file_count = trial.measurement.get_part(FarmPart::kScratch).latency.count;
  if (!trial.nodes || file_count == 0) {
    return std::nullopt;
  }
  return static_cast<double>(trial.nodes->lock_message_count) / static_cast<double>(file_count);
}

size_t find_longest_stall(const OpenLoopMeasurement& measurement) {
  return static_cast<size_t>(
      std::ranges::max_element(measurement.mounts, {}, &MountMeasurement::longest_call) -
      measurement.mounts.begin());
}

std::map<std::string, uint64_t> count_errors_by_kind(const FarmReport& report) {
  std::map<std::string, uint64_t> counts;
  for (const std::vector<CallErrorInterval>& errors : report.errors_by_mount) {
    for (const CallErrorInterval& interval : errors) {
      counts[interval.kind] += interval.count;
    }
  }
  return counts;
}

uint64_t count_errors(const FarmReport& report) {
  uint64_t total_count = 0;
  for (const auto& [kind, count] : count_errors_by_kind(report)) {
    total_count += count;
  }
  return total_count;
}

bool has_wrong_data(const FarmReport& report) {
  return !report.outcome && report.outcome.error().code == kErrorWrongData;
}

std::string format_latency_table(const OpenLoopMeasurement& measurement) {
  std::string text = format_latency_header();
  for (size_t part = 0; part < kFarmPartNames.size(); ++part) {
    text += format_latency_row(kFarmPartNames.at(part), measurement.parts.at(part).latency,
                               measurement.elapsed_time);
    for (size_t kind = 0; kind < kFarmKinds.size(); ++kind) {
      const LatencySummary& latency = measurement.kinds.at(kind);
      if (kFarmKinds.at(kind).part == static_cast<FarmPart>(part) && latency.count > 0) {
        text += format_latency_row(fmt::format("  {}", kFarmKinds.at(kind).name), latency,
                                   measurement.elapsed_time);
      }
    }
  }
  return text;
}

std::optional<double> divide_by_part(double counter_rate, const CounterWindow& window,
                                     FarmPart part) {
  const double part_rate = window.completion_rates.at(static_cast<size_t>(part));
  return part_rate > 0 ? std::optional(counter_rate / part_rate) : std::nullopt;
}

std::string format_counter_table(const CounterWindow& window) {
  constexpr std::string_view kRowFormat = "{:<36}{:>12}{:>18}{:>21}\n";
  std::string text = fmt::format(
      kRowFormat,
      fmt::format("daemons, seconds {} to {}", window.start_time / 1s, window.end_time / 1s),
      "per second", "per scratch file", "per background call");
  for (const auto& [name, rate] : window.counter_rates) {
    const auto format_ratio = [&](FarmPart part) {
      const std::optional<double> ratio = divide_by_part(rate, window, part);
      return ratio ? fmt::format("{:.3f}", *ratio) : "-";
    };
    text += fmt::format(kRowFormat, name, fmt::format("{:.1f}", rate),
                        format_ratio(FarmPart::kScratch), format_ratio(FarmPart::kBackground));
  }
  return text + '\n';
}

std::string format_trial_text(const FarmOptions& options, const FarmTrial& trial) {
  const OpenLoopMeasurement& measurement = trial.measurement;
  std::string text =
      fmt::format("{} scratch files/s for {} s\n\n{}\n", trial.rate,
                  to_fractional_seconds(trial.duration), format_latency_table(measurement));
  if (trial.window) {
    text += format_counter_table(*trial.window);
  }
  const size_t mount_index = find_longest_stall(measurement);
  text += fmt::format(
      "scratch start delay: p99 {:.2f} ms\nlongest stall: {:.1f} ms on {}\n",
      to_fractional_milliseconds(measurement.get_part(FarmPart::kScratch).start_delay.p99),
      to_fractional_milliseconds(measurement.mounts[mount_index].longest_call),
      options.mountpoints[mount_index]);
  if (trial.nodes && !trial.nodes->orphan_counts.empty()) {
    const std::vector<uint64_t>& counts = trial.nodes->orphan_counts;
    std::string_view verdict = "too few samples for a verdict";
    if (const std::optional<bool> is_flat = trial.has_flat_backlog()) {
      verdict = *is_flat ? "flat" : "growing";
    }
    text += fmt::format("orphan backlog: {} (first {}, last {}, maximum {})\n", verdict,
                        counts.front(), counts.back(), std::ranges::max(counts));
  }
  if (const std::optional<double> message_count = get_lock_messages_per_file(trial)) {
    text += fmt::format("lock messages of all parts per scratch file: {:.2f}\n", *message_count);
  }
  const std::vector<std::string> missed = trial.get_missed_criteria();
  return text + (missed.empty() ? "criteria: met\n"
                                : fmt::format("criteria: missed: {}\n", fmt::join(missed, "; ")));
}

template <typename T>
BenchJson make_optional_json(const std::optional<T>& value) {
  return value ? BenchJson(*value) : BenchJson();
}

BenchJson make_window_json(const CounterWindow& window) {
  BenchJson counters = BenchJson::object();
  for (const auto& [name, rate] : window.counter_rates) {
    counters[name] = {
        {"per_second", rate},
        {"per_scratch_file", make_optional_json(divide_by_part(rate, window, FarmPart::kScratch))},
        {"per_background_call",
         make_optional_json(divide_by_part(rate, window, FarmPart::kBackground))}};
  }
  return {
      {"start_s", window.start_time / 1s}, {"end_s", window.end_time / 1s}, {"counters", counters}};
}

BenchJson make_trial_json(const FarmTrial& trial) {
  const OpenLoopMeasurement& measurement = trial.measurement;
  const std::vector<std::string> missed = trial.get_missed_criteria();
  BenchJson json = {
      {"rate", trial.rate},
      {"duration_s", to_fractional_seconds(trial.duration)},
      {"elapsed_s", to_fractional_seconds(measurement.elapsed_time)},
      {"start_unix_time", to_unix_time(measurement.start_time)},
      {"meets_criteria", missed.empty()},
      {"missed_criteria", missed},
      {"longest_stall_ms", to_fractional_milliseconds(
                               measurement.mounts[find_longest_stall(measurement)].longest_call)}};
  for (size_t index = 0; index < kFarmPartNames.size(); ++index) {
    const PartMeasurement& part = measurement.parts.at(index);
    BenchJson part_json = make_latency_json(part.latency);
    part_json.update({{"target_rate", part.target_rate},
                      {"achieved_rate", part.achieved_rate},
                      {"failed_count", part.failed_count},
                      {"skipped_count", part.skipped_count},
                      {"abandoned_count", part.abandoned_count},
                      {"start_delay", make_latency_json(part.start_delay)}});
    json[kFarmPartNames.at(index)] = part_json;
  }
  for (size_t index = 0; index < kFarmKinds.size(); ++index) {
    const FarmKindInfo& kind = kFarmKinds.at(index);
    json[kFarmPartNames.at(static_cast<size_t>(kind.part))]["kinds"][kind.name] =
        make_latency_json(measurement.kinds.at(index));
  }
  if (trial.nodes) {
    json["orphan_backlog"] = {{"is_flat", make_optional_json(trial.has_flat_backlog())},
                              {"per_second", trial.nodes->orphan_counts}};
    json["lock_messages_per_scratch_file"] = make_optional_json(get_lock_messages_per_file(trial));
  }
  if (trial.window) {
    json["window"] = make_window_json(*trial.window);
  }
  return json;
}

void add_timelines(BenchJson& json, const OpenLoopMeasurement& measurement) {
  std::vector<uint64_t> total_counts(measurement.mounts.front().completion_counts.size());
  for (size_t index = 0; index < measurement.mounts.size(); ++index) {
    const MountMeasurement& mount = measurement.mounts[index];
    json["mounts"][index]["longest_stall_ms"] = to_fractional_milliseconds(mount.longest_call);
    json["mounts"][index]["stalls"] = make_stalls_json(mount.stalls);
    json["mounts"][index]["completed_per_100ms"] = mount.completion_counts;
    std::ranges::transform(mount.longest_calls,
                           std::back_inserter(json["mounts"][index]["longest_stall_ms_per_100ms"]),
                           to_fractional_milliseconds);
    std::ranges::transform(total_counts, mount.completion_counts, total_counts.begin(),
                           std::plus());
  }
  json["completed_per_100ms"] = total_counts;
}

}  // namespace

std::string format_farm_text(const FarmOptions& options, const FarmReport& report) {
  std::string text = fmt::format(
      "farm: {} mounts, scratch form {}, scale {}, seed {}{}\nsetup: {} assets, {} MiB, {:.1f} s\n",
      options.mountpoints.size(), get_scratch_form_name(options.scratch_form), options.scale,
      options.seed, options.syncs_scratch_files ? ", fsync of every scratch file" : "",
      report.asset_count, report.asset_size / kMiB, to_fractional_seconds(report.setup_time));
  if (!report.trials.empty()) {
    text += format_trial_text(options, report.trials.back());
  }
  if (report.capacity) {
    text += fmt::format("scratch capacity: {} files/s ({} trials)\n", *report.capacity,
                        report.trials.size());
  }
  text += fmt::format("wrong data: {}\nfailed calls: {}\n",
                      has_wrong_data(report) ? report.outcome.error().message : "none",
                      count_errors(report));
  for (size_t index = 0; index < report.errors_by_mount.size(); ++index) {
    text += format_call_errors(options.mountpoints[index], report.errors_by_mount[index]);
  }
  return text;
}

std::string format_farm_json(const FarmOptions& options, const FarmReport& report) {
  BenchJson json = {
      {"workload", "farm"},
      {"ok", report.outcome.has_value()},
      {"failure", report.outcome ? BenchJson() : BenchJson(report.outcome.error().to_string())},
      {"wrong_data", has_wrong_data(report)},
      {"error_count", count_errors(report)},
      {"errors_by_kind", count_errors_by_kind(report)},
      {"seed", options.seed},
      {"scale", options.scale},
      {"scales_with_nodes", options.scales_with_nodes},
      {"scratch_form", get_scratch_form_name(options.scratch_form)},
      {"fsync", options.syncs_scratch_files},
      {"asset_count", report.asset_count},
      {"asset_bytes", report.asset_size},
      {"setup_s", to_fractional_seconds(report.setup_time)}};
  if (!report.trials.empty()) {
    json.update(make_trial_json(report.trials.back()));
  }
  if (options.finds_capacity) {
    json["capacity"] = make_optional_json(report.capacity);
    json["trials"] = BenchJson::array();
    for (const FarmTrial& trial : report.trials) {
      json["trials"].push_back(make_trial_json(trial));
    }
  }
  for (size_t index = 0; index < options.mountpoints.size(); ++index) {
    json["mounts"].push_back({{"path", options.mountpoints[index]},
                              {"errors", make_errors_json(report.errors_by_mount[index])}});
  }
  if (!report.trials.empty()) {
    add_timelines(json, report.trials.back().measurement);
  }
  return dump_bench_json(json);
}

}  // namespace rollfs
