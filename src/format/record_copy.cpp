#include "format/record_copy.h"

#include "base/check.h"
#include "base/copy_bytes.h"
#include "format/directory.h"
#include "format/inode.h"

namespace rollfs {
namespace {

// The offsets are relative to the payload.
struct CopyLayout {
  MetadataType origin_type;
  MetadataType copy_type;
  size_t history_offset;
  // A full record has no free byte, so the origin replaces a field that the copy does not need.
  size_t origin_offset;
};

constexpr std::array<CopyLayout, 4> kLayouts{{
    {MetadataType::kInode, MetadataType::kInodeCopy, kInodeHistoryOffset, kInodeWriterOffset},
    {MetadataType::kDirectoryIndex, MetadataType::kIndexCopy, kIndexHistoryOffset, 0},
    {MetadataType::kDirectoryBucket, MetadataType::kBucketCopy, kBucketHistoryOffset, 0},
    {MetadataType::kDirectoryTimes, MetadataType::kTimesCopy, kDirectoryTimesSize, 0},
}};

const CopyLayout* find_layout(MetadataType type) {
  const auto* const found = std::ranges::find_if(kLayouts, [type](const CopyLayout& layout) {
    return layout.origin_type == type || layout.copy_type == type;
  });
  return found == kLayouts.end() ? nullptr : found;
}

// Returns zeros if the payload ends before the field does.
template <Packed T>
T read_field(const Metadata& record, size_t offset) {
  return offset + sizeof(T) <= record.payload.size()
             ? ByteReader(ByteSpan(record.payload).subspan(offset)).read<T>()
             : T{};
}

void write_field(Metadata& record, size_t offset, const Packed auto& value) {
  CHECK(offset + sizeof(value) <= record.payload.size());
  copy_bytes(as_bytes(value), &record.payload[offset]);
}

}  // namespace

bool is_record_copy(MetadataType type) {
  const CopyLayout* const layout = find_layout(type);
  return layout != nullptr && layout->copy_type == type;
}

RecordHistory get_record_history(const Metadata& record) {
  if (record.type == MetadataType::kFreeRecord) {
    return decode_history(read_field<DiskHistory>(record, 0));
  }
  const CopyLayout* const layout = find_layout(record.type);
  if (layout == nullptr ||
      (layout->origin_type == MetadataType::kInode && !has_inode_history(record.payload)) ||
      (layout->origin_type == MetadataType::kDirectoryBucket &&
       !has_bucket_history(record.payload))) {
    return {};
  }
  return decode_history(read_field<DiskHistory>(record, layout->history_offset));
}

Bytes encode_free_record(RecordHistory history) {
  Bytes payload;
  if (history.previous != 0) {
    append_packed(payload, encode_history(history));
  }
  return payload;
}

Metadata make_record_copy(RecordNumber origin, Metadata record) {
  const CopyLayout* const layout = find_layout(record.type);
  CHECK(layout != nullptr && layout->origin_type == record.type);
  record.type = layout->copy_type;
  write_field(record, layout->origin_offset, Le40(origin));
  return record;
}

void set_previous_copy(Metadata& copy, RecordNumber previous) {
  const RecordHistory history = get_record_history(copy);
  CHECK(is_record_copy(copy.type) && history.previous != 0);
  write_field(copy, find_layout(copy.type)->history_offset,
              encode_history({history.epoch, previous}));
}

// A freed copy can become a copy of the same origin again, but not one of an earlier epoch.
std::optional<Metadata> open_record_copy(RecordNumber origin, const Metadata& newer,
                                         Metadata target) {
  if (!is_record_copy(target.type)) {
    return std::nullopt;
  }
  const CopyLayout& layout = *find_layout(target.type);
  if (read_field<Le40>(target, layout.origin_offset) != origin ||
      get_record_history(target).epoch >= get_record_history(newer).epoch) {
    return std::nullopt;
  }
  target.type = layout.origin_type;
  write_field(target, layout.origin_offset, read_field<Le40>(newer, layout.origin_offset));
  return target;
}

}  // namespace rollfs
