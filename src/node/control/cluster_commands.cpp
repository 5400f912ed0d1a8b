#include "node/control/cluster_commands.h"

#include <algorithm>

#include "base/parse.h"
#include "fs/space/trimmer.h"
#include "membership/version_policy.h"
#include "node/control/control_protocol.h"
#include "node/control/format_status.h"
#include "node/incarnation.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

enum class VersionDirection : uint8_t { kFinalize, kRollback };

Result<std::shared_ptr<const View>> get_member_view(const NodeStatus& status) {
  if (!status.view) {
    return make_error(EAGAIN, "node '{}' is not a member now; use another mount", status.name);
  }
  return status.view;
}

Json encode_nodes(const View& view) {
  Json nodes = Json::array();
  std::map<std::string_view, size_t> member_counts;
  for (const Member& member : view.members) {
    ++member_counts[member.node_name];
  }
  for (const Member& member : view.members) {
    nodes.push_back({{"name", member.node_name},
                     {"node_id", member.id.slot},
                     {"state", member.id == view.coordinator ? "coordinator" : "member"},
                     {"software_version", member.software_version},
                     {"supported_protocol_versions", encode_versions(member.supported_versions)},
                     {"has_duplicate_name", member_counts[member.node_name] > 1}});
  }
  for (const RegisteredNode& node : view.registered_nodes) {
    if (!member_counts.contains(node.name)) {
      nodes.push_back({{"name", node.name},
                       {"node_id", nullptr},
                       {"state", "absent"},
                       {"software_version", nullptr},
                       {"supported_protocol_versions", encode_versions(node.supported_versions)},
                       {"has_duplicate_name", false}});
    }
  }
  return nodes;
}

Json encode_step(const View& view, std::optional<ProtocolVersion> target) {
  if (!target) {
    return nullptr;
  }
  Json blockers = Json::array();
  for (const BlockingNode& node : find_blocking_nodes(view, *target)) {
    blockers.push_back({{"name", node.name}, {"is_member", node.is_member}});
  }
  return {{"target", format_version(*target)}, {"blocking_nodes", blockers}};
}

Task<Result<Json>> handle_upgrade_status(Node& node, ControlRequest /*request*/) {
  const NodeStatus status = node.get_status();
  const auto view = CO_TRY(get_member_view(status));
  const std::optional<ProtocolVersion> rollback_target =
      status.disk_format == 1 ? find_rollback_target(*view, kSupportedVersions) : std::nullopt;
  Json output{{"protocol_version", format_version(view->active_version)},
              {"view_epoch", view->epoch},
              {"is_changing_version", status.is_changing_version},
              {"nodes", encode_nodes(*view)},
              {"finalize", encode_step(*view, find_finalize_target(*view, kSupportedVersions))},
              {"rollback", encode_step(*view, rollback_target)}};
  output.update(encode_format_status(status));
  co_return output;
}

Result<ProtocolVersion> select_target(const View& view, VersionDirection direction,
                                      const Json& message) {
  const ProtocolVersion active = view.active_version;
  const bool is_finalize = direction == VersionDirection::kFinalize;
  if (message.contains("target")) {
    const auto text = TRY(get_control_argument<std::string>(message, "target"));
    const ProtocolVersion target = TRY(parse_version(text));
    if (is_finalize ? target < active : target > active) {
      return make_error(EINVAL, "protocol {} is {} than the active version {}", text,
                        is_finalize ? "older" : "newer", format_version(active));
    }
    return target;
  }
  if (is_finalize) {
    return find_finalize_target(view, kSupportedVersions).value_or(active);
  }
  if (const auto target = find_rollback_target(view, kSupportedVersions)) {
    return *target;
  }
  return make_error(EINVAL, "no node supports a protocol older than the active version {}",
                    format_version(active));
}

Task<Result<Json>> handle_version_change(Node& node, VersionDirection direction,
                                         ControlRequest request) {
  const auto view = CO_TRY(get_member_view(node.get_status()));
  const ProtocolVersion target = CO_TRY(select_target(*view, direction, request.message));
  Result<> result = co_await node.submit_cluster_request(VersionChangeRequest{target});
  // A coordinator that cannot change the version is usually one of several nodes to upgrade.
  if (!result && result.error().code == EOPNOTSUPP) {
    CO_TRY(check_cluster_support(*view, target));
  }
  CO_TRY(std::move(result));
  co_return Json{{"previous_version", format_version(view->active_version)},
                 {"active_version", format_version(target)}};
}

Task<Result<Json>> handle_enable_format_2(ControlRequest /*request*/) { co_return Json(); }

Task<Result<Json>> handle_forget_node(Node& node, ControlRequest request) {
  const auto name = CO_TRY(get_control_argument<std::string>(request.message, "node"));
  const auto view = CO_TRY(get_member_view(node.get_status()));
  const auto registration = std::ranges::find(
      view->registered_nodes, name,
      [](const RegisteredNode& registered) { return replace_invalid_utf8(registered.name); });
  if (registration == view->registered_nodes.end()) {
    co_return make_error(ENOENT, "no registered node is named '{}'", name);
  }
  CO_TRY(co_await node.submit_cluster_request(ForgetRequest{registration->name}));
  co_return Json();
}

Result<Member> select_member(const View& view, const std::string& text) {
  const std::optional<SlotIndex> slot = parse_integer<SlotIndex>(text);
  std::vector<Member> matches;
  std::ranges::copy_if(view.members, std::back_inserter(matches), [&](const Member& member) {
    return replace_invalid_utf8(member.node_name) == text || member.id.slot == slot;
  });
  if (matches.empty()) {
    return make_error(ENOENT, "no member has the name or the node_id '{}'", text);
  }
  if (matches.size() > 1) {
    return make_error(EINVAL, "'{}' matches {} members, including those with node_id {} and {}",
                      text, matches.size(), matches[0].id.slot, matches[1].id.slot);
  }
  return matches.front();
}

Task<Result<Json>> handle_evict_node(Node& node, ControlRequest request) {
  const auto text = CO_TRY(get_control_argument<std::string>(request.message, "node"));
  const auto view = CO_TRY(get_member_view(node.get_status()));
  const Member member = CO_TRY(select_member(*view, text));
  CO_TRY(co_await node.submit_cluster_request(EvictionRequest{member.id}));
  co_return Json{{"name", member.node_name}, {"node_id", member.id.slot}};
}

// The task ends with the incarnation.
Task<Result<>> change_volume(Node& node, std::function<Task<Result<>>(Incarnation&)> start_task) {
  return node.run_with_filesystem(
      [&node, start = std::move(start_task)](ClusterFilesystem& /*filesystem*/) -> Task<Result<>> {
        Incarnation& incarnation = *node.find_incarnation();
        if (incarnation.is_snapshot()) {
          return make_error(EROFS, "a snapshot mount cannot change its disk");
        }
        return start(incarnation);
      });
}

Task<Result<Json>> handle_rotate_secret(Node& node, ControlRequest /*request*/) {
  CO_TRY(co_await change_volume(
      node, [](Incarnation& incarnation) { return incarnation.get_rotation().rotate_secret(); }));
  co_return Json();
}

Task<Result<>> trim_volume(TrimProgress& progress, Incarnation& incarnation) {
  progress =
      CO_TRY(co_await incarnation.get_filesystem().get_trimmer().trim_from(progress.position));
  co_return {};
}

Task<Result<Json>> handle_trim(Node& node, ControlRequest request) {
  TrimProgress progress{CO_TRY(get_control_argument<uint64_t>(request.message, "position"))};
  CO_TRY(co_await change_volume(node, std::bind_front(trim_volume, std::ref(progress))));
  co_return Json{{"position", progress.position},
                 {"end_position", progress.end_position},
                 {"discarded_size", progress.discarded_size}};
}

Task<Result<Json>> handle_end_quarantine(Node& node, ControlRequest /*request*/) {
  CO_TRY(co_await change_volume(node, [](Incarnation& incarnation) {
    return incarnation.get_membership().end_quarantine();
  }));
  co_return Json();
}

Task<Result<Json>> handle_grow(Node& node, ControlRequest /*request*/) {
  const GrowthResult result = CO_TRY(co_await node.grow_volume());
  co_return Json{{"previous_size", result.previous_size},
                 {"size", result.size},
                 {"device_size", result.device_size}};
}

Task<Result<Json>> handle_advance_acls(Node& node, ControlRequest request) {
  const bool is_final = CO_TRY(get_control_argument<bool>(request.message, "is_final"));
  CO_TRY(co_await node.advance_acls(is_final ? AclStage::kEnabled : AclStage::kEnabling));
  co_return Json();
}

}  // namespace

void add_cluster_commands(ControlCommandTable& commands, Node& node) {
  commands.emplace(kUpgradeStatusCommand, std::bind_front(handle_upgrade_status, std::ref(node)));
  commands.emplace(kFinalizeCommand, std::bind_front(handle_version_change, std::ref(node),
                                                     VersionDirection::kFinalize));
  commands.emplace(kRollbackCommand, std::bind_front(handle_version_change, std::ref(node),
                                                     VersionDirection::kRollback));
  commands.emplace(kEnableFormat2Command, handle_enable_format_2);
  commands.emplace(kForgetNodeCommand, std::bind_front(handle_forget_node, std::ref(node)));
  commands.emplace(kEvictNodeCommand, std::bind_front(handle_evict_node, std::ref(node)));
  commands.emplace(kEndQuarantineCommand, std::bind_front(handle_end_quarantine, std::ref(node)));
  commands.emplace(kRotateSecretCommand, std::bind_front(handle_rotate_secret, std::ref(node)));
  commands.emplace(kTrimCommand, std::bind_front(handle_trim, std::ref(node)));
  commands.emplace(kGrowCommand, std::bind_front(handle_grow, std::ref(node)));
  commands.emplace(kAdvanceAclsCommand, std::bind_front(handle_advance_acls, std::ref(node)));
}

}  // namespace rollfs
