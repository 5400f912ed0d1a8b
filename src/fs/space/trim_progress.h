// The result of one step of `rollfs trim`.
#pragma once

#include <cstdint>

namespace rollfs {

// A position counts the data blocks of all groups, from 0.
struct TrimProgress {
  uint64_t position = 0;
  uint64_t end_position = 0;
  uint64_t discarded_size = 0;  // In bytes, by this step.
};

}  // namespace rollfs
