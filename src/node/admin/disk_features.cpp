#include "node/admin/disk_features.h"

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
  const bool is_usable = has_feature(usable_version_, kUnwrittenExtentsFeature);
  if (is_flag_durable_ || !is_usable) {
    co_return is_usable;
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

Task<Result<>> DiskFeatures::disable_unwritten_extents(
    std::function<Task<Result<>>()> convert_extents) {
  const uint64_t finalize_count = finalize_count_;
  if (has_feature(active_version_, kUnwrittenExtentsFeature)) {
    co_return {};
  }
  const bool was_finalizing = has_prepared_finalize_;
  CO_TRY(co_await refresh_flags());
  if (!superblock_.has_unwritten_extents) {
    co_return {};
  }
  log_info("converting the unwritten extents of all files");
  CO_TRY(co_await convert_extents());
  const Mutex::Guard guard = co_await mutex_.lock();
  const LockGuard lock = CO_TRY(co_await lock_superblock());
  if (was_finalizing || finalize_count != finalize_count_) {
    co_return make_error(EAGAIN, "a finalize has overlapped the conversion");
  }
  Superblock changed = superblock_;
  changed.has_unwritten_extents = false;
  CO_TRY(co_await write_superblock(disk_, changed));
  co_return co_await refresh_flags();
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

void DiskFeatures::apply_view(const View& view) {
  active_version_ = usable_version_ = view.active_version;
  has_prepared_finalize_ = false;
}

Task<Result<>> DiskFeatures::prepare_version_change(ProtocolVersion target) {
  if (has_feature(target, kUnwrittenExtentsFeature)) {
    has_prepared_finalize_ = true;
    ++finalize_count_;
  }
  usable_version_ = std::min(usable_version_, target);
  if (has_feature(target, kFormat2Feature)) {
    co_return {};
  }
  const Mutex::Guard guard = co_await mutex_.lock();
  is_flag_durable_ = false;  // Any node can clear it after the rollback.
  CO_TRY(co_await refresh_flags());
  if (superblock_.has_format_2) {
    co_return make_error(EPERM, "the volume has disk format 2, which protocol {} cannot use",
                         format_version(target));
  }
  if (superblock_.is_enabling_acls && !has_feature(target, kAclEnablingFeature)) {
    co_return make_error(EPERM,
                         "ACLs are being enabled, which releases of protocol {} cannot follow; "
                         "finish `rollfs enable-acls` first",
                         format_version(target));
  }
  co_return {};
}

}  // namespace rollfs
