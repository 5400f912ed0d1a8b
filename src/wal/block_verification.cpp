#include "wal/block_verification.h"

#include "base/block_hash.h"
#include "base/checksum.h"
#include "base/probe.h"
#include "runtime/combinators.h"
#include "wal/metadata_device.h"

namespace rollfs {
namespace {

struct MismatchedBlock {
  BlockNumber number = 0;
  uint64_t expected_hash = 0;
  Buffer content;
};

struct Verification {
  bool has_checksum_mismatch = false;
  std::vector<MismatchedBlock> mismatched_blocks;
  Bytes syndrome;  // The XOR of the parity and of all sectors as read.
};

Task<Result<>> verify_checksum(BlockDevice& disk, BlockChecksum blocks, Verification& result) {
  uint32_t checksum = 0;
  const uint64_t size = blocks.block_count * kBlockSize;
  for (uint64_t position = 0; position < size; position += BlockDevice::kMaxTransferSize) {
    const Buffer data =
        CO_TRY(co_await disk.read(blocks.first_block * kBlockSize + position,
                                  std::min(size - position, BlockDevice::kMaxTransferSize)));
    checksum = compute_checksum(data.get_span(), checksum);
  }
  result.has_checksum_mismatch |= checksum != blocks.checksum;
  co_return {};
}

Task<Result<>> verify_hashes(LogLocation log, const HashedBlocks& blocks, Verification& result) {
  static_assert(kMaxHashedBlockCount * kBlockSize <= BlockDevice::kMaxTransferSize);
  const Buffer data = CO_TRY(co_await read_or_zero_fill(log.disk, blocks.first_block * kBlockSize,
                                                        blocks.hashes.size() * kBlockSize));
  add_to_parity(result.syndrome, data.get_span());
  for (size_t index = 0; index < blocks.hashes.size(); ++index) {
    const Buffer block = data.slice(index * kBlockSize, kBlockSize);
    if (compute_block_hash(block.get_span(), log.superblock.get_checksum_seed()) !=
        blocks.hashes[index]) {
      result.mismatched_blocks.push_back({blocks.first_block + index, blocks.hashes[index], block});
    }
  }
  co_return {};
}

std::optional<DiskWrite> rebuild_sector(const MismatchedBlock& block, ByteSpan syndrome,
                                        uint64_t seed) {
  for (size_t offset = 0; offset < kBlockSize; offset += syndrome.size()) {
    Buffer candidate = Buffer::copy_from(block.content.get_span());
    add_to_parity(candidate.get_mutable_span().subspan(offset, syndrome.size()), syndrome);
    if (compute_block_hash(candidate.get_span(), seed) == block.expected_hash) {
      return DiskWrite{(block.number * kBlockSize) + offset,
                       {candidate.slice(offset, syndrome.size())}};
    }
  }
  return std::nullopt;
}

}  // namespace

Task<Result<bool>> verify_entry_blocks(LogLocation log, const LogEntry& entry,
                                       std::vector<DiskWrite>& rebuilt_sectors) {
  Verification result{.syndrome = entry.parity};
  std::vector<Task<Result<>>> reads;
  reads.reserve(entry.blocks.size() + entry.hashed_blocks.size());
  for (const BlockChecksum& blocks : entry.blocks) {
    reads.push_back(verify_checksum(log.disk, blocks, result));
  }
  for (const HashedBlocks& blocks : entry.hashed_blocks) {
    reads.push_back(verify_hashes(log, blocks, result));
  }
  CO_TRY(co_await run_all(log.loop, std::move(reads)));
  if (result.has_checksum_mismatch) {
    co_return false;
  }
  if (result.mismatched_blocks.size() == 1) {
    if (const std::optional<DiskWrite> write =
            rebuild_sector(result.mismatched_blocks.front(), result.syndrome,
                           log.superblock.get_checksum_seed())) {
      count_probe("wal.data_sector_rebuilt");
      rebuilt_sectors.push_back(*write);
      co_return true;
    }
  }
  // A torn block is readable.
  for (const MismatchedBlock& block : result.mismatched_blocks) {
    const Result<Buffer> content = co_await log.disk.read(block.number * kBlockSize, kBlockSize);
    if (content) {
      co_return false;
    }
    if (content.error().code != kErrorMedium) {
      co_return Failure(content.error());
    }
  }
  co_return true;
}

}  // namespace rollfs
