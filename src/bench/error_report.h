// The text and JSON forms of the failed calls on a mount.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/bench_mount.h"

namespace rollfs {

using BenchJson = nlohmann::ordered_json;

// Returns one line. Bytes of paths that are not UTF-8 are replaced.
std::string dump_bench_json(const BenchJson& json);

BenchJson make_errors_json(const std::vector<CallErrorInterval>& errors);
// Returns one line per interval.
std::string format_errors_text(std::string_view mountpoint,
                               const std::vector<CallErrorInterval>& errors);

}  // namespace rollfs
