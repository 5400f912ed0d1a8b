// Which protocol version a cluster can change to, and which nodes prevent it. Pure functions.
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

}  // namespace rollfs
