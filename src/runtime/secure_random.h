// The production Random.
#pragma once

#include <array>

#include "runtime/random.h"

namespace rollfs {

// Serves small requests from a pool, without a system call. Do not share it across fork().
class SecureRandom final : public Random {
 public:
  SecureRandom();

  void fill_bytes(MutableByteSpan output) override;

 private:
  std::array<std::byte, 1024> pool_{};
  size_t available_size_ = 0;  // The unused bytes are at the start of the pool.
};

}  // namespace rollfs
