// What an operator or a member asks the coordinator to change in the view. Each is idempotent.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/node_id.h"

namespace rollfs {

// Makes `target` the active protocol version: a finalize or a rollback.
struct VersionChangeRequest {
  ProtocolVersion target;

  bool operator==(const VersionChangeRequest&) const = default;
};

// Removes the registration of an absent node.
struct ForgetRequest {
  std::string node_name;  // At most kMaxViewFieldLength bytes.

  bool operator==(const ForgetRequest&) const = default;
};

struct EvictionRequest {
  NodeId id;

  bool operator==(const EvictionRequest&) const = default;
};

// Member `id` now runs another binary, after a live handover, or can list its failure domain.
struct SoftwareDeclaration {
  NodeId id;
  std::string software_version;
  std::vector<ProtocolVersion> supported_versions;
  std::string failure_domain;  // Empty without kFailureDomainFeature.

  bool operator==(const SoftwareDeclaration&) const = default;
};

// The index of an alternative is its code in a message.
using ClusterRequest =
    std::variant<VersionChangeRequest, ForgetRequest, EvictionRequest, SoftwareDeclaration>;

}  // namespace rollfs
