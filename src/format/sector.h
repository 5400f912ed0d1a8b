// The envelope of every metadata sector and block.
#pragma once

#include "base/bytes.h"
#include "base/result.h"
#include "format/superblock.h"

namespace rollfs {

enum class MetadataType : uint16_t {
  kUnwritten = 0,  // Never on the disk: stands for a sector without a valid envelope.
  kHeartbeat = 1,
  kLogHeader = 2,
  kSlotHeader = 3,
  kSlotTable = 4,
  kGroupHeader = 5,
  kBitmap = 6,
  kFreeRecord = 7,
  kInode = 8,
  kDirectoryIndex = 9,
  kDirectoryBucket = 10,
  kDirectoryTimes = 11,
  kExtentNode = 12,
  kBucketBlock = 13,
  kXattrBlock = 14,
  kPendingNames = 15,
  kSystemRecord = 16,
  kSystemBlock = 17,
  kQuotaNode = 18,
  kInodeCopy = 19,
  kIndexCopy = 20,
  kBucketCopy = 21,
  kTimesCopy = 22,
};

inline constexpr size_t kEnvelopeSize = 32;

struct Metadata {
  MetadataType type = MetadataType::kUnwritten;
  uint64_t version = 0;
  Bytes payload;

  bool operator==(const Metadata&) const = default;
};

// Fills `output`, a whole sector or block that will be written at the disk offset `offset`.
void encode_metadata(const Metadata& metadata, VolumeId volume_id, uint64_t offset,
                     MutableByteSpan output);

// Fails with ENODATA if `input` was never written by this volume at `offset`, and with
// kErrorCorrupt if it was and its checksum does not match.
Result<Metadata> decode_metadata(ByteSpan input, VolumeId volume_id, uint64_t offset);

// Returns the disk offset in the envelope of `input`, without any check.
uint64_t peek_home_offset(ByteSpan input);

// Fails with kErrorCorrupt unless `metadata` has the type `expected_type`.
Result<> check_type(const Metadata& metadata, MetadataType expected_type);

// Returns the payload of `metadata`, which must be of `expected_type` and consist of one T.
template <Packed T>
Result<T> decode_payload(const Metadata& metadata, MetadataType expected_type) {
  TRY(check_type(metadata, expected_type));
  if (metadata.payload.size() != sizeof(T)) {
    return make_error(kErrorCorrupt, "metadata of type {} has {} bytes, expected {}",
                      static_cast<int>(expected_type), metadata.payload.size(), sizeof(T));
  }
  return ByteReader(metadata.payload).read<T>();
}

}  // namespace rollfs
