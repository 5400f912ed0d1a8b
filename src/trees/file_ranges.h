// Finds and transfers the data of sparse files.
#pragma once

#include "base/bytes.h"
#include "base/result.h"

namespace rollfs {

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  [[nodiscard]] uint64_t get_size() const { return end - begin; }
};

// Returns the first part of `range` that is no hole, or the empty range at its end. Whatever the
// filesystem cannot classify counts as data.
ByteRange find_data(int file, ByteRange range);

// Returns fewer bytes than `range` has only at the end of the file, or before an unreadable byte.
Result<Bytes> read_range(int file, ByteRange range);
Result<> write_range(int file, uint64_t offset, ByteSpan data);
// Copies the beginning of `range` to the same offset, and returns its size, which is never 0.
Result<uint64_t> copy_range(int source, int target, ByteRange range);

}  // namespace rollfs
