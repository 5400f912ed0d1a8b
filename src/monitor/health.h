// The verdict with which `rollfs status` begins. See docs/monitoring.md#health.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/result.h"

namespace rollfs {

// In ascending severity.
inline constexpr auto kVerdicts = std::to_array<std::string_view>({"ok", "warning", "critical"});

// Returns the result of request_status() with "health". Also adds "space", "quotas" and
// "absent_nodes", if the daemon can read them in time.
Result<nlohmann::json> request_status_with_health(const std::filesystem::path& mountpoint);

// Returns {verdict, problems [{severity, kind, message}]}, with the critical problems first.
nlohmann::json assess_health(const nlohmann::json& status);
std::string format_health(const nlohmann::json& health);

}  // namespace rollfs
