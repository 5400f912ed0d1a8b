// What the daemon knows about the names and attributes that the kernel caches for one inode.
#pragma once

#include <memory>

#include "fuse/state/attribute_tracker.h"

namespace rollfs {

// Below 1 s, so that a timeout is the one nanosecond field that PauseGuard can zero.
inline constexpr Duration kMaxCacheTimeout = 1s - 1ns;
// See AbsentNames. Also bounds the stall of a blocked directory whose names cannot be expired.
inline constexpr Duration kAbsentNameTimeout = 10s;

// Returns when a `timeout` has ended that the kernel started by `start_time`. The kernel counts in
// clock ticks of up to 10 ms, rounds up, and includes the last tick.
inline TimePoint get_kernel_expiry(TimePoint start_time, Duration timeout) {
  return start_time + timeout + 30ms;
}

struct DirectoryState;

// A successful UNLINK or replacing RENAME, for which the kernel decrements its cached link count.
struct LinkRemoval {
  uint64_t request_id = 0;  // 0 if there is none, or if the cached count has since been checked.
  uint32_t thread_id = 0;
  bool is_processed = false;
};

// Not part of the handover state. The defaults suit an inode that a previous daemon has described.
struct MetadataState {
  AttributeTracker attributes;
  // The attribute timeouts of the processed and the invalidated replies end by this time.
  TimePoint attribute_expiry;
  // The replies with an attribute timeout since the last invalidation that may be unprocessed.
  uint32_t pending_timeout_count = 1;
  uint32_t invalidation_count = 0;
  // The hash of the last name that a reply gave it, if that was its only link. Else 0.
  uint32_t only_name_hash = 0;
  LinkRemoval link_removal;
  uint64_t pushed_version = 0;       // The last one of KernelCache::update_permissions().
  uint8_t failed_move_count = 0;     // Consecutive ones. See DirectoryMover.
  bool has_outdated_name = false;    // The dentry of this directory has not followed a rename.
  bool has_overlay_aliases = false;  // See overlay_aliases.h. An OPEN finds an inherited one.
  std::shared_ptr<DirectoryState> directory;  // See get_directory_state().
};

}  // namespace rollfs
