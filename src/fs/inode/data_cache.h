// The bounded cache of file data. Its buffers are immutable, so a read is a snapshot and a write to
// the disk needs no copy.
#pragma once

#include <map>

#include "base/discardable_memory.h"
#include "wal/write_ahead_log.h"

namespace rollfs {

class FileCache;

// Accounts for the caches of all files, and evicts their clean data in LRU order.
// Evicted data moves to the spare cache, if there is one, which the capacity does not count.
class DataCache {
 public:
  DataCache(const WriteAheadLog& log, uint64_t max_capacity, uint64_t spare_capacity)
      : log_(log),
        max_capacity_(max_capacity),
        capacity_(max_capacity),
        spare_capacity_(spare_capacity) {}

  // Data stays cached until its transaction is durable, so only a commit may end this state.
  [[nodiscard]] bool is_over_capacity() const { return size_ > capacity_; }
  void evict_excess();
  // Evicts down to `capacity`, or to the maximum if that is less.
  void set_capacity(uint64_t capacity);
  // Takes effect at the next set_capacity().
  void set_max_capacity(uint64_t max_capacity) { max_capacity_ = max_capacity; }
  // Empties the spare cache if `capacity` differs from the current one. 0 disables it.
  void set_spare_capacity(uint64_t capacity);

  [[nodiscard]] uint64_t get_spare_size() const {
    return spare_memory_ ? spare_memory_->get_size() : 0;
  }
  [[nodiscard]] uint64_t get_max_capacity() const { return max_capacity_; }
  [[nodiscard]] uint64_t get_capacity() const { return capacity_; }
  [[nodiscard]] uint64_t get_size() const { return size_; }
  [[nodiscard]] uint64_t get_dirty_block_count() const { return dirty_block_count_; }

 private:
  friend class FileCache;

  // Counts one allocation for as long as any slice of it is cached.
  class Charge {
   public:
    Charge(DataCache& cache, uint64_t size) : cache_(cache), size_(size) { cache_.size_ += size_; }
    Charge(Charge&& other) noexcept : cache_(other.cache_), size_(std::exchange(other.size_, 0)) {}
    ~Charge() { cache_.size_ -= size_; }

   private:
    DataCache& cache_;
    uint64_t size_;
  };

  // Consecutive blocks of one file. In `spare_segments_` if it has `spare_data`, and otherwise in
  // `lru_` unless it is dirty.
  struct Segment : ListHook {
    FileCache* file = nullptr;
    uint64_t first_block = 0;
    Buffer data;
    Charge charge;
    std::shared_ptr<Charge> shared_charge;  // Takes over `charge` when the segment is split.
    bool is_dirty = false;
    uint64_t sequence = 0;  // The data is readable from the disk once this transaction is durable.
    DiscardableMemory::Copy spare_data;  // Replaces `data`.

    [[nodiscard]] bool is_spare() const { return !spare_data.empty(); }
    [[nodiscard]] uint64_t get_end() const {
      return first_block + ((data.size() + spare_data.size()) / kBlockSize);
    }
  };

  void evict_segment(const Segment& segment);
  void add_spare_data(FileCache& file, uint64_t first_block, ByteSpan data);
  void erase_oldest_spare_segment();

  const WriteAheadLog& log_;
  uint64_t max_capacity_;
  uint64_t capacity_;
  uint64_t size_ = 0;
  uint64_t dirty_block_count_ = 0;
  IntrusiveList<Segment> lru_;
  uint64_t spare_capacity_;
  std::unique_ptr<DiscardableMemory> spare_memory_;  // Created at the first eviction.
  IntrusiveList<Segment> spare_segments_;            // In the order of their chunks.
};

// The cached blocks of one file. A dirty block exists nowhere else. Ranges are [begin, end), and
// buffers hold whole blocks.
class FileCache {
 public:
  struct Run {
    uint64_t first_block = 0;
    Buffer data;  // Empty if there is no such run.
  };

  explicit FileCache(DataCache& cache) : cache_(cache) {}
  FileCache(const FileCache&) = delete;
  FileCache& operator=(const FileCache&) = delete;
  ~FileCache() { cache_.dirty_block_count_ -= dirty_block_count_; }

  // Returns the first cached blocks of the range, and marks them as recently used.
  Run find_first(uint64_t begin, uint64_t end);
  // Also true for spare data that the kernel has discarded.
  bool has_block(uint64_t block);
  // Returns the whole first dirty run that ends after `begin`.
  Run find_first_dirty(uint64_t begin);

  [[nodiscard]] uint64_t get_dirty_block_count() const { return dirty_block_count_; }
  // False if `size` more dirty bytes would crowd out other files or the clean data.
  [[nodiscard]] bool can_add_dirty(uint64_t size) const;

  void insert_dirty(uint64_t first_block, Buffer data);
  // `data` is on the disk once the transaction `sequence` is durable.
  void insert_clean(uint64_t first_block, Buffer data, uint64_t sequence);
  void erase(uint64_t begin, uint64_t end);

 private:
  friend class DataCache;
  using Segment = DataCache::Segment;
  using Segments = std::map<uint64_t, Segment>;

  Segments::iterator find_overlap(uint64_t begin);
  void insert(uint64_t first_block, Buffer data, bool is_dirty, uint64_t sequence);
  Segment& add_segment(Segment segment);

  DataCache& cache_;
  Segments segments_;
  uint64_t dirty_block_count_ = 0;
};

}  // namespace rollfs
