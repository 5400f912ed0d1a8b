// The seeds of a randomized test.
#pragma once

#include <cstdlib>
#include <ranges>

#include "base/parse.h"

namespace rollfs {

// The default seeds, unless ROLLFS_SIMULATION_SEEDS is FIRST-LAST or one seed.
class SeedSelection {
 public:
  // Throws if the variable is invalid, which fails the test.
  SeedSelection(uint64_t default_first_seed, uint64_t default_last_seed)
      : first_seed_(default_first_seed), last_seed_(default_last_seed) {
    if (const char* variable = std::getenv("ROLLFS_SIMULATION_SEEDS")) {
      const std::string_view text = variable;
      const auto first_seed = parse_integer<uint64_t>(text.substr(0, text.find('-')));
      const auto last_seed = parse_integer<uint64_t>(text.substr(text.find('-') + 1));
      if (!first_seed || !last_seed || *first_seed > *last_seed) {
        throw std::invalid_argument(fmt::format("invalid ROLLFS_SIMULATION_SEEDS '{}'", text));
      }
      first_seed_ = *first_seed;
      last_seed_ = *last_seed;
      is_default_ = false;
    }
  }

  [[nodiscard]] auto get_seeds() const { return std::views::iota(first_seed_, last_seed_ + 1); }
  // Only the default seeds must reach every probe.
  [[nodiscard]] bool is_default() const { return is_default_; }

 private:
  uint64_t first_seed_;
  uint64_t last_seed_;
  bool is_default_ = true;
};

}  // namespace rollfs
