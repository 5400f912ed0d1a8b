// Names, modes and values of distributed locks.
#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/check.h"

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
class LockValue {
 public:
  // The size of every value under protocol 1.2, and the minimum since.
  static constexpr size_t kShortSize = 64;
  static constexpr size_t kMaxSize = 512;

  LockValue() = default;
  // Pads `bytes` with zeros to kShortSize.
  explicit LockValue(ByteSpan bytes) {
    CHECK(bytes.size() <= kMaxSize);
    if (std::ranges::any_of(bytes, [](std::byte byte) { return byte != std::byte{0}; })) {
      bytes_.resize(std::max(bytes.size(), kShortSize));
      std::ranges::copy(bytes, bytes_.begin());
    }
  }
  LockValue(std::initializer_list<std::byte> bytes) : LockValue(ByteSpan(bytes)) {}

  [[nodiscard]] size_t size() const { return std::max(bytes_.size(), kShortSize); }
  [[nodiscard]] const std::byte* begin() const {
    return bytes_.empty() ? kZeros.data() : bytes_.data();
  }
  [[nodiscard]] const std::byte* end() const { return begin() + size(); }

  bool operator==(const LockValue&) const = default;

 private:
  static constexpr std::array<std::byte, kShortSize> kZeros{};

  Bytes bytes_;  // Empty for zeros, which most locks have.
};

// The first byte of an encoded value. The bytes of a long one follow its size.
enum class LockValueForm : uint8_t { kZeros, kShort, kLong };

inline LockValueForm get_form(const LockValue& value) {
  if (value.size() > LockValue::kShortSize) {
    return LockValueForm::kLong;
  }
  return value == LockValue{} ? LockValueForm::kZeros : LockValueForm::kShort;
}

}  // namespace rollfs
