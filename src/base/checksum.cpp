#include "base/checksum.h"

#include <isa-l/crc.h>

namespace rollfs {

uint32_t compute_checksum(ByteSpan bytes, uint32_t prefix_checksum) {
  // crc32_iscsi does not modify its input, and omits the initial and final inversion.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~prefix_checksum);
}

}  // namespace rollfs
