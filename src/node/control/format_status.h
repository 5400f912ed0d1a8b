// The part of a status that describes the disk format.
#pragma once

#include <nlohmann/json.hpp>

#include "node/node_status.h"

namespace rollfs {

// Returns "disk_format", "conversion_percent" and "missing_protections".
nlohmann::json encode_format_status(const NodeStatus& status);

}  // namespace rollfs
