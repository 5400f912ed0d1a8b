// The reference model of the locks on one file: one mode per owner and byte.
#pragma once

#include <algorithm>
#include <array>

#include "file_locks/range_table.h"

namespace rollfs {

// The locks of one owner. The last element stands for all further bytes.
class OwnerModel {
 public:
  static constexpr size_t kSize = 12;

  void apply_lock(const FileLock& lock) {
    std::fill(modes_.begin() + lock.range.first, modes_.begin() + get_end(lock), lock.mode);
  }

  [[nodiscard]] bool has_conflict(const FileLock& request) const {
    return std::any_of(modes_.begin() + request.range.first, modes_.begin() + get_end(request),
                       [&](FileLockMode mode) {
                         return mode != FileLockMode::kUnlocked &&
                                std::max(mode, request.mode) == FileLockMode::kExclusive;
                       });
  }

  // Returns the maximal ranges, in order.
  [[nodiscard]] std::vector<FileLock> list_locks(uint64_t owner) const {
    std::vector<FileLock> locks;
    for (size_t index = 0; index < kSize; ++index) {
      if (modes_[index] != FileLockMode::kUnlocked) {
        if (index == 0 || modes_[index - 1] != modes_[index]) {
          locks.push_back({{.first = index}, modes_[index], owner});
        }
        locks.back().range.last = to_last_offset(index);
      }
    }
    return locks;
  }

  static uint64_t to_last_offset(size_t index) {
    return index == kSize - 1 ? kMaxLockOffset : index;
  }

 private:
  static size_t get_end(const FileLock& lock) { return std::min(lock.range.last + 1, kSize); }

  std::array<FileLockMode, kSize> modes_{};
};

}  // namespace rollfs
