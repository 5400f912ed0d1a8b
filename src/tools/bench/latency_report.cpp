#include "tools/bench/latency_report.h"

namespace rollfs {

std::string format_latency_header() {
  return fmt::format("{:<14}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "", "count", "per s", "p50 ms",
                     "p99 ms", "p99.9 ms", "max ms");
}

std::string format_latency_row(std::string_view name, const LatencySummary& latency,
                               Duration elapsed_time) {
  return fmt::format(
      "{:<14}{:>10}{:>10.1f}{:>10.3f}{:>10.3f}{:>10.3f}{:>10.3f}\n", name, latency.count,
      static_cast<double>(latency.count) / to_fractional_seconds(elapsed_time),
      to_fractional_milliseconds(latency.p50), to_fractional_milliseconds(latency.p99),
      to_fractional_milliseconds(latency.p999), to_fractional_milliseconds(latency.maximum));
}

BenchJson make_latency_json(const LatencySummary& latency) {
  return {{"count", latency.count},
          {"p50_ms", to_fractional_milliseconds(latency.p50)},
          {"p99_ms", to_fractional_milliseconds(latency.p99)},
          {"p999_ms", to_fractional_milliseconds(latency.p999)},
          {"max_ms", to_fractional_milliseconds(latency.maximum)}};
}

}  // namespace rollfs
