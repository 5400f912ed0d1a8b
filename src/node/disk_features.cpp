#include "node/disk_features.h"

#include "base/log.h"
#include "fs/volume.h"
#include "membership/write_superblock.h"
#include "node/superblock_refresh.h"

namespace rollfs {

Task<Result<>> DiskFeatures::refresh_flags() { return refresh_superblock(disk_, superblock_); }

Task<Result<LockGuard>> DiskFeatures::lock_superblock() {
  LockGuard lock = CO_TRY(co_await locks_.acquire(make_lock_name(LockType::kGrowth),
                                                  LockMode::kExclusive, LockQueueing::kFair));
  CO_TRY(co_await refresh_flags());
  co_return lock;
}

Task<Result<bool>> DiskFeatures::enable_unwritten_extents() {
  const Mutex::Guard guard = co_await mutex_.lock();
  if (is_flag_durable_ || !has_feature(usable_version_, kUnwrittenExtentsFeature)) {
    co_return is_flag_durable_;
  }
  const LockGuard lock = CO_TRY(co_await lock_superblock());
  if (!std::exchange(superblock_.has_unwritten_extents, true)) {
    log_info("enabling unwritten extents; releases before 1.2.0 can no longer open the volume");
  }
  // Also if it is unchanged: the write of a failed node may be readable, but not durable.
  CO_TRY(co_await write_superblock(disk_, superblock_));
  is_flag_durable_ = true;
  co_return true;
}

Task<Result<>> DiskFeatures::advance_acls(AclStage stage) {
  const Mutex::Guard guard = co_await mutex_.lock();
  if (superblock_.has_acls) {
    co_return {};
  }
  if (!has_feature(usable_version_, kAclEnablingFeature)) {
    co_return make_error(EPERM,
                         "protocol {} cannot enable ACLs; run `rollfs upgrade finalize` first",
                         format_version(usable_version_));
  }
  const LockGuard lock = CO_TRY(co_await lock_superblock());
  Superblock changed = superblock_;
  changed.has_acls |= stage == AclStage::kEnabled;
  changed.is_enabling_acls = !changed.has_acls;
  CO_TRY(co_await write_superblock(disk_, changed));
  co_return co_await refresh_flags();
}

Task<Result<>> DiskFeatures::prepare_version_change(ProtocolVersion target) {
  usable_version_ = std::min(usable_version_, target);
  if (has_feature(target, kUnwrittenExtentsFeature) && has_feature(target, kAclEnablingFeature)) {
    co_return {};
  }
  const Mutex::Guard guard = co_await mutex_.lock();
  CO_TRY(co_await refresh_flags());
  if (superblock_.is_enabling_acls) {
    co_return make_error(EPERM,
                         "ACLs are being enabled, which releases of protocol {} cannot follow; "
                         "finish `rollfs enable-acls` first",
                         format_version(target));
  }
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
