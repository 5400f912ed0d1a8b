// Upgrades each member in turn to the binary that is installed on its machine.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/result.h"

namespace rollfs {

// `outcome` has node_id, name, binary, previous_software_version, software_version and
// was_upgraded, which is false for a member that already ran its installed binary.
using UpgradeProgressHandler =
    std::function<void(const nlohmann::json& outcome, size_t member_count)>;

// Changes nothing unless every member can be asked, and stops at the first failure. A repetition
// skips the members that are done. The order is by name, with the node of `mountpoint` last.
Result<> upgrade_cluster(const std::filesystem::path& mountpoint,
                         const UpgradeProgressHandler& report_progress);

}  // namespace rollfs
