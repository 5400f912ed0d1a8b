// The three-way merge by which stores to a shared mapping reach the file.
#pragma once

#include "base/bytes.h"

namespace rollfs {

// Copies into `current` each byte of `modified` that differs from `original`, unless `current`
// differs from `original` there too: that change came after the page was invalidated, so it is the
// later one. `current` may be shorter than the others. Returns true if it was changed.
inline bool merge_changes(ByteSpan original, ByteSpan modified, MutableByteSpan current) {
  bool is_changed = false;
  for (size_t index = 0; index < current.size(); ++index) {
    if (current[index] == original[index] && modified[index] != original[index]) {
      current[index] = modified[index];
      is_changed = true;
    }
  }
  return is_changed;
}

}  // namespace rollfs
