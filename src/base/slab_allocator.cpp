#include "base/slab_allocator.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/check.h"
#include "base/units.h"

namespace rollfs {
namespace {

// Slabs come from malloc() and return to it, so that file data can reuse their memory.
constexpr size_t kSlabAlignment = 32 * kKiB;
// Leaves room for the header that malloc() puts before the next slab.
constexpr size_t kSlabSize = kSlabAlignment - 16;
// Only this much of the heap can hold slabs.
constexpr size_t kMaxHeapSize = 256 * kGiB;
constexpr uint32_t kMaxRecentBlockCount = 32;  // Of each size.

// Block sizes rise in steps of 16 bytes to 256, of 64 bytes to 1,024, and then of 256 bytes.
// Class 0 stands for memory outside the slabs.
using SizeClass = uint8_t;

constexpr SizeClass get_size_class(size_t size) {
  if (size <= 256) {
    return divide_rounding_up(size, 16);
  }
  return size <= 1024 ? 12 + divide_rounding_up(size, 64) : 24 + divide_rounding_up(size, 256);
}

constexpr size_t get_block_size(size_t size_class) {
  if (size_class <= get_size_class(256)) {
    return size_class * 16;
  }
  return size_class <= get_size_class(1024) ? (size_class - 12) * 64 : (size_class - 24) * 256;
}

constexpr size_t kSizeClassCount = get_size_class(kMaxSlabBlockSize) + 1;

struct FreeBlock {
  FreeBlock* next = nullptr;
};

struct BlockStack {
  FreeBlock* top = nullptr;
  uint32_t block_count = 0;

  void push_block(void* block) {
    top = new (block) FreeBlock{top};
    ++block_count;
  }

  void* pop_block() {
    --block_count;
    return std::exchange(top, top->next);
  }
};

// The header of a slab. Its alignment makes the larger blocks start at a cache line.
struct alignas(64) Slab {
  BlockStack free_blocks;
  uint32_t block_capacity = 0;
  // A slab is in the list of its size class while it has a free block.
  Slab* next = nullptr;
  Slab** incoming_link = nullptr;

  void link_into(Slab*& head) {
    incoming_link = &head;
    next = std::exchange(head, this);
    if (next != nullptr) {
      next->incoming_link = &next;
    }
  }

  void unlink() const {
    *incoming_link = next;
    if (next != nullptr) {
      next->incoming_link = incoming_link;
    }
  }
};

// Has no destructor, so that objects can be deleted until the process ends.
class SlabAllocator {
 public:
  void start() {
    if (heap_start_ == 0) {
      heap_start_ = (reinterpret_cast<uintptr_t>(::sbrk(0)) - kGiB) & ~(kSlabAlignment - 1);
    }
  }

  // Usable from any thread.
  [[nodiscard]] SizeClass find_size_class(const void* memory) const {
    const size_t index = get_slab_index(memory);
    return index < slab_classes_.size() ? slab_classes_[index] : 0;
  }

  // Returns null if no slab can be created.
  void* allocate_block(SizeClass size_class) {
    BlockStack& recent = recent_blocks_[size_class];
    return recent.top != nullptr ? recent.pop_block() : take_from_slab(size_class);
  }

  void free_block(void* block, SizeClass size_class) {
    BlockStack& recent = recent_blocks_[size_class];
    CHECK(block != recent.top);
    if (recent.block_count < kMaxRecentBlockCount) {
      recent.push_block(block);
    } else {
      return_to_slab(block, size_class);
    }
  }

  void free_from_other_thread(void* block) {
    auto* const freed = new (block) FreeBlock{remotely_freed_blocks_};
    while (!remotely_freed_blocks_.compare_exchange_weak(freed->next, freed)) {
    }
  }

 private:
  [[nodiscard]] size_t get_slab_index(const void* memory) const {
    return (reinterpret_cast<uintptr_t>(memory) - heap_start_.load(std::memory_order_relaxed)) /
           kSlabAlignment;
  }

  [[gnu::noinline]] void* take_from_slab(SizeClass size_class) {
    if (remotely_freed_blocks_.load(std::memory_order_relaxed) != nullptr) {
      for (FreeBlock* next = remotely_freed_blocks_.exchange(nullptr); next != nullptr;) {
        FreeBlock* const block = std::exchange(next, next->next);
        return_to_slab(block, find_size_class(block));
      }
    }
    Slab* const slab = slabs_[size_class] != nullptr ? slabs_[size_class] : create_slab(size_class);
    if (slab == nullptr) {
      return nullptr;
    }
    if (slab->free_blocks.block_count == 1) {
      slab->unlink();
    }
    return slab->free_blocks.pop_block();
  }

  [[gnu::noinline]] void return_to_slab(void* block, SizeClass size_class) {
    const size_t offset = reinterpret_cast<uintptr_t>(block) % kSlabAlignment;
    auto* const slab = reinterpret_cast<Slab*>(static_cast<std::byte*>(block) - offset);
    if (slab->free_blocks.block_count == 0) {
      slab->link_into(slabs_[size_class]);
    }
    slab->free_blocks.push_block(block);
    if (slab->free_blocks.block_count == slab->block_capacity) {
      slab->unlink();
      slab_classes_[get_slab_index(slab)] = 0;
      std::free(slab);
    }
  }

  Slab* create_slab(SizeClass size_class) {
    void* memory = nullptr;
    if (::posix_memalign(&memory, kSlabAlignment, kSlabSize) != 0 ||
        get_slab_index(memory) >= slab_classes_.size()) {
      std::free(memory);
      return nullptr;
    }
    slab_classes_[get_slab_index(memory)] = size_class;
    const size_t block_size = get_block_size(size_class);
    auto* const slab = new (memory)
        Slab{.block_capacity = static_cast<uint32_t>((kSlabSize - sizeof(Slab)) / block_size)};
    std::byte* const blocks = static_cast<std::byte*>(memory) + sizeof(Slab);
    for (size_t count = slab->block_capacity; count > 0; --count) {
      slab->free_blocks.push_block(blocks + ((count - 1) * block_size));
    }
    slab->link_into(slabs_[size_class]);
    return slab;
  }

  // Of the range that `slab_classes_` covers. It precedes the free memory that the heap had at
  // first.
  std::atomic<uintptr_t> heap_start_ = 0;
  std::array<BlockStack, kSizeClassCount> recent_blocks_{};  // Their slabs count them as used.
  std::array<Slab*, kSizeClassCount> slabs_{};
  std::atomic<FreeBlock*> remotely_freed_blocks_ = nullptr;
  // Only the pages that are written take memory.
  std::array<SizeClass, kMaxHeapSize / kSlabAlignment> slab_classes_{};
};

constinit SlabAllocator slab_allocator;
constinit thread_local bool owns_slabs = false;

}  // namespace

void enable_slab_allocator() {
  if (::gettid() == ::getpid()) {
    slab_allocator.start();
    owns_slabs = true;
  }
}

}  // namespace rollfs

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
// The array and nothrow forms of the standard library call these. The aligned forms do not.
// A copy in every caller would take more of the instruction cache than the call does.
[[gnu::noinline]] void* operator new(size_t size) {
  using namespace rollfs;
  void* memory = owns_slabs && size > 0 && size <= kMaxSlabBlockSize
                     ? slab_allocator.allocate_block(get_size_class(size))
                     : nullptr;
  if (memory == nullptr) {
    memory = std::malloc(size);
  }
  return memory != nullptr ? memory : throw std::bad_alloc();
}

[[gnu::noinline]] void operator delete(void* memory) noexcept {
  using namespace rollfs;
  if (const SizeClass size_class = slab_allocator.find_size_class(memory); size_class == 0) {
    std::free(memory);
  } else if (owns_slabs) {
    slab_allocator.free_block(memory, size_class);
  } else {
    slab_allocator.free_from_other_thread(memory);
  }
}

void operator delete(void* memory, size_t /*size*/) noexcept { ::operator delete(memory); }
#endif
