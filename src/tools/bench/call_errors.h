// The failed and the stalled calls on one mount, merged into intervals.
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
  // A sync reports any loss since the node's previous sync of that file. So does a load or a store,
  // but none from before its mapping. The latest of those times; empty if any other call failed.
  std::optional<WallTime> previous_sync_time;
};

// The longest call that P5 allows.
inline constexpr Duration kStallLimit = 30s;

// Overlapping calls on one mount, each of which took longer than kStallLimit.
struct StallInterval {
  WallTime start_time;
  WallTime end_time;
  std::string call;  // Describes the one that ended last.
};

// Adds to `stalls` a call that took longer than kStallLimit. `end_time` does not decrease from
// call to call.
void add_stalled_call(std::vector<StallInterval>& stalls, WallTime start_time, WallTime end_time,
                      std::string call);

// Adds one failure to `errors`. `time` does not decrease from call to call.
void add_call_error(std::vector<CallErrorInterval>& errors, std::string_view call_name,
                    int error_code, WallTime time, std::optional<WallTime> previous_sync_time = {});

// Returns one line per interval.
std::string format_call_errors(std::string_view mount_name,
                               const std::vector<CallErrorInterval>& errors);

}  // namespace rollfs
