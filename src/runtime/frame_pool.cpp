#include "runtime/frame_pool.h"

#include <algorithm>
#include <array>
#include <new>

#include "base/units.h"
#include "base/work_counters.h"

namespace rollfs {
namespace {

constexpr size_t kSizeStep = 256;
// AddressSanitizer must see each frame freed.
constexpr size_t kMaxPooledSize = __has_feature(address_sanitizer) ? 0 : 4 * kKiB;
constexpr size_t kMaxFreeFrameCount = 32;  // Of each size.
constexpr size_t kCacheLineSize = 64;
constexpr size_t kMaxPrefetchSize = 512;

// Links through the free frames would stall each allocation on a cold cache line.
class FreeList {
 public:
  constexpr FreeList() = default;
  FreeList(const FreeList&) = delete;
  FreeList& operator=(const FreeList&) = delete;
  ~FreeList() {
    while (void* frame = pop_frame()) {
      ::operator delete(frame);
    }
  }

  // Returns null if the list is empty.
  void* pop_frame() { return frame_count_ > 0 ? frames_[--frame_count_] : nullptr; }

  // Returns false if the list is full.
  bool push_frame(void* frame) {
    if (frame_count_ == frames_.size()) {
      return false;
    }
    frames_[frame_count_++] = frame;
    return true;
  }

 private:
  size_t frame_count_ = 0;
  std::array<void*, kMaxFreeFrameCount> frames_{};
};

FreeList& get_free_list(size_t frame_size) {
  thread_local std::array<FreeList, (kMaxPooledSize / kSizeStep) + 1> lists;
  return lists[divide_rounding_up(frame_size, kSizeStep)];
}

}  // namespace

// NOLINTNEXTLINE(misc-new-delete-overloads)
void* PooledFrame::operator new(size_t size) {
  ++get_work_counters().coroutine_frames;
  if (size > kMaxPooledSize) {
    return ::operator new(size);
  }
  void* frame = get_free_list(size).pop_frame();
  if (frame == nullptr) {
    return ::operator new(round_up(size, kSizeStep));
  }
  // Overlaps the cache misses of the coroutine's first accesses.
  for (size_t offset = 0; offset < std::min(size, kMaxPrefetchSize); offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<std::byte*>(frame) + offset, /*rw=*/1);
  }
  return frame;
}

void PooledFrame::operator delete(void* frame, size_t size) {
  if (size > kMaxPooledSize || !get_free_list(size).push_frame(frame)) {
    ::operator delete(frame);
  }
}

}  // namespace rollfs
