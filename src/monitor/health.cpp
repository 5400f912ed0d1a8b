#include "monitor/health.h"

#include <fmt/format.h>

#include <cstring>

#include "base/escape.h"
#include "monitor/quota_listing.h"
#include "monitor/text_format.h"
#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"
#include "node/control/quota_commands.h"
#include "node/control/snapshot_commands.h"
#include "node/mount_options.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kNearlyFullPercent = 90;
constexpr uint64_t kFullVolumePercent = 98;
constexpr size_t kMaxNamedCount = 8;
constexpr size_t kMaxPrintedProblemCount = 20;
constexpr Duration kDetailTimeout = 2s;

enum class Severity : uint8_t { kOk, kWarning, kCritical };  // Indexes of kVerdicts.

struct Problem {
  Severity severity = Severity::kWarning;
  std::string_view kind;
  std::string message;
};
using Problems = std::vector<Problem>;

std::string join_names(std::vector<std::string> names) {
  if (const size_t count = names.size(); count > kMaxNamedCount) {
    names.resize(kMaxNamedCount);
    names.push_back(fmt::format("and {} more", count - kMaxNamedCount));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

void check_local_node(const Json& status, Problems& problems) {
  if (status.at("state") != "serving") {
    const std::string error = status.value("last_error", "");
    problems.push_back({Severity::kCritical, "not_serving",
                        fmt::format("this node is {}{}", format_cell(status.at("state")),
                                    error.empty() ? "" : ", after: " + error)});
  } else if (status.at("remaining_lease_ms") <= 0) {
    problems.push_back({Severity::kCritical, "not_serving", "this node has no lease"});
  }
  if (status.value("is_writeback", false)) {
    problems.push_back({Severity::kWarning, "obsolete_option", std::string(kWritebackWarning)});
  }
  if (const int64_t duration = status.value("remaining_freeze_ms", int64_t{0}); duration > 0) {
    problems.push_back({Severity::kWarning, "frozen",
                        fmt::format("the volume is frozen for up to {}", format_age(duration))});
  }
}

void check_members(const Json& status, Problems& problems) {
  for (const Json& recovery : status.at("recoveries")) {
    problems.push_back({Severity::kWarning, "recovery",
                        fmt::format("node {} is being recovered", recovery.at("node_id").dump())});
  }
  for (const Json& eviction : status.value("evictions", Json::array())) {
    if (!eviction.at("has_rejoined")) {
      problems.push_back(
          {Severity::kWarning, "dead_node",
           fmt::format("{} was evicted ({}) and has not rejoined", format_cell(eviction.at("name")),
                       format_cell(eviction.at("cause")))});
    }
  }
  for (const Json& member : status.at("members")) {
    if (member.at("is_suspect")) {
      const Json cause = member.value("demotion_cause", Json());
      const std::string name = member.at("name");
      problems.push_back(
          cause.is_null() || cause == "unreachable"
              ? Problem{.kind = "unreachable_node", .message = name + " is unreachable"}
              : Problem{.kind = "slow_node",
                        .message = fmt::format("{} is slow ({})", name, format_cell(cause))});
    }
  }
}

void check_versions(const Json& members, Problems& problems) {
  std::string newest_version;
  for (const Json& member : members) {
    if (const std::string version = member.at("software_version");
        ::strverscmp(version.c_str(), newest_version.c_str()) > 0) {
      newest_version = version;
    }
  }
  std::vector<std::string> names;
  for (const Json& member : members) {
    if (member.at("software_version") != newest_version) {
      names.push_back(fmt::format("{} ({})", format_cell(member.at("name")),
                                  format_cell(member.at("software_version"))));
    }
  }
  if (!names.empty()) {
    problems.push_back(
        {Severity::kWarning, "outdated_node",
         fmt::format("older than release {}: {}", newest_version, join_names(names))});
  }
}

void check_space(const Json& status, Problems& problems) {
  if (!status.contains("space") || !status.contains("quotas")) {
    problems.push_back({Severity::kWarning, "unknown_usage",
                        "the daemon has not reported the usage of the volume and its quotas"});
  }
  for (const auto& [unit, noun] : {std::pair("bytes", "space"), {"inodes", "inodes"}}) {
    if (const uint64_t percent =
            status.contains("space") ? get_used_percent(status["space"], unit) : 0;
        percent >= kNearlyFullPercent) {
      problems.push_back({percent >= kFullVolumePercent ? Severity::kCritical : Severity::kWarning,
                          "full_volume",
                          fmt::format("the volume uses {}% of its {}", percent, noun)});
    }
    for (const Json& quota : status.value("quotas", Json::array())) {
      if (const uint64_t percent = get_used_percent(quota, unit); percent >= kNearlyFullPercent) {
        problems.push_back(
            {Severity::kWarning, "full_quota",
             fmt::format("{} {} uses {}% of its quota of {}", format_cell(quota.at("type")),
                         format_cell(quota.at("name")), percent, noun)});
      }
    }
  }
}

void check_damage(const Json& status, Problems& problems) {
  std::vector<std::string> names;
  for (const Json& file : status.value("damaged_files", Json::array())) {
    names.push_back(format_cell(file.at(file.at("path").is_null() ? "cause" : "path")));
  }
  if (!names.empty()) {
    problems.push_back({Severity::kCritical, "damage", "damaged: " + join_names(names)});
  }
}

void check_spare_space(const Json& status, Problems& problems) {
  if (status.value("is_spare_space_exhausted", false)) {
    problems.push_back({Severity::kCritical, "no_spare_space",
                        "a recovery, a mount or a write waits for spare space; see `rollfs node "
                        "end-quarantine --help`"});
  }
}

}  // namespace

Result<Json> request_status_with_health(const std::filesystem::path& mountpoint) {
  Json status = TRY(request_status(mountpoint));
  if (status.at("state") == "serving" && status.at("remaining_lease_ms") > 0) {
    const auto add_summary = [&](std::string_view command) {
      status.update(
          call_daemon(mountpoint, {{"command", command}}, kDetailTimeout).value_or(Json::object()));
    };
    add_summary(kSpaceSummaryCommand);
    if (status.contains("quotas")) {  // Otherwise the lock of the system files is unavailable.
      add_summary(kSnapshotSummaryCommand);
      std::ranges::for_each(status["quotas"], add_quota_name);
    }
    if (const Result<Json> cluster =
            call_daemon(mountpoint, {{"command", kUpgradeStatusCommand}}, kDetailTimeout)) {
      Json& absent_nodes = status["absent_nodes"] = Json::array();
      for (const Json& node : cluster->at("nodes")) {
        if (node.at("state") == "absent") {
          absent_nodes.push_back({{"name", node.at("name")}});
        }
      }
    }
  }
  status["health"] = assess_health(status);
  return status;
}

Json assess_health(const Json& status) {
  Problems problems;
  check_local_node(status, problems);
  check_damage(status, problems);
  check_spare_space(status, problems);
  check_members(status, problems);
  check_versions(status.at("members"), problems);
  check_space(status, problems);
  std::ranges::sort(problems, [](const Problem& first, const Problem& second) {
    return std::tie(second.severity, first.kind, first.message) <
           std::tie(first.severity, second.kind, second.message);
  });
  Json list = Json::array();
  for (const auto& [severity, kind, message] : problems) {
    list.push_back({{"severity", kVerdicts.at(static_cast<size_t>(severity))},
                    {"kind", kind},
                    {"message", message}});
  }
  return {{"verdict", list.empty() ? Json(kVerdicts.front()) : list.front().at("severity")},
          {"problems", list}};
}

std::string format_health(const Json& health) {
  const Json& problems = health.at("problems");
  std::string text = fmt::format("{:<24}{}\n", "health:", format_cell(health.at("verdict")));
  for (size_t index = 0; index < std::min(problems.size(), kMaxPrintedProblemCount); ++index) {
    text += fmt::format("  {}: {}\n", format_cell(problems[index].at("severity")),
                        escape_control_characters(format_cell(problems[index].at("message"))));
  }
  if (problems.size() > kMaxPrintedProblemCount) {
    text += fmt::format("  and {} more\n", problems.size() - kMaxPrintedProblemCount);
  }
  return text;
}

}  // namespace rollfs
