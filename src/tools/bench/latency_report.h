// The text and JSON forms of a LatencySummary.
#pragma once

#include "tools/bench/bench_json.h"
#include "tools/bench/latency_histogram.h"

namespace rollfs {

// The first line of a table of format_latency_row().
std::string format_latency_header();
std::string format_latency_row(std::string_view name, const LatencySummary& latency,
                               Duration elapsed_time);

BenchJson make_latency_json(const LatencySummary& latency);

}  // namespace rollfs
