// The capacity of one port of the disk stand-in.
#pragma once

#include <cstdint>

namespace rollfs {

// Per second, for reads and writes together. 0 is unlimited.
struct PortLimits {
  uint64_t byte_count = 0;
  uint64_t command_count = 0;

  [[nodiscard]] bool is_unlimited() const { return byte_count == 0 && command_count == 0; }
};

}  // namespace rollfs
