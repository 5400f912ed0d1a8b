#include "monitor/cluster_upgrade.h"

#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "monitor/cluster_query.h"
#include "monitor/text_format.h"
#include "node/control/control_client.h"
#include "node/control/inspection_protocol.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kHealthTimeout = 60s;  // Exceeds any recovery.
// Exceeds the time after which peers suspect a silent daemon.
constexpr Duration kObservationTime = 1s;

// Returns the state and the description of each member. The error names all that lack one.
Result<std::vector<Json>> survey_members(ClusterQuery& cluster, const Json& status) {
  const ClusterQuery::Answers answers = cluster.query_members({{"name", kUpgradeStateQuery}});
  std::string problems;
  for (const Json& node : cluster.list_unanswered_nodes()) {
    const auto error = node.at("error").get<std::string>();
    problems += fmt::format(
        "\n  node {}: {}", format_node(node),
        error.find(kUnknownQueryMessage) == std::string::npos
            ? format_cell(error)
            : "its release is older than 1.3.0; run `rollfs upgrade node` with 1.3.1 there");
  }
  if (!problems.empty()) {
    return make_error(EAGAIN, "no node was upgraded, because these cannot be:{}", problems);
  }
  std::vector<Json> members;
  for (Json member : status.at("members")) {
    if (const auto answer = answers.find(member.at("node_id")); answer != answers.end()) {
      member.update(answer->second);
      members.push_back(std::move(member));
    }
  }
  std::ranges::sort(members, {}, [&](const Json& member) {
    return std::pair(member.at("node_id") == status.at("node_id"), member.at("name"));
  });
  return members;
}

Result<Json> request_healthy_status(const std::filesystem::path& mountpoint) {
  Json status = TRY(request_status(mountpoint));
  if (status.at("node_id").is_null() || !status.at("recoveries").empty()) {
    return make_error(EAGAIN, "a node is being recovered");
  }
  for (const Json& member : status.at("members")) {
    if (member.at("is_suspect").get<bool>()) {
      return make_error(EAGAIN, "{} is unreachable", format_cell(member.at("name")));
    }
  }
  return status;
}

Result<Json> wait_for_healthy_status(const std::filesystem::path& mountpoint) {
  const TimePoint deadline = SystemClock().get_time() + kHealthTimeout;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    Result<Json> status = request_healthy_status(mountpoint);
    if (status) {
      return status;
    }
    if (SystemClock().get_time() >= deadline) {
      return add_context(status.error(),
                         fmt::format("the cluster is not healthy after {} s", kHealthTimeout / 1s));
    }
  }
}

// A live upgrade keeps the incarnation, but the restart after a crash does not.
Result<Json> find_incarnation(const Json& status, const Json& member) {
  for (const Json& other : status.at("members")) {
    if (other.at("node_id") == member.at("node_id") &&
        other.at("incarnation") == member.at("incarnation")) {
      return other;
    }
  }
  return make_error(EIO, "it has crashed or left the cluster; its log says why");
}

// Returns the state of the new daemon. A query can fail while the mount is handed over, and release
// 1.2.1 answers none.
Result<Json> wait_for_successor(const std::filesystem::path& mountpoint,
                                const ClusterQuery& cluster, const Json& member) {
  const TimePoint deadline = SystemClock().get_time() + kNodeUpgradeTimeout;
  while (SystemClock().get_time() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    Result<Json> state = cluster.query_member(member.at("node_id"), {{"name", kUpgradeStateQuery}});
    if (!state) {
      if (const Result<Json> status = request_status(mountpoint)) {
        Json entry = TRY(find_incarnation(*status, member));
        if (entry.at("software_version") != member.at("software_version")) {
          entry["binary"] = member.at("binary");
          return entry;
        }
      }
    } else if (!state->at("error").is_null()) {
      return make_error(EIO, "{}", format_cell(state->at("error")));
    } else if (state->at("pid") != member.at("pid")) {
      return state;
    }
  }
  return make_error(ETIMEDOUT, "no new daemon answers after {} s", kNodeUpgradeTimeout / 1s);
}

Result<Json> upgrade_member(const std::filesystem::path& mountpoint, const ClusterQuery& cluster,
                            const Json& member) {
  const Json status_before = TRY(wait_for_healthy_status(mountpoint));
  TRY(find_incarnation(status_before, member));
  TRY(cluster.query_member(member.at("node_id"), {{"name", kStartUpgradeQuery}}));
  Json state = TRY(wait_for_successor(mountpoint, cluster, member));
  std::this_thread::sleep_for(kObservationTime);
  const Json status_after = TRY(wait_for_healthy_status(mountpoint));
  TRY(find_incarnation(status_after, member));
  return state;
}

}  // namespace

Result<> upgrade_cluster(const std::filesystem::path& mountpoint,
                         const UpgradeProgressHandler& report_progress) {
  ClusterQuery cluster = TRY(ClusterQuery::create(mountpoint));
  const Json status = TRY(request_status(mountpoint));
  const std::vector<Json> members = TRY(survey_members(cluster, status));
  std::set<std::string> releases;
  for (const Json& member : members) {
    const bool is_current = member.at("is_current");
    const Result<Json> state =
        is_current ? Result<Json>(member) : upgrade_member(mountpoint, cluster, member);
    if (!state) {
      return make_error(state.error().code, "stopped at node {}: {}; repeat the command to resume",
                        format_node(cluster.describe_node(member.at("node_id"))),
                        state.error().to_string());
    }
    report_progress({{"node_id", member.at("node_id")},
                     {"name", member.at("name")},
                     {"binary", state->at("binary")},
                     {"previous_software_version", member.at("software_version")},
                     {"software_version", state->at("software_version")},
                     {"was_upgraded", !is_current}},
                    members.size());
    releases.insert(format_cell(state->at("software_version")));
  }
  // After a crash, a daemon of release 1.3.0 can report the target of a symbolic link as its path.
  if (releases.size() > 1) {
    return make_error(EAGAIN,
                      "the members now run the releases {}; install the same one on every node, "
                      "or run `rollfs upgrade node --binary` where the path is outdated",
                      fmt::join(releases, ", "));
  }
  return {};
}

}  // namespace rollfs
