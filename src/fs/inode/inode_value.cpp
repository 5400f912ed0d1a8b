#include "fs/inode/inode_value.h"

#include <sys/stat.h>

#include <bit>

namespace rollfs {
namespace {

constexpr uint8_t kShortLayout = 1;
constexpr uint8_t kLongLayout = 2;
constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

using Le40 = boost::endian::little_uint40_t;
using Le48 = boost::endian::little_uint48_t;

struct WireInodeValue {
  uint8_t layout;
  uint8_t is_complete;
  Le16 mode;
  Le16 link_count;
  Le32 generation;
  Le32 user_id;
  Le32 group_id;
  LeSigned64 access_time;  // This and the next two: nanoseconds since 1970.
  LeSigned64 modification_time;
  LeSigned64 change_time;
  Le48 size;
  Le40 block_count;
  Le40 first_block_or_device;  // The first block if `block_count` is not 0.
  Le48 version;
};
static_assert(Packed<WireInodeValue> && sizeof(WireInodeValue) == LockValue::kShortSize);

// The payload of the record follows, with an empty root unless the value is complete.
struct LongValueHeader {
  uint8_t layout;
  uint8_t is_complete;
  Le64 version;
};

// Wraps around outside the years 1678 to 2262.
int64_t to_nanoseconds(Timestamp time) {
  return static_cast<int64_t>((static_cast<uint64_t>(time.seconds) * kNanosecondsPerSecond) +
                              time.nanoseconds);
}

Timestamp from_nanoseconds(int64_t count) {
  const int64_t remainder = count % kNanosecondsPerSecond;
  const int64_t borrow = remainder < 0 ? 1 : 0;
  return {(count / kNanosecondsPerSecond) - borrow,
          static_cast<uint32_t>(remainder + (borrow * kNanosecondsPerSecond))};
}

// Truncates whatever does not fit.
WireInodeValue pack_record(const InodeRecord& record, uint64_t version) {
  const InodeFields& fields = record.fields;
  const std::vector<Extent>& extents = record.root.extents;
  return {.layout = kShortLayout,
          .is_complete = 1,
          .mode = static_cast<uint16_t>(fields.mode),
          .link_count = static_cast<uint16_t>(fields.link_count),
          .generation = fields.generation,
          .user_id = fields.user_id,
          .group_id = fields.group_id,
          .access_time = to_nanoseconds(fields.access_time),
          .modification_time = to_nanoseconds(fields.modification_time),
          .change_time = to_nanoseconds(fields.change_time),
          .size = fields.size,
          .block_count = fields.block_count,
          .first_block_or_device = extents.empty() ? fields.device_number : extents.front().value,
          .version = version};
}

InodeValue unpack_value(const WireInodeValue& wire) {
  InodeValue value{.version = wire.version, .is_complete = wire.is_complete != 0};
  value.record.fields = {.generation = wire.generation,
                         .mode = wire.mode,
                         .link_count = wire.link_count,
                         .user_id = wire.user_id,
                         .group_id = wire.group_id,
                         .size = wire.size,
                         .block_count = wire.block_count,
                         .access_time = from_nanoseconds(wire.access_time),
                         .modification_time = from_nanoseconds(wire.modification_time),
                         .change_time = from_nanoseconds(wire.change_time)};
  if (wire.block_count == 0) {
    value.record.fields.device_number = static_cast<uint32_t>(wire.first_block_or_device);
  } else if (value.is_complete) {
    value.record.root.extents = {
        {0, static_cast<uint32_t>(wire.block_count), wire.first_block_or_device}};
  }
  return value;
}

// Clears the fields that no reader of an incomplete value needs.
InodeFields select_stat_fields(const InodeFields& fields) {
  return {.generation = fields.generation,
          .mode = fields.mode,
          .link_count = fields.link_count,
          .user_id = fields.user_id,
          .group_id = fields.group_id,
          .device_number = fields.device_number,
          .is_being_freed = fields.is_being_freed,
          .reclaim_time = fields.reclaim_time,
          .size = fields.size,
          .block_count = fields.block_count,
          .access_time = fields.access_time,
          .modification_time = fields.modification_time,
          .change_time = fields.change_time};
}

}  // namespace

LockValue encode_inode_value(const Metadata& content, const Superblock& superblock) {
  const Result<InodeRecord> record = decode_inode(content, superblock);
  if (!record || S_ISDIR(record->fields.mode) || record->fields.is_being_freed) {
    return {};
  }
  if (!record->fields.has_format_2) {
    return encode_short_inode_value(*record, content.version);
  }
  const bool is_complete = sizeof(LongValueHeader) + content.payload.size() <= LockValue::kMaxSize;
  Bytes bytes;
  append_packed(bytes,
                LongValueHeader{kLongLayout, static_cast<uint8_t>(is_complete), content.version});
  append_bytes(bytes, is_complete ? content.payload : encode_inode(record->fields, {}));
  return LockValue(bytes);
}

// Decoding the result decides what it represents, so no truncation can go unnoticed.
LockValue encode_short_inode_value(const InodeRecord& record, uint64_t version) {
  WireInodeValue wire = pack_record(record, version);
  const InodeValue decoded = unpack_value(wire);
  if (S_ISDIR(record.fields.mode) || record.fields.first_deferred_offset ||
      decoded.version != version || decoded.record.fields != select_stat_fields(record.fields)) {
    return {};
  }
  wire.is_complete = decoded.record == record ? 1 : 0;
  return LockValue(as_bytes(wire));
}

std::optional<InodeValue> decode_inode_value(const LockValue& value, const Superblock& superblock) {
  ByteReader reader(value);
  const auto header = reader.read<LongValueHeader>();
  if (header.layout == kShortLayout) {
    return unpack_value(ByteReader(value).read<WireInodeValue>());
  }
  if (header.layout != kLongLayout) {
    return std::nullopt;
  }
  const ByteSpan payload = reader.get_remaining();
  Result<InodeRecord> record = decode_inode(
      {MetadataType::kInode, header.version, Bytes(payload.begin(), payload.end())}, superblock);
  if (!record || payload.size() > superblock.get_payload_capacity()) {
    return std::nullopt;
  }
  return InodeValue{std::move(*record), header.version, header.is_complete != 0};
}

}  // namespace rollfs
