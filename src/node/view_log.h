// Log messages about changes of the view, so that the log of any member explains a stall.
#pragma once

#include "format/view.h"

namespace rollfs {

// Returns one message for each eviction, finished recovery and change of the coordinator.
std::vector<std::string> describe_view_changes(const View& previous, const View& next);

}  // namespace rollfs
