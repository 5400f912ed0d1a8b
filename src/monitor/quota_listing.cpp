#include "monitor/quota_listing.h"

#include <grp.h>

#include "base/parse.h"
#include "monitor/text_format.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

std::string get_group_name(uint32_t group_id) {
  std::vector<char> buffer(64 * kKiB);  // Also receives the names of the members.
  group entry{};
  group* found = nullptr;
  ::getgrgid_r(group_id, &entry, buffer.data(), buffer.size(), &found);
  return found != nullptr ? found->gr_name : std::to_string(group_id);
}

void append_usage(TableRow& row, const Json& quota, const std::string& unit) {
  const Json& limit = quota.at("max_" + unit);
  for (const Json& value : {quota.at("used_" + unit), limit}) {
    row.push_back(unit == "bytes" && !value.is_null() ? format_size(value) : format_cell(value));
  }
  row.push_back(limit.is_null() ? "-" : fmt::format("{}%", get_used_percent(quota, unit)));
}

}  // namespace

void add_quota_name(Json& quota) {
  const uint32_t id = quota.at("id");
  if (quota.at("type") == "user") {
    quota["name"] = UserNames().get_name(id);
  } else if (quota.at("type") == "group") {
    quota["name"] = get_group_name(id);
  } else {
    const Json& path = quota.at("path");
    quota["name"] = path.is_null() ? Json(fmt::format("(project {})", id)) : path;
  }
}

uint64_t get_used_percent(const Json& quota, const std::string& unit) {
  const Json& limit = quota.at("max_" + unit);
  return limit.is_null() || limit == 0
             ? 0
             : static_cast<uint64_t>(100 * quota.at("used_" + unit).get<double>() /
                                     limit.get<double>());
}

std::string format_quota_listing(const Json& quotas, bool is_exact) {
  std::vector<TableRow> rows = {
      {"TYPE", "SPACE", "LIMIT", "USE", "INODES", "LIMIT", "USE", "NAME"}};
  for (const Json& quota : quotas) {
    TableRow& row = rows.emplace_back(TableRow{format_cell(quota.at("type"))});
    append_usage(row, quota, "bytes");
    append_usage(row, quota, "inodes");
    row.push_back(format_cell(quota.at("name")) +
                  (quota.at("is_being_assigned") ? " (still being counted)" : ""));
  }
  return format_table(rows) +
         (is_exact ? "" : "some usage is missing: a node has not answered, or no inode is free\n");
}

std::string format_quota_check(const Json& result, bool has_repaired) {
  std::vector<TableRow> rows = {{"STATE", "TYPE", "ID", "COUNTED BYTES", "SCANNED BYTES",
                                 "COUNTED INODES", "SCANNED INODES"}};
  for (const auto& [list, state] :
       {std::pair("wrong_accounts", has_repaired ? "repaired" : "wrong"),
        {"busy_accounts", "busy"}}) {
    for (const Json& account : result.at(list)) {
      TableRow& row = rows.emplace_back(TableRow{state});
      for (const char* key :
           {"type", "id", "used_bytes", "scanned_bytes", "used_inodes", "scanned_inodes"}) {
        row.push_back(format_cell(account.at(key)));
      }
    }
  }
  return (rows.size() > 1 ? format_table(rows) : "") +
         fmt::format("{} accounts: {} {}, {} changed during the scan and were not compared\n",
                     result.at("account_count").get<size_t>(), result.at("wrong_accounts").size(),
                     has_repaired ? "repaired" : "wrong", result.at("busy_accounts").size());
}

}  // namespace rollfs
