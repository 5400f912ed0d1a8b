// The cached entries of one directory bucket.
#pragma once

#include "format/directory.h"
#include "fs/space/block_pool.h"

namespace rollfs {

class Bucket : public Serializable {
 public:
  Bucket(Volume& volume, BlockPool& blocks, RecordNumber number, RecordNumber directory,
         SectorPtr sector);

  [[nodiscard]] RecordNumber get_number() const { return number_; }
  [[nodiscard]] const std::vector<BucketEntry>& get_entries() const { return entries_; }
  // Returns null if there is no such entry. Any change of the bucket invalidates the pointer.
  [[nodiscard]] const BucketEntry* find(uint64_t hash, std::string_view name) const;
  [[nodiscard]] bool has_capacity_for(std::string_view name) const;
  // True if a new entry `name` would move the entries from the record to a block.
  [[nodiscard]] bool needs_block_for(std::string_view name) const;
  // True if another node has asked for the kBucket lock since this node obtained it.
  [[nodiscard]] bool is_contended() const { return is_contended_; }
  // True if this node has changed the bucket since it loaded it.
  [[nodiscard]] bool has_local_change() const { return has_local_change_; }

  // A change requires a reservation from SpaceManager::reserve().

  // Adds `entry`, or replaces the one with its name.
  void put(BucketEntry entry);
  void erase(uint64_t hash, std::string_view name);
  // Moves the entries whose hash key is at least `first_key` to the empty bucket `target`.
  void move_upper_entries(uint64_t first_key, Bucket& target);

 private:
  friend class BucketCache;

  // The lock that keeps the cached content current.
  enum class Coverage : uint8_t { kNone, kBucketLock, kIndexLock };

  [[nodiscard]] size_t find_index(uint64_t hash, std::string_view name) const;
  [[nodiscard]] uint64_t estimate_memory_size() const;
  void set_entries(std::vector<BucketEntry> entries);
  void begin_change();
  void serialize() override;

  Volume& volume_;
  BlockPool& blocks_;
  RecordNumber number_;
  RecordNumber directory_;
  SectorPtr sector_;
  std::vector<BucketEntry> entries_;
  size_t encoded_size_ = 0;
  uint64_t charged_size_ = 0;  // Its part of BucketCache::get_size().
  BlockNumber block_ = 0;
  Epoch birth_epoch_ = 0;  // Of `block_`.
  RecordHistory history_;
  Reservation reservation_;            // One block while dirty.
  std::optional<Bytes> old_encoding_;  // While dirty, unless the bucket or its history is new.
  Coverage coverage_ = Coverage::kIndexLock;
  uint64_t epoch_ = 0;  // The bucket epoch of the directory at the last use of the kBucket lock.
  bool is_contended_ = false;
  bool has_local_change_ = false;
};

}  // namespace rollfs
