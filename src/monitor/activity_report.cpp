#include "monitor/activity_report.h"

#include "base/parse.h"
#include "monitor/caller_report.h"
#include "monitor/text_format.h"
#include "node/control/inspection_protocol.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxPrintedAbsentCount = 8;
// Covers the time until the last member has the query.
constexpr Duration kCallerWindowMargin = 3s;

struct RateDefinition {
  const char* name;
  const char* counter;
};

constexpr auto kRates = std::to_array<RateDefinition>({
    {"requests_per_second", "request_count"},
    {"read_bytes_per_second", "read_bytes"},
    {"written_bytes_per_second", "written_bytes"},
    {"lock_messages_per_second", "lock_messages_sent"},
    {"commits_per_second", "commit_count"},
});

double get_increase(const Json& previous, const Json& current, const char* key) {
  return current.at(key).get<double>() - previous.at(key).get<double>();
}

bool are_comparable(const Json& previous, const Json& current) {
  return !previous.is_null() && previous.at("pid") == current.at("pid") &&
         get_increase(previous, current, "clock_seconds") > 0;
}

// A node with a stalled request precedes the busy ones.
std::pair<int64_t, double> get_sort_key(const Json& node) {
  const Json& rate = node.at("requests_per_second");
  return {node.at("oldest_request_ms").get<int64_t>() / 1000,
          rate.is_null() ? 0 : rate.get<double>()};
}

std::string format_number(const Json& value, int precision = 0) {
  return value.is_null() ? "-" : fmt::format("{:.{}f}", value.get<double>(), precision);
}

std::string format_byte_rate(const Json& value) {
  return value.is_null() ? "-" : format_size(static_cast<uint64_t>(value.get<double>()));
}

std::string format_absent_nodes(const Json& names) {
  std::string text;
  for (size_t index = 0; index < std::min(names.size(), kMaxPrintedAbsentCount); ++index) {
    text += (index == 0 ? "" : ", ") + format_cell(names.at(index));
  }
  return names.empty()
             ? ""
             : format_table({{fmt::format("{} lost or unmounted: {}{}", names.size(), text,
                                          names.size() > kMaxPrintedAbsentCount ? ", ..." : "")}});
}

}  // namespace

Json compute_activity_rates(const Json& previous, const Json& current) {
  Json rates = {{"mean_latency_ms", nullptr}, {"dominant_operation", nullptr}};
  const bool is_comparable = are_comparable(previous, current);
  for (const auto& [name, counter] : kRates) {
    rates[name] = nullptr;
    if (is_comparable && get_increase(previous, current, counter) >= 0) {
      rates[name] = get_increase(previous, current, counter) /
                    get_increase(previous, current, "clock_seconds");
    }
  }
  if (!is_comparable || get_increase(previous, current, "request_count") <= 0) {
    return rates;
  }
  rates["mean_latency_ms"] = 1000 * get_increase(previous, current, "request_seconds") /
                             get_increase(previous, current, "request_count");
  double max_seconds = 0;
  for (const auto& [name, total] : current.at("operations").items()) {
    if (const double seconds = get_increase(previous.at("operations").at(name), total, "seconds");
        seconds > max_seconds) {
      max_seconds = seconds;
      rates["dominant_operation"] = name;
    }
  }
  return rates;
}

Json ActivitySampler::sample_activity(ClusterQuery& cluster) {
  const auto now = std::chrono::steady_clock::now();
  const Duration window = now - std::exchange(previous_time_, now) + kCallerWindowMargin;
  ClusterQuery::Answers answers =
      cluster.query_members({{"name", kActivityQuery}, {"caller_window_ms", window / 1ms}});
  CallerReport callers;
  std::vector<Json> nodes;
  for (const auto& [slot, answer] : answers) {
    Json node = cluster.describe_node(slot);
    const Json& previous = previous_answers_[slot];
    if (are_comparable(previous, answer) && answer.contains("callers")) {  // Not in release 1.1.1.
      callers.add_node(node, previous.at("callers"), answer.at("callers"),
                       get_increase(previous, answer, "clock_seconds"));
    }
    node.update(compute_activity_rates(previous, answer));
    for (const char* key :
         {"pending_request_count", "oldest_request_ms", "lock_wait_count", "orphan_count"}) {
      node[key] = answer.at(key);
    }
    nodes.push_back(std::move(node));
  }
  previous_answers_ = std::move(answers);
  std::ranges::sort(nodes, std::greater(), get_sort_key);
  return {{"nodes", nodes},
          {"users", callers.list_users()},
          {"processes", callers.list_processes()},
          {"unanswered_nodes", cluster.list_unanswered_nodes()},
          {"absent_nodes", cluster.list_absent_nodes()}};
}

std::string format_activity_report(const Json& report, size_t max_node_count) {
  std::vector<TableRow> rows = {{"REQ/S", "MEAN MS", "MOST TIME", "READ/S", "WRITE/S", "LOCK MSG/S",
                                 "COMMIT/S", "PENDING", "OLDEST", "ORPHANS", "NODE"}};
  for (const Json& node : report.at("nodes")) {
    if (rows.size() > max_node_count) {
      break;
    }
    rows.push_back(
        {format_number(node.at("requests_per_second")),
         format_number(node.at("mean_latency_ms"), 2), format_cell(node.at("dominant_operation")),
         format_byte_rate(node.at("read_bytes_per_second")),
         format_byte_rate(node.at("written_bytes_per_second")),
         format_number(node.at("lock_messages_per_second")),
         format_number(node.at("commits_per_second")),
         format_cell(node.at("pending_request_count")), format_age(node.at("oldest_request_ms")),
         format_cell(node.at("orphan_count")), format_node(node)});
  }
  return fmt::format("{} of {} members answer\n{}{}{}", report.at("nodes").size(),
                     report.at("nodes").size() + report.at("unanswered_nodes").size(),
                     format_table(rows), format_omissions(report),
                     format_absent_nodes(report.value("absent_nodes", Json::array())));
}

}  // namespace rollfs
