// The text and JSON forms of the result of the farm workload.
#pragma once

#include "tools/bench/farm.h"

namespace rollfs {

std::string format_farm_text(const FarmOptions& options, const FarmReport& report);
std::string format_farm_json(const FarmOptions& options, const FarmReport& report);

}  // namespace rollfs
