// The locks that the processes of one node hold on one file.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/saved_state.h"

namespace rollfs {

inline constexpr uint64_t kMaxLockOffset = INT64_MAX;
// Per table. Keeps a table within one message.
inline constexpr size_t kMaxLockRangeCount = 16'384;

// Both ends are inclusive, and `first` <= `last` <= kMaxLockOffset.
struct LockRange {
  uint64_t first = 0;
  uint64_t last = kMaxLockOffset;

  bool operator==(const LockRange&) const = default;
  [[nodiscard]] bool is_valid() const { return first <= last && last <= kMaxLockOffset; }
  [[nodiscard]] bool overlaps(LockRange other) const {
    return first <= other.last && other.first <= last;
  }
  // Returns the smallest range that contains both.
  [[nodiscard]] LockRange extend_to(LockRange other) const;
};

// The values are part of the wire protocol.
enum class FileLockMode : uint8_t { kUnlocked = 0, kShared = 1, kExclusive = 2 };

struct FileLock {
  LockRange range;
  FileLockMode mode = FileLockMode::kUnlocked;
  // These two have a meaning on one node only, and are 0 in the locks of other nodes.
  uint64_t owner = 0;
  uint32_t process_id = 0;

  bool operator==(const FileLock&) const = default;
};

template <>
inline constexpr FileLockMode kLastEnumerator<FileLockMode> = FileLockMode::kExclusive;
template <>
inline constexpr auto kStateFields<LockRange> = std::tuple(&LockRange::first, &LockRange::last);
template <>
inline constexpr auto kStateFields<FileLock> =
    std::tuple(&FileLock::range, &FileLock::mode, &FileLock::owner, &FileLock::process_id);

// Ignores the owners.
bool are_conflicting(const FileLock& held, const FileLock& request);
// Returns the first of `locks` whose range and mode conflict with `request`, whatever its owner.
std::optional<FileLock> find_conflicting_lock(std::span<const FileLock> locks,
                                              const FileLock& request);

// The ranges of one owner are disjoint, and adjacent ones differ in their mode.
class RangeTable {
 public:
  // Returns a lock of another owner that conflicts with `request`.
  [[nodiscard]] std::optional<FileLock> find_conflict(const FileLock& request) const;

  // Replaces what the owner of `lock` holds in its range, without a check for conflicts. Returns
  // true if that lowers the mode of any byte. Fails with ENOLCK above kMaxLockRangeCount.
  Result<bool> apply_lock(const FileLock& lock);

  [[nodiscard]] const std::vector<FileLock>& get_locks() const { return locks_; }
  [[nodiscard]] bool is_empty() const { return locks_.empty(); }

  static constexpr auto get_state_fields() { return std::tuple(&RangeTable::locks_); }

 private:
  std::vector<FileLock> locks_;
};

}  // namespace rollfs
