// The compatibility and the partial order of lock modes.
#pragma once

#include <array>
#include <string_view>

#include "dlm/lock_types.h"

namespace rollfs {

inline constexpr size_t kLockModeCount = 6;
inline constexpr std::array<std::string_view, kLockModeCount> kLockModeNames = {"NL", "CR", "CW",
                                                                                "PR", "PW", "EX"};

constexpr std::string_view get_mode_name(LockMode mode) {
  return kLockModeNames[static_cast<size_t>(mode)];
}

// The modes form a lattice: NL < CR < {CW, PR} < PW < EX, in which only CW and PR are unordered.
constexpr bool are_unordered(LockMode first, LockMode second) {
  return (first == LockMode::kConcurrentWrite && second == LockMode::kProtectedRead) ||
         (first == LockMode::kProtectedRead && second == LockMode::kConcurrentWrite);
}

// True if `mode` permits everything that `other` permits.
constexpr bool is_covering(LockMode mode, LockMode other) {
  return mode >= other && !are_unordered(mode, other);
}

// Returns the weakest mode that covers both. A mode is compatible with the result exactly if it is
// compatible with both, so one mode can represent a set of holders or waiters.
constexpr LockMode join_modes(LockMode first, LockMode second) {
  if (are_unordered(first, second)) {
    return LockMode::kProtectedWrite;
  }
  return first > second ? first : second;
}

// Returns the strongest mode that both cover.
constexpr LockMode meet_modes(LockMode first, LockMode second) {
  if (are_unordered(first, second)) {
    return LockMode::kConcurrentRead;
  }
  return first < second ? first : second;
}

constexpr LockMode get_strongest_compatible_mode(LockMode mode) {
  constexpr std::array<LockMode, kLockModeCount> kModes = {
      LockMode::kExclusive,     LockMode::kProtectedWrite, LockMode::kConcurrentWrite,
      LockMode::kProtectedRead, LockMode::kConcurrentRead, LockMode::kNull};
  return kModes[static_cast<size_t>(mode)];
}

constexpr bool are_compatible(LockMode first, LockMode second) {
  return is_covering(get_strongest_compatible_mode(first), second);
}

// True for the modes whose holder may change the lock value. At most one node holds such a mode.
constexpr bool can_write_value(LockMode mode) { return mode >= LockMode::kProtectedWrite; }

// The modes that other nodes await and that conflict with one holder. kNull means no conflict.
struct LockConflicts {
  LockMode fair_mode = LockMode::kNull;
  LockMode yielding_mode = LockMode::kNull;

  // Master and holder both call this when the held mode drops, so they agree without a message.
  constexpr void remove_compatible(LockMode held_mode) {
    for (LockMode* mode : {&fair_mode, &yielding_mode}) {
      if (are_compatible(*mode, held_mode)) {
        *mode = LockMode::kNull;
      }
    }
  }

  bool operator==(const LockConflicts&) const = default;
};

}  // namespace rollfs
