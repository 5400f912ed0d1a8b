#include "format/system_files.h"

namespace rollfs {
namespace {

struct DiskPointer {
  Le64 block;
  Le32 checksum;
};
static_assert(kSystemPointersSize == SystemRecord().size() * sizeof(DiskPointer));
static_assert(kEnvelopeSize + sizeof(DiskPointer) + kSystemBlockCapacity == kBlockSize);

Result<BlockPointer> read_pointer(ByteReader& reader, const Superblock& superblock) {
  const auto pointer = reader.read<DiskPointer>();
  if (reader.has_failed() ||
      (pointer.block != 0 && !superblock.is_valid_block_range(pointer.block, 1))) {
    return make_error(kErrorCorrupt, "malformed pointer to block {} of a system file",
                      pointer.block.value());
  }
  return BlockPointer{pointer.block, pointer.checksum};
}

}  // namespace

Bytes encode_system_record(const SystemRecord& record) {
  Bytes payload;
  for (const BlockPointer pointer : record) {
    append_packed(payload, DiskPointer{pointer.block, pointer.checksum});
  }
  return payload;
}

ByteSpan get_quota_root(const Metadata& metadata) {
  return ByteSpan(metadata.payload).subspan(std::min(kSystemPointersSize, metadata.payload.size()));
}

Result<SystemRecord> decode_system_record(const Metadata& metadata, const Superblock& superblock) {
  SystemRecord record;
  if (metadata.type == MetadataType::kUnwritten) {
    return record;
  }
  TRY(check_type(metadata, MetadataType::kSystemRecord));
  ByteReader reader(metadata.payload);
  for (BlockPointer& pointer : record) {
    pointer = TRY(read_pointer(reader, superblock));
  }
  return record;
}

Bytes encode_system_block(const SystemBlock& block) {
  Bytes payload;
  append_packed(payload, DiskPointer{block.next.block, block.next.checksum});
  append_bytes(payload, block.content);
  return payload;
}

Result<SystemBlock> decode_system_block(const Metadata& metadata, const Superblock& superblock) {
  TRY(check_type(metadata, MetadataType::kSystemBlock));
  ByteReader reader(metadata.payload);
  const BlockPointer next = TRY(read_pointer(reader, superblock));
  const ByteSpan content = reader.get_remaining();
  if (content.empty()) {
    return make_error(kErrorCorrupt, "a block of a system file has no content");
  }
  return SystemBlock{next, Bytes(content.begin(), content.end())};
}

}  // namespace rollfs
