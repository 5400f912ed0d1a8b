// Tells the control commands that change the volume from those that only read it.
#pragma once

#include <nlohmann/json.hpp>

namespace rollfs {

// Membership, trim and the freeze itself change nothing that a copy of the disk shows.
bool is_changing_command(const nlohmann::json& message);

}  // namespace rollfs
