// The position of one server in a disk stand-in with several ports.
#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"

namespace rollfs {

inline constexpr uint32_t kMaxPortCount = 128;
inline constexpr uint64_t kPortChunkSize = 4 * kMiB;

// Part of the wire format and of the image.
struct PortRole {
  Le32 index = 0;
  Le32 count = 1;

  bool operator==(const PortRole&) const = default;

  // The authority executes the reservation commands. The other ports enforce copies of its table.
  [[nodiscard]] bool is_authority() const { return index == 0; }

  [[nodiscard]] Result<> validate() const {
    if (index >= count || count > kMaxPortCount) {
      return make_error(EINVAL,
                        "port index {} must be below the port count {}, which is at most {}",
                        index.value(), count.value(), kMaxPortCount);
    }
    return {};
  }
};
static_assert(sizeof(PortRole) == 8);

// Returns the port that stores the chunk at `offset`. The multiples of the golden ratio spread
// regions of any stride evenly, as the logs of the slots are. Port 0 has the first chunk.
constexpr size_t find_port_index(uint64_t offset, size_t port_count) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  return ((offset / kPortChunkSize * kGoldenRatio) >> 32) * port_count >> 32;
}

}  // namespace rollfs
