#include "fsck/volume_damage.h"

#include "base/probe.h"
#include "format/directory.h"
#include "format/group.h"
#include "format/inode.h"
#include "format/log_entry.h"
#include "format/slot.h"
#include "wal/log_ring.h"

namespace rollfs {
namespace {

constexpr SlotIndex kUsedSlotCount = 2;
constexpr uint64_t kUsedRecordsPerGroup = 512;

struct Structure {
  uint64_t offset = 0;
  size_t size = 0;
  RecordNumber owner = 0;  // The inode, if there is one.
  SlotIndex slot = 0;      // Of a log.
};

using StructuresByType = std::map<std::string, std::vector<Structure>>;

// Finds the structures without the code of fsck.
class StructureFinder {
 public:
  StructureFinder(const SimulatedDisk& disk, const Superblock& superblock)
      : disk_(disk), superblock_(superblock) {}

  StructuresByType list_structures() {
    add_sector("superblock", 0);
    add_sector("backup_superblock", superblock_.get_backup_offset().value_or(0));
    for (const size_t copy_index : {0, 1}) {
      add_sector("view", superblock_.get_view_offset(copy_index));
    }
    for (SlotIndex slot = 0; slot < kUsedSlotCount; ++slot) {
      add_slot(slot);
    }
    for (GroupIndex group = 0; group < superblock_.group_count; ++group) {
      add_group(group);
    }
    return std::move(structures_);
  }

 private:
  [[nodiscard]] Result<Metadata> read_metadata(uint64_t offset, size_t size) const {
    return decode_metadata(disk_.read_image(offset, size), superblock_.volume_id, offset);
  }
  [[nodiscard]] Result<Metadata> read_sector(uint64_t offset) const {
    return read_metadata(offset, superblock_.sector_size);
  }

  void add_sector(const std::string& type, uint64_t offset, RecordNumber owner = 0) {
    structures_[type].push_back({offset, superblock_.sector_size, owner});
  }

  void add_log_sector(const std::string& type, uint64_t offset, SlotIndex slot) {
    structures_[type].push_back({.offset = offset, .size = superblock_.sector_size, .slot = slot});
  }

  void add_written_sectors(const std::string& type, uint64_t offset) {
    for (; read_sector(offset); offset += superblock_.sector_size) {
      add_sector(type, offset);
    }
  }

  // The home of a crashed volume can point to a block that has been reused.
  std::optional<Metadata> add_block(const std::string& type, MetadataType expected_type,
                                    BlockNumber block, RecordNumber owner) {
    const Result<Metadata> metadata = read_metadata(block * kBlockSize, kBlockSize);
    if (!metadata || metadata->type != expected_type) {
      return std::nullopt;
    }
    structures_[type].push_back({block * kBlockSize, kBlockSize, owner});
    return *metadata;
  }

  void add_slot(SlotIndex slot) {
    add_sector("heartbeat", superblock_.get_heartbeat_offset(slot));
    add_sector("slot_header", superblock_.get_slot_header_offset(slot));
    add_written_sectors("slot_table", superblock_.get_slot_table_offset(slot));
    add_log_sector("log_header", superblock_.get_log_offset(slot), slot);
    const LogHeader header =
        decode_log_header(read_sector(superblock_.get_log_offset(slot)).value(), superblock_)
            .value();
    for (uint64_t index = 0; index < 16 && header.log_id != LogHeader::kClosed; ++index) {
      add_log_sector("log_entry",
                     get_log_ring_offset(superblock_, slot) +
                         ((header.tail_position + (index * superblock_.sector_size)) %
                          (header.has_format_2() ? get_mirrored_ring_size(superblock_)
                                                 : get_log_ring_size(superblock_))),
                     slot);
    }
  }

  void add_group(GroupIndex group) {
    add_sector("group_header", superblock_.get_group_offset(group));
    for (const UnitKind kind : {UnitKind::kRecord, UnitKind::kBlock}) {
      if (const uint64_t offset = superblock_.get_bitmap_offset(group, kind, 0);
          read_sector(offset)) {
        add_sector(kind == UnitKind::kRecord ? "record_bitmap" : "block_bitmap", offset);
      }
    }
    for (uint64_t index = 0; index < kUsedRecordsPerGroup; ++index) {
      const RecordNumber number = superblock_.get_first_unit(group, UnitKind::kRecord) + index;
      if (const Result<Metadata> sector = read_sector(superblock_.get_record_offset(number))) {
        add_record(number, *sector);
      }
    }
  }

  void add_record(RecordNumber number, const Metadata& sector) {
    const uint64_t offset = superblock_.get_record_offset(number);
    if (const Result<InodeRecord> inode = decode_inode(sector, superblock_)) {
      add_sector(inode->fields.index_record != 0 ? "directory_inode" : "file_inode", offset,
                 number);
      add_block("xattr_block", MetadataType::kXattrBlock, inode->fields.xattr_block, number);
      add_children("file_extent_node", inode->root, TreeKind::kFile, number);
    } else if (const auto index = decode_directory_index(sector, superblock_)) {
      add_sector("index", offset, index->fields.directory);
      add_children("index_extent_node", index->root, TreeKind::kDirectory, index->fields.directory);
    } else if (const Result<BucketRecord> bucket = decode_bucket(sector, superblock_)) {
      add_sector("bucket", offset, bucket->directory);
      add_block("bucket_block", MetadataType::kBucketBlock, bucket->block, bucket->directory);
    } else if (const Result<DirectoryTimesRecord> times = decode_directory_times(sector)) {
      add_sector("times", offset, times->directory);
    } else {
      add_sector("free_record", offset, number);  // A log can have made it an inode.
    }
  }

  void add_children(const std::string& type, const ExtentNode& node, TreeKind kind,
                    RecordNumber owner) {
    for (size_t index = 0; node.level > 0 && index < node.extents.size(); ++index) {
      if (const auto block =
              add_block(type, MetadataType::kExtentNode, node.extents[index].value, owner)) {
        add_children(type, decode_extent_node(block->payload, kind, superblock_).value(), kind,
                     owner);
      }
    }
  }

  const SimulatedDisk& disk_;
  const Superblock& superblock_;
  StructuresByType structures_;
};

class DamageGenerator {
 public:
  DamageGenerator(SimulatedDisk& disk, const Superblock& superblock, const OldSectors& old_sectors,
                  Random& random)
      : disk_(disk), superblock_(superblock), old_sectors_(old_sectors), random_(random) {}

  // Returns false if the chosen damage does not apply to the chosen structure.
  bool try_damage(DamageRecord& record) {
    const auto& [type, candidates] =
        *std::next(structures_.begin(), static_cast<ptrdiff_t>(generate_below(structures_.size())));
    const Structure target = choose_structure(candidates);
    const auto& [kind, damage_bytes] = kKinds.at(generate_below(kKinds.size()));
    const Bytes original = disk_.read_image(target.offset, target.size);
    Bytes bytes = original;
    (this->*damage_bytes)(target, choose_structure(candidates), bytes);
    if (bytes == original || !keeps_superblock_recoverable(target.offset)) {
      return false;
    }
    disk_.write_image(target.offset, bytes);
    if (type == "log_entry") {  // Otherwise the replay would restore it from its copy.
      const uint64_t ring_offset = get_log_ring_offset(superblock_, target.slot);
      const uint64_t position = target.offset - ring_offset +
                                (superblock_.has_format_2 ? get_mirrored_ring_size(superblock_)
                                                          : get_log_copy_distance(superblock_));
      disk_.write_image(ring_offset + (position % get_log_ring_size(superblock_)), bytes);
    }
    count_probe(fmt::format("damage.{}.{}", type, kind));
    const bool has_valid_envelope =
        decode_metadata(bytes, superblock_.volume_id, target.offset).has_value();
    // If a log has made a free record an inode, replay overwrites any older valid content.
    if (type != "free_record" || !has_valid_envelope) {
      record.inodes.insert(target.owner);
    }
    // The record can now be an inode, whose blocks belong to other files.
    if (has_valid_envelope && (type == "index" || type == "bucket" || type == "times")) {
      const RecordNumber first = superblock_.get_first_unit(
          superblock_.get_group_of(UnitKind::kBlock, target.offset / kBlockSize),
          UnitKind::kRecord);
      const RecordNumber number = first + ((target.offset - superblock_.get_record_offset(first)) /
                                           superblock_.sector_size);
      record.inodes.insert(number);
      record.misleading_inodes.insert(number);
    }
    if (type.starts_with("log_")) {
      record.log_slots.insert(target.slot);
    }
    if (has_valid_envelope) {
      record.misleading_inodes.insert(target.owner);
    }
    // A damaged log or view can make a node use stale metadata. A slot header verifies its table.
    record.is_detectable &= !type.starts_with("log_") && type != "view" &&
                            (!has_valid_envelope || type == "slot_table");
    record.description +=
        fmt::format("{} of {} at {} (inode {}); ", kind, type, target.offset, target.owner);
    return true;
  }

 private:
  uint64_t generate_below(uint64_t limit) { return random_.generate_below(limit); }
  Structure choose_structure(const std::vector<Structure>& candidates) {
    return candidates[generate_below(candidates.size())];
  }

  // The repair needs the superblock, or else both its backup and the first copy of the view.
  bool keeps_superblock_recoverable(uint64_t offset) {
    const bool is_fallback =
        offset == superblock_.get_backup_offset() || offset == superblock_.get_view_offset(0);
    if ((offset == 0 && has_damaged_fallback_) || (is_fallback && has_damaged_superblock_)) {
      return false;
    }
    has_damaged_superblock_ |= offset == 0;
    has_damaged_fallback_ |= is_fallback;
    return true;
  }

  void flip_random_bit(Structure /*target*/, Structure /*peer*/, Bytes& bytes) {
    flip_bit(bytes, generate_below(8 * (generate_below(2) == 0 ? 64 : bytes.size())));
  }
  void fill_with_zeros(Structure target, Structure /*peer*/, Bytes& bytes) {  // NOLINT(*-static)
    bytes.assign(target.size, std::byte{0});
  }
  void fill_with_random_bytes(Structure /*target*/, Structure /*peer*/, Bytes& bytes) {
    random_.fill_bytes(bytes);
  }
  void copy_misplaced_sector(Structure target, Structure peer, Bytes& bytes) {
    bytes = disk_.read_image(peer.offset, target.size);
  }
  void restore_stale_sector(Structure target, Structure /*peer*/, Bytes& bytes) {
    if (const auto old = old_sectors_.find(target.offset); old != old_sectors_.end()) {
      bytes = old->second;
    }
  }

  // Changes one bit, one run of bytes or the length, and keeps the checksum valid.
  void change_payload(Structure target, Structure /*peer*/, Bytes& bytes) {
    Result<Metadata> metadata = decode_metadata(bytes, superblock_.volume_id, target.offset);
    if (!metadata || metadata->payload.empty()) {
      return;
    }
    Bytes& payload = metadata->payload;
    const size_t position =
        generate_below(std::min<size_t>(payload.size(), generate_below(2) == 0 ? 160 : SIZE_MAX));
    const uint64_t variant = generate_below(8);
    if (variant == 0) {
      payload.resize(position);
    } else if (variant == 1) {
      random_.fill_bytes(
          std::span(payload).subspan(position, std::min<size_t>(payload.size() - position, 8)));
    } else {
      flip_bit(payload, (8 * position) + generate_below(8));
    }
    encode_metadata(*metadata, superblock_.volume_id, target.offset, bytes);
  }

  // The result is valid in itself, and points to what another structure owns.
  void copy_payload_of_peer(Structure target, Structure peer, Bytes& bytes) {
    const Result<Metadata> own = decode_metadata(bytes, superblock_.volume_id, target.offset);
    const Result<Metadata> other = decode_metadata(disk_.read_image(peer.offset, peer.size),
                                                   superblock_.volume_id, peer.offset);
    if (own && other) {
      encode_metadata({other->type, own->version, other->payload}, superblock_.volume_id,
                      target.offset, bytes);
    }
  }

  using DamageFunction = void (DamageGenerator::*)(Structure, Structure, Bytes&);
  static constexpr std::array<std::pair<std::string_view, DamageFunction>, 9> kKinds{
      {{"bit_flip", &DamageGenerator::flip_random_bit},
       {"zeros", &DamageGenerator::fill_with_zeros},
       {"random", &DamageGenerator::fill_with_random_bytes},
       {"misplaced", &DamageGenerator::copy_misplaced_sector},
       {"stale", &DamageGenerator::restore_stale_sector},
       {"stale", &DamageGenerator::restore_stale_sector},
       {"wrong_content", &DamageGenerator::change_payload},
       {"wrong_content", &DamageGenerator::change_payload},
       {"cross_link", &DamageGenerator::copy_payload_of_peer}}};

  SimulatedDisk& disk_;
  const Superblock& superblock_;
  const OldSectors& old_sectors_;
  Random& random_;
  StructuresByType structures_ = StructureFinder(disk_, superblock_).list_structures();
  bool has_damaged_superblock_ = false;
  bool has_damaged_fallback_ = false;
};

}  // namespace

OldSectors copy_metadata(const SimulatedDisk& disk, const Superblock& superblock) {
  OldSectors sectors;
  for (const auto& [type, structures] : StructureFinder(disk, superblock).list_structures()) {
    for (const Structure& structure : structures) {
      sectors[structure.offset] = disk.read_image(structure.offset, structure.size);
    }
  }
  return sectors;
}

DamageRecord damage_metadata(SimulatedDisk& disk, const Superblock& superblock,
                             const OldSectors& old_sectors, Random& random, size_t count) {
  DamageGenerator generator(disk, superblock, old_sectors, random);
  DamageRecord record;
  while (count > 0) {
    count -= generator.try_damage(record) ? 1 : 0;
  }
  return record;
}

}  // namespace rollfs
