#include "fs/inode/inode_value.h"

#include <sys/stat.h>

#include <bit>

namespace rollfs {
namespace {

constexpr uint8_t kInodeValueLayout = 1;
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
static_assert(Packed<WireInodeValue> && sizeof(WireInodeValue) == sizeof(LockValue));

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
  return {.layout = kInodeValueLayout,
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
InodeFields select_stat_fields(InodeFields fields) {
  fields.has_extents_past_end = false;
  fields.hole_begin = fields.hole_end = fields.xattr_block = 0;
  fields.data_loss = DataLoss::kNone;
  fields.owners = {};
  return fields;
}

}  // namespace

// Decoding the result decides what it represents, so no truncation can go unnoticed.
LockValue encode_inode_value(const InodeRecord& record, uint64_t version) {
  WireInodeValue wire = pack_record(record, version);
  const InodeValue decoded = unpack_value(wire);
  if (S_ISDIR(record.fields.mode) || decoded.version != version ||
      decoded.record.fields != select_stat_fields(record.fields)) {
    return {};
  }
  wire.is_complete = decoded.record == record ? 1 : 0;
  return std::bit_cast<LockValue>(wire);
}

std::optional<InodeValue> decode_inode_value(const LockValue& value) {
  const auto wire = std::bit_cast<WireInodeValue>(value);
  if (wire.layout != kInodeValueLayout) {
    return std::nullopt;
  }
  return unpack_value(wire);
}

}  // namespace rollfs
