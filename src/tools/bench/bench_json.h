// What the JSON reports of the workloads share.
#pragma once

#include <nlohmann/json.hpp>

#include "tools/bench/bench_run.h"
#include "tools/bench/call_errors.h"

namespace rollfs {

using BenchJson = nlohmann::ordered_json;

// Returns one line. Bytes of paths that are not UTF-8 are replaced.
inline std::string dump_bench_json(const BenchJson& json) {
  return json.dump(-1, ' ', false, BenchJson::error_handler_t::replace) + '\n';
}

inline BenchJson make_errors_json(const std::vector<CallErrorInterval>& errors) {
  BenchJson json = BenchJson::array();
  for (const CallErrorInterval& interval : errors) {
    json.push_back({{"kind", interval.kind},
                    {"count", interval.count},
                    {"first_unix_time", to_unix_time(interval.first_time)},
                    {"last_unix_time", to_unix_time(interval.last_time)}});
    if (interval.previous_sync_time) {
      json.back()["previous_sync_unix_time"] = to_unix_time(*interval.previous_sync_time);
    }
  }
  return json;
}

inline BenchJson make_stalls_json(const std::vector<StallInterval>& stalls) {
  BenchJson json = BenchJson::array();
  for (const StallInterval& stall : stalls) {
    json.push_back({{"start_unix_time", to_unix_time(stall.start_time)},
                    {"end_unix_time", to_unix_time(stall.end_time)},
                    {"call", stall.call}});
  }
  return json;
}

}  // namespace rollfs
