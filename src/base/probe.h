// Counters that prove that a rare branch ran.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace rollfs {
namespace detail {
inline std::atomic<bool> are_probes_enabled = true;
void increment_probe_count(std::string_view name);
}  // namespace detail

// Counts one execution of the branch `name`, such as "wal.torn_record".
inline void count_probe(std::string_view name) {
  if (detail::are_probes_enabled.load(std::memory_order_relaxed)) {
    detail::increment_probe_count(name);
  }
}

// For a process that never reads the counts.
inline void disable_probes() { detail::are_probes_enabled = false; }

// Returns the counts of the calling thread by name.
const std::map<std::string, uint64_t, std::less<>>& get_probe_counts();

}  // namespace rollfs
