// The control commands that show and change the protocol version, the nodes and the size of a
// volume.
#pragma once

#include "node/control/control_server.h"
#include "node/node.h"

namespace rollfs {

// Returns the object that docs/upgrades.md describes.
inline constexpr std::string_view kUpgradeStatusCommand = "upgrade_status";
// Both take an optional "target" version, and return "previous_version" and "active_version".
inline constexpr std::string_view kFinalizeCommand = "upgrade_finalize";
inline constexpr std::string_view kRollbackCommand = "upgrade_rollback";
// Makes a daemon of release 1.3.1 start the conversion. A volume that this one serves needs none.
inline constexpr std::string_view kEnableFormat2Command = "enable_format_2";
// Takes "node", the name of a registered node.
inline constexpr std::string_view kForgetNodeCommand = "forget_node";
// Takes "node", the name or the node_id of a member, and returns its "name" and "node_id".
inline constexpr std::string_view kEvictNodeCommand = "evict_node";
inline constexpr std::string_view kEndQuarantineCommand = "end_quarantine";

// For a client of the last six. The daemon ends a request sooner, unless it hangs.
inline constexpr Duration kClusterCommandTimeout = 120s;

// Returns the fields of GrowthResult. Takes as long as the disk does.
inline constexpr std::string_view kGrowCommand = "grow";

// Takes "is_final", which selects AclStage::kEnabled instead of kEnabling.
inline constexpr std::string_view kAdvanceAclsCommand = "advance_acls";

// Returns once no member accepts the old secret.
inline constexpr std::string_view kRotateSecretCommand = "rotate_secret";

// Takes "position", and returns the fields of TrimProgress.
inline constexpr std::string_view kTrimCommand = "trim";

// `node` must outlive `commands`.
void add_cluster_commands(ControlCommandTable& commands, Node& node);

}  // namespace rollfs
