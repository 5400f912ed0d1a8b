#include "fs/system/system_record.h"

#include "fs/space/sector_replacement.h"

namespace rollfs {

// A volume with a snapshot table or quota limits has written the record, so an unwritten one is
// damaged too.
SystemRecord make_replacement_record(const Volume& volume, bool is_damaged) {
  // Only the node that has created the first snapshot knows the new superblock at once.
  const bool has_snapshot_table =
      volume.superblock.has_snapshot_table || volume.snapshots.current_epoch > 0;
  SystemRecord record;
  if (is_damaged || has_snapshot_table || volume.superblock.has_quota_limits) {
    record.at(static_cast<size_t>(SystemFile::kQuotaLimits)) = kLostPointer;
  }
  if (has_snapshot_table) {
    record.at(static_cast<size_t>(SystemFile::kSnapshotTable)) = kLostPointer;
  }
  return record;
}

void report_lost_pointers(const Volume& volume) {
  volume.report_damage({.cause = {kErrorCorrupt,
                                  "record 0 is damaged, so any quota limits and snapshots are "
                                  "unavailable until `rollfs fsck --repair`"},
                        .key = UINT32_MAX});
}

Task<Result<SectorPtr>> replace_system_record(const Volume& volume, bool is_damaged) {
  const SystemRecord record = make_replacement_record(volume, is_damaged);
  if (record != SystemRecord()) {
    report_lost_pointers(volume);
  }
  return replace_sector(volume, volume.superblock.get_record_offset(kSystemRecord),
                        MetadataType::kSystemRecord, encode_system_record(record));
}

}  // namespace rollfs
