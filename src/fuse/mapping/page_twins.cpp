#include "fuse/mapping/page_twins.h"

#include <unistd.h>

namespace rollfs {

void PageTwins::insert(KernelInodeId inode, FileRange range, const BufferList& data) {
  const size_t page_size = ::getpagesize();
  const Buffer content = concatenate_buffers(data);
  ByteSpan remaining = content.get_span();
  for (uint64_t offset = range.begin; offset < range.end; offset += page_size) {
    const size_t size = std::min(page_size, remaining.size());
    // A copy, because a slice would keep a whole allocation of the data cache alive.
    twins_[{inode, offset}] = {Buffer::copy_from(remaining.first(size)), next_sequence_++};
    remaining = remaining.subspan(size);
  }
}

Buffer* PageTwins::find(KernelInodeId inode, uint64_t offset) {
  const auto found = twins_.find({inode, offset});
  return found == twins_.end() ? nullptr : &found->second.data;
}

void PageTwins::erase(KernelInodeId inode, FileRange range) {
  twins_.erase(twins_.lower_bound({inode, range.begin}), twins_.lower_bound({inode, range.end}));
}

PageTwins::RangesByInode PageTwins::list_oldest_half() const {
  if (twins_.empty()) {
    return {};
  }
  std::vector<uint64_t> sequences;
  sequences.reserve(twins_.size());
  for (const auto& [key, twin] : twins_) {
    sequences.push_back(twin.sequence);
  }
  const auto median = sequences.begin() + (std::ssize(sequences) / 2);
  std::ranges::nth_element(sequences, median);

  RangesByInode ranges_by_inode;
  for (const auto& [key, twin] : twins_) {
    if (twin.sequence <= *median) {
      const auto [inode, offset] = key;
      std::vector<FileRange>& ranges = ranges_by_inode[inode];
      if (ranges.empty() || ranges.back().end != offset) {
        ranges.push_back({.begin = offset});
      }
      ranges.back().end = offset + ::getpagesize();
    }
  }
  return ranges_by_inode;
}

}  // namespace rollfs
