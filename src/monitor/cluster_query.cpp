#include "monitor/cluster_query.h"

#include "base/parallel.h"
#include "monitor/text_format.h"
#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"
#include "node/control/inspection_protocol.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

// Half of the connections that the control socket serves at a time.
constexpr size_t kMaxThreadCount = 32;

}  // namespace

Result<Json> query_daemon(const std::filesystem::path& mountpoint, const Json& query) {
  return call_daemon(mountpoint, {{"command", kInspectCommand}, {"query", query}});
}

Result<ClusterQuery> ClusterQuery::create(std::filesystem::path mountpoint) {
  const Json status = TRY(request_status(mountpoint));
  if (status.at("node_id").is_null()) {
    return make_error(EAGAIN, "the node of {} is {} and not a member; last error: {}",
                      mountpoint.string(), status.at("state").get<std::string>(),
                      status.at("last_error").get<std::string>());
  }
  ClusterQuery cluster;
  cluster.mountpoint_ = std::move(mountpoint);
  cluster.local_slot_ = status.at("node_id");
  for (const Json& member : status.at("members")) {
    cluster.members_[member.at("node_id")] = member;
  }
  for (const Json& recovery : status.at("recoveries")) {
    cluster.evicted_slots_.push_back(recovery.at("node_id"));
  }
  return cluster;
}

Result<Json> ClusterQuery::query_local_node(const Json& query) const {
  return query_daemon(mountpoint_, query);
}

Result<Json> ClusterQuery::query_member(SlotIndex slot, const Json& query) const {
  return slot == local_slot_
             ? query_local_node(query)
             : call_daemon(mountpoint_,
                           {{"command", kInspectCommand}, {"query", query}, {"node_id", slot}});
}

ClusterQuery::Answers ClusterQuery::query_members(const Json& query) {
  std::vector<std::pair<SlotIndex, Result<Json>>> results;
  for (const auto& [slot, member] : members_) {
    if (!errors_.contains(slot)) {
      results.emplace_back(slot, Json());
    }
  }
  run_on_threads(results.size(), kMaxThreadCount, [&](size_t index) {
    results[index].second = query_member(results[index].first, query);
  });

  Answers answers;
  for (auto& [slot, result] : results) {
    if (result) {
      answers[slot] = std::move(*result);
    } else {
      errors_[slot] = result.error().to_string();
    }
  }
  return answers;
}

Result<ClusterQuery::Answers> ClusterQuery::query_all_members(const Json& query) {
  Answers answers = query_members(query);
  if (!errors_.empty()) {
    const auto& [slot, error] = *errors_.begin();
    return make_error(EAGAIN, "{} of {} members failed, including node {} with rollfs {}: {}",
                      errors_.size(), members_.size(), format_node(describe_node(slot)),
                      format_cell(members_.at(slot).at("software_version")), error);
  }
  return answers;
}

std::string ClusterQuery::format_members_without(const Answers& answers, const char* key) const {
  std::vector<std::string> names;
  for (const auto& [slot, answer] : answers) {
    if (!answer.at(key).get<bool>()) {
      names.push_back(members_.at(slot).at("name"));
    }
  }
  return fmt::to_string(fmt::join(names, ", "));
}

Json ClusterQuery::describe_node(SlotIndex slot) const {
  if (const auto member = members_.find(slot); member != members_.end()) {
    return {{"node_id", slot},
            {"name", member->second.at("name")},
            {"state", member->second.at("is_suspect").get<bool>() ? "suspect" : "member"}};
  }
  const bool is_evicted = std::ranges::count(evicted_slots_, slot) > 0;
  return {{"node_id", slot}, {"name", nullptr}, {"state", is_evicted ? "evicted" : "unknown"}};
}

Json ClusterQuery::list_unanswered_nodes() const {
  Json nodes = Json::array();
  for (const auto& [slot, error] : errors_) {
    nodes.push_back(describe_node(slot));
    nodes.back()["error"] = error;
  }
  return nodes;
}

std::vector<std::string> ClusterQuery::list_absent_nodes() const {
  std::vector<std::string> names;
  if (const Result<Json> status = call_daemon(mountpoint_, {{"command", kUpgradeStatusCommand}})) {
    for (const Json& node : status->at("nodes")) {
      if (node.at("state") == "absent") {
        names.push_back(node.at("name"));
      }
    }
  }
  return names;
}

}  // namespace rollfs
