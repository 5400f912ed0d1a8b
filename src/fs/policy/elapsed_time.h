// The age of a stored timestamp.
#pragma once

#include <algorithm>

#include "base/units.h"
#include "format/file_types.h"

namespace rollfs {

// Returns `now` minus `time`, limited to between 0 and about a year.
inline Duration get_elapsed_time(Timestamp time, Timestamp now) {
  constexpr int64_t kMaxSeconds = std::chrono::years(1) / 1s;
  time = std::clamp(time, Timestamp{now.seconds - kMaxSeconds}, now);
  return std::chrono::seconds(now.seconds - time.seconds) + Duration(now.nanoseconds) -
         Duration(time.nanoseconds);
}

}  // namespace rollfs
