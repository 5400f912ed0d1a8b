// An LRU cache of immutable values, in which concurrent misses of one key share a load.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "base/result.h"
#include "base/scope_exit.h"
#include "runtime/sync.h"

namespace rollfs {

// `Value` has the method estimate_memory_size().
template <typename Value>
class LoadingCache {
 public:
  using Pointer = std::shared_ptr<Value>;
  using Loader = std::function<Task<Result<Pointer>>()>;

  // A failure is not cached.
  Task<Result<Pointer>> find_or_load(uint64_t key, Loader load_value) {
    for (auto load = loads_.find(key); load != loads_.end(); load = loads_.find(key)) {
      co_await load->second->wait();
    }
    if (const auto found = positions_.find(key); found != positions_.end()) {
      lru_.splice(lru_.end(), lru_, found->second);
      co_return found->second->value;
    }
    WaitQueue load_finished;
    loads_.emplace(key, &load_finished);
    const ScopeExit finish_load([&] {
      loads_.erase(key);
      load_finished.notify_all();
    });
    Pointer value = CO_TRY(co_await load_value());
    const uint64_t size = value->estimate_memory_size() + kEntryOverhead;
    positions_.emplace(key, lru_.insert(lru_.end(), {key, size, value}));
    size_ += size;
    evict_excess();
    co_return value;
  }

  // Returns null on a miss.
  [[nodiscard]] Pointer find(uint64_t key) const {
    const auto found = positions_.find(key);
    return found == positions_.end() ? nullptr : found->second->value;
  }
  [[nodiscard]] bool contains(uint64_t key) const { return positions_.contains(key); }
  [[nodiscard]] uint64_t get_size() const { return size_; }

  void set_capacity(uint64_t capacity) {
    capacity_ = capacity;
    evict_excess();
  }

  void erase_keys(const std::function<bool(uint64_t)>& is_erased) {
    for (auto next = lru_.begin(); next != lru_.end();) {
      if (const auto entry = next++; is_erased(entry->key)) {
        erase_entry(entry);
      }
    }
  }

 private:
  static constexpr uint64_t kEntryOverhead = 112;

  struct Entry {
    uint64_t key = 0;
    uint64_t size = 0;
    Pointer value;
  };
  using Position = std::list<Entry>::iterator;

  void evict_excess() {
    while (size_ > capacity_) {
      erase_entry(lru_.begin());
    }
  }

  void erase_entry(Position entry) {
    size_ -= entry->size;
    positions_.erase(entry->key);
    lru_.erase(entry);
  }

  uint64_t capacity_ = UINT64_MAX;
  uint64_t size_ = 0;
  std::list<Entry> lru_;
  boost::unordered_flat_map<uint64_t, Position> positions_;
  boost::unordered_flat_map<uint64_t, WaitQueue*> loads_;
};

}  // namespace rollfs
