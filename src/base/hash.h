// An integer hash function whose values are the same on every node and in every release.
#pragma once

#include <cstdint>

namespace rollfs {

// The finalizer of SplitMix64.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace rollfs
