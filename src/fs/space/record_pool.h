// The unused records in this node's slot table. The most recently freed one is reused first,
// because the node still holds its locks.
#pragma once

#include <deque>

#include "fs/space/slot_table.h"

namespace rollfs {

struct FreeRecord {
  RecordNumber number = 0;
  TablePosition position = 0;
  SectorPtr sector;  // Null until loaded. Its version must continue across uses of the record.
  bool has_locks = false;  // A hint that the locks of an inode are cached or requested.
};

class RecordPool;

// A record that is set aside for one operation. Destruction returns it to the pool unless consumed.
class RecordClaim {
 public:
  RecordClaim() = default;
  RecordClaim(RecordPool& pool, FreeRecord record) : pool_(&pool), record_(std::move(record)) {}
  RecordClaim(RecordClaim&& other) noexcept
      : pool_(std::exchange(other.pool_, nullptr)), record_(std::move(other.record_)) {}
  RecordClaim& operator=(RecordClaim&& other) noexcept {
    std::swap(pool_, other.pool_);
    std::swap(record_, other.record_);
    return *this;
  }
  ~RecordClaim();

  [[nodiscard]] RecordNumber get_number() const { return record_.number; }
  [[nodiscard]] const SectorPtr& get_sector() const { return record_.sector; }
  // Removes the record from the slot table, in the step that gives it to a file or a directory.
  SectorPtr consume();
  // Makes the record a further sector of the slot table.
  void extend_table();
  // Keeps the record in the slot table under another kind, and returns the position of that entry.
  TablePosition convert_entry(SlotEntryKind kind);

 private:
  friend class RecordPool;

  RecordPool* pool_ = nullptr;
  FreeRecord record_;
};

class RecordPool {
 public:
  RecordPool(Volume& volume, SlotTable& table) : volume_(volume), table_(table) {}

  [[nodiscard]] size_t get_count() const { return records_.size(); }

  // Requires a record in the pool. Loads its sector if necessary.
  Task<Result<RecordClaim>> claim();
  // Claims the `count` records that claim() would return last, which leaves it those whose locks
  // are cached. Their sectors may be null until load_sector().
  std::vector<RecordClaim> claim_last(size_t count);
  Task<Result<>> load_sector(RecordClaim& claim);
  // Takes back a record that nothing refers to any more. `sector` may be null.
  void free(RecordNumber number, SectorPtr sector);
  // Requests the locks of the next few records, so that creating a file does not wait for them.
  void prefetch_inode_locks();

  // Adds records that the slot table already lists, to be used last.
  void add(OwnedRange record);
  // Like add(), but first reads the sectors in as few commands as possible.
  Task<> load_and_add(std::vector<OwnedRange> records);
  // Removes all but `keep_count` records. They stay listed in the slot table.
  std::vector<OwnedRange> withdraw(size_t keep_count);

 private:
  friend class RecordClaim;

  Task<Result<RecordClaim>> load_claim(RecordClaim claim);

  Volume& volume_;
  SlotTable& table_;
  std::deque<FreeRecord> records_;  // The next one is at the back.
};

}  // namespace rollfs
