#include "sim_disk/memory_image.h"

#include "base/check.h"
#include "base/checksum.h"

namespace rollfs {
namespace {

// The output function of SplitMix64.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58'476d'1ce4'e5b9;
  value = (value ^ (value >> 27)) * 0x94d0'49bb'1331'11eb;
  return value ^ (value >> 31);
}

}  // namespace

Result<> MemoryImage::read(uint64_t offset, MutableByteSpan output) {
  CHECK(offset + output.size() <= geometry_.size);
  while (!output.empty()) {
    const size_t size = std::min(output.size(), kPageSize - (offset % kPageSize));
    const auto entry = pages_.find(offset / kPageSize);
    const Page page =
        entry == pages_.end() ? generate_unwritten_page(offset / kPageSize) : *entry->second;
    std::memcpy(output.data(), &page.at(offset % kPageSize), size);
    output = output.subspan(size);
    offset += size;
  }
  return {};
}

Result<> MemoryImage::write(uint64_t offset, ByteSpan data) {
  CHECK(offset + data.size() <= geometry_.size);
  while (!data.empty()) {
    const size_t size = std::min(data.size(), kPageSize - (offset % kPageSize));
    std::unique_ptr<Page>& page = pages_[offset / kPageSize];
    if (!page) {
      page = size == kPageSize
                 ? std::make_unique_for_overwrite<Page>()
                 : std::make_unique<Page>(generate_unwritten_page(offset / kPageSize));
    }
    std::memcpy(&page->at(offset % kPageSize), data.data(), size);
    data = data.subspan(size);
    offset += size;
  }
  return {};
}

Result<> MemoryImage::discard(ImageRange range) {
  const uint64_t first = range.offset / kPageSize;
  const uint64_t end = range.get_end() / kPageSize;
  if (end - first > pages_.size()) {
    erase_if(pages_, [&](const auto& entry) { return entry.first >= first && entry.first < end; });
    return {};
  }
  for (uint64_t page_index = first; page_index < end; ++page_index) {
    pages_.erase(page_index);
  }
  return {};
}

Result<> MemoryImage::store_reservations(ByteSpan encoded_table) {
  encoded_reservations_.assign(encoded_table.begin(), encoded_table.end());
  return {};
}

uint64_t MemoryImage::compute_digest() const {
  uint64_t digest = 0;
  for (const auto& [page_index, page] : pages_) {
    if (*page != generate_unwritten_page(page_index)) {
      digest += mix_bits(mix_bits(page_index + 1) + compute_checksum(*page));
    }
  }
  return digest;
}

MemoryImage::Page MemoryImage::generate_unwritten_page(uint64_t page_index) const {
  std::array<uint64_t, kPageSize / sizeof(uint64_t)> words{};
  uint64_t counter = seed_ + (page_index * words.size());
  std::ranges::generate(words, [&] { return mix_bits(counter++); });
  return std::bit_cast<Page>(words);
}

}  // namespace rollfs
