// The "counters" of the status (docs/commands.md).
#pragma once

#include <nlohmann/json_fwd.hpp>

namespace rollfs {

// Returns the counts of this process and of the calling thread since their start, by name.
nlohmann::json encode_work_counters();

}  // namespace rollfs
