// The condition for a write of which the caller does not know whether it is an append.
#pragma once

#include <cerrno>
#include <cstdint>

namespace rollfs {

// At the end of the file, an append and a write to an offset have the same effect.
enum class EndCheck : uint8_t {
  kNone,
  kBlocking,     // Fails with kErrorNotAtEnd unless the offset is the size, under the inode lock.
  kNonBlocking,  // Also fails with it if this node would have to request that lock.
};

inline constexpr int kErrorNotAtEnd = ESPIPE;

}  // namespace rollfs
