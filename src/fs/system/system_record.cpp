#include "fs/system/system_record.h"

#include "fs/space/sector_replacement.h"

namespace rollfs {

// A volume with a snapshot table has written the record, so an unwritten one is damaged too.
SystemRecord make_replacement_record(const Superblock& superblock, bool is_damaged) {
  SystemRecord record;
  if (is_damaged || superblock.has_snapshot_table) {
    record.at(static_cast<size_t>(SystemFile::kQuotaLimits)) = kLostPointer;
  }
  if (superblock.has_snapshot_table) {
    record.at(static_cast<size_t>(SystemFile::kSnapshotTable)) = kLostPointer;
  }
  return record;
}

Task<Result<SectorPtr>> replace_system_record(const Volume& volume, bool is_damaged) {
  const SystemRecord record = make_replacement_record(volume.superblock, is_damaged);
  if (record != SystemRecord()) {
    volume.report_damage({.cause = {kErrorCorrupt,
                                    "record 0 is damaged, so any quota limits and snapshots are "
                                    "unavailable until `rollfs fsck --repair`"},
                          .key = UINT32_MAX});
  }
  return replace_sector(volume, volume.superblock.get_record_offset(kSystemRecord),
                        MetadataType::kSystemRecord, encode_system_record(record));
}

}  // namespace rollfs
