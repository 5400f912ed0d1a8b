#include "wal/staged_blocks.h"

namespace rollfs {
namespace {

// The disk works on the first part of a larger write while the others are still being transferred.
constexpr uint64_t kMaxDataWriteSize = 256 * kKiB;

}  // namespace

void StagedBlocks::add(BlockNumber first_block, const Buffer& data, bool has_checksums) {
  CHECK(data.size() % kBlockSize == 0 && data.size() <= BlockDevice::kMaxTransferSize);
  const BlockNumber end_block = first_block + (data.size() / kBlockSize);
  split_run(first_block);
  split_run(end_block);
  auto next = runs_.lower_bound(first_block);
  for (; next != runs_.end() && next->first < end_block; next = runs_.erase(next)) {
    size_ -= next->second.data.size();
  }
  runs_.emplace_hint(next, first_block, Run{data});
  size_ += data.size();
  has_checksums_ &= has_checksums;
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

std::vector<EmbeddedBlocks> StagedBlocks::copy_blocks() const {
  std::vector<EmbeddedBlocks> copies;
  copies.reserve(runs_.size());
  for (const auto& [first_block, run] : runs_) {
    const ByteSpan data = run.data.get_span();
    copies.push_back({first_block, Bytes(data.begin(), data.end())});
  }
  return copies;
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

}  // namespace rollfs
