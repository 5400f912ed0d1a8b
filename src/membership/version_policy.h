// Which releases can run beside this one, which protocol version a cluster can change to, and which
// nodes prevent it. Pure functions.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/view.h"

namespace rollfs {

// A member or an absent registered node that does not support a version.
struct BlockingNode {
  std::string name;
  bool is_member = false;
  std::vector<ProtocolVersion> supported_versions;

  bool operator==(const BlockingNode&) const = default;
};

// These two choose among `local_versions` and the versions of the members. They return the newest
// version above the active one, and the newest below it.
std::optional<ProtocolVersion> find_finalize_target(
    const View& view, std::span<const ProtocolVersion> local_versions);
std::optional<ProtocolVersion> find_rollback_target(
    const View& view, std::span<const ProtocolVersion> local_versions);

// Returns the members by slot, then the absent nodes by name.
std::vector<BlockingNode> find_blocking_nodes(const View& view, ProtocolVersion target);
// Fails with EPERM, naming the blocking nodes, if there are any.
Result<> check_cluster_support(const View& view, ProtocolVersion target);

// Fails with EPROTONOSUPPORT, naming the missing upgrade, if the release `software_version`
// precedes the start of the upgrade path. The message begins with `subject`, which runs that
// release.
Result<> check_release(std::string_view subject, const std::string& software_version);
// The same for each member of `view`.
Result<> check_member_releases(const View& view);

}  // namespace rollfs
