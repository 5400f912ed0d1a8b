// The reproducible Random of simulations.
#pragma once

#include <algorithm>
#include <random>

#include "base/units.h"
#include "runtime/random.h"

namespace rollfs {

class SeededRandom final : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}

  void fill_bytes(MutableByteSpan output) override {
    while (!output.empty()) {
      const Le64 word = engine_();
      const size_t size = std::min(output.size(), sizeof(word));
      std::memcpy(output.data(), word.data(), size);
      output = output.subspan(size);
    }
  }

  // Returns a duration in [0, limit).
  Duration generate_duration(Duration limit) { return Duration(engine_() % limit.count()); }

 private:
  std::mt19937_64 engine_;  // The standard fixes its sequence.
};

}  // namespace rollfs
