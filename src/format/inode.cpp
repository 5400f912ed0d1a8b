#include "format/inode.h"

#include <sys/stat.h>

#include <utility>

#include "format/disk_timestamp.h"

namespace rollfs {
namespace {

constexpr uint32_t kFlagExtentsPastEnd = 1;
constexpr uint32_t kFlagBeingFreed = 2;
constexpr uint32_t kFlagHoleKeepsBlocks = 4;
constexpr uint32_t kFlagReclaimDeferred = 8;
constexpr uint32_t kFlagFormat2 = 1U << 4;  // A DiskInodeExtension follows. The next flags need it.
constexpr uint32_t kFlagCompactRoot = 1U << 5;
constexpr uint32_t kFlagSystemFile = 1U << 6;
constexpr uint32_t kFlagDefersData = 1U << 7;  // Without the extension, from offset 0.
constexpr uint32_t kFlagSealed = 1U << 10;
constexpr uint32_t kFlagSealsOnClose = 1U << 11;
constexpr uint32_t kFlagProjectRoot = 1U << 12;
constexpr uint32_t kFlagConverted = kFlagProjectRoot;  // In a regular file.
constexpr uint32_t kFlagRemovedLink = 1U << 13;
constexpr uint32_t kFlagTemporary = 1U << 14;
constexpr uint32_t kFlagZerosPastEnd = 1U << 15;
constexpr uint32_t kFlagMappedHoles = 1U << 16;  // Without kFlagReclaimDeferred.
constexpr uint32_t kReclaimTimeShift = 16;       // In the flags.
constexpr uint32_t kDataLossShift = 8;
constexpr uint32_t kDataLossMask = 3;

struct DiskInode {
  Le32 generation;
  Le32 mode;
  Le32 link_count;
  Le32 user_id;
  Le32 group_id;
  Le32 device_number_or_data_version;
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
static_assert(sizeof(DiskInode) == kInodeHistoryOffset &&
              offsetof(DiskInode, transaction_incarnation) == kInodeWriterOffset);

struct DiskInodeExtension {
  DiskHistory history;
  Le32 project_id;
  Le32 write_intent;
  Le32 xattr_checksum;
  Le40 last_parent;
  boost::endian::little_uint56_t first_deferred_offset;
};
static_assert(sizeof(DiskInodeExtension) == 32);

// A root that has filled a record of format 1 does not fit after the extension. It then omits the
// bytes that are zero in every extent without a birth epoch.
struct CompactExtent {
  boost::endian::little_uint56_t key;
  Le32 length;
  Le40 value;
};

struct FullExtent {
  Le64 key;
  Le32 length;
  Le64 value;
};

constexpr size_t kNodeHeaderSize = 4;
constexpr size_t kMinCompactExtentCount = 17;  // Fewer fit a sector of 512 bytes in full.

// Keeps the header of `node`, and any bytes after its last whole extent.
template <Packed Source, Packed Target>
Bytes transcode_extents(ByteSpan node) {
  ByteReader reader(node);
  Bytes output;
  append_bytes(output, reader.read_bytes(kNodeHeaderSize));
  while (reader.get_remaining().size() >= sizeof(Source)) {
    const auto extent = reader.read<Source>();
    append_packed(output, Target{extent.key.value(), extent.length, extent.value.value()});
  }
  append_bytes(output, reader.get_remaining());
  return output;
}

uint32_t encode_flags(const InodeFields& fields) {
  uint32_t flags = (fields.has_extents_past_end ? kFlagExtentsPastEnd : 0) |
                   (fields.is_being_freed ? kFlagBeingFreed : 0) |
                   (fields.hole_keeps_blocks ? kFlagHoleKeepsBlocks : 0) |
                   (fields.first_deferred_offset ? kFlagDefersData : 0) |
                   (static_cast<uint32_t>(fields.data_loss) << kDataLossShift);
  if (fields.reclaim_time) {
    flags |= kFlagReclaimDeferred | (uint32_t{fields.reclaim_time->count()} << kReclaimTimeShift);
  }
  if (fields.has_format_2) {
    flags |= kFlagFormat2 | (fields.is_system_file ? kFlagSystemFile : 0) |
             (fields.has_zeros_past_end ? kFlagZerosPastEnd : 0) |
             (fields.has_mapped_holes && !fields.reclaim_time ? kFlagMappedHoles : 0) |
             (fields.is_sealed ? kFlagSealed : 0) |
             (fields.has_removed_link ? kFlagRemovedLink : 0) |
             (fields.is_temporary ? kFlagTemporary : 0) |
             (fields.seals_on_close ? kFlagSealsOnClose : 0) |
             (fields.is_converted ? kFlagConverted : 0) |
             (fields.is_project_root ? kFlagProjectRoot : 0);
  }
  return flags;
}

DiskInodeExtension encode_extension(const InodeFields& fields) {
  return {.history = encode_history(fields.history),
          .project_id = fields.project_id,
          .write_intent = fields.write_intent,
          .xattr_checksum = fields.xattr_checksum,
          .last_parent = fields.last_parent,
          .first_deferred_offset = fields.first_deferred_offset.value_or(0)};
}

void decode_extension(const DiskInodeExtension& extension, uint32_t flags, InodeFields& fields) {
  fields.has_format_2 = true;
  fields.is_system_file = (flags & kFlagSystemFile) != 0;
  fields.has_removed_link = (flags & kFlagRemovedLink) != 0;
  fields.is_temporary = (flags & kFlagTemporary) != 0;
  fields.has_zeros_past_end = (flags & kFlagZerosPastEnd) != 0;
  fields.has_mapped_holes = (flags & (kFlagMappedHoles | kFlagReclaimDeferred)) == kFlagMappedHoles;
  fields.is_sealed = (flags & kFlagSealed) != 0;
  fields.seals_on_close = (flags & kFlagSealsOnClose) != 0;
  fields.is_project_root = !S_ISREG(fields.mode) && (flags & kFlagProjectRoot) != 0;
  fields.is_converted = S_ISREG(fields.mode) && (flags & kFlagConverted) != 0;
  fields.write_intent = extension.write_intent;
  fields.xattr_checksum = extension.xattr_checksum;
  fields.project_id = extension.project_id;
  fields.last_parent = extension.last_parent;
  fields.history = decode_history(extension.history);
  if ((flags & kFlagDefersData) != 0) {
    fields.first_deferred_offset = extension.first_deferred_offset;
  }
  if (S_ISREG(fields.mode)) {
    fields.data_version = std::exchange(fields.device_number, 0);
  }
}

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

bool has_inode_history(ByteSpan payload) {
  return (ByteReader(payload).read<DiskInode>().flags & kFlagFormat2) != 0;
}

size_t get_inode_root_capacity(const Superblock& superblock) {
  return get_extent_capacity(superblock.get_payload_capacity() - sizeof(DiskInode));
}

size_t get_inode_root_size(const Superblock& superblock) {
  return superblock.get_payload_capacity() - sizeof(DiskInode) - sizeof(DiskInodeExtension);
}

Bytes encode_inode(const InodeFields& fields, const ExtentNode& root) {
  const bool is_regular = S_ISREG(fields.mode);
  Bytes encoded_root;
  append_extent_node(encoded_root, root);
  const bool has_compact_root =
      fields.has_format_2 && root.extents.size() >= kMinCompactExtentCount &&
      !root.has_birth_epochs() &&
      encoded_root.size() == kNodeHeaderSize + (root.extents.size() * sizeof(FullExtent));
  if (has_compact_root) {
    encoded_root = transcode_extents<FullExtent, CompactExtent>(encoded_root);
  }
  Bytes payload;
  payload.reserve(sizeof(DiskInode) + sizeof(DiskInodeExtension) + encoded_root.size());
  append_packed(
      payload,
      DiskInode{
          .generation = fields.generation,
          .mode = fields.mode,
          .link_count = fields.link_count,
          .user_id = fields.user_id,
          .group_id = fields.group_id,
          .device_number_or_data_version =
              is_regular && fields.has_format_2 ? fields.data_version : fields.device_number,
          .flags = encode_flags(fields) | (has_compact_root ? kFlagCompactRoot : 0),
          .size = fields.size,
          .block_count = fields.block_count,
          .access_time = encode_timestamp(fields.access_time),
          .modification_time = encode_timestamp(fields.modification_time),
          .change_time = encode_timestamp(fields.change_time),
          .index_record_or_hole_begin = is_regular ? fields.hole_begin : fields.index_record,
          .parent_number_or_hole_end = is_regular ? fields.hole_end : fields.parent.number,
          .parent_generation_or_reader_tag =
              is_regular ? fields.owners.reader_tag : fields.parent.generation,
          .xattr_block = pack_address(fields.xattr_block, fields.xattr_birth_epoch),
          .transaction_slot = fields.owners.writer.slot,
          .transaction_incarnation = fields.owners.writer.incarnation,
      });
  if (fields.has_format_2) {
    append_packed(payload, encode_extension(fields));
  }
  append_bytes(payload, encoded_root);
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
      .device_number = encoded.device_number_or_data_version,
      .has_extents_past_end = (encoded.flags & kFlagExtentsPastEnd) != 0,
      .is_being_freed = (encoded.flags & kFlagBeingFreed) != 0,
      .size = encoded.size,
      .block_count = encoded.block_count,
      .access_time = decode_timestamp(encoded.access_time),
      .modification_time = decode_timestamp(encoded.modification_time),
      .change_time = decode_timestamp(encoded.change_time),
      .xattr_block = get_address_number(encoded.xattr_block),
      .data_loss = static_cast<DataLoss>((encoded.flags >> kDataLossShift) & kDataLossMask),
      .owners = {.writer = {encoded.transaction_slot, encoded.transaction_incarnation}},
      .xattr_birth_epoch = get_address_epoch(encoded.xattr_block),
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
  if ((encoded.flags & kFlagFormat2) != 0) {
    decode_extension(reader.read<DiskInodeExtension>(), encoded.flags, fields);
  } else if ((encoded.flags & kFlagDefersData) != 0) {
    fields.first_deferred_offset = 0;
  }
  if (reader.has_failed() || !has_valid_fields(fields, superblock)) {
    return make_error(
        kErrorCorrupt, "malformed inode: mode {:#o}, size {}, index record {}, hole [{}, {})",
        fields.mode, fields.size, fields.index_record, fields.hole_begin, fields.hole_end);
  }
  if (fields.xattr_block != 0 && !superblock.is_valid_block_range(fields.xattr_block, 1)) {
    return make_error(kErrorCorrupt, "malformed inode: extended attributes in block {}",
                      fields.xattr_block);
  }
  if (fields.last_parent != 0 && !superblock.is_valid_record(fields.last_parent)) {
    return make_error(kErrorCorrupt, "malformed inode: last parent {}", fields.last_parent);
  }
  ByteSpan encoded_root = reader.get_remaining();
  Bytes expanded_root;
  if (fields.has_format_2 && (encoded.flags & kFlagCompactRoot) != 0) {
    encoded_root = expanded_root = transcode_extents<CompactExtent, FullExtent>(encoded_root);
  }
  ExtentNode root = TRY(decode_extent_node(encoded_root, TreeKind::kFile, superblock));
  return InodeRecord{fields, std::move(root)};
}

}  // namespace rollfs
