#include "format/superblock.h"

#include <algorithm>

#include "base/checksum.h"
#include "format/sector.h"

namespace rollfs {
namespace {

constexpr uint64_t kMagic = 0x0a00'7366'6c6c'6f72;  // "rollfs\0\n"
// Of this sector. The format of the volume is a feature.
constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kMinVolumeSize = 64 * kMiB;
constexpr uint64_t kMaxVolumeSize = 4096 * kTiB;
// Groups keep their size, and a node reads every header before it reports ENOSPC.
constexpr uint64_t kMaxGrownGroupCount = uint64_t{1} << 18;
constexpr uint64_t kMaxSlotAreaSize = 4 * kMiB;
constexpr uint64_t kMaxSpareSize = 256 * kMiB;
constexpr uint64_t kFeatureAcls = 1;
constexpr uint64_t kFeatureUnderRepair = 2;
constexpr uint64_t kFeatureUnwrittenExtents = 4;
constexpr uint64_t kFeatureEnablingAcls = 8;
constexpr uint64_t kFeatureSharedBlocks = 16;
constexpr uint64_t kFeatureFormat2 = 32;
constexpr uint64_t kFeatureConverting = 64;
constexpr uint64_t kFeatureUnverifiedData = 128;
constexpr uint64_t kFeatureSnapshotTable = 256;
constexpr uint64_t kKnownIncompatibleFeatures =
    kFeatureAcls | kFeatureUnderRepair | kFeatureUnwrittenExtents | kFeatureEnablingAcls |
    kFeatureSharedBlocks | kFeatureFormat2 | kFeatureConverting | kFeatureUnverifiedData |
    kFeatureSnapshotTable;
constexpr uint64_t kCompatibleFeatureQuotaLimits = 1;

struct DiskSuperblock {
  Le64 magic;
  Le32 checksum;  // Of the bytes after this field.
  Le32 format_version;
  Le64 incompatible_features;  // A binary refuses a volume with a bit that it does not know.
  Le64 compatible_features;
  Le64 volume_id;
  std::array<std::byte, 32> secret;
  std::array<std::byte, 16> name_hash_key;
  Le64 volume_size;
  Le32 sector_size;
  Le32 slot_count;
  Le64 log_size;
  Le64 slot_table_size;
  Le64 group_count;
  Le64 records_per_group;
  Le64 blocks_per_group;
  Le64 device_identity;
  std::array<Le64, kSystemInodeCount> system_inodes;
  Le64 spare_size;
  Le64 rotation_version;
  std::array<std::byte, 32> other_secret;
  uint8_t has_other_secret;
  uint8_t has_switched_secret;
  std::array<std::byte, 238> reserved;
  Le64 generation;
};
static_assert(sizeof(DiskSuperblock) == 512);

uint32_t compute_superblock_checksum(const DiskSuperblock& superblock) {
  return compute_checksum(as_bytes(superblock).subspan(offsetof(DiskSuperblock, format_version)));
}

uint64_t get_record_table_start(const Superblock& layout) {
  const uint64_t sector_count = 1 + layout.get_bitmap_sector_count(UnitKind::kRecord) +
                                layout.get_bitmap_sector_count(UnitKind::kBlock);
  return round_up(sector_count * layout.sector_size, kBlockSize);
}

uint64_t get_data_start(const Superblock& layout) {
  return get_record_table_start(layout) +
         round_up(layout.records_per_group * layout.sector_size, kBlockSize);
}

uint64_t get_group_size(const Superblock& layout) {
  return get_data_start(layout) + layout.blocks_per_group * kBlockSize;
}

constexpr uint64_t kRecordAlignment = 64;

// An orphan takes 16 bytes.
bool can_fill_half_of_table(const Superblock& layout) {
  return layout.records_per_group * layout.group_count * 16 > layout.slot_table_size / 2;
}

uint64_t count_file_records(const Superblock& layout, uint64_t group_size) {
  const uint64_t sectors_per_record = layout.slot_table_size == kMaxSlotAreaSize ? 128 : 32;
  return round_up(group_size / layout.sector_size / sectors_per_record, kRecordAlignment);
}

bool is_supported_sector_size(uint32_t sector_size) {
  return sector_size == 512 || sector_size == 4096;
}

bool has_valid_layout(const Superblock& layout) {
  const auto is_valid_slot_area = [](uint64_t size) {
    return size >= kMiB && size <= kMaxSlotAreaSize && size % kBlockSize == 0;
  };
  if (!is_supported_sector_size(layout.sector_size) || layout.volume_size > kMaxVolumeSize ||
      layout.slot_count == 0 || layout.slot_count > kMaxSlotCount || layout.group_count == 0 ||
      !is_valid_slot_area(layout.log_size) || !is_valid_slot_area(layout.slot_table_size) ||
      layout.spare_size > kMaxSpareSize || layout.spare_size % kMiB != 0) {
    return false;
  }
  const uint64_t max_group_size = layout.volume_size / layout.group_count;
  return layout.records_per_group >= 64 && layout.blocks_per_group >= 64 &&
         layout.records_per_group <= max_group_size / layout.sector_size &&
         layout.blocks_per_group <= max_group_size / kBlockSize &&
         layout.get_group_offset(layout.group_count) <= layout.volume_size;
}

}  // namespace

uint64_t Superblock::get_view_offset(size_t copy_index) const {
  return kSuperblockSize + copy_index * kViewCopySize;
}

uint64_t Superblock::get_heartbeat_offset(SlotIndex slot) const {
  return get_view_offset(2) + uint64_t{slot} * sector_size;
}

uint64_t Superblock::get_slot_header_offset(SlotIndex slot) const {
  return get_heartbeat_offset(slot_count) + uint64_t{slot} * sector_size;
}

std::optional<uint64_t> Superblock::get_backup_offset() const {
  const uint64_t offset = get_log_offset(0) - kSuperblockSize;
  return offset >= get_slot_header_offset(slot_count) ? std::optional(offset) : std::nullopt;
}

uint64_t Superblock::get_log_offset(SlotIndex slot) const {
  return round_up(get_slot_header_offset(slot_count), kMiB) + slot * (log_size + slot_table_size);
}

uint64_t Superblock::get_slot_table_offset(SlotIndex slot) const {
  return get_log_offset(slot) + log_size;
}

uint64_t Superblock::get_group_offset(GroupIndex group) const {
  return get_spare_offset() + spare_size + group * get_group_size(*this);
}

uint64_t Superblock::get_bitmap_offset(GroupIndex group, UnitKind kind,
                                       uint64_t sector_index) const {
  const uint64_t first_sector =
      kind == UnitKind::kRecord ? 1 : 1 + get_bitmap_sector_count(UnitKind::kRecord);
  return get_group_offset(group) + (first_sector + sector_index) * sector_size;
}

uint64_t Superblock::get_record_offset(RecordNumber number) const {
  return get_group_offset(get_group_of(UnitKind::kRecord, number)) + get_record_table_start(*this) +
         number % records_per_group * sector_size;
}

size_t Superblock::get_payload_capacity() const { return sector_size - kEnvelopeSize; }

uint64_t Superblock::get_bitmap_sector_count(UnitKind kind) const {
  return divide_rounding_up(get_units_per_group(kind), get_bits_per_bitmap_sector());
}

uint64_t Superblock::get_group_record_reserve() const {
  // The planned size of a group, from which its records were counted, can be slightly larger.
  const uint64_t file_count = count_file_records(*this, get_group_size(*this));
  if (records_per_group > file_count + kRecordAlignment) {
    return records_per_group - file_count;
  }
  // mkfs has added none. A small share keeps creates working on a volume that is nearly full.
  const uint64_t shared_count = can_fill_half_of_table(*this) ? records_per_group / 100 : 0;
  return shared_count + (has_format_2 ? 1 : 0);  // With the copy of the group header.
}

uint64_t Superblock::get_units_per_group(UnitKind kind) const {
  return kind == UnitKind::kRecord ? records_per_group : blocks_per_group;
}

uint64_t Superblock::get_first_unit(GroupIndex group, UnitKind kind) const {
  if (kind == UnitKind::kRecord) {
    return group * records_per_group;
  }
  return (get_group_offset(group) + get_data_start(*this)) / kBlockSize;
}

GroupIndex Superblock::get_group_of(UnitKind kind, uint64_t unit) const {
  if (kind == UnitKind::kRecord) {
    return static_cast<GroupIndex>(unit / records_per_group);
  }
  return static_cast<GroupIndex>((unit * kBlockSize - get_group_offset(0)) / get_group_size(*this));
}

bool Superblock::is_valid_record(RecordNumber number) const {
  return number != 0 && number / records_per_group < group_count;
}

bool Superblock::is_valid_block_range(BlockNumber first, uint64_t count) const {
  if (first < get_group_offset(0) / kBlockSize ||
      first >= get_group_offset(group_count) / kBlockSize) {
    return false;
  }
  const BlockNumber group_first =
      get_first_unit(get_group_of(UnitKind::kBlock, first), UnitKind::kBlock);
  return first >= group_first && count > 0 && count <= group_first + blocks_per_group - first;
}

Result<Superblock> plan_layout(uint64_t volume_size, uint32_t sector_size, bool has_format_2) {
  if (!is_supported_sector_size(sector_size)) {
    return make_error(EINVAL, "the sector size is {} bytes; rollfs supports 512 and 4096",
                      sector_size);
  }
  if (volume_size < kMinVolumeSize || volume_size > kMaxVolumeSize) {
    return make_error(EINVAL, "the device has {} bytes; a volume needs between {} MiB and {} TiB",
                      volume_size, kMinVolumeSize / kMiB, kMaxVolumeSize / kTiB);
  }
  const bool is_large = volume_size >= kTiB;
  Superblock layout{
      .volume_size = volume_size,
      .sector_size = sector_size,
      .slot_count = static_cast<SlotIndex>(
          std::clamp<uint64_t>(volume_size / (128 * kMiB), 8, kMaxSlotCount)),
      .log_size = is_large || sector_size > 512 ? kMaxSlotAreaSize : kMiB,
      .slot_table_size = is_large ? kMaxSlotAreaSize : kMiB,
      .group_count =
          static_cast<uint32_t>(std::clamp<uint64_t>(volume_size / (256 * kMiB), 4, 4096)),
      .has_format_2 = has_format_2,
  };
  if (has_format_2 && volume_size > kMinVolumeSize) {
    layout.spare_size = std::min(volume_size / 16 / kMiB * kMiB, kMaxSpareSize);
  }
  while (!layout.get_backup_offset()) {
    --layout.slot_count;
  }
  const uint64_t group_size =
      (volume_size - layout.get_spare_offset() - layout.spare_size) / layout.group_count;
  layout.records_per_group = count_file_records(layout, group_size);
  // The groups get records for the extensions of a table. A half-full one has at least 14 orphans.
  if (can_fill_half_of_table(layout)) {
    layout.records_per_group += round_up(layout.records_per_group / 14, kRecordAlignment);
  }
  // The first value overestimates the block bitmap, so that the second one fits.
  layout.blocks_per_group = group_size / kBlockSize;
  layout.blocks_per_group = (group_size - get_data_start(layout)) / kBlockSize;
  return layout;
}

Superblock plan_growth(Superblock superblock, uint64_t device_size) {
  const uint64_t usable_size = std::clamp(device_size, superblock.volume_size, kMaxVolumeSize);
  const uint64_t group_count =
      std::min((usable_size - superblock.get_group_offset(0)) / get_group_size(superblock),
               kMaxGrownGroupCount);
  if (group_count > superblock.group_count) {
    superblock.group_count = static_cast<uint32_t>(group_count);
    superblock.volume_size =
        std::max(superblock.volume_size, superblock.get_group_offset(superblock.group_count));
  }
  return superblock;
}

std::vector<uint64_t> list_backup_offsets(uint32_t sector_size) {
  const Superblock largest{.sector_size = sector_size, .slot_count = kMaxSlotCount};
  std::vector<uint64_t> offsets;
  for (uint64_t log_offset = 2 * kMiB; log_offset <= largest.get_log_offset(0);
       log_offset += kMiB) {
    offsets.push_back(log_offset - kSuperblockSize);
  }
  return offsets;
}

Bytes encode_superblock(const Superblock& superblock, uint64_t generation) {
  DiskSuperblock encoded{
      .magic = kMagic,
      .format_version = kFormatVersion,
      .incompatible_features = (superblock.has_acls ? kFeatureAcls : 0) |
                               (superblock.is_enabling_acls ? kFeatureEnablingAcls : 0) |
                               (superblock.is_under_repair ? kFeatureUnderRepair : 0) |
                               (superblock.has_format_2 ? kFeatureFormat2 : 0) |
                               (superblock.has_unverified_data ? kFeatureUnverifiedData : 0) |
                               (superblock.has_snapshot_table ? kFeatureSnapshotTable : 0) |
                               (superblock.is_converting ? kFeatureConverting : 0) |
                               (superblock.has_shared_blocks ? kFeatureSharedBlocks : 0) |
                               (superblock.has_unwritten_extents ? kFeatureUnwrittenExtents : 0),
      .compatible_features = superblock.has_quota_limits ? kCompatibleFeatureQuotaLimits : 0,
      .volume_id = superblock.volume_id,
      .secret = superblock.secret,
      .name_hash_key = superblock.name_hash_key,
      .volume_size = superblock.volume_size,
      .sector_size = superblock.sector_size,
      .slot_count = superblock.slot_count,
      .log_size = superblock.log_size,
      .slot_table_size = superblock.slot_table_size,
      .group_count = superblock.group_count,
      .records_per_group = superblock.records_per_group,
      .blocks_per_group = superblock.blocks_per_group,
      .device_identity = superblock.device_identity,
      .spare_size = superblock.spare_size,
      .rotation_version = superblock.rotation.version,
      .other_secret = superblock.rotation.other_secret.value_or(std::array<std::byte, 32>{}),
      .has_other_secret = static_cast<uint8_t>(superblock.rotation.other_secret.has_value()),
      .has_switched_secret = static_cast<uint8_t>(superblock.rotation.has_switched),
      .generation = generation,
  };
  std::ranges::copy(superblock.system_inodes, encoded.system_inodes.begin());
  encoded.checksum = compute_superblock_checksum(encoded);
  Bytes bytes;
  append_packed(bytes, encoded);
  bytes.resize(kSuperblockSize);
  return bytes;
}

uint64_t decode_superblock_generation(ByteSpan bytes, VolumeId volume_id) {
  const Result<Superblock> superblock = decode_superblock(bytes);
  return superblock && superblock->volume_id == volume_id
             ? ByteReader(bytes).read<DiskSuperblock>().generation.value()
             : 0;
}

Result<Superblock> decode_superblock(ByteSpan bytes) {
  const auto encoded = ByteReader(bytes).read<DiskSuperblock>();
  if (encoded.magic != kMagic) {
    return make_error(EMEDIUMTYPE, "not a rollfs volume: sector 0 has no rollfs superblock");
  }
  if (const uint32_t checksum = compute_superblock_checksum(encoded);
      checksum != encoded.checksum) {
    return make_error(kErrorCorrupt, "superblock checksum mismatch: stored {:#x}, computed {:#x}",
                      encoded.checksum.value(), checksum);
  }
  if (encoded.format_version != kFormatVersion ||
      (encoded.incompatible_features & ~kKnownIncompatibleFeatures) != 0) {
    return make_error(EPROTONOSUPPORT,
                      "the volume has format version {} with required features {:#x}; this binary "
                      "supports version {} with features {:#x}",
                      encoded.format_version.value(), encoded.incompatible_features.value(),
                      kFormatVersion, kKnownIncompatibleFeatures);
  }
  Superblock superblock{
      .volume_id = encoded.volume_id,
      .secret = encoded.secret,
      .name_hash_key = encoded.name_hash_key,
      .volume_size = encoded.volume_size,
      .sector_size = encoded.sector_size,
      .slot_count = static_cast<SlotIndex>(encoded.slot_count),
      .log_size = encoded.log_size,
      .slot_table_size = encoded.slot_table_size,
      .spare_size = encoded.spare_size,
      .group_count = static_cast<uint32_t>(encoded.group_count),
      .records_per_group = encoded.records_per_group,
      .blocks_per_group = encoded.blocks_per_group,
      .has_acls = (encoded.incompatible_features & kFeatureAcls) != 0,
      .is_under_repair = (encoded.incompatible_features & kFeatureUnderRepair) != 0,
      .has_unwritten_extents = (encoded.incompatible_features & kFeatureUnwrittenExtents) != 0,
      .is_enabling_acls = (encoded.incompatible_features & kFeatureEnablingAcls) != 0,
      .has_shared_blocks = (encoded.incompatible_features & kFeatureSharedBlocks) != 0,
      .has_format_2 = (encoded.incompatible_features & kFeatureFormat2) != 0,
      .is_converting = (encoded.incompatible_features & kFeatureConverting) != 0,
      .has_unverified_data = (encoded.incompatible_features & kFeatureUnverifiedData) != 0,
      .has_snapshot_table = (encoded.incompatible_features & kFeatureSnapshotTable) != 0,
      .has_quota_limits = (encoded.compatible_features & kCompatibleFeatureQuotaLimits) != 0,
      .device_identity = encoded.device_identity,
      .rotation = {encoded.rotation_version,
                   encoded.has_other_secret != 0 ? std::optional(encoded.other_secret)
                                                 : std::nullopt,
                   encoded.has_switched_secret != 0},
  };
  std::ranges::copy(encoded.system_inodes, superblock.system_inodes.begin());
  if (superblock.slot_count != encoded.slot_count ||
      superblock.group_count != encoded.group_count || !has_valid_layout(superblock)) {
    return make_error(kErrorCorrupt, "the superblock describes an impossible layout");
  }
  return superblock;
}

}  // namespace rollfs
