// The allocation bitmap of one kind of unit in one group.
#pragma once

#include "format/group.h"
#include "fsck/volume_reader.h"

namespace rollfs {

class Bitmap {
 public:
  static Task<Result<Bitmap>> read(const VolumeReader& reader, const Superblock& superblock,
                                   GroupIndex group, UnitKind kind, uint32_t sector_count);

  [[nodiscard]] ByteSpan get_bytes() const { return bytes_; }
  // Returns the number of stored bits. All later ones are clear.
  [[nodiscard]] uint64_t get_size() const { return bytes_.size() * 8; }
  [[nodiscard]] bool is_set(uint64_t index) const {
    return index < get_size() && test_bit(bytes_, index);
  }
  // Counts in [begin, end).
  [[nodiscard]] uint64_t count_set_bits(uint64_t begin, uint64_t end) const;
  // Returns `end` if no bit in [begin, end) has `value`.
  [[nodiscard]] uint64_t find_bit(uint64_t begin, uint64_t end, bool value) const;

 private:
  Bytes bytes_;
};

}  // namespace rollfs
