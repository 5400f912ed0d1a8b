#include "fs/space/block_pool.h"

#include "base/log.h"
#include "fs/space/group_allocator.h"
#include "fs/space/withheld_blocks.h"

namespace rollfs {
namespace {
constexpr size_t kMaxWithdrawnRanges = 256;
// Bounds the bitmap sectors of a batch, for which the refills of the pools wait.
constexpr uint64_t kMaxWithdrawnBlockCount = 16 * kGiB / kBlockSize;
}  // namespace

void Reservation::shrink_to(uint64_t count) {
  if (count < count_) {
    pool_->reserved_count_ -= count_ - count;
    count_ = count;
  }
}

void Reservation::merge(Reservation other) {
  if (other.count_ > 0) {
    pool_ = other.pool_;
    count_ += std::exchange(other.count_, 0);
  }
}

Reservation Reservation::split_off(uint64_t count) {
  CHECK(count <= count_);
  count_ -= count;
  Reservation part;
  part.pool_ = pool_;
  part.count_ = count;
  return part;
}

UnwrittenBlocks::~UnwrittenBlocks() {
  for (const OwnedRange& range : ranges_) {
    pool_.add_claimed(range);
  }
}

void UnwrittenBlocks::add_claimed(OwnedRange range) {
  if (!ranges_.empty() && ranges_.back().first + ranges_.back().count == range.first) {
    table_.erase(range.position);
    range = {ranges_.back().first, ranges_.back().count + range.count, ranges_.back().position};
    ranges_.pop_back();
  }
  table_.replace(range.position,
                 BlockPool::make_entry(range.first, range.count, /*is_surplus=*/true));
  ranges_.push_back(range);
}

BlockRanges UnwrittenBlocks::allocate_ranges(size_t max_range_count) {
  BlockRanges allocated;
  for (; !ranges_.empty() && allocated.size() < max_range_count; ranges_.pop_front()) {
    pool_.reallocate(ranges_.front());
    allocated.push_back({ranges_.front().first, ranges_.front().count});
  }
  return allocated;
}

SlotEntry BlockPool::make_entry(BlockNumber first, uint64_t count, bool is_surplus) {
  return {is_surplus ? SlotEntryKind::kSurplusBlocks : SlotEntryKind::kFreeBlocks, first,
          static_cast<uint32_t>(count)};
}

bool BlockPool::has_settled_ranges() const {
  return has_durable_claim() ||
         (!quarantine_.empty() && quarantine_.front().sequence <= log_.get_settled_sequence());
}

bool BlockPool::has_durable_claim() const {
  return !claimed_ranges_.empty() && log_.is_durable(claimed_ranges_.front().mark);
}

uint64_t BlockPool::get_available_count() {
  // Merging ranges changes the slot table, which can be larger than a transaction may be.
  while (has_settled_ranges() && log_.has_capacity()) {
    const bool is_claimed = has_durable_claim();
    const OwnedRange range = is_claimed ? claimed_ranges_.front().range : quarantine_.front().range;
    is_claimed ? claimed_ranges_.pop_front() : quarantine_.pop_front();
    quarantined_count_ -= range.count;
    add(range);
  }
  CHECK(reserved_count_ <= free_count_);
  return free_count_ - reserved_count_;
}

Reservation BlockPool::reserve(uint64_t count) {
  reserved_count_ += count;
  Reservation reservation;
  reservation.pool_ = this;
  reservation.count_ = count;
  return reservation;
}

void BlockPool::index_range(const OwnedRange& range) {
  ranges_.emplace(range.first, range);
  ranges_by_count_.emplace(range.count, range.first);
  free_count_ += range.count;
}

OwnedRange BlockPool::unindex_range(BlockNumber first) {
  const OwnedRange range = ranges_.extract(first).mapped();
  ranges_by_count_.erase({range.count, range.first});
  free_count_ -= range.count;
  return range;
}

// Prefers the goal, then the smallest range that suffices, then the largest range.
BlockNumber BlockPool::choose_range(uint64_t count, BlockNumber goal) const {
  CHECK(!ranges_.empty());
  if (has_fragmented_reservations()) {
    return ranges_by_count_.begin()->second;  // Leaves the large ranges to cover the reservations.
  }
  if (ranges_.contains(goal)) {
    return goal;
  }
  const auto best_fit = ranges_by_count_.lower_bound({count, 0});
  return best_fit != ranges_by_count_.end() ? best_fit->second : ranges_by_count_.rbegin()->second;
}

BlockRanges BlockPool::allocate(Reservation& reservation, uint64_t count, BlockNumber goal,
                                size_t max_range_count) {
  CHECK(count <= reservation.count_);
  BlockRanges allocated;
  while (count > 0 && allocated.size() < max_range_count) {
    const OwnedRange range = unindex_range(choose_range(count, goal));
    allocated.push_back(
        take_blocks(reservation, range, std::min(count, range.count), /*is_at_end=*/false));
    count -= allocated.back().count;
  }
  return allocated;
}

BlockRange BlockPool::take_blocks(Reservation& reservation, OwnedRange range, uint64_t count,
                                  bool is_at_end) {
  CHECK(count <= reservation.count_);
  reservation.shrink_to(reservation.count_ - count);
  table_.modify_header().used_block_count += static_cast<int64_t>(count);
  const OwnedRange rest{range.first + (is_at_end ? 0 : count), range.count - count, range.position};
  if (rest.count == 0) {
    table_.erase(range.position);
  } else {
    table_.replace(rest.position, make_entry(rest.first, rest.count));
    index_range(rest);
  }
  return {range.first + (is_at_end ? rest.count : 0), count};
}

// Data continues at the start of a range. A node there would end an extent at every commit.
BlockPointer BlockPool::write_metadata_block(Reservation& reservation, const MetadataDevice& device,
                                             const Metadata& metadata, bool has_checksum) {
  const BlockNumber block =
      take_blocks(reservation, unindex_range(choose_range(1, 0)), 1, /*is_at_end=*/true).first;
  const std::vector<Checksum> checksums =
      stage_blocks(block, device.encode_block(block, metadata), has_checksum);
  return {block, has_checksum ? checksums.front() : kNoChecksum};
}

std::vector<Checksum> BlockPool::stage_blocks(BlockNumber first_block, const Buffer& data,
                                              bool has_checksums) {
  const std::vector<uint64_t> hashes =
      compute_block_hashes(has_checksums ? data.get_span() : ByteSpan(), superblock_);
  log_.stage_blocks(first_block, data, has_checksums);
  return to_checksums(hashes);
}

// A view without room for the ranges of a failed node withholds the gaps between them too. Those
// are small only near a claim, so other ranges may take just a third of the room that remains.
bool BlockPool::can_recycle_range(BlockNumber first) {
  const View& view = *volume_.view;
  if (std::exchange(budget_epoch_, view.epoch) != view.epoch) {
    const size_t max_count = get_max_withheld_range_count(view);
    distant_range_budget_ =
        (max_count - std::min(max_count, view.quarantine.withheld_ranges.size())) / 3;
  }
  const size_t range_count = ranges_.size() + quarantine_.size();
  const uint64_t distance =
      std::max(first, last_claimed_block_) - std::min(first, last_claimed_block_);
  return range_count <= kMaxRecycledRangeCount &&
         (distance <= max_count_ || range_count <= distant_range_budget_);
}

void BlockPool::free(BlockRange range, EpochRange epochs) {
  if (volume_.snapshots.is_needed(epochs)) {
    retention_.add_entry(
        {SlotEntryKind::kRetainedBlocks, range.first, static_cast<uint32_t>(range.count), epochs});
    return;
  }
  if (superblock_.has_shared_blocks) {
    return;  // Another file may own them too. The next repair frees them.
  }
  quarantine_.push_back({free_and_withhold(range), log_.get_running_sequence()});
  quarantined_count_ += range.count;
  if (free_count_ + quarantined_count_ > reserved_count_ + max_count_ ||
      !can_recycle_range(range.first)) {
    table_.replace(quarantine_.back().range.position,
                   make_entry(range.first, range.count, /*is_surplus=*/true));
  }
}

OwnedRange BlockPool::free_and_withhold(BlockRange range) {
  table_.modify_header().used_block_count -= static_cast<int64_t>(range.count);
  return {range.first, range.count, table_.insert(make_entry(range.first, range.count))};
}

void BlockPool::reallocate(const OwnedRange& range) {
  table_.modify_header().used_block_count += static_cast<int64_t>(range.count);
  table_.erase(range.position);
}

void BlockPool::add_claimed(OwnedRange range) {
  last_claimed_block_ = range.first;
  claimed_ranges_.push_back({range, log_.get_commit_mark()});
  quarantined_count_ += range.count;
}

void BlockPool::add(OwnedRange range) {
  const bool is_surplus = table_.get_entry(range.position).kind == SlotEntryKind::kSurplusBlocks;
  while (range.count > 0) {
    const WithholdingRun run =
        is_surplus ? WithholdingRun{range.count, true}
                   : find_withholding_run(volume_.view->quarantine, range.first, range.count);
    OwnedRange part = range;
    part.count = run.is_withheld ? std::min(run.block_count, GroupAllocator::kMaxReleaseCount)
                                 : run.block_count;
    range.first += part.count;
    range.count -= part.count;
    if (range.count > 0) {
      table_.replace(part.position, make_entry(part.first, part.count, is_surplus));
      range.position = table_.insert(make_entry(range.first, range.count, is_surplus));
    }
    if (run.is_withheld) {
      unusable_ranges_.push_back(part);
    } else {
      merge_range(part);
    }
  }
}

bool BlockPool::is_withheld(BlockRange range) const {
  return count_withheld_blocks(volume_.view->quarantine, range.first, range.count) > 0;
}

std::vector<OwnedRange> BlockPool::withdraw_unusable() {
  std::vector<OwnedRange> withdrawn;
  for (uint64_t count = 0; !unusable_ranges_.empty() && withdrawn.size() < kMaxWithdrawnRanges &&
                           count < kMaxWithdrawnBlockCount;
       unusable_ranges_.pop_back()) {
    count += unusable_ranges_.back().count;
    withdrawn.push_back(unusable_ranges_.back());
  }
  return withdrawn;
}

// Metadata separates the groups, so adjacent ranges always belong to one group.
void BlockPool::merge_range(OwnedRange range) {
  if (const auto next = ranges_.lower_bound(range.first + range.count);
      next != ranges_.begin() &&
      std::prev(next)->first + std::prev(next)->second.count > range.first) {
    log_error("{} blocks from block {} were freed twice; run fsck", range.count, range.first);
    table_.erase(range.position);
    return;
  }
  const auto absorb = [&](BlockNumber first) {
    const OwnedRange neighbor = unindex_range(first);
    table_.erase(std::max(range.position, neighbor.position));
    range = {std::min(range.first, neighbor.first), range.count + neighbor.count,
             std::min(range.position, neighbor.position)};
    table_.replace(range.position, make_entry(range.first, range.count));
  };
  if (ranges_.contains(range.first + range.count)) {
    absorb(range.first + range.count);
  }
  if (const auto next = ranges_.lower_bound(range.first); next != ranges_.begin()) {
    const OwnedRange& previous = std::prev(next)->second;
    if (previous.first + previous.count == range.first) {
      absorb(previous.first);
    }
  }
  index_range(range);
}

std::vector<OwnedRange> BlockPool::withdraw(uint64_t keep_count, size_t max_fragment_count) {
  std::vector<OwnedRange> withdrawn;
  uint64_t available_count = get_available_count();
  const uint64_t min_count = available_count - std::min(available_count, kMaxWithdrawnBlockCount);
  while (available_count > min_count && withdrawn.size() < kMaxWithdrawnRanges) {
    const bool is_fragmented = ranges_.size() > max_fragment_count;
    if (!is_fragmented && available_count <= keep_count) {
      break;
    }
    const OwnedRange range =
        unindex_range(is_fragmented ? ranges_by_count_.begin()->second : ranges_.rbegin()->first);
    const uint64_t count =
        std::min({range.count, is_fragmented ? available_count : available_count - keep_count,
                  GroupAllocator::kMaxReleaseCount});
    OwnedRange tail{range.first + range.count - count, count, range.position};
    if (count < range.count) {
      table_.replace(range.position, make_entry(range.first, range.count - count));
      index_range({range.first, range.count - count, range.position});
      tail.position = table_.insert(make_entry(tail.first, tail.count));
    }
    withdrawn.push_back(tail);
    available_count -= count;
  }
  return withdrawn;
}

}  // namespace rollfs
