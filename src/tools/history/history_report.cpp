#include "tools/history/history_report.h"

#include "tools/bench/bench_json.h"
#include "tools/history/history_workloads.h"

namespace rollfs {
namespace {

const HistoryRuleInfo& get_rule_info(HistoryRule rule) {
  return kHistoryRules.at(static_cast<size_t>(rule));
}

std::string format_violations(const HistoryViolations& violations) {
  std::string text = fmt::format("violations: {}\n", violations.get_total_count());
  for (size_t index = 0; index < kHistoryRules.size(); ++index) {
    if (const uint64_t count = violations.get_count(static_cast<HistoryRule>(index)); count > 0) {
      text += fmt::format("  {} x {} (promise: {})\n", count, kHistoryRules.at(index).name,
                          kHistoryRules.at(index).promise);
    }
  }
  for (const HistoryViolations::Example& example : violations.get_examples()) {
    text += fmt::format("{}: {}\n", get_rule_info(example.rule).name, example.description);
    for (const HistoryEvent& event : example.events) {
      text += fmt::format("  {}\n", format_history_event(event));
    }
  }
  return text;
}

}  // namespace

std::string format_history_text(const HistoryVerdict& verdict) {
  std::string text = fmt::format("history: {} nodes\n{:<10}{:>10}{:>10}\n", verdict.nodes.size(),
                                 "", "writes", "reads");
  for (const HistoryWorkload workload : kHistoryClientWorkloads) {
    const HistoryWorkloadSummary& summary = verdict.workloads.at(static_cast<size_t>(workload));
    text += fmt::format("{:<10}{:>10}{:>10}\n", get_name(workload), summary.write_count,
                        summary.read_count);
  }
  Duration longest_call{};
  std::string errors;
  for (size_t node = 0; node < verdict.nodes.size(); ++node) {
    longest_call = std::max(longest_call, verdict.nodes[node].longest_call);
    errors += format_call_errors(fmt::format("node {}", node), verdict.nodes[node].errors);
  }
  text += fmt::format("longest stall: {:.1f} ms\n", to_fractional_milliseconds(longest_call));
  if (verdict.space_reclaim_time) {
    text += fmt::format("space returned after {:.1f} s\n",
                        to_fractional_seconds(*verdict.space_reclaim_time));
  }
  text += errors.empty() ? "failed calls: none\n" : "failed calls:\n" + errors;
  return text + format_violations(verdict.violations);
}

std::string format_history_json(const HistoryVerdict& verdict) {
  const HistoryViolations& violations = verdict.violations;
  BenchJson json = {{"workload", "history"},
                    {"ok", violations.get_total_count() == 0},
                    {"violation_count", violations.get_total_count()},
                    {"violations", BenchJson::array()},
                    {"space_reclaim_s", nullptr},
                    {"nodes", BenchJson::array()}};
  if (verdict.space_reclaim_time) {
    json["space_reclaim_s"] = to_fractional_seconds(*verdict.space_reclaim_time);
  }
  for (size_t index = 0; index < kHistoryRules.size(); ++index) {
    json["violations_by_rule"][kHistoryRules.at(index).name] =
        violations.get_count(static_cast<HistoryRule>(index));
  }
  for (const HistoryViolations::Example& example : violations.get_examples()) {
    std::vector<std::string> events;
    std::ranges::transform(example.events, std::back_inserter(events), format_history_event);
    json["violations"].push_back({{"rule", get_rule_info(example.rule).name},
                                  {"promise", get_rule_info(example.rule).promise},
                                  {"description", example.description},
                                  {"events", events}});
  }
  for (const HistoryWorkload workload : kHistoryClientWorkloads) {
    const HistoryWorkloadSummary& summary = verdict.workloads.at(static_cast<size_t>(workload));
    json["workloads"][get_name(workload)] = {{"write_count", summary.write_count},
                                             {"read_count", summary.read_count},
                                             {"lost_read_count", summary.lost_read_count}};
  }
  for (const HistoryNodeSummary& node : verdict.nodes) {
    json["nodes"].push_back({{"call_count", node.call_count},
                             {"longest_stall_ms", to_fractional_milliseconds(node.longest_call)},
                             {"errors", make_errors_json(node.errors)},
                             {"stalls", make_stalls_json(node.stalls)}});
  }
  return dump_bench_json(json);
}

}  // namespace rollfs
