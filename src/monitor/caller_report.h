// The part of `rollfs top` that attributes the load to users and processes.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

namespace rollfs {

class CallerReport {
 public:
  // Adds the rates between two `callers` of one daemon's activity, which are `seconds` apart.
  // `node` is a result of ClusterQuery::describe_node().
  void add_node(const nlohmann::json& node, const nlohmann::json& previous,
                const nlohmann::json& current, double seconds);

  // Both list the active ones, those with the most requests first.
  [[nodiscard]] nlohmann::json list_users() const;
  [[nodiscard]] nlohmann::json list_processes() const;

 private:
  // The rates, by the fields that identify the user or the process.
  std::map<nlohmann::json, nlohmann::json> users_;
  std::map<nlohmann::json, nlohmann::json> processes_;
};

// Prints at most `max_row_count` of the `users` of `report`, and as many of its `processes`.
std::string format_caller_tables(const nlohmann::json& report, size_t max_row_count);

}  // namespace rollfs
