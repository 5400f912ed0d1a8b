#include "monitor/caller_report.h"

#include "base/parse.h"
#include "monitor/text_format.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;
using RatesByCaller = std::map<Json, Json>;

// The name of each rate, and that of its counter.
constexpr auto kRates = std::to_array<std::pair<const char*, const char*>>({
    {"requests_per_second", "request_count"},
    {"read_bytes_per_second", "read_bytes"},
    {"written_bytes_per_second", "written_bytes"},
});

// The counters replace the null fields of `identity`. Those that `previous` lacks started at 0.
void add_rates(RatesByCaller& callers, const Json& identity, const Json& previous,
               const Json& current, double seconds) {
  for (const auto& [key, counters] : current.items()) {
    const Json previous_counters = previous.value(key, Json::object());
    if (counters.at("request_count") == previous_counters.value("request_count", uint64_t{0})) {
      continue;
    }
    Json caller = identity;
    for (const auto& [field, value] : identity.items()) {
      caller[field] = counters.value(field, value);
    }
    Json& rates = callers.try_emplace(caller, Json::object()).first->second;
    for (const auto& [name, counter] : kRates) {
      const double increase =
          counters.at(counter).get<double>() - previous_counters.value(counter, 0.0);
      rates[name] = rates.value(name, 0.0) + (increase / seconds);
    }
  }
}

Json list_callers(const RatesByCaller& callers) {
  UserNames user_names;
  std::vector<Json> list;
  for (const auto& [caller, rates] : callers) {
    Json& entry = list.emplace_back(caller);
    entry.update(rates);
    entry["user"] = user_names.get_name(caller.at("uid"));
  }
  std::ranges::sort(list, std::greater(), [](const Json& entry) {
    return entry.at("requests_per_second").get<double>();
  });
  return list;
}

TableRow format_caller(const Json& caller) {
  return {fmt::format("{:.0f}", caller.at("requests_per_second").get<double>()),
          format_size(caller.at("read_bytes_per_second")),
          format_size(caller.at("written_bytes_per_second")), format_cell(caller.at("user"))};
}

}  // namespace

void CallerReport::add_node(const Json& node, const Json& previous, const Json& current,
                            double seconds) {
  add_rates(users_, {{"uid", nullptr}}, previous.at("users"), current.at("users"), seconds);
  Json process = node;
  process.update({{"uid", nullptr}, {"pid", nullptr}, {"command", nullptr}});
  add_rates(processes_, process, previous.at("threads"), current.at("threads"), seconds);
}

Json CallerReport::list_users() const { return list_callers(users_); }

Json CallerReport::list_processes() const { return list_callers(processes_); }

std::string format_caller_tables(const Json& report, size_t max_row_count) {
  const Json users = report.value("users", Json::array());
  if (users.empty()) {
    return "";
  }
  std::vector<TableRow> user_rows = {{"REQ/S", "READ/S", "WRITE/S", "USER"}};
  for (size_t index = 0; index < std::min(users.size(), max_row_count); ++index) {
    user_rows.push_back(format_caller(users[index]));
  }
  const Json& processes = report.at("processes");
  std::vector<TableRow> process_rows = {{"REQ/S", "READ/S", "WRITE/S", "USER", "COMMAND", "NODE"}};
  for (size_t index = 0; index < std::min(processes.size(), max_row_count); ++index) {
    TableRow& row = process_rows.emplace_back(format_caller(processes[index]));
    row.insert(row.end(),
               {format_cell(processes[index].at("command")), format_node(processes[index])});
  }
  return fmt::format("\n{}\n{}", format_table(user_rows), format_table(process_rows));
}

}  // namespace rollfs
