// Copies bytes with memmove().
#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace rollfs {

// Returns the end of the output. In libstdc++ 12, std::ranges::copy() moves constant input one byte
// at a time. See journal/cpu-time-1.3.md.
template <std::contiguous_iterator Output>
Output copy_bytes(ByteSpan input, Output output) {
  return std::copy(input.begin(), input.end(), output);
}

}  // namespace rollfs
