// Names, modes and values of distributed locks.
#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>

namespace rollfs {

enum class LockMode : uint8_t {
  kNull,
  kConcurrentRead,
  kConcurrentWrite,
  kProtectedRead,
  kProtectedWrite,
  kExclusive,
};

// The lock manager gives neither field a meaning, except that `type` selects the LockHooks.
struct LockName {
  uint8_t type = 0;
  uint64_t number = 0;

  auto operator<=>(const LockName&) const = default;
};

// The lock value block (LVB): a hint that travels with a lock. It is all zeros if it was never
// set, was lost with its writer or its master, or was set under another protocol version. It is
// never older than the last one written.
using LockValue = std::array<std::byte, 64>;

}  // namespace rollfs
