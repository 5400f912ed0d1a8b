#include "fsck/superblock_recovery.h"

#include "format/view_codec.h"
#include "membership/read_superblock.h"

namespace rollfs {
namespace {

// Whatever has replaced a volume overwrites the start of the disk, but may leave its backup.
Task<Result<bool>> has_first_view_header(BlockDevice& disk, const Superblock& superblock) {
  const uint64_t offset = superblock.get_view_offset(0);
  const Buffer sector = CO_TRY(co_await disk.read(offset, superblock.sector_size));
  co_return decode_view_record_header(sector.get_span(), superblock, offset).has_value();
}

Task<Result<Superblock>> find_backup(BlockDevice& disk, Error primary_error) {
  for (const uint64_t offset : list_backup_offsets(disk.get_sector_size())) {
    const Result<Superblock> backup = co_await read_superblock_copy(disk, offset);
    if (backup && backup->get_backup_offset() == offset) {
      const bool is_current = CO_TRY(co_await has_first_view_header(disk, *backup));
      if (is_current) {
        co_return backup;
      }
    }
  }
  co_return make_error(primary_error.code, "{}, and there is no usable backup superblock",
                       primary_error.to_string());
}

bool differ_only_in_mutable_fields(const Superblock& primary, Superblock backup) {
  backup.is_under_repair = primary.is_under_repair;
  backup.has_shared_blocks = primary.has_shared_blocks;
  backup.has_unwritten_extents = primary.has_unwritten_extents;
  backup.has_acls = primary.has_acls || (backup.has_acls && !primary.is_enabling_acls);
  backup.is_enabling_acls = primary.is_enabling_acls;
  backup.has_format_2 = primary.has_format_2;
  backup.is_converting = primary.is_converting;
  backup.has_unverified_data = primary.has_unverified_data;
  backup.device_identity = primary.device_identity;
  backup.system_inodes = primary.system_inodes;
  backup.secret = primary.secret;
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
  Result<Superblock> primary = co_await read_superblock_copy(disk, 0);
  if (!primary) {
    if (primary.error().code != kErrorCorrupt && primary.error().code != EMEDIUMTYPE) {
      co_return primary;
    }
    const Superblock backup = CO_TRY(co_await find_backup(disk, primary.error()));
    report.add_action("restored the superblock from its backup: " + primary.error().to_string());
    co_return backup;
  }
  const Result<Superblock> backup = co_await read_backup_superblock(disk, *primary);
  if (!backup) {
    report.add_action("replaced the backup superblock: " + backup.error().to_string());
    co_return primary;
  }
  if (!differ_only_in_mutable_fields(*primary, *backup)) {
    co_return make_error(kErrorCorrupt,
                         "the superblock and its backup are intact but differ; overwrite the wrong "
                         "one with zeros (4096 bytes at offset 0 or {})",
                         backup->get_backup_offset().value_or(0));
  }
  if (backup->group_count > primary->group_count) {
    report.add_action(fmt::format("restored the size of {} groups from the backup superblock",
                                  backup->group_count));
    co_return backup;
  }
  if (backup->has_format_2 && !primary->has_format_2) {
    report.add_action("restored disk format 2 from the backup superblock");
    co_return backup;
  }
  co_return primary;
}

}  // namespace rollfs
