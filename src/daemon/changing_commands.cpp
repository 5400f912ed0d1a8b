#include "daemon/changing_commands.h"

#include "node/control/cluster_commands.h"
#include "node/control/control_protocol.h"
#include "node/control/quota_commands.h"
#include "node/control/scrub_commands.h"
#include "node/control/snapshot_commands.h"

namespace rollfs {

bool is_changing_command(const nlohmann::json& message) {
  const auto name = get_control_argument<std::string>(message, "command").value_or("");
  const auto has_flag = [&](const char* key) {
    return get_control_argument<bool>(message, key).value_or(false);
  };
  if (name == kQuotaCheckCommand || name == kScrubStartCommand) {
    return has_flag("repairs") || has_flag("adds_checksums");
  }
  constexpr std::array kNames = {
      kSnapshotCreateCommand, kSnapshotDestroyCommand, kSnapshotScheduleCommand,
      kQuotaSetCommand,       kQuotaDeleteCommand,     kGrowCommand,
      kAdvanceAclsCommand,    kEnableFormat2Command,   kRotateSecretCommand};
  return std::ranges::count(kNames, name) > 0;
}

}  // namespace rollfs
