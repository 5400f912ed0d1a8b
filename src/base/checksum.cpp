#include "base/checksum.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <climits>

namespace rollfs {

uint32_t compute_checksum(ByteSpan bytes, uint32_t prefix_checksum) {
  // crc32_iscsi takes the size as an int, does not modify its input, and omits the initial and
  // final inversion.
  uint32_t remainder = ~prefix_checksum;
  while (!bytes.empty()) {
    const size_t size = std::min<size_t>(bytes.size(), INT_MAX);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    remainder = crc32_iscsi(data, static_cast<int>(size), remainder);
    bytes = bytes.subspan(size);
  }
  return ~remainder;
}

}  // namespace rollfs
