// `rollfs freeze` and `thaw`. daemon/freezer.h is the part of each member.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/units.h"

namespace rollfs {

// Returns the number of members once each has made its changes durable and delays new ones, until
// `timeout` after the start of the call. Thaws them after a failure.
Result<size_t> freeze_cluster(const std::filesystem::path& mountpoint, const std::string& job,
                              Duration timeout);

// Thaws every member that answers. Fails unless all members were still frozen, and no freeze has
// been interrupted since the previous thaw. If another job has frozen the volume since the freeze
// of `job`, fails with ESTALE and thaws nothing.
Result<> thaw_cluster(const std::filesystem::path& mountpoint, const std::string& job);

}  // namespace rollfs
