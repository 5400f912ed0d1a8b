#include "format/inode.h"

#include <sys/stat.h>

#include "format/disk_timestamp.h"

namespace rollfs {
namespace {

constexpr uint32_t kFlagExtentsPastEnd = 1;
constexpr uint32_t kFlagBeingFreed = 2;
constexpr uint32_t kFlagHoleKeepsBlocks = 4;
constexpr uint32_t kFlagReclaimDeferred = 8;
constexpr uint32_t kReclaimTimeShift = 16;  // In the flags.
constexpr uint32_t kDataLossShift = 8;
constexpr uint32_t kDataLossMask = 3;

struct DiskInode {
  Le32 generation;
  Le32 mode;
  Le32 link_count;
  Le32 user_id;
  Le32 group_id;
  Le32 device_number;
  Le32 flags;
  Le64 size;
  Le64 block_count;
  DiskTimestamp access_time;
  DiskTimestamp modification_time;
  DiskTimestamp change_time;
  Le64 index_record_or_hole_begin;  // This and the next: in a directory, or in a regular file.
  Le64 parent_number_or_hole_end;
  Le32 parent_generation_or_reader_tag;
  Le64 xattr_block;
  Le16 transaction_slot;
  boost::endian::little_uint48_t transaction_incarnation;
};
static_assert(sizeof(DiskInode) == 116);

bool has_valid_fields(const InodeFields& fields, const Superblock& superblock) {
  switch (fields.mode & S_IFMT) {
    case S_IFDIR:
      return superblock.is_valid_record(fields.index_record) &&
             superblock.is_valid_record(fields.parent.number);
    case S_IFREG:
      return fields.size <= kMaxFileSize && fields.hole_begin <= fields.hole_end &&
             fields.hole_end <= kMaxFileSize / kBlockSize;
    case S_IFLNK:
      return fields.size <= kMaxSymlinkLength;
    case S_IFCHR:
    case S_IFBLK:
    case S_IFIFO:
    case S_IFSOCK:
      return fields.size == 0;
    default:
      return false;
  }
}

}  // namespace

size_t get_inode_root_capacity(const Superblock& superblock) {
  return get_extent_capacity(superblock.get_payload_capacity() - sizeof(DiskInode));
}

Bytes encode_inode(const InodeFields& fields, const ExtentNode& root) {
  const bool is_regular = S_ISREG(fields.mode);
  Bytes payload;
  append_packed(
      payload,
      DiskInode{
          .generation = fields.generation,
          .mode = fields.mode,
          .link_count = fields.link_count,
          .user_id = fields.user_id,
          .group_id = fields.group_id,
          .device_number = fields.device_number,
          .flags = (fields.has_extents_past_end ? kFlagExtentsPastEnd : 0) |
                   (fields.is_being_freed ? kFlagBeingFreed : 0) |
                   (fields.reclaim_time
                        ? kFlagReclaimDeferred |
                              (uint32_t{fields.reclaim_time->count()} << kReclaimTimeShift)
                        : 0) |
                   (static_cast<uint32_t>(fields.data_loss) << kDataLossShift) |
                   (fields.hole_keeps_blocks ? kFlagHoleKeepsBlocks : 0),
          .size = fields.size,
          .block_count = fields.block_count,
          .access_time = encode_timestamp(fields.access_time),
          .modification_time = encode_timestamp(fields.modification_time),
          .change_time = encode_timestamp(fields.change_time),
          .index_record_or_hole_begin = is_regular ? fields.hole_begin : fields.index_record,
          .parent_number_or_hole_end = is_regular ? fields.hole_end : fields.parent.number,
          .parent_generation_or_reader_tag =
              is_regular ? fields.owners.reader_tag : fields.parent.generation,
          .xattr_block = fields.xattr_block,
          .transaction_slot = fields.owners.writer.slot,
          .transaction_incarnation = fields.owners.writer.incarnation,
      });
  append_extent_node(payload, root);
  return payload;
}

Result<InodeRecord> decode_inode(const Metadata& metadata, const Superblock& superblock) {
  TRY(check_type(metadata, MetadataType::kInode));
  ByteReader reader(metadata.payload);
  const auto encoded = reader.read<DiskInode>();
  InodeFields fields{
      .generation = encoded.generation,
      .mode = encoded.mode,
      .link_count = encoded.link_count,
      .user_id = encoded.user_id,
      .group_id = encoded.group_id,
      .device_number = encoded.device_number,
      .has_extents_past_end = (encoded.flags & kFlagExtentsPastEnd) != 0,
      .is_being_freed = (encoded.flags & kFlagBeingFreed) != 0,
      .size = encoded.size,
      .block_count = encoded.block_count,
      .access_time = decode_timestamp(encoded.access_time),
      .modification_time = decode_timestamp(encoded.modification_time),
      .change_time = decode_timestamp(encoded.change_time),
      .xattr_block = encoded.xattr_block,
      .data_loss = static_cast<DataLoss>((encoded.flags >> kDataLossShift) & kDataLossMask),
      .owners = {.writer = {encoded.transaction_slot, encoded.transaction_incarnation}},
  };
  if ((encoded.flags & kFlagReclaimDeferred) != 0) {
    fields.reclaim_time = WrappingTime(encoded.flags.value() >> kReclaimTimeShift);
  }
  if (S_ISREG(fields.mode)) {
    fields.owners.reader_tag = encoded.parent_generation_or_reader_tag;
    fields.hole_begin = encoded.index_record_or_hole_begin;
    fields.hole_end = encoded.parent_number_or_hole_end;
    fields.hole_keeps_blocks = (encoded.flags & kFlagHoleKeepsBlocks) != 0;
  } else {
    fields.index_record = encoded.index_record_or_hole_begin;
    fields.parent = {encoded.parent_number_or_hole_end, encoded.parent_generation_or_reader_tag};
  }
  if (!has_valid_fields(fields, superblock)) {
    return make_error(
        kErrorCorrupt, "malformed inode: mode {:#o}, size {}, index record {}, hole [{}, {})",
        fields.mode, fields.size, fields.index_record, fields.hole_begin, fields.hole_end);
  }
  if (fields.xattr_block != 0 && !superblock.is_valid_block_range(fields.xattr_block, 1)) {
    return make_error(kErrorCorrupt, "malformed inode: extended attributes in block {}",
                      fields.xattr_block);
  }
  ExtentNode root = TRY(decode_extent_node(reader.get_remaining(), TreeKind::kFile, superblock));
  return InodeRecord{fields, std::move(root)};
}

}  // namespace rollfs
