// The outcome of growing a volume.
#pragma once

#include <cstdint>

namespace rollfs {

// In bytes, up to the end of the last usable allocation group. Equal if there was nothing to add.
struct GrowthResult {
  uint64_t previous_size = 0;
  uint64_t size = 0;
  uint64_t device_size = 0;
};

}  // namespace rollfs
