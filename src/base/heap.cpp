#include "base/heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <memory>

#include "base/buffer.h"
#include "base/units.h"

namespace rollfs {
namespace {

constexpr size_t kMmapThreshold = 32 * kMiB;
constexpr size_t kTrimThreshold = 128 * kMiB;
constexpr size_t kTopPadding = 16 * kMiB;
constexpr size_t kHugePageSize = 2 * kMiB;

}  // namespace

void retain_freed_memory() {
  ::mallopt(M_MMAP_THRESHOLD, kMmapThreshold);
  ::mallopt(M_TRIM_THRESHOLD, kTrimThreshold);
  ::mallopt(M_TOP_PAD, kTopPadding);
}

void trim_heap() { ::malloc_trim(0); }

void prefault_heap(size_t size) {
  std::vector<Buffer> chunks;
  // Stays below the size at which the allocator would return the memory.
  for (size = std::min(size, kTrimThreshold - (2 * kTopPadding)); size > 0;) {
    const size_t chunk_size = std::min(size, kMmapThreshold - kHugePageSize);
    const MutableByteSpan chunk =
        chunks.emplace_back(Buffer::allocate(chunk_size)).get_mutable_span();
    void* start = chunk.data();
    if (size_t remaining_size = chunk_size;
        std::align(kHugePageSize, kHugePageSize, start, remaining_size) != nullptr) {
      ::madvise(start, remaining_size - (remaining_size % kHugePageSize), MADV_HUGEPAGE);
    }
    ::explicit_bzero(chunk.data(), chunk.size());
    size -= chunk_size;
  }
}

}  // namespace rollfs
