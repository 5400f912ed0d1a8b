// Small files outside the namespace. Record 0 points to the
// first block of each, and each block to the next.
#pragma once

#include "format/block_checksum.h"
#include "format/sector.h"

namespace rollfs {

// The values are indexes in the system record.
enum class SystemFile : uint8_t {
  kDamageList = 0,
  kScrubCursor = 1,
  kConversionCursor = 2,
  kQuotaLimits = 3,
  kQuotaLimitsCopy = 4,
  kSnapshotTable = 5,
  kSnapshotTableCopy = 6,
  kDeadLists = 7,
};

// Only the limits and the snapshot table have a copy, since the other files can be computed again.
inline std::optional<SystemFile> get_other_copy(SystemFile file) {
  switch (file) {
    case SystemFile::kQuotaLimits:
      return SystemFile::kQuotaLimitsCopy;
    case SystemFile::kQuotaLimitsCopy:
      return SystemFile::kQuotaLimits;
    case SystemFile::kSnapshotTable:
      return SystemFile::kSnapshotTableCopy;
    case SystemFile::kSnapshotTableCopy:
      return SystemFile::kSnapshotTable;
    default:
      return std::nullopt;
  }
}

inline constexpr RecordNumber kSystemRecord = 0;
inline constexpr size_t kMaxSystemFileSize = 256 * kKiB;
inline constexpr size_t kSystemBlockCapacity = kBlockSize - kEnvelopeSize - 12;

// By SystemFile. Block 0 stands for an empty file.
using SystemRecord = std::array<BlockPointer, 8>;

// The file counts as empty, since damage to the record has lost its pointer. Its blocks stay
// allocated, and the offline repair finds them.
inline constexpr BlockPointer kLostPointer{0, 1};

inline constexpr size_t kSystemPointersSize = 96;

// The root of the quota table follows the pointers.
Bytes encode_system_record(const SystemRecord& record);
ByteSpan get_quota_root(const Metadata& metadata);
// In a sector that was never written, every file is empty.
Result<SystemRecord> decode_system_record(const Metadata& metadata, const Superblock& superblock);

struct SystemBlock {
  BlockPointer next;
  Bytes content;  // Not empty.

  bool operator==(const SystemBlock&) const = default;
};

Bytes encode_system_block(const SystemBlock& block);
Result<SystemBlock> decode_system_block(const Metadata& metadata, const Superblock& superblock);

}  // namespace rollfs
