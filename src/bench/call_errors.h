// The failed calls on one mount, merged into intervals.
#pragma once

#include <string>
#include <vector>

#include "base/units.h"

namespace rollfs {

// Failures of one kind on one mount, each less than a second after the previous one.
struct CallErrorInterval {
  std::string kind;  // The call and the errno name, such as "open ENOTCONN".
  WallTime first_time;
  WallTime last_time;
  uint64_t count = 0;
};

// Adds one failure to `errors`. `time` does not decrease from call to call.
void add_call_error(std::vector<CallErrorInterval>& errors, std::string_view call_name,
                    int error_code, WallTime time);

// Returns one line per interval.
std::string format_call_errors(std::string_view mount_name,
                               const std::vector<CallErrorInterval>& errors);

}  // namespace rollfs
