// The unused blocks in this node's slot table. Allocating and freeing need no lock and no I/O.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <set>

#include "format/block_checksum.h"
#include "fs/space/snapshot_retention.h"

namespace rollfs {

class BlockPool;

// The right to allocate a number of blocks from a BlockPool. Destruction returns the rest.
class Reservation {
 public:
  Reservation() = default;
  Reservation(Reservation&& other) noexcept
      : pool_(other.pool_), count_(std::exchange(other.count_, 0)) {}
  Reservation& operator=(Reservation&& other) noexcept {
    std::swap(pool_, other.pool_);
    std::swap(count_, other.count_);
    return *this;
  }
  ~Reservation() { shrink_to(0); }

  [[nodiscard]] uint64_t get_count() const { return count_; }
  void shrink_to(uint64_t count);
  // Takes over all blocks of `other`.
  void merge(Reservation other);
  // Moves `count` of the blocks to a new reservation.
  Reservation split_off(uint64_t count);

 private:
  friend class BlockPool;

  BlockPool* pool_ = nullptr;
  uint64_t count_ = 0;
};

struct BlockRange {
  BlockNumber first = 0;
  uint64_t count = 0;
};

using BlockRanges = boost::container::small_vector<BlockRange, 2>;

// Blocks for unwritten extents. No write to them can be in flight, so they bypass the pool, and a
// failure does not withhold them. Destruction has the rest returned to the groups.
class UnwrittenBlocks {
 public:
  UnwrittenBlocks(BlockPool& pool, SlotTable& table) : pool_(pool), table_(table) {}
  UnwrittenBlocks(const UnwrittenBlocks&) = delete;
  UnwrittenBlocks& operator=(const UnwrittenBlocks&) = delete;
  ~UnwrittenBlocks();

  [[nodiscard]] size_t get_range_count() const { return ranges_.size(); }
  // Call it in the step that claims `range`.
  void add_claimed(OwnedRange range);
  // Allocates the first `max_range_count` ranges, or all.
  BlockRanges allocate_ranges(size_t max_range_count);

 private:
  BlockPool& pool_;
  SlotTable& table_;
  std::deque<OwnedRange> ranges_;
};

class BlockPool {
 public:
  static constexpr size_t kMaxReservedEntryCount = 2048;
  // The view lists the ranges that a failure withholds, and has room for about 1,800.
  static constexpr size_t kMaxRecycledRangeCount = 512;

  // Freed blocks beyond `max_count` or can_recycle_range() bypass the pool, so that a failure
  // does not withhold them.
  BlockPool(Volume& volume, SlotTable& table, SnapshotRetention& retention, uint64_t max_count)
      : volume_(volume),
        superblock_(volume.superblock),
        log_(volume.log),
        table_(table),
        retention_(retention),
        max_count_(max_count) {}

  SnapshotRetention& get_retention() { return retention_; }

  // Returns the number of blocks that are reusable now and not reserved.
  uint64_t get_available_count();
  // True if get_available_count() will add freed blocks once the log has capacity.
  [[nodiscard]] bool has_settled_ranges() const;
  // Returns the number of freed blocks that become available at the next checkpoint, or earlier.
  [[nodiscard]] uint64_t get_quarantined_count() const { return quarantined_count_; }
  [[nodiscard]] bool has_unusable_ranges() const { return !unusable_ranges_.empty(); }
  // True if a late write may land in one of the blocks.
  [[nodiscard]] bool is_withheld(BlockRange range) const;
  [[nodiscard]] size_t get_fragment_count() const { return ranges_.size(); }
  // Returns how many entries of the slot table a checkpoint and withdraw() remove at least.
  [[nodiscard]] size_t get_returnable_entry_count() const {
    return ranges_.size() - get_reserved_entry_count() + quarantine_.size() +
           claimed_ranges_.size() + unusable_ranges_.size();
  }
  // True if further persistent reservations could congest the slot table.
  [[nodiscard]] bool has_fragmented_reservations() const {
    return get_reserved_entry_count() > kMaxReservedEntryCount;
  }

  // The caller has either checked get_available_count(), or holds a larger reservation that it
  // destroys before it next suspends.
  Reservation reserve(uint64_t count);
  // Consumes `count` blocks of `reservation`, or fewer if they would exceed `max_range_count`
  // ranges. Starts at `goal` if a range does.
  BlockRanges allocate(Reservation& reservation, uint64_t count, BlockNumber goal = 0,
                       size_t max_range_count = SIZE_MAX);
  // Allocates one block, and stages `metadata` for it in the running transaction. With
  // `has_checksum`, the caller must store the checksum of the result.
  BlockPointer write_metadata_block(Reservation& reservation, const MetadataDevice& device,
                                    const Metadata& metadata, bool has_checksum);
  // Stages `data` for allocated blocks. Returns their checksums, which the caller must store, or
  // none without `has_checksums`.
  std::vector<Checksum> stage_blocks(BlockNumber first_block, const Buffer& data,
                                     bool has_checksums);
  // Retains the blocks instead if a snapshot is in `epochs`, during which their owner had them.
  void free(BlockRange range, EpochRange epochs);
  // As free() for blocks that no snapshot needs, but withholds the blocks from the pool. After a
  // crash they are free. Otherwise the caller passes them to reallocate(), once the running
  // transaction has settled.
  OwnedRange free_and_withhold(BlockRange range);
  void reallocate(const OwnedRange& range);

  // Adds blocks that the slot table already lists.
  void add(OwnedRange range);
  // The same, once the running transaction is durable. Only then does a replay know that this node
  // may have been writing to them.
  void add_claimed(OwnedRange range);
  // Removes a batch of the unusable ranges. They stay listed in the slot table.
  std::vector<OwnedRange> withdraw_unusable();
  // Removes a batch of ranges, to leave `keep_count` available blocks in at most
  // `max_fragment_count` ranges. They stay listed in the slot table.
  std::vector<OwnedRange> withdraw(uint64_t keep_count, size_t max_fragment_count);

 private:
  friend class Reservation;
  friend class UnwrittenBlocks;

  struct QuarantinedRange {
    OwnedRange range;
    uint64_t sequence = 0;  // Of the transaction that freed it.
  };

  struct ClaimedRange {
    OwnedRange range;
    WriteAheadLog::CommitMark mark;
  };

  // An upper bound of the ranges that must stay in the pool to cover the reservations.
  [[nodiscard]] size_t get_reserved_entry_count() const {
    return std::min<size_t>(ranges_.size(), reserved_count_);
  }
  static SlotEntry make_entry(BlockNumber first, uint64_t count, bool is_surplus = false);
  [[nodiscard]] bool has_durable_claim() const;
  void merge_range(OwnedRange range);
  bool can_recycle_range(BlockNumber first);
  void index_range(const OwnedRange& range);
  OwnedRange unindex_range(BlockNumber first);
  // Allocates `count` blocks at the start or at the end of `range`, which is not indexed.
  BlockRange take_blocks(Reservation& reservation, OwnedRange range, uint64_t count,
                         bool is_at_end);
  [[nodiscard]] BlockNumber choose_range(uint64_t count, BlockNumber goal) const;

  const Volume& volume_;
  const Superblock& superblock_;
  WriteAheadLog& log_;
  SlotTable& table_;
  SnapshotRetention& retention_;
  uint64_t max_count_;
  BlockNumber last_claimed_block_ = 0;
  uint64_t budget_epoch_ = 0;  // Of the view that `distant_range_budget_` is for.
  size_t distant_range_budget_ = 0;
  std::map<BlockNumber, OwnedRange> ranges_;
  std::set<std::pair<uint64_t, BlockNumber>> ranges_by_count_;
  // Freed blocks keep their content until no replay can need it, either as the old state of an
  // uncommitted transaction or to verify a committed one.
  std::deque<QuarantinedRange> quarantine_;
  std::deque<ClaimedRange> claimed_ranges_;
  // Withheld and surplus blocks, which await their return to the groups.
  std::vector<OwnedRange> unusable_ranges_;
  uint64_t free_count_ = 0;
  uint64_t reserved_count_ = 0;
  uint64_t quarantined_count_ = 0;
};

}  // namespace rollfs
