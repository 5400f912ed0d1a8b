#include "wal/staged_blocks.h"

namespace rollfs {
namespace {

// The disk works on the first part of a larger write while the others are still being transferred.
constexpr uint64_t kMaxDataWriteSize = 256 * kKiB;

}  // namespace

void StagedBlocks::add(BlockNumber first_block, const Buffer& data,
                       std::span<const uint64_t> block_hashes) {
  CHECK(data.size() % kBlockSize == 0 && data.size() <= BlockDevice::kMaxTransferSize);
  CHECK(block_hashes.empty() || block_hashes.size() * kBlockSize == data.size());
  const BlockNumber end_block = first_block + (data.size() / kBlockSize);
  split_run(first_block);
  split_run(end_block);
  auto next = runs_.lower_bound(first_block);
  for (; next != runs_.end() && next->first < end_block; next = runs_.erase(next)) {
    size_ -= next->second.data.size();
  }
  runs_.emplace_hint(next, first_block, Run{data, {block_hashes.begin(), block_hashes.end()}});
  size_ += data.size();
  is_verifiable_ &= !block_hashes.empty() && size_ <= kMaxHashedBlockCount * kBlockSize;
}

void StagedBlocks::split_run(BlockNumber block) {
  const auto next = runs_.lower_bound(block);
  if (next == runs_.begin()) {
    return;
  }
  auto& [first_block, head] = *std::prev(next);
  const uint64_t head_count = block - first_block;
  if (head_count >= head.get_block_count()) {
    return;
  }
  const size_t head_size = head_count * kBlockSize;
  Run tail{.data = head.data.slice(head_size, head.data.size() - head_size)};
  head.data = head.data.slice(0, head_size);
  if (is_verifiable_) {
    tail.hashes.assign(head.hashes.begin() + static_cast<ptrdiff_t>(head_count), head.hashes.end());
    head.hashes.resize(head_count);
  }
  runs_.emplace_hint(next, block, std::move(tail));
}

bool StagedBlocks::contains(BlockNumber first_block, uint64_t count) const {
  auto run = runs_.upper_bound(first_block);
  if (run == runs_.begin()) {
    return false;
  }
  BlockNumber block = first_block;
  for (--run; run != runs_.end() && run->first <= block && block < first_block + count; ++run) {
    block = std::max(block, run->first + run->second.get_block_count());
  }
  return block >= first_block + count;
}

std::vector<DiskWrite> StagedBlocks::take_writes() && {
  std::vector<DiskWrite> writes;
  uint64_t last_write_size = 0;
  for (const auto& [first_block, run] : runs_) {
    const Buffer& data = run.data;
    for (size_t position = 0; position < data.size(); position += kMaxDataWriteSize) {
      Buffer part = data.slice(position, std::min(data.size() - position, kMaxDataWriteSize));
      const uint64_t offset = (first_block * kBlockSize) + position;
      if (writes.empty() || writes.back().offset + last_write_size != offset ||
          last_write_size + part.size() > kMaxDataWriteSize) {
        writes.push_back({.offset = offset});
        last_write_size = 0;
      }
      last_write_size += part.size();
      writes.back().data.push_back(std::move(part));
    }
  }
  return writes;
}

void StagedBlocks::describe_in(LogEntry& entry, uint32_t sector_size) const {
  if (!is_verifiable_ || runs_.empty()) {
    return;
  }
  entry.parity.resize(sector_size);
  std::vector<HashedBlocks>& ranges = entry.hashed_blocks;
  for (const auto& [first_block, run] : runs_) {
    add_to_parity(entry.parity, run.data.get_span());
    // Metadata separates the groups, so adjacent ranges always belong to one group.
    if (ranges.empty() || ranges.back().first_block + ranges.back().hashes.size() != first_block) {
      ranges.push_back({.first_block = first_block});
    }
    std::vector<uint64_t>& hashes = ranges.back().hashes;
    hashes.insert(hashes.end(), run.hashes.begin(), run.hashes.end());
  }
}

}  // namespace rollfs
