// Sets a feature flag of the superblock at its first use.
#pragma once

#include <functional>

#include "disk/block_device.h"
#include "dlm/lock_manager.h"
#include "format/superblock.h"
#include "node/admin/acl_stage.h"

namespace rollfs {

class DiskFeatures {
 public:
  // `superblock` is shared with all layers of the incarnation.
  DiskFeatures(BlockDevice& disk, Superblock& superblock, LockManager& locks)
      : disk_(disk), superblock_(superblock), locks_(locks) {}

  // Returns once the flag is durable.
  Task<Result<>> enable_unwritten_extents();
  Task<Result<>> enable_quota_limits();
  // Does nothing if the volume has reached `stage`. Fails with EAGAIN while a node blocks it.
  Task<Result<>> advance_acls(AclStage stage);
  // Keeps all nodes from reaching AclStage::kEnabled while the guard exists. Refreshes the flags.
  Task<Result<LockGuard>> block_acls();
  // Begins the conversion, unless the volume has format 2. Returns once the flags are durable.
  Task<Result<>> enable_format_2();
  Task<Result<>> record_device_identity();
  // Durably applies `change` to the stored superblock, and adopts the result.
  Task<Result<>> change_superblock(std::function<void(Superblock&)> change);
  // Adopts the flags that other nodes have set.
  Task<Result<>> refresh_flags();
  // Overwrites the superblock with its backup if it is damaged or outdated.
  Task<Result<>> repair_superblock();

  void apply_view(const View& view);

 private:
  // Also refreshes the superblock.
  Task<Result<LockGuard>> lock_superblock();

  BlockDevice& disk_;
  Superblock& superblock_;
  LockManager& locks_;
  Result<> change_permission_;  // Of check_superblock_change(), for the current view.
  bool is_flag_durable_ = false;
};

}  // namespace rollfs
