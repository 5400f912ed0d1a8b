#include "node/disk_features.h"

#include "base/log.h"
#include "fs/volume.h"
#include "membership/write_superblock.h"
#include "node/superblock_refresh.h"

namespace rollfs {

Task<Result<bool>> DiskFeatures::enable_unwritten_extents() {
  const Mutex::Guard guard = co_await mutex_.lock();
  if (is_flag_durable_ || !has_feature(usable_version_, kUnwrittenExtentsFeature)) {
    co_return is_flag_durable_;
  }
  const LockGuard lock = CO_TRY(co_await locks_.acquire(make_lock_name(LockType::kGrowth),
                                                        LockMode::kExclusive, LockQueueing::kFair));
  CO_TRY(co_await refresh_superblock(disk_, superblock_));
  if (!std::exchange(superblock_.has_unwritten_extents, true)) {
    log_info("enabling unwritten extents; releases before 1.2.0 can no longer open the volume");
  }
  // Also if it is unchanged: the write of a failed node may be readable, but not durable.
  CO_TRY(co_await write_superblock(disk_, superblock_));
  is_flag_durable_ = true;
  co_return true;
}

Task<Result<>> DiskFeatures::prepare_version_change(ProtocolVersion target) {
  usable_version_ = std::min(usable_version_, target);
  if (has_feature(target, kUnwrittenExtentsFeature)) {
    co_return {};
  }
  const Mutex::Guard guard = co_await mutex_.lock();
  CO_TRY(co_await refresh_superblock(disk_, superblock_));
  if (superblock_.has_unwritten_extents) {
    co_return make_error(
        EPERM,
        "fallocate has created unwritten extents, which releases of protocol {} cannot read; "
        "remove or rewrite the preallocated files, and run `rollfs fsck --repair` to clear the "
        "flag",
        format_version(target));
  }
  co_return {};
}

}  // namespace rollfs
