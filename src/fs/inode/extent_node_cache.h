// Bounds the memory of the loaded extent nodes of all files.
#pragma once

#include "runtime/event_loop.h"

namespace rollfs {

class ExtentNodeCache {
 public:
  // One node. Destruction removes it from the cache.
  class Entry : public ListHook {
   public:
    Entry() = default;
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    virtual ~Entry() {
      if (cache_ != nullptr) {
        cache_->size_ -= size_;
      }
    }

   private:
    friend class ExtentNodeCache;

    // Destroys this entry and no other, or returns false if it is in use.
    virtual bool try_evict() = 0;

    ExtentNodeCache* cache_ = nullptr;
    uint64_t size_ = 0;
  };

  // Sets the memory size of `entry`, and adds it if it is new.
  void update_entry(Entry& entry, uint64_t size) {
    size_ += size - std::exchange(entry.size_, size);
    entry.cache_ = this;
    record_use(entry);
  }
  void record_use(Entry& entry) {
    entry.unlink();
    lru_.push_back(entry);
  }

  // Evicts in LRU order.
  void evict_excess() {
    for (size_t busy_count = 0; size_ > capacity_ && busy_count < kMaxBusyCount;) {
      if (Entry& entry = lru_.front(); !entry.try_evict()) {
        record_use(entry);
        ++busy_count;
      }
    }
  }
  void set_capacity(uint64_t capacity) {
    capacity_ = capacity;
    evict_excess();
  }
  [[nodiscard]] uint64_t get_size() const { return size_; }

 private:
  // Bounds the time of one evict_excess() while a large tree is in use.
  static constexpr size_t kMaxBusyCount = 32;

  uint64_t capacity_ = UINT64_MAX;
  uint64_t size_ = 0;
  IntrusiveList<Entry> lru_;
};

}  // namespace rollfs
