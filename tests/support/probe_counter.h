// Probe counts in tests.
#pragma once

#include <fmt/format.h>

#include "base/probe.h"

namespace rollfs {

class ProbeCounter {
 public:
  // Returns how often the branch `name` ran since the construction of this object.
  [[nodiscard]] uint64_t get_count(std::string_view name) const {
    return find_count(get_probe_counts(), name) - find_count(initial_counts_, name);
  }

 private:
  using Counts = std::map<std::string, uint64_t, std::less<>>;

  static uint64_t find_count(const Counts& counts, std::string_view name) {
    const auto found = counts.find(name);
    return found == counts.end() ? 0 : found->second;
  }

  Counts initial_counts_ = get_probe_counts();
};

inline void print_probe_counts() {
  for (const auto& [name, count] : get_probe_counts()) {
    fmt::print("probe {}: {}\n", name, count);
  }
}

}  // namespace rollfs
