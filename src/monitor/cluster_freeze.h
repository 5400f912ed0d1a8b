// `rollfs freeze` and `thaw`. daemon/freezer.h is the part of each member.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/units.h"

namespace rollfs {

// Returns the number of members once each has made its changes durable and delays new ones, until
// `timeout` after the start of the call. Thaws them after a failure.
Result<size_t> freeze_cluster(const std::filesystem::path& mountpoint, Duration timeout);

// Thaws every member that answers. Fails unless all members were still frozen, and no freeze has
// been interrupted since the previous thaw.
Result<> thaw_cluster(const std::filesystem::path& mountpoint);

}  // namespace rollfs
