#include "format/block_checksum.h"

#include <algorithm>

#include "base/block_hash.h"

namespace rollfs {
namespace {

Checksum to_checksum(uint64_t block_hash) {
  return std::max(static_cast<Checksum>(block_hash), kNoChecksum + 1);
}

}  // namespace

std::vector<uint64_t> compute_block_hashes(ByteSpan blocks, const Superblock& superblock) {
  std::vector<uint64_t> hashes(blocks.size() / kBlockSize);
  for (size_t index = 0; index < hashes.size(); ++index) {
    hashes[index] = compute_block_hash(blocks.subspan(index * kBlockSize, kBlockSize),
                                       superblock.get_checksum_seed());
  }
  return hashes;
}

std::vector<Checksum> to_checksums(std::span<const uint64_t> block_hashes) {
  std::vector<Checksum> checksums(block_hashes.size());
  std::ranges::transform(block_hashes, checksums.begin(), to_checksum);
  return checksums;
}

Checksum compute_block_checksum(ByteSpan block, const Superblock& superblock) {
  return to_checksum(compute_block_hash(block, superblock.get_checksum_seed()));
}

Result<> verify_block(ByteSpan content, BlockPointer pointer, const Superblock& superblock) {
  if (pointer.checksum == kNoChecksum) {
    return {};
  }
  if (const Checksum checksum = compute_block_checksum(content, superblock);
      checksum != pointer.checksum) {
    return make_error(kErrorCorrupt,
                      "checksum mismatch in the block at disk offset {}: {:08x}, expected {:08x}",
                      pointer.block * kBlockSize, checksum, pointer.checksum);
  }
  return {};
}

}  // namespace rollfs
