#include "tools/bench/call_errors.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <cstring>

#include "tools/bench/bench_run.h"

namespace rollfs {

void add_stalled_call(std::vector<StallInterval>& stalls, WallTime start_time, WallTime end_time,
                      std::string call) {
  for (; !stalls.empty() && stalls.back().end_time >= start_time; stalls.pop_back()) {
    start_time = std::min(start_time, stalls.back().start_time);
  }
  stalls.push_back({.start_time = start_time, .end_time = end_time, .call = std::move(call)});
}

void add_call_error(std::vector<CallErrorInterval>& errors, std::string_view call_name,
                    int error_code, WallTime time, std::optional<WallTime> previous_sync_time) {
  const char* const error_name = ::strerrorname_np(error_code);
  const std::string kind = error_name != nullptr ? fmt::format("{} {}", call_name, error_name)
                                                 : fmt::format("{} {}", call_name, error_code);
  const auto interval =
      std::ranges::find(errors.rbegin(), errors.rend(), kind, &CallErrorInterval::kind);
  if (interval != errors.rend() && time - interval->last_time < 1s) {
    interval->last_time = time;
    ++interval->count;
    interval->previous_sync_time = interval->previous_sync_time && previous_sync_time
                                       ? std::max(interval->previous_sync_time, previous_sync_time)
                                       : std::nullopt;
  } else {
    errors.push_back({.kind = kind,
                      .first_time = time,
                      .last_time = time,
                      .count = 1,
                      .previous_sync_time = previous_sync_time});
  }
}

std::string format_call_errors(std::string_view mount_name,
                               const std::vector<CallErrorInterval>& errors) {
  std::string text;
  for (const CallErrorInterval& interval : errors) {
    text += fmt::format("  {}: {} x {}, from {:%T} UTC for {:.1f} s\n", mount_name, interval.count,
                        interval.kind, fmt::gmtime(interval.first_time),
                        to_fractional_seconds(interval.last_time - interval.first_time));
  }
  return text;
}

}  // namespace rollfs
