// The injected source of randomness.
#pragma once

#include "base/bytes.h"

namespace rollfs {

class Random {
 public:
  virtual ~Random() = default;

  // Cryptographically secure in production, and seeded in the simulator.
  virtual void fill_bytes(MutableByteSpan output) = 0;

  uint64_t generate_integer() {
    Le64 value = 0;
    fill_bytes(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }

  // Returns a value in [0, limit).
  uint64_t generate_below(uint64_t limit) { return generate_integer() % limit; }
};

}  // namespace rollfs
