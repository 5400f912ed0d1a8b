// The control commands of the quotas. They return the objects that docs/quotas.md describes.
#pragma once

#include "node/control/control_server.h"
#include "node/node.h"

namespace rollfs {

// These take "type", one of kQuotaTypeNames, and "id": for a directory, its inode number. The first
// also takes "block_count", "inode_count" or both.
inline constexpr std::string_view kQuotaSetCommand = "quota_set";
inline constexpr std::string_view kQuotaGetCommand = "quota_get";
inline constexpr std::string_view kQuotaDeleteCommand = "quota_delete";
inline constexpr std::string_view kQuotaListCommand = "quota_list";  // Takes "includes_unlimited".
inline constexpr std::string_view kQuotaCheckCommand = "quota_check";  // Takes "repairs".

// Returns an object with "space" and "quotas". Omits what it cannot read within 1 s.
inline constexpr std::string_view kSpaceSummaryCommand = "space_summary";

// `node` must outlive `commands`.
void add_quota_commands(ControlCommandTable& commands, Node& node);

}  // namespace rollfs
