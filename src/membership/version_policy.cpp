#include "membership/version_policy.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr size_t kMaxNamedNodeCount = 8;
constexpr const char* kOldestCompatibleRelease = "1.3.1";

std::set<ProtocolVersion> collect_versions(const View& view,
                                           std::span<const ProtocolVersion> local_versions) {
  std::set<ProtocolVersion> versions(local_versions.begin(), local_versions.end());
  for (const Member& member : view.members) {
    versions.insert(member.supported_versions.begin(), member.supported_versions.end());
  }
  versions.insert(view.active_version);
  return versions;
}

}  // namespace

std::optional<ProtocolVersion> find_finalize_target(
    const View& view, std::span<const ProtocolVersion> local_versions) {
  const ProtocolVersion newest = *collect_versions(view, local_versions).rbegin();
  return newest != view.active_version ? std::optional(newest) : std::nullopt;
}

std::optional<ProtocolVersion> find_rollback_target(
    const View& view, std::span<const ProtocolVersion> local_versions) {
  const std::set<ProtocolVersion> versions = collect_versions(view, local_versions);
  const auto active = versions.find(view.active_version);
  return active != versions.begin() ? std::optional(*std::prev(active)) : std::nullopt;
}

std::vector<BlockingNode> find_blocking_nodes(const View& view, ProtocolVersion target) {
  std::vector<BlockingNode> nodes;
  std::set<std::string_view> blocking_member_names;
  for (const Member& member : view.members) {
    if (!contains_version(member.supported_versions, target)) {
      nodes.push_back({member.node_name, true, member.supported_versions});
      blocking_member_names.insert(member.node_name);
    }
  }
  // A registration that differs from the member with its name is that of another, absent node.
  for (const RegisteredNode& node : view.registered_nodes) {
    if (!contains_version(node.supported_versions, target) &&
        !blocking_member_names.contains(node.name)) {
      nodes.push_back({node.name, false, node.supported_versions});
    }
  }
  return nodes;
}

Result<> check_cluster_support(const View& view, ProtocolVersion target) {
  const std::vector<BlockingNode> nodes = find_blocking_nodes(view, target);
  if (nodes.empty()) {
    return {};
  }
  const size_t named_count = std::min(nodes.size(), kMaxNamedNodeCount);
  std::string text;
  for (const BlockingNode& node : std::span(nodes).first(named_count)) {
    text += fmt::format("{}{} '{}' supports {}", text.empty() ? "" : "; ",
                        node.is_member ? "member" : "absent node", node.name,
                        format_versions(node.supported_versions));
  }
  if (named_count < nodes.size()) {
    text += fmt::format("; and {} more", nodes.size() - named_count);
  }
  return make_error(EPERM, "not every node supports protocol {}: {}", format_version(target), text);
}

Result<> check_release(std::string_view subject, const std::string& software_version) {
  if (::strverscmp(software_version.c_str(), kOldestCompatibleRelease) < 0) {
    return make_error(EPROTONOSUPPORT,
                      "{0} runs rollfs {1}, but rollfs {2} is compatible only with {3} and later; "
                      "change every node to {3} first",
                      subject, software_version, ROLLFS_VERSION, kOldestCompatibleRelease);
  }
  return {};
}

Result<> check_member_releases(const View& view) {
  for (const Member& member : view.members) {
    TRY(check_release(fmt::format("member '{}'", member.node_name), member.software_version));
  }
  return {};
}

}  // namespace rollfs
