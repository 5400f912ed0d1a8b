// Text for the answers of node/control/quota_commands.h.
#pragma once

#include <nlohmann/json.hpp>

namespace rollfs {

// Sets "name": the path of a directory, or the name that this machine has for a user or a group.
void add_quota_name(nlohmann::json& quota);
// `unit` is "bytes" or "inodes". Returns 0 without such a limit. Also for the "space" of a volume.
uint64_t get_used_percent(const nlohmann::json& quota, const std::string& unit);

// The quotas have their names.
std::string format_quota_listing(const nlohmann::json& quotas, bool is_exact);
std::string format_quota_check(const nlohmann::json& result, bool has_repaired);

}  // namespace rollfs
