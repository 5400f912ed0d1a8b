#include "fs/mkfs.h"

#include <sys/stat.h>

#include "format/directory.h"
#include "format/group.h"
#include "format/inode.h"
#include "format/slot.h"
#include "fs/volume.h"
#include "wal/log_headers.h"

namespace rollfs {
namespace {

// Record 0 is never used. The root directory has the next three.
constexpr RecordNumber kRootIndexRecord = 2;
constexpr RecordNumber kRootBucketRecord = 3;
constexpr uint64_t kInitialRecordCount = 4;
// Replay takes the home of a sector whose first logged version is 1 for one that was never written.
constexpr uint64_t kInitialVersion = 1;

void add_slots(std::vector<SectorUpdate>& sectors, const Superblock& superblock) {
  for (SlotIndex slot = 0; slot < superblock.slot_count; ++slot) {
    const SlotHeader header{.used_record_count = slot == 0 ? int64_t{kInitialRecordCount} - 1 : 0};
    sectors.push_back({superblock.get_slot_header_offset(slot),
                       {MetadataType::kSlotHeader, 0, encode_slot_header(header)}});
    const LogHeader log_header{.generation = superblock.has_format_2 ? 1U : 0U,
                               .slot_header = encode_slot_header(header)};
    std::ranges::move(make_log_header_copies(superblock, slot, log_header),
                      std::back_inserter(sectors));
  }
}

void add_groups(std::vector<SectorUpdate>& sectors, const Superblock& superblock) {
  for (GroupIndex group = 0; group < superblock.group_count; ++group) {
    GroupHeader header = make_empty_group_header(superblock);
    if (group == 0) {
      header.get_summary(UnitKind::kRecord) = {superblock.records_per_group - kInitialRecordCount,
                                               1};
    }
    sectors.push_back({superblock.get_group_offset(group),
                       {MetadataType::kGroupHeader, kInitialVersion, encode_group_header(header)}});
  }
  Bytes bitmap(superblock.get_payload_capacity());
  for (size_t bit = 0; bit < kInitialRecordCount; ++bit) {
    flip_bit(bitmap, bit);
  }
  sectors.push_back({superblock.get_bitmap_offset(0, UnitKind::kRecord, 0),
                     {MetadataType::kBitmap, kInitialVersion, std::move(bitmap)}});
}

void add_root(std::vector<SectorUpdate>& sectors, const Superblock& superblock, uint32_t user_id,
              uint32_t group_id, Timestamp now) {
  const InodeFields inode{.generation = kRootInode.generation,
                          .mode = S_IFDIR | 0755,
                          .link_count = 1,
                          .user_id = user_id,
                          .group_id = group_id,
                          .access_time = now,
                          .modification_time = now,
                          .change_time = now,
                          .index_record = kRootIndexRecord,
                          .parent = kRootInode};
  const DirectoryIndexFields index{
      .directory = kRootInode.number, .modification_time = now, .change_time = now};
  const ExtentNode buckets{.extents = {{0, kHashKeyCount, kRootBucketRecord}}};
  sectors.push_back({superblock.get_record_offset(kRootInode.number),
                     {MetadataType::kInode, kInitialVersion, encode_inode(inode, {})}});
  sectors.push_back(
      {superblock.get_record_offset(kRootIndexRecord),
       {MetadataType::kDirectoryIndex, kInitialVersion, encode_directory_index(index, buckets)}});
  sectors.push_back({superblock.get_record_offset(kRootBucketRecord),
                     {MetadataType::kDirectoryBucket, kInitialVersion,
                      encode_bucket({.directory = kRootInode.number})}});
}

}  // namespace

Result<Superblock> plan_volume(uint64_t volume_size, uint32_t sector_size, bool has_format_2,
                               Random& random) {
  Superblock superblock = TRY(plan_layout(volume_size, sector_size, has_format_2));
  superblock.volume_id = random.generate_integer() | 1;
  random.fill_bytes(superblock.secret);
  random.fill_bytes(superblock.name_hash_key);
  return superblock;
}

Task<Result<>> write_empty_filesystem(Environment environment, BlockDevice& disk,
                                      const Superblock& superblock, uint32_t root_user_id,
                                      uint32_t root_group_id) {
  std::vector<SectorUpdate> sectors;
  add_slots(sectors, superblock);
  add_groups(sectors, superblock);
  add_root(sectors, superblock, root_user_id, root_group_id,
           to_timestamp(environment.loop.get_wall_time()));
  co_return co_await MetadataDevice(disk, superblock).write_sectors(environment.loop, sectors);
}

}  // namespace rollfs
