#include "tools/bench/node_loss_report.h"

#include "tools/bench/bench_json.h"

namespace rollfs {
namespace {

double get_lock_messages_per_file(const NodeLossReport& report) {
  return static_cast<double>(report.setup_counters->lock_messages_sent) /
         static_cast<double>(std::max<uint64_t>(report.cached_file_count, 1));
}

BenchJson make_timeline_json(const OperationTimeline& timeline) {
  const OperationTimeline::Interval summary = timeline.summarize();
  BenchJson json = {{"count", summary.completed_count},
                    {"longest_stall_ms", to_fractional_milliseconds(summary.longest_operation)}};
  for (const OperationTimeline::Interval& interval : timeline.get_intervals()) {
    json["completed_per_100ms"].push_back(interval.completed_count);
    json["longest_stall_ms_per_100ms"].push_back(interval.longest_operation / 1ms);
  }
  return json;
}

}  // namespace

std::string format_node_loss_text(const NodeLossOptions& options, const NodeLossReport& report) {
  std::string text =
      fmt::format("node-loss: {} mounts, of which {} faulty, seed {}\nsetup: {} files, {:.1f} s\n",
                  options.mountpoints.size(), options.faulty_nodes.size(), options.seed,
                  report.cached_file_count, to_fractional_seconds(report.setup_time));
  if (report.setup_counters) {
    text +=
        fmt::format("lock resources: {}\nlock messages per new file: {:.2f}\n",
                    report.setup_counters->lock_resource_count, get_lock_messages_per_file(report));
  }
  text += fmt::format("{:<10}{:>10}{:>10}{:>20}\n", "", "count", "per s", "longest stall ms");
  for (size_t index = 0; index < kClientClassNames.size(); ++index) {
    const OperationTimeline::Interval summary = report.timelines.at(index).summarize();
    text += fmt::format(
        "{:<10}{:>10}{:>10.1f}{:>20.1f}\n", kClientClassNames.at(index), summary.completed_count,
        static_cast<double>(summary.completed_count) / to_fractional_seconds(report.elapsed_time),
        to_fractional_milliseconds(summary.longest_operation));
  }
  for (size_t index = 0; index < report.errors_by_mount.size(); ++index) {
    text += format_call_errors(options.mountpoints[index], report.errors_by_mount[index]);
  }
  return text;
}

std::string format_node_loss_json(const NodeLossOptions& options, const NodeLossReport& report) {
  BenchJson json = {
      {"workload", "node-loss"},
      {"ok", report.outcome.has_value()},
      {"failure", report.outcome ? BenchJson() : BenchJson(report.outcome.error().to_string())},
      {"seed", options.seed},
      {"faulty_nodes", options.faulty_nodes},
      {"cached_file_count", report.cached_file_count},
      {"setup_s", to_fractional_seconds(report.setup_time)},
      {"start_unix_time", to_unix_time(report.start_time)},
      {"elapsed_s", to_fractional_seconds(report.elapsed_time)}};
  if (report.setup_counters) {
    json["lock_resource_count"] = report.setup_counters->lock_resource_count;
    json["lock_messages_per_new_file"] = get_lock_messages_per_file(report);
  }
  for (size_t index = 0; index < kClientClassNames.size(); ++index) {
    json[kClientClassNames.at(index)] = make_timeline_json(report.timelines.at(index));
  }
  for (size_t index = 0; index < options.mountpoints.size(); ++index) {
    json["mounts"].push_back({{"path", options.mountpoints[index]},
                              {"errors", make_errors_json(report.errors_by_mount[index])}});
  }
  return dump_bench_json(json);
}

}  // namespace rollfs
