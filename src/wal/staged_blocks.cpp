#include "wal/staged_blocks.h"

namespace rollfs {
namespace {

// The disk works on the first part of a larger write while the others are still being transferred.
constexpr uint64_t kMaxDataWriteSize = 256 * kKiB;

}  // namespace

void StagedBlocks::add(BlockNumber first_block, const Buffer& data,
                       std::span<const uint64_t> block_hashes, uint32_t sector_size) {
  CHECK(data.size() % kBlockSize == 0 && data.size() <= BlockDevice::kMaxTransferSize);
  add_writes(first_block, data);
  size_ += data.size();
  is_verifiable_ &= !block_hashes.empty() && size_ <= kMaxHashedBlockCount * kBlockSize;
  if (!is_verifiable_) {
    return;
  }
  CHECK(block_hashes.size() * kBlockSize == data.size());
  // Metadata separates the groups, so adjacent ranges always belong to one group.
  if (hashed_blocks_.empty() ||
      hashed_blocks_.back().first_block + hashed_blocks_.back().hashes.size() != first_block) {
    hashed_blocks_.push_back({.first_block = first_block});
  }
  std::vector<uint64_t>& hashes = hashed_blocks_.back().hashes;
  hashes.insert(hashes.end(), block_hashes.begin(), block_hashes.end());
  parity_.resize(sector_size);
  add_to_parity(parity_, data.get_span());
}

void StagedBlocks::add_writes(BlockNumber first_block, const Buffer& data) {
  for (size_t position = 0; position < data.size(); position += kMaxDataWriteSize) {
    Buffer part = data.slice(position, std::min(data.size() - position, kMaxDataWriteSize));
    const uint64_t offset = (first_block * kBlockSize) + position;
    if (writes_.empty() || writes_.back().offset + last_write_size_ != offset ||
        last_write_size_ + part.size() > kMaxDataWriteSize) {
      writes_.push_back({.offset = offset});
      last_write_size_ = 0;
    }
    last_write_size_ += part.size();
    writes_.back().data.push_back(std::move(part));
  }
}

void StagedBlocks::describe_in(LogEntry& entry) const {
  if (is_verifiable_) {
    entry.hashed_blocks = hashed_blocks_;
    entry.parity = parity_;
  }
}

}  // namespace rollfs
