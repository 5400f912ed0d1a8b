// The checksum that a pointer to a block holds of its content. It also detects a stale block, and
// one that another owner has overwritten.
#pragma once

#include <vector>

#include "format/superblock.h"

namespace rollfs {

using Checksum = uint32_t;

// No block has this checksum. In a pointer, it matches every block.
inline constexpr Checksum kNoChecksum = 0;

struct BlockPointer {
  BlockNumber block = 0;
  Checksum checksum = kNoChecksum;

  bool operator==(const BlockPointer&) const = default;
};

// `blocks` consists of whole blocks. Returns one hash for each.
std::vector<uint64_t> compute_block_hashes(ByteSpan blocks, const Superblock& superblock);
std::vector<Checksum> to_checksums(std::span<const uint64_t> block_hashes);
Checksum compute_block_checksum(ByteSpan block, const Superblock& superblock);

// Fails with kErrorCorrupt unless `content` is that of the block to which `pointer` refers.
Result<> verify_block(ByteSpan content, BlockPointer pointer, const Superblock& superblock);

}  // namespace rollfs
