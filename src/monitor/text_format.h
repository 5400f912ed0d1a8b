// Formatting of listings for a terminal.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace rollfs {

using TableRow = std::vector<std::string>;

// Aligns the columns. Any user can choose a file name, so control characters become \xNN.
std::string format_table(const std::vector<TableRow>& rows);

// Returns a string without quotes, and "-" for null.
std::string format_cell(const nlohmann::json& value);
// Returns text such as "250ms", "12.5s", "45m" or "7h".
std::string format_age(int64_t milliseconds);
// `node` is a result of ClusterQuery::describe_node(). Returns text such as "3 (name, suspect)".
std::string format_node(const nlohmann::json& node);
// Returns a line for each of the `unanswered_nodes` of `listing`, and one if it `is_truncated`.
std::string format_omissions(const nlohmann::json& listing);

// Asks the user database of this machine, once for each user.
class UserNames {
 public:
  // Returns `user_id` as text if it has no name.
  const std::string& get_name(uint32_t user_id);

 private:
  std::map<uint32_t, std::string> names_;
};

}  // namespace rollfs
