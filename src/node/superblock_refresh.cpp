#include "node/superblock_refresh.h"

#include <algorithm>
#include <utility>

#include "membership/read_superblock.h"

namespace rollfs {

Result<> check_volume_id(const Superblock& stored, VolumeId expected_id) {
  if (stored.volume_id != expected_id) {
    return make_error(ESTALE, "the disk now holds volume {:x} instead of volume {:x}",
                      stored.volume_id, expected_id);
  }
  return {};
}

Task<Result<>> refresh_superblock(BlockDevice& disk, Superblock& superblock) {
  const Superblock stored = CO_TRY(co_await read_superblock(disk));
  CO_TRY(check_volume_id(stored, superblock.volume_id));
  // A read from before a rotation has another secret.
  if (stored.rotation.version > superblock.rotation.version) {
    superblock.secret = stored.secret;
    superblock.rotation = stored.rotation;
  }
  if (stored.rotation.version == superblock.rotation.version &&
      stored.secret != superblock.secret) {
    co_return make_error(kErrorFenced, "a repair has replaced the secret of the volume");
  }
  superblock.group_count = std::max(superblock.group_count, stored.group_count);
  superblock.volume_size = std::max(superblock.volume_size, stored.volume_size);
  superblock.has_unwritten_extents = stored.has_unwritten_extents;
  superblock.has_shared_blocks = stored.has_shared_blocks;
  if (stored.has_format_2) {
    // A read that is older than the last one must not set these two again.
    const bool is_first_read = !std::exchange(superblock.has_format_2, true);
    superblock.is_converting = stored.is_converting && (is_first_read || superblock.is_converting);
    superblock.has_unverified_data =
        stored.has_unverified_data && (is_first_read || superblock.has_unverified_data);
  }
  superblock.device_identity = stored.device_identity;
  superblock.system_inodes = stored.system_inodes;
  superblock.has_snapshot_table |= stored.has_snapshot_table;
  superblock.has_quota_limits = stored.has_quota_limits;
  superblock.has_acls |= stored.has_acls;
  superblock.is_enabling_acls =
      (superblock.is_enabling_acls || stored.is_enabling_acls) && !superblock.has_acls;
  co_return {};
}

}  // namespace rollfs
