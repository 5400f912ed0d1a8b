// The protocol versions of this binary, and the version check of a join.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/node_id.h"
#include "base/result.h"

namespace rollfs {

// Returns the versions that this binary can speak, in ascending order.
std::vector<ProtocolVersion> get_supported_versions();

// Returns "MAJOR.MINOR".
std::string format_version(ProtocolVersion version);
// Returns a list such as "1.0, 1.1", or "none".
std::string format_versions(std::span<const ProtocolVersion> versions);
// Parses "MAJOR.MINOR".
Result<ProtocolVersion> parse_version(std::string_view text);

// Fails with EPROTONOSUPPORT, naming both sides, unless the `supported` versions of a joining node
// include the `active` version of the cluster.
Result<> check_version_support(ProtocolVersion active, std::span<const ProtocolVersion> supported);

}  // namespace rollfs
