// Memory for copies that the kernel takes back under memory pressure, as it does the page cache.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"

namespace rollfs {

// A full chunk is marked with MADV_FREE, after which each of its pages can turn into zeros at any
// time. Each unit of a copy has a witness: the index of a word that is not zero. A unit is intact
// if its witness is still not zero after it has been read. See journal/spare-cache.md.
class DiscardableMemory {
  struct Chunk;

 public:
  static constexpr size_t kUnitSize = 4 * kKiB;  // No page is smaller.
  static constexpr size_t kChunkSize = 2 * kMiB;

  // Consecutive units of one chunk. That is reused once it has no Copy. Must not outlive its
  // DiscardableMemory.
  class Copy {
   public:
    Copy() = default;

    [[nodiscard]] size_t size() const { return size_; }
    [[nodiscard]] bool empty() const { return size_ == 0; }
    // `offset` and `size` are multiples of kUnitSize.
    [[nodiscard]] Copy slice(size_t offset, size_t size) const;
    // False if the kernel has discarded a part.
    [[nodiscard]] bool is_intact() const;
    // Returns an empty buffer if the kernel has discarded a part.
    [[nodiscard]] Buffer load() const;

   private:
    friend class DiscardableMemory;

    std::shared_ptr<Chunk> chunk_;
    uint32_t offset_ = 0;
    uint32_t size_ = 0;
  };

  // Returns three quarters of the machine's memory, or 0 if address space counts as used memory.
  static uint64_t choose_capacity();
  // Reserves only address space. `capacity` is rounded down to whole chunks.
  static Result<std::unique_ptr<DiscardableMemory>> create(uint64_t capacity);

  DiscardableMemory(MutableByteSpan mapping, size_t chunk_count);
  DiscardableMemory(const DiscardableMemory&) = delete;
  DiscardableMemory& operator=(const DiscardableMemory&) = delete;
  ~DiscardableMemory();

  // Copies as many of the first units of `data` as fit one chunk. The result is empty if all chunks
  // are in use.
  Copy store_prefix(ByteSpan data);
  // Of the chunks that have a Copy, including any parts that the kernel has discarded.
  [[nodiscard]] uint64_t get_size() const;
  // For tests: drops the full chunks, as memory pressure would.
  void discard_chunks();

 private:
  std::shared_ptr<Chunk> open_chunk();

  MutableByteSpan mapping_;
  MutableByteSpan unused_memory_;  // The chunks that have never been opened.
  std::vector<std::byte*> free_chunks_;
  size_t used_chunk_count_ = 0;
  std::shared_ptr<Chunk> open_chunk_;  // The only one that the kernel cannot take.
  size_t open_size_ = 0;
};

}  // namespace rollfs
