#include "bench/error_report.h"

#include <fmt/chrono.h>

namespace rollfs {

std::string dump_bench_json(const BenchJson& json) {
  return json.dump(-1, ' ', false, BenchJson::error_handler_t::replace) + '\n';
}

BenchJson make_errors_json(const std::vector<CallErrorInterval>& errors) {
  BenchJson json = BenchJson::array();
  for (const CallErrorInterval& interval : errors) {
    json.push_back(
        {{"kind", interval.kind},
         {"count", interval.count},
         {"first_unix_time", to_fractional_seconds(interval.first_time.time_since_epoch())},
         {"last_unix_time", to_fractional_seconds(interval.last_time.time_since_epoch())}});
  }
  return json;
}

std::string format_errors_text(std::string_view mountpoint,
                               const std::vector<CallErrorInterval>& errors) {
  std::string text;
  for (const CallErrorInterval& interval : errors) {
    text += fmt::format("  {}: {} x {}, from {:%T} UTC for {:.1f} s\n", mountpoint, interval.count,
                        interval.kind, fmt::gmtime(interval.first_time),
                        to_fractional_seconds(interval.last_time - interval.first_time));
  }
  return text;
}

}  // namespace rollfs
