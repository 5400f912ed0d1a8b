// The injected faults of the medium: unreadable sectors and dropped writes.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <set>

#include "tools/disk_server/image.h"

namespace rollfs {

// Thread-safe.
class SectorFaults {
 public:
  using WriteSelector = std::function<bool(uint64_t offset, ByteSpan data)>;

  // The sector at `offset` is unreadable until it is written, as on a disk that reallocates it.
  void add_unreadable_sector(uint64_t offset) {
    const std::scoped_lock lock(mutex_);
    unreadable_offsets_.insert(offset);
    has_faults_ = true;
  }

  // Replaces the previous selector. `drops_write` may be null.
  void set_dropped_writes(WriteSelector drops_write) {
    const std::scoped_lock lock(mutex_);
    drops_write_ = std::move(drops_write);
    has_faults_ = true;
  }

  void clear_faults() {
    const std::scoped_lock lock(mutex_);
    unreadable_offsets_.clear();
    drops_write_ = nullptr;
    has_faults_ = false;
  }

  [[nodiscard]] std::optional<uint64_t> find_unreadable_sector(ImageRange range) const {
    if (!has_faults_) {
      return std::nullopt;
    }
    const std::scoped_lock lock(mutex_);
    const auto first = unreadable_offsets_.lower_bound(range.offset);
    const bool is_found = first != unreadable_offsets_.end() && *first < range.offset + range.size;
    return is_found ? std::optional(*first) : std::nullopt;
  }

  // Returns false if the write must be acknowledged without being executed.
  bool admit_write(uint64_t offset, ByteSpan data) {
    if (!has_faults_) {
      return true;
    }
    const std::scoped_lock lock(mutex_);
    if (drops_write_ && drops_write_(offset, data)) {
      return false;
    }
    unreadable_offsets_.erase(unreadable_offsets_.lower_bound(offset),
                              unreadable_offsets_.lower_bound(offset + data.size()));
    return true;
  }

 private:
  mutable std::mutex mutex_;
  std::atomic<bool> has_faults_ = false;
  std::set<uint64_t> unreadable_offsets_;
  WriteSelector drops_write_;
};

}  // namespace rollfs
