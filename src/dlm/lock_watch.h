// Lets a node stay known to the later holders of a lock that it gives up.
#pragma once

#include "dlm/lock_table.h"
#include "rpc/protocol_version.h"

namespace rollfs {

inline constexpr uint8_t kWatchTypeOffset = 128;
// Watchers do not conflict with each other, and nobody requests another mode.
inline constexpr LockMode kWatchMode = LockMode::kConcurrentRead;
// A PR grant that lists kMaxReaderWatcherCount watchers can have omitted others.
inline constexpr size_t kMaxReaderWatcherCount = 16;

// A node watches `name` by holding this lock in kWatchMode. Each grant of `name` lists the other
// watchers: see LockGuard::get_watchers(). Both names have the same hash, and so the same master.
constexpr LockName make_watch_name(LockName name) {
  return {static_cast<uint8_t>(name.type + kWatchTypeOffset),
          name.number - (kWatchTypeOffset * kLockTypeHashFactor)};
}

// The inverse of make_watch_name().
constexpr LockName get_watched_name(LockName watch_name) {
  return {static_cast<uint8_t>(watch_name.type - kWatchTypeOffset),
          watch_name.number + (kWatchTypeOffset * kLockTypeHashFactor)};
}

static_assert(hash_lock_name(make_watch_name({8, 42})) == hash_lock_name({8, 42}));

}  // namespace rollfs
