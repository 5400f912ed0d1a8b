#include "fs/space/trimmer.h"

#include "base/probe.h"
#include "fs/space/withheld_blocks.h"
#include "fs/space/write_targets.h"

namespace rollfs {
namespace {

constexpr Duration kStepDuration = 1s;
// These bound the wait of other nodes for the group, and what a failure withholds.
constexpr uint64_t kMaxBatchBlockCount = DiscardLimit::kMaxSize / kBlockSize;
constexpr size_t kMaxBatchRangeCount = 32;
constexpr uint64_t kMinBatchCountPerGroup = 4;

}  // namespace

Task<Result<TrimProgress>> Trimmer::trim_from(uint64_t position) {
  const auto completion = std::make_shared<Completion<Result<TrimProgress>>>();
  tasks_.spawn(store_step(position, completion));
  co_return co_await completion->take_value();
}

Task<> Trimmer::stop() {
  is_stopped_ = true;
  const Mutex::Guard guard = co_await mutex_.lock();
}

Task<> Trimmer::store_step(uint64_t position,
                           std::shared_ptr<Completion<Result<TrimProgress>>> completion) {
  const Mutex::Guard guard = co_await mutex_.lock();
  completion->set_value(co_await run_step(position));
}

Task<Result<TrimProgress>> Trimmer::run_step(uint64_t position) {
  TrimProgress progress{position,
                        volume_.superblock.blocks_per_group * volume_.superblock.group_count};
  const TimePoint deadline = volume_.get_loop().get_time() + kStepDuration;
  while (progress.position < progress.end_position && volume_.get_loop().get_time() < deadline) {
    if (is_stopped_) {
      co_return make_error(EAGAIN, "the node is leaving");
    }
    CO_TRY(co_await trim_batch(progress));
  }
  co_return progress;
}

Task<Result<>> Trimmer::trim_batch(TrimProgress& progress) {
  const auto index =
      static_cast<GroupIndex>(progress.position / volume_.superblock.blocks_per_group);
  LockedGroup group = CO_TRY(co_await LockedGroup::lock(volume_, index));
  volume_.locks.release_when_idle(make_lock_name(LockType::kGroup, index));
  const std::vector<BlockRange> ranges = CO_TRY(co_await find_batch(group, progress.position));
  WriteTargets targets(volume_, table_);
  CO_TRY(co_await targets.add_ranges(ranges));
  for (const auto& [first, count] : ranges) {
    count_probe("fs.range_discarded");
    const TimePoint start_time = volume_.get_loop().get_time();
    const Result<> result = co_await volume_.disk.discard(first * kBlockSize, count * kBlockSize);
    limit_.record_discard(count * kBlockSize, volume_.get_loop().get_time() - start_time);
    CO_TRY(result);
    // A disk on which each discard looks repeated would otherwise have all free space withheld.
    if (count_withheld_blocks(volume_.view->quarantine, first, count) > 0) {
      co_return make_error(EIO, "the discard of {} blocks from block {} was repeated or too slow",
                           count, first);
    }
    progress.discarded_size += count * kBlockSize;
  }
  co_return {};
}

Task<Result<std::vector<BlockRange>>> Trimmer::find_batch(LockedGroup& group,
                                                          uint64_t& position) const {
  const Superblock& superblock = volume_.superblock;
  const uint64_t bits_per_sector = superblock.get_bits_per_bitmap_sector();
  const BlockNumber first_block = superblock.get_first_unit(group.get_index(), UnitKind::kBlock);
  // The blocks of uninitialized bitmap sectors have never been written.
  const uint64_t used_end = std::min(
      superblock.blocks_per_group,
      group.header.get_summary(UnitKind::kBlock).initialized_sector_count * bits_per_sector);
  uint64_t bit = position % superblock.blocks_per_group;
  std::vector<BlockRange> ranges;
  if (bit >= used_end) {
    position += superblock.blocks_per_group - bit;
    co_return ranges;
  }
  const uint64_t end = std::min({used_end, bit + kMaxBatchBlockCount,
                                 bit + (superblock.blocks_per_group / kMinBatchCountPerGroup)});
  const uint64_t first_sector = bit / bits_per_sector;
  const std::vector<SectorPtr> sectors = CO_TRY(co_await group.load_verified_bitmaps(
      UnitKind::kBlock, first_sector, divide_rounding_up(end, bits_per_sector) - first_sector));
  const auto is_free = [&](uint64_t index) {
    return !test_bit(sectors[(index / bits_per_sector) - first_sector]->get_content().payload,
                     index % bits_per_sector);
  };
  const uint64_t max_count = limit_.get_size() / kBlockSize;
  while (bit < end && ranges.size() < kMaxBatchRangeCount) {
    const WithholdingRun run =
        find_withholding_run(volume_.view->quarantine, first_block + bit, end - bit);
    const bool is_run_free = is_free(bit);
    uint64_t count = 1;
    while (count < run.block_count && is_free(bit + count) == is_run_free) {
      ++count;
    }
    const bool is_discarded = is_run_free && !run.is_withheld;
    if (is_discarded) {
      count = std::min(count, max_count);
      ranges.push_back({first_block + bit, count});
    }
    bit += count;
    position += count;
    if (is_discarded && count == max_count) {
      break;  // The next batch has the adapted limit.
    }
  }
  co_return ranges;
}

}  // namespace rollfs
