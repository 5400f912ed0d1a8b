// The lock that stands for all locks of LockManagerOptions::sparse_type in one shard.
#pragma once

#include "dlm/lock_table.h"

namespace rollfs {

inline constexpr uint8_t kWildcardLockType = 127;

// Nobody requests it. A mirror and its proxy reports list it in EX in place of the sparse locks,
// and a master grants none of those while it has a holder. Its number is the lowest nonzero one in
// the shard.
inline LockName get_wildcard_name(ShardIndex shard_index) {
  static const std::array<uint32_t, kShardCount> lowest_numbers = [] {
    std::array<uint32_t, kShardCount> numbers{};
    for (uint32_t number = 1, missing_count = kShardCount; missing_count > 0; ++number) {
      if (uint32_t& lowest = numbers[get_shard_index({kWildcardLockType, number})]; lowest == 0) {
        lowest = number;
        --missing_count;
      }
    }
    return numbers;
  }();
  return {kWildcardLockType, lowest_numbers[shard_index]};
}

}  // namespace rollfs
