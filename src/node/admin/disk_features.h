// Sets a feature flag of the superblock at its first use, and clears it for a protocol whose
// releases cannot read such a volume.
#pragma once

#include <functional>

#include "disk/block_device.h"
#include "dlm/lock_manager.h"
#include "format/superblock.h"
#include "node/admin/acl_stage.h"
#include "runtime/sync.h"

namespace rollfs {

class DiskFeatures {
 public:
  // `superblock` is shared with all layers of the incarnation.
  DiskFeatures(BlockDevice& disk, Superblock& superblock, LockManager& locks)
      : disk_(disk), superblock_(superblock), locks_(locks) {}

  // Returns true once the flag is durable, and false while the protocol lacks the feature.
  Task<Result<bool>> enable_unwritten_extents();
  // Runs `convert_extents` and clears that flag, if it is set and the protocol lacks the feature.
  Task<Result<>> disable_unwritten_extents(std::function<Task<Result<>>()> convert_extents);
  // Does nothing if the volume has reached `stage`. Fails with EPERM while the protocol lacks it.
  Task<Result<>> advance_acls(AclStage stage);
  // Adopts the flags that other nodes have set.
  Task<Result<>> refresh_flags();

  // As in ClusterFilesystem. The second fails with EPERM while ACLs are being enabled.
  void apply_view(const View& view);
  Task<Result<>> prepare_version_change(ProtocolVersion target);

 private:
  // Also refreshes the superblock.
  Task<Result<LockGuard>> lock_superblock();

  BlockDevice& disk_;
  Superblock& superblock_;
  LockManager& locks_;
  ProtocolVersion active_version_;
  ProtocolVersion usable_version_;
  // From then on, another node can have a view with unwritten extents before this one.
  bool has_prepared_finalize_ = false;
  uint64_t finalize_count_ = 0;
  bool is_flag_durable_ = false;
  Mutex mutex_;  // Held from the test of the version until the flag is on the disk.
};

}  // namespace rollfs
