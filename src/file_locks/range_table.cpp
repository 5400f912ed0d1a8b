#include "file_locks/range_table.h"

#include <algorithm>

namespace rollfs {
namespace {

bool are_contiguous(LockRange left, LockRange right) {
  return left.first <= right.last + 1 && right.first <= left.last + 1;
}

}  // namespace

LockRange LockRange::extend_to(LockRange other) const {
  return {std::min(first, other.first), std::max(last, other.last)};
}

bool are_conflicting(const FileLock& held, const FileLock& request) {
  return held.range.overlaps(request.range) &&
         (held.mode == FileLockMode::kExclusive || request.mode == FileLockMode::kExclusive);
}

std::optional<FileLock> find_conflicting_lock(std::span<const FileLock> locks,
                                              const FileLock& request) {
  const auto lock = std::ranges::find_if(
      locks, [&](const FileLock& held) { return are_conflicting(held, request); });
  return lock == locks.end() ? std::nullopt : std::optional(*lock);
}

std::optional<FileLock> RangeTable::find_conflict(const FileLock& request) const {
  const auto lock = std::ranges::find_if(locks_, [&](const FileLock& held) {
    return held.owner != request.owner && are_conflicting(held, request);
  });
  return lock == locks_.end() ? std::nullopt : std::optional(*lock);
}

Result<bool> RangeTable::apply_lock(const FileLock& lock) {
  std::vector<FileLock> result;
  result.reserve(locks_.size() + 2);
  FileLock merged = lock;
  bool is_lowered = false;
  for (const FileLock& held : locks_) {
    const bool is_own = held.owner == lock.owner;
    if (is_own && held.mode == lock.mode && are_contiguous(held.range, lock.range)) {
      merged.range = merged.range.extend_to(held.range);
    } else if (is_own && held.range.overlaps(lock.range)) {
      is_lowered = is_lowered || lock.mode < held.mode;
      if (held.range.first < lock.range.first) {
        result.emplace_back(held).range.last = lock.range.first - 1;
      }
      if (held.range.last > lock.range.last) {
        result.emplace_back(held).range.first = lock.range.last + 1;
      }
    } else {
      result.push_back(held);
    }
  }
  if (lock.mode != FileLockMode::kUnlocked) {
    result.push_back(merged);
  }
  if (result.size() > kMaxLockRangeCount) {
    return make_error(ENOLCK, "a node may lock at most {} ranges of one file", kMaxLockRangeCount);
  }
  locks_ = std::move(result);
  return is_lowered;
}

}  // namespace rollfs
