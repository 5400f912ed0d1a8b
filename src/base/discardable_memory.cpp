#include "base/discardable_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <fstream>

namespace rollfs {
namespace {

constexpr size_t kUnitSize = DiscardableMemory::kUnitSize;

using Word = uint64_t;
using Witness = uint16_t;
// The unit has only zeros, so a discard does not change it.
constexpr Witness kNoWitness = kUnitSize / sizeof(Word);

const Word* get_words(const std::byte* unit) { return reinterpret_cast<const Word*>(unit); }

Witness find_witness(const std::byte* unit) {
  const std::span words(get_words(unit), kNoWitness);
  return std::ranges::find_if(words, [](Word word) { return word != 0; }) - words.begin();
}

}  // namespace

struct DiscardableMemory::Chunk {
  Chunk(DiscardableMemory& memory, std::byte* chunk_data) : owner(memory), data(chunk_data) {
    ++owner.used_chunk_count_;
  }
  Chunk(const Chunk&) = delete;
  Chunk& operator=(const Chunk&) = delete;
  ~Chunk() {
    --owner.used_chunk_count_;
    owner.free_chunks_.push_back(data);
  }

  DiscardableMemory& owner;
  std::byte* data;
  std::array<Witness, kChunkSize / kUnitSize> witnesses{};
};

DiscardableMemory::Copy DiscardableMemory::Copy::slice(size_t offset, size_t size) const {
  CHECK(offset + size <= size_ && offset % kUnitSize == 0 && size % kUnitSize == 0);
  Copy part = *this;
  part.offset_ += offset;
  part.size_ = size;
  return part;
}

bool DiscardableMemory::Copy::is_intact() const {
  // Orders the loads of the witnesses after those of the data.
  std::atomic_thread_fence(std::memory_order_acquire);
  for (size_t offset = offset_; offset < offset_ + size_; offset += kUnitSize) {
    const volatile Word* const words = get_words(chunk_->data + offset);
    if (const Witness witness = chunk_->witnesses.at(offset / kUnitSize);
        witness != kNoWitness && words[witness] == 0) {
      return false;
    }
  }
  return true;
}

Buffer DiscardableMemory::Copy::load() const {
  const Buffer buffer = Buffer::copy_from({chunk_->data + offset_, size_});
  return is_intact() ? buffer : Buffer();
}

uint64_t DiscardableMemory::choose_capacity() {
  constexpr int kStrictOvercommitMode = 2;
  int overcommit_mode = kStrictOvercommitMode;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> overcommit_mode;
  return overcommit_mode == kStrictOvercommitMode
             ? 0
             : static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES)) * ::getpagesize() / 4 * 3;
}

Result<std::unique_ptr<DiscardableMemory>> DiscardableMemory::create(uint64_t capacity) {
  const size_t chunk_count = capacity / kChunkSize;
  const size_t size = (chunk_count + 1) * kChunkSize;  // With room for the alignment.
  void* const start = ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (start == MAP_FAILED) {
    return make_system_error("cannot map {} bytes of discardable memory", size);
  }
  auto memory = std::make_unique<DiscardableMemory>(
      MutableByteSpan(static_cast<std::byte*>(start), size), chunk_count);
  // mlockall() also locks later mappings, and MADV_FREE refuses locked memory.
  if (::munlock(start, size) != 0 || ::madvise(start, size, MADV_DONTFORK) != 0 ||
      ::madvise(start, size, MADV_DONTDUMP) != 0 || ::madvise(start, size, MADV_FREE) != 0) {
    return make_system_error("cannot make {} bytes of memory discardable", size);
  }
  return memory;
}

DiscardableMemory::DiscardableMemory(MutableByteSpan mapping, size_t chunk_count)
    : mapping_(mapping),
      unused_memory_(mapping.subspan(-reinterpret_cast<uintptr_t>(mapping.data()) % kChunkSize,
                                     chunk_count * kChunkSize)) {}

DiscardableMemory::~DiscardableMemory() {
  open_chunk_.reset();
  CHECK(used_chunk_count_ == 0);
  ::munmap(mapping_.data(), mapping_.size());
}

std::shared_ptr<DiscardableMemory::Chunk> DiscardableMemory::open_chunk() {
  std::byte* data = unused_memory_.data();
  if (!free_chunks_.empty()) {
    data = free_chunks_.back();
    free_chunks_.pop_back();
  } else if (!unused_memory_.empty()) {
    unused_memory_ = unused_memory_.subspan(kChunkSize);
  } else {
    return nullptr;
  }
  ::madvise(data, kChunkSize, MADV_HUGEPAGE);
  return std::make_shared<Chunk>(*this, data);
}

DiscardableMemory::Copy DiscardableMemory::store_prefix(ByteSpan data) {
  CHECK(data.size() % kUnitSize == 0);
  if (!open_chunk_) {
    open_chunk_ = open_chunk();
    open_size_ = 0;
  }
  Copy copy;
  if (!open_chunk_) {
    return copy;
  }
  copy.chunk_ = open_chunk_;
  copy.offset_ = open_size_;
  copy.size_ = std::min(data.size(), kChunkSize - open_size_);
  // A store to a page cancels its MADV_FREE.
  std::memcpy(open_chunk_->data + open_size_, data.data(), copy.size_);
  for (; open_size_ < copy.offset_ + copy.size_; open_size_ += kUnitSize) {
    open_chunk_->witnesses.at(open_size_ / kUnitSize) =
        find_witness(open_chunk_->data + open_size_);
  }
  if (open_size_ == kChunkSize) {
    // khugepaged would copy small pages into a huge one that is not discardable.
    ::madvise(open_chunk_->data, kChunkSize, MADV_NOHUGEPAGE);
    ::madvise(open_chunk_->data, kChunkSize, MADV_FREE);
    open_chunk_.reset();
  }
  return copy;
}

uint64_t DiscardableMemory::get_size() const { return used_chunk_count_ * kChunkSize; }

void DiscardableMemory::discard_chunks() {
  ::madvise(mapping_.data(), mapping_.size(), MADV_PAGEOUT);
}

}  // namespace rollfs
