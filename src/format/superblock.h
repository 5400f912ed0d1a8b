// The description of a volume, and the disk addresses that follow from it.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/node_id.h"
#include "base/result.h"
#include "base/units.h"
#include "format/file_types.h"

namespace rollfs {

inline constexpr uint32_t kNewestFormat = 2;
inline constexpr uint64_t kBlockSize = 4 * kKiB;
// Read this many bytes at offset 0 for decode_superblock().
inline constexpr uint64_t kSuperblockSize = kBlockSize;
// The capacity of each of the two copies of the view record.
inline constexpr uint64_t kViewCopySize = 512 * kKiB;
inline constexpr uint64_t kMaxSlotCount = 2048;

// A disk offset divided by kBlockSize.
using BlockNumber = uint64_t;
using GroupIndex = uint32_t;
using VolumeId = uint64_t;

// The two resources that an allocation group hands out, each with its own bitmap.
enum class UnitKind : uint8_t { kRecord = 0, kBlock = 1 };

inline constexpr size_t kSystemInodeCount = 8;

// The progress of `rollfs secret rotate`.
struct SecretRotationState {
  uint64_t version = 0;  // Grows with each step. Releases before 1.3.0 reset it.
  // The new secret until the switch, and then the old one. Empty without a rotation.
  std::optional<std::array<std::byte, 32>> other_secret;
  bool has_switched = false;

  bool operator==(const SecretRotationState&) const = default;
};

struct Superblock {
  VolumeId volume_id = 0;
  std::array<std::byte, 32> secret{};         // Authenticates peers.
  std::array<std::byte, 16> name_hash_key{};  // SipHash key of directory entries.
  uint64_t volume_size = 0;
  uint32_t sector_size = 0;
  SlotIndex slot_count = 0;
  uint64_t log_size = 0;         // Per slot, including the header block.
  uint64_t slot_table_size = 0;  // Per slot.
  uint64_t spare_size = 0;       // Of the region for redirections, which only format 2 can have.
  uint32_t group_count = 0;
  uint64_t records_per_group = 0;
  uint64_t blocks_per_group = 0;  // Data blocks only.
  bool has_acls = false;          // Every node enforces POSIX ACLs.
  bool is_under_repair = false;   // A repair has begun and not finished, so no node may mount.
  // A file may have an unwritten extent, which releases before 1.2.0 cannot read.
  bool has_unwritten_extents = false;
  // New mounts enforce ACLs, but older ones may remain, so no file has one. Excludes `has_acls`.
  bool is_enabling_acls = false;
  // A repair has left blocks with two owners. Until the next one, no block of a file is reused or
  // written in place.
  bool has_shared_blocks = false;
  // Writers use the layouts of format 2. It can become true while the volume is mounted, on each
  // node at another time, so readers accept those layouts regardless of it. Needs protocol 1.3.
  bool has_format_2 = false;
  bool is_converting = false;        // With `has_format_2`: some records may still have format 1.
  bool has_unverified_data = false;  // Likewise: data from before format 2 may have no checksums.
  bool has_snapshot_table = false;   // So an empty one is lost, and the epoch is unknown.
  // A quota limit has been stored, so an unwritten record 0 is damaged. Earlier releases clear it.
  bool has_quota_limits = false;
  uint64_t device_identity = 0;  // Of the device on which the volume was last opened; 0 if unknown.
  // Inodes outside the namespace, for the tables of snapshots and quotas. 0 if absent.
  std::array<RecordNumber, kSystemInodeCount> system_inodes{};
  SecretRotationState rotation;

  bool operator==(const Superblock&) const = default;

  // For a mounted volume, on which another node may have replaced `is_enabling_acls` by now.
  [[nodiscard]] bool may_have_acls() const { return has_acls || is_enabling_acls; }
  [[nodiscard]] uint32_t get_format() const { return has_format_2 ? 2 : 1; }
  // The seed of the hashes of blocks. It never changes.
  [[nodiscard]] uint64_t get_checksum_seed() const { return volume_id; }

  // `copy_index` is 0 or 1.
  [[nodiscard]] uint64_t get_view_offset(size_t copy_index) const;
  // The heartbeat sectors are contiguous, and so are the slot headers.
  [[nodiscard]] uint64_t get_heartbeat_offset(SlotIndex slot) const;
  [[nodiscard]] uint64_t get_slot_header_offset(SlotIndex slot) const;
  // The block before the first log. Empty if the slot headers extend into it.
  [[nodiscard]] std::optional<uint64_t> get_backup_offset() const;
  [[nodiscard]] uint64_t get_log_offset(SlotIndex slot) const;
  [[nodiscard]] uint64_t get_slot_table_offset(SlotIndex slot) const;
  [[nodiscard]] uint64_t get_spare_offset() const { return get_log_offset(slot_count); }
  // Also the offset of the group header. Accepts `group_count`, for the end of the last group.
  [[nodiscard]] uint64_t get_group_offset(GroupIndex group) const;
  [[nodiscard]] uint64_t get_bitmap_offset(GroupIndex group, UnitKind kind,
                                           uint64_t sector_index) const;
  [[nodiscard]] uint64_t get_record_offset(RecordNumber number) const;

  // Returns the number of bytes that follow the envelope in one sector.
  [[nodiscard]] size_t get_payload_capacity() const;
  [[nodiscard]] uint64_t get_bits_per_bitmap_sector() const { return get_payload_capacity() * 8; }
  [[nodiscard]] uint64_t get_bitmap_sector_count(UnitKind kind) const;
  // Returns how many records of each group only extensions of slot tables and the copy of its
  // header may use. Releases before 1.2.1 neither create nor respect that reserve.
  [[nodiscard]] uint64_t get_group_record_reserve() const;
  [[nodiscard]] uint64_t get_units_per_group(UnitKind kind) const;
  // Returns the RecordNumber or BlockNumber that bit 0 of the bitmap of `group` stands for.
  [[nodiscard]] uint64_t get_first_unit(GroupIndex group, UnitKind kind) const;
  // `unit` must be valid.
  [[nodiscard]] GroupIndex get_group_of(UnitKind kind, uint64_t unit) const;

  [[nodiscard]] bool is_valid_record(RecordNumber number) const;
  // True if the range is not empty and lies within the data blocks of one group.
  [[nodiscard]] bool is_valid_block_range(BlockNumber first, uint64_t count) const;
};

// Returns the layout for a device, with a zero identifier and zero keys. Fails if the device is too
// small or its sector size is neither 512 nor 4096.
Result<Superblock> plan_layout(uint64_t volume_size, uint32_t sector_size,
                               bool has_format_2 = false);

// Returns `superblock` with as many further groups as fit a device of `device_size` bytes.
Superblock plan_growth(Superblock superblock, uint64_t device_size);

// Returns every offset at which a layout with this sector size can have its backup superblock.
std::vector<uint64_t> list_backup_offsets(uint32_t sector_size);

// `generation` orders the writes of a superblock. It is 0 in format 1.
Bytes encode_superblock(const Superblock& superblock, uint64_t generation = 0);
// Returns 0 unless `bytes` is a superblock of the volume `volume_id`.
uint64_t decode_superblock_generation(ByteSpan bytes, VolumeId volume_id);
// The error distinguishes a foreign device (EMEDIUMTYPE), damage (kErrorCorrupt) and a newer
// format (EPROTONOSUPPORT).
Result<Superblock> decode_superblock(ByteSpan bytes);

}  // namespace rollfs
