#include "base/heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <memory>

#include "base/buffer.h"
#include "base/units.h"

namespace rollfs {
namespace {

constexpr size_t kMmapThreshold = 32 * kMiB;
constexpr size_t kTrimThreshold = 128 * kMiB;
constexpr size_t kTopPadding = 16 * kMiB;
constexpr size_t kHugePageSize = 2 * kMiB;
// Stays below the size at which the allocator would return the memory.
constexpr size_t kMaxReservedSize = kTrimThreshold - (2 * kTopPadding);

// The part of the heap that has been advised.
constinit MutableByteSpan huge_page_heap;

// Applies to the whole huge pages within `memory`.
void advise_huge_pages(MutableByteSpan memory) {
  void* start = memory.data();
  if (size_t size = memory.size();
      std::align(kHugePageSize, kHugePageSize, start, size) != nullptr) {
    ::madvise(start, size - (size % kHugePageSize), MADV_HUGEPAGE);
  }
}

}  // namespace

void retain_freed_memory() {
  ::mallopt(M_MMAP_THRESHOLD, kMmapThreshold);
  ::mallopt(M_TRIM_THRESHOLD, kTrimThreshold);
  ::mallopt(M_TOP_PAD, kTopPadding);
}

// The advice does not extend to memory that the heap gains later, so the heap grows first.
void enable_heap_huge_pages() {
  auto* const start = static_cast<std::byte*>(::sbrk(0));
  ::mallopt(M_TOP_PAD, kMaxReservedSize - kTopPadding);
  // Volatile, so that the compiler keeps the allocation.
  void* volatile growth = ::operator new(kTopPadding);
  ::mallopt(M_TOP_PAD, kTopPadding);
  ::operator delete(growth);
  huge_page_heap = {start, static_cast<std::byte*>(::sbrk(0))};
  advise_huge_pages(huge_page_heap);
}

void extend_heap_huge_pages(size_t cached_size) {
  if (huge_page_heap.data() == nullptr) {
    return;
  }
  const MutableByteSpan heap(huge_page_heap.data(),
                             std::max(huge_page_heap.data(), static_cast<std::byte*>(::sbrk(0))));
  if (heap.size() != huge_page_heap.size() && heap.size() <= kMaxReservedSize + cached_size) {
    huge_page_heap = heap;
    advise_huge_pages(heap);
  }
}

void trim_heap() { ::malloc_trim(0); }

void prefault_heap(size_t size) {
  std::vector<Buffer> chunks;
  for (size = std::min(size, kMaxReservedSize); size > 0;) {
    const size_t chunk_size = std::min(size, kMmapThreshold - kHugePageSize);
    const MutableByteSpan chunk =
        chunks.emplace_back(Buffer::allocate(chunk_size)).get_mutable_span();
    advise_huge_pages(chunk);
    ::explicit_bzero(chunk.data(), chunk.size());
    size -= chunk_size;
  }
}

}  // namespace rollfs
