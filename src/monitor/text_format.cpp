#include "monitor/text_format.h"

#include <fmt/format.h>
#include <pwd.h>

#include "base/escape.h"
#include "base/units.h"
#include "node/control/control_protocol.h"

namespace rollfs {

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], escape_control_characters(row[column]).size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string cell = escape_control_characters(row[column]);
      text += column + 1 < row.size() ? fmt::format("{:<{}}  ", cell, widths[column]) : cell;
    }
    text += '\n';
  }
  return text;
}

std::string format_cell(const nlohmann::json& value) {
  if (value.is_null()) {
    return "-";
  }
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string format_age(int64_t milliseconds) {
  const std::chrono::milliseconds age(milliseconds);
  if (age < 1s) {
    return fmt::format("{}ms", milliseconds);
  }
  if (age < 2min) {
    return fmt::format("{:.1f}s", age / 1.0s);
  }
  return age < 2h ? fmt::format("{}m", age / 1min) : fmt::format("{}h", age / 1h);
}

std::string format_node(const nlohmann::json& node) {
  std::vector<std::string> details;
  if (!node.at("name").is_null()) {
    details.push_back(node.at("name"));
  }
  if (node.at("state") != "member") {
    details.push_back(node.at("state"));
  }
  if (const auto process_id = node.find("pid"); process_id != node.end() && *process_id > 0) {
    details.push_back("pid " + process_id->dump());
  }
  return fmt::format("{} ({})", node.at("node_id").dump(), fmt::join(details, ", "));
}

std::string format_omissions(const nlohmann::json& listing) {
  std::vector<TableRow> rows;
  for (const nlohmann::json& node : listing.at("unanswered_nodes")) {
    rows.push_back({fmt::format("No answer from node {}: {}", format_node(node),
                                format_cell(node.at("error")))});
  }
  if (listing.value("is_truncated", false)) {
    rows.push_back({"The list is truncated."});
  }
  return format_table(rows);
}

const std::string& UserNames::get_name(uint32_t user_id) {
  std::string& name = names_[user_id];
  if (name.empty()) {
    passwd storage{};
    passwd* user = nullptr;
    std::array<char, 16384> buffer{};
    ::getpwuid_r(user_id, &storage, buffer.data(), buffer.size(), &user);
    name = user != nullptr ? replace_invalid_utf8(user->pw_name) : std::to_string(user_id);
  }
  return name;
}

}  // namespace rollfs
