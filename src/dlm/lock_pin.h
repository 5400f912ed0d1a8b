// Keeps a lock on this node without excluding its local users.
#pragma once

#include "dlm/lock_manager.h"

namespace rollfs {

// While it exists the granted mode stays, and guards are issued as if no other node were waiting.
// They also overtake local conversions, which can be waiting for that node.
// So its owner must destroy it soon after LockHooks::handle_conflict(), and before the manager.
class LockPin {
 public:
  // A conflict that exists already is delivered again.
  explicit LockPin(const LockGuard& guard);
  LockPin(const LockPin&) = delete;
  LockPin& operator=(const LockPin&) = delete;
  ~LockPin();

 private:
  CachedLock& lock_;
};

}  // namespace rollfs
