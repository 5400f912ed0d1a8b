#include "node/admin/disk_features.h"

#include "base/log.h"
#include "fs/volume.h"
#include "membership/quarantine/transition.h"
#include "membership/read_superblock.h"
#include "membership/write_superblock.h"
#include "node/superblock_refresh.h"

namespace rollfs {
namespace {

LockName make_acl_lock_name() { return make_lock_name(LockType::kGrowth, 1); }

}  // namespace

Task<Result<>> DiskFeatures::refresh_flags() { return refresh_superblock(disk_, superblock_); }

Task<Result<LockGuard>> DiskFeatures::lock_superblock() {
  LockGuard lock = CO_TRY(co_await locks_.acquire(make_lock_name(LockType::kGrowth),
                                                  LockMode::kExclusive, LockQueueing::kFair));
  CO_TRY(co_await refresh_flags());
  co_return lock;
}

Task<Result<>> DiskFeatures::repair_superblock() {
  const Superblock newest = CO_TRY(co_await read_intact_superblock(disk_)).superblock;
  const Result<Superblock> primary = co_await read_superblock_copy(disk_, 0);
  if (primary == newest) {
    co_return {};
  }
  log_warning("restoring the superblock from its backup: {}",
              primary ? "it is outdated" : primary.error().to_string());
  const LockGuard lock = CO_TRY(co_await lock_superblock());
  co_return co_await write_superblock(disk_, superblock_);
}

Task<Result<>> DiskFeatures::enable_unwritten_extents() {
  if (is_flag_durable_) {
    co_return {};
  }
  // A growth can hold the lock for long. In format 2, the content of the first copy is durable in
  // the backup, which was written before it and replaces an older one.
  if (const Result<Superblock> stored = co_await read_superblock_copy(disk_, 0);
      stored && stored->has_format_2 && stored->get_backup_offset() &&
      stored->has_unwritten_extents) {
    superblock_.has_unwritten_extents = is_flag_durable_ = true;
    co_return {};
  }
  const LockGuard lock = CO_TRY(co_await lock_superblock());
  if (!superblock_.has_unwritten_extents) {
    CO_TRY(change_permission_);
    superblock_.has_unwritten_extents = true;
    log_info("enabling unwritten extents; releases before 1.2.0 can no longer open the volume");
  }
  // Also if it is unchanged: the write of a failed node may be readable, but not durable.
  CO_TRY(co_await write_superblock(disk_, superblock_));
  is_flag_durable_ = true;
  co_return {};
}

Task<Result<>> DiskFeatures::enable_quota_limits() {
  CO_TRY(co_await refresh_flags());
  if (superblock_.has_quota_limits) {
    co_return {};
  }
  co_return co_await change_superblock(
      [](Superblock& superblock) { superblock.has_quota_limits = true; });
}

Task<Result<>> DiskFeatures::advance_acls(AclStage stage) {
  if (superblock_.has_acls) {
    co_return {};
  }
  Result<LockGuard> guard;
  if (stage == AclStage::kEnabled) {
    guard = co_await locks_.acquire(make_acl_lock_name(), LockMode::kExclusive, LockQueueing::kTry);
  }
  if (!guard) {
    co_return add_context(guard.error(), "a node has joined meanwhile; run this again");
  }
  co_return co_await change_superblock([stage](Superblock& superblock) {
    superblock.has_acls |= stage == AclStage::kEnabled;
    superblock.is_enabling_acls = !superblock.has_acls;
  });
}

Task<Result<LockGuard>> DiskFeatures::block_acls() {
  LockGuard guard = CO_TRY(co_await locks_.acquire(make_acl_lock_name(), LockMode::kProtectedRead));
  locks_.release_when_idle(make_acl_lock_name());  // A try-lock causes no callback.
  CO_TRY(co_await refresh_flags());
  co_return guard;
}

Task<Result<>> DiskFeatures::enable_format_2() {
  return change_superblock([](Superblock& superblock) {
    if (!std::exchange(superblock.has_format_2, true)) {
      superblock.is_converting = superblock.has_unverified_data = true;
    }
  });
}

Task<Result<>> DiskFeatures::record_device_identity() {
  const uint64_t identity = disk_.get_identity();
  if (identity == 0 || identity == superblock_.device_identity) {
    return Result<>();
  }
  return change_superblock(
      [identity](Superblock& superblock) { superblock.device_identity = identity; });
}

Task<Result<>> DiskFeatures::change_superblock(std::function<void(Superblock&)> change) {
  const LockGuard lock = CO_TRY(co_await lock_superblock());
  Superblock changed = superblock_;
  change(changed);
  if (changed != superblock_) {
    CO_TRY(change_permission_);
  }
  CO_TRY(co_await write_superblock(disk_, changed));
  co_return co_await refresh_flags();
}

void DiskFeatures::apply_view(const View& view) {
  change_permission_ = check_superblock_change(view.quarantine, superblock_);
}

}  // namespace rollfs
