#include "runtime/frame_pool.h"

#include <array>
#include <new>
#include <utility>

#include "base/units.h"
#include "base/work_counters.h"

namespace rollfs {
namespace {

constexpr size_t kSizeStep = 256;
// AddressSanitizer must see each frame freed.
constexpr size_t kMaxPooledSize = __has_feature(address_sanitizer) ? 0 : 4 * kKiB;
constexpr size_t kMaxFreeFrameCount = 32;  // Of each size.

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
  void* pop_frame() {
    if (head_ == nullptr) {
      return nullptr;
    }
    --frame_count_;
    return std::exchange(head_, head_->next);
  }

  // Returns false if the list is full.
  bool push_frame(void* frame) {
    if (frame_count_ == kMaxFreeFrameCount) {
      return false;
    }
    ++frame_count_;
    head_ = new (frame) FreeFrame{head_};
    return true;
  }

 private:
  struct FreeFrame {
    FreeFrame* next;
  };

  FreeFrame* head_ = nullptr;
  size_t frame_count_ = 0;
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
  return frame != nullptr ? frame : ::operator new(round_up(size, kSizeStep));
}

void PooledFrame::operator delete(void* frame, size_t size) {
  if (size > kMaxPooledSize || !get_free_list(size).push_frame(frame)) {
    ::operator delete(frame);
  }
}

}  // namespace rollfs
