#include "tools/bench/workload_report.h"

#include <algorithm>

#include "base/parse.h"
#include "tools/bench/latency_report.h"

namespace rollfs {
namespace {

double get_rate(uint64_t count, const PhaseReport& phase) {
  return static_cast<double>(count) / to_fractional_seconds(phase.elapsed_time);
}

double get_lock_messages_per_operation(const PhaseReport& phase) {
  return static_cast<double>(phase.nodes->lock_message_count) /
         static_cast<double>(std::max<uint64_t>(phase.latency.count, 1));
}

std::string format_phase_details(const PhaseReport& phase) {
  std::string text =
      fmt::format("{}: {:.2f} s", phase.name, to_fractional_seconds(phase.elapsed_time));
  if (phase.byte_count > 0) {
    text += fmt::format(", {:.1f} MB/s", get_rate(phase.byte_count, phase) / 1e6);
  }
  if (phase.nodes) {
    text += fmt::format(", {:.3f} lock messages per operation, at most {} orphans and {} per node",
                        get_lock_messages_per_operation(phase),
                        std::ranges::max(phase.nodes->orphan_counts),
                        format_size(std::ranges::max(phase.nodes->resident_sizes)));
  }
  return text + '\n';
}

BenchJson make_phase_json(const PhaseReport& phase) {
  BenchJson json = make_latency_json(phase.latency);
  json["elapsed_s"] = to_fractional_seconds(phase.elapsed_time);
  json["rate"] = get_rate(phase.latency.count, phase);
  if (phase.byte_count > 0) {
    json["bytes_per_s"] = get_rate(phase.byte_count, phase);
  }
  if (phase.nodes) {
    json["lock_messages_per_operation"] = get_lock_messages_per_operation(phase);
    json["orphan_count_per_second"] = phase.nodes->orphan_counts;
    json["max_resident_size_per_second"] = phase.nodes->resident_sizes;
  }
  return json;
}

}  // namespace

std::string format_workload_text(std::string_view name, const WorkloadOptions& options,
                                 const WorkloadReport& report) {
  std::string text = fmt::format("{}: {} mounts, seed {}\n{}", name, options.mountpoints.size(),
                                 options.seed, format_latency_header());
  for (const PhaseReport& phase : report.phases) {
    text += format_latency_row(phase.name, phase.latency, phase.elapsed_time);
  }
  for (const PhaseReport& phase : report.phases) {
    text += format_phase_details(phase);
  }
  return text;
}

std::string format_workload_json(std::string_view name, const WorkloadOptions& options,
                                 const WorkloadReport& report) {
  BenchJson json = {
      {"workload", name},
      {"ok", report.outcome.has_value()},
      {"failure", report.outcome ? BenchJson() : BenchJson(report.outcome.error().to_string())},
      {"seed", options.seed},
      {"mount_count", options.mountpoints.size()},
      {"phases", BenchJson::object()}};
  for (const PhaseReport& phase : report.phases) {
    json["phases"][phase.name] = make_phase_json(phase);
  }
  return dump_bench_json(json);
}

}  // namespace rollfs
