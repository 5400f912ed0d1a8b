#include "fsck/superblock_recovery.h"

#include "membership/read_superblock.h"

namespace rollfs {
namespace {

bool differ_only_in_mutable_fields(const Superblock& primary, Superblock backup) {
  backup.is_under_repair = primary.is_under_repair;
  backup.has_shared_blocks = primary.has_shared_blocks;
  backup.has_unwritten_extents = primary.has_unwritten_extents;
  backup.has_acls = primary.has_acls || (backup.has_acls && !primary.is_enabling_acls);
  backup.is_enabling_acls = primary.is_enabling_acls;
  backup.has_format_2 = primary.has_format_2;
  backup.is_converting = primary.is_converting;
  backup.has_unverified_data = primary.has_unverified_data;
  backup.has_snapshot_table = primary.has_snapshot_table;
  backup.has_quota_limits = primary.has_quota_limits;
  backup.device_identity = primary.device_identity;
  backup.system_inodes = primary.system_inodes;
  backup.secret = primary.secret;
  backup.rotation = primary.rotation;
  backup.volume_size = primary.volume_size;
  backup.group_count = primary.group_count;
  return primary == backup;
}

}  // namespace

Task<Result<Superblock>> read_backup_superblock(BlockDevice& disk, const Superblock& primary) {
  const Superblock backup =
      CO_TRY(co_await read_superblock_copy(disk, primary.get_backup_offset().value_or(0)));
  if (backup.volume_id != primary.volume_id) {
    co_return make_error(kErrorCorrupt, "it belongs to volume {:x}", backup.volume_id);
  }
  co_return backup;
}

Task<Result<Superblock>> recover_superblock(BlockDevice& disk, RepairReport& report) {
  const auto [primary, damage] = CO_TRY(co_await read_intact_superblock(disk));
  if (damage) {
    report.add_action("restored the superblock from its backup: " + damage->to_string());
    co_return primary;
  }
  const Result<Superblock> backup = co_await read_backup_superblock(disk, primary);
  if (!backup) {
    report.add_action("replaced the backup superblock: " + backup.error().to_string());
    co_return primary;
  }
  if (!differ_only_in_mutable_fields(primary, *backup)) {
    co_return make_error(kErrorCorrupt,
                         "the superblock and its backup are intact but differ; overwrite the wrong "
                         "one with zeros (4096 bytes at offset 0 or {})",
                         backup->get_backup_offset().value_or(0));
  }
  if (backup->group_count > primary.group_count) {
    report.add_action(fmt::format("restored the size of {} groups from the backup superblock",
                                  backup->group_count));
    co_return backup;
  }
  if (backup->has_format_2 && !primary.has_format_2) {
    report.add_action("restored disk format 2 from the backup superblock");
    co_return backup;
  }
  co_return primary;
}

}  // namespace rollfs
