#include "fs/space/group_allocator.h"

#include <algorithm>

#include "base/log.h"
#include "disk/zero_filling_read.h"
#include "fs/space/usage_audit.h"
#include "fs/space/withheld_blocks.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr uint64_t kBitmapReadAheadSize = 64 * kKiB;
constexpr GroupIndex kProbeBatchSize = 128;
constexpr uint64_t kMaxBitmapReadCount = 1024;
constexpr uint64_t kBitmapReadGrowthFactor = 4;

// A damaged group is skipped, so that the rest of the volume stays usable.
bool skip_if_damaged(const Error& error, GroupIndex index) {
  if (error.code == kErrorCorrupt) {
    log_error("allocation group {} is unusable: {}", index, error.to_string());
  }
  return error.code == kErrorCorrupt;
}

Task<Result<>> run_unless_damaged(GroupIndex index, Task<Result<>> task) {
  const Result<> result = co_await task;
  co_return result || skip_if_damaged(result.error(), index) ? Result<>() : result;
}

// Flips the bits from `begin` on for as long as they equal `value`, up to `end`. Returns their
// count.
uint64_t flip_run(MutableByteSpan bitmap, uint64_t begin, uint64_t end, bool value) {
  const std::byte whole_byte = value ? std::byte{0xff} : std::byte{0};
  uint64_t bit = begin;
  while (bit < end && test_bit(bitmap, bit) == value) {
    if (bit % 8 == 0 && bit + 8 <= end && bitmap[bit / 8] == whole_byte) {
      bitmap[bit / 8] = ~whole_byte;
      bit += 8;
    } else {
      flip_bit(bitmap, bit++);
    }
  }
  return bit - begin;
}

// Returns the first clear bit in [begin, end), or `end`.
uint64_t find_clear_bit(ByteSpan bitmap, uint64_t begin, uint64_t end) {
  uint64_t bit = begin;
  while (bit < end && test_bit(bitmap, bit)) {
    bit += bit % 8 == 0 && bitmap[bit / 8] == std::byte{0xff} ? 8 : 1;
  }
  return std::min(bit, end);
}

}  // namespace

// The first term of four groups exceeds the largest overwrite. The second is for the extent nodes
// that writes to preallocated blocks add: see FileData::overwrite_on_full_volume().
uint64_t get_group_reserve(const Superblock& superblock) {
  const uint64_t block_count = superblock.blocks_per_group;
  return std::min(std::clamp<uint64_t>(block_count / 32, 160, 256) + (block_count / 2048),
                  block_count / 2);
}

GroupAllocator::GroupAllocator(Volume& volume, SlotTable& table)
    : volume_(volume),
      superblock_(volume.superblock),
      table_(table),
      home_group_(volume.slot * std::max(superblock_.group_count / superblock_.slot_count, 1U) %
                  superblock_.group_count),
      last_group_{home_group_, home_group_} {
  volume.set_hooks(LockType::kGroup, *this);
}

Task<Result<>> GroupAllocator::prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                                      LockMode /*target_mode*/,
                                                      LockValue& /*value*/) {
  std::vector<Task<Result<>>> flushes;
  if (const auto offsets = updated_offsets_.extract(static_cast<GroupIndex>(name.number))) {
    for (const uint64_t offset : offsets.mapped()) {
      flushes.push_back(volume_.log.flush_sector(offset));
    }
    // Replay would write the first version of a bitmap sector over a zeroed later one.
    if (initialization_sequence_ > volume_.log.get_settled_sequence()) {
      flushes.push_back(volume_.log.checkpoint());
    }
  }
  return run_all(volume_.get_loop(), std::move(flushes));
}

Task<Result<>> GroupAllocator::scrub_group(GroupIndex index, bool repairs) {
  LockedGroup group = CO_TRY(co_await LockedGroup::lock(volume_, index));
  volume_.locks.release_when_idle(make_lock_name(LockType::kGroup, index));
  if (group.is_converted() && !group.header.is_unused()) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    store_header(group);
  }
  CO_TRY(co_await scrub_bitmap(group, UnitKind::kRecord, repairs));
  co_return co_await scrub_bitmap(group, UnitKind::kBlock, repairs);
}

// After a crash before the header is stored, the filled regions still count as damaged.
Task<Result<>> GroupAllocator::scrub_bitmap(LockedGroup& group, UnitKind kind, bool repairs) {
  BitmapSummary& summary = group.header.get_summary(kind);
  const uint64_t region_size = get_bitmap_region_size(superblock_, kind);
  uint64_t used_count = 0;
  bool has_filled_region = false;
  for (uint64_t first = 0; first < summary.initialized_sector_count; first += region_size) {
    const uint64_t count = std::min(region_size, summary.initialized_sector_count - first);
    Result<std::vector<SectorPtr>> sectors =
        co_await group.load_verified_bitmaps(kind, first, count);
    if (!sectors && sectors.error().code == kErrorCorrupt && repairs) {
      log_error("marking a region of group {} as used: {}", group.get_index(),
                sectors.error().to_string());
      sectors = co_await group.fill_region(kind, first, count);
      has_filled_region = true;
    }
    used_count += count_set_bits(CO_TRY(std::move(sectors)));
  }
  if (has_filled_region) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    summary.free_count = superblock_.get_units_per_group(kind) - used_count;
    store_header(group);
    CO_TRY(co_await volume_.log.commit());
  }
  co_return {};
}

Task<Result<>> GroupAllocator::load_bitmap(const LockedGroup& group, UnitKind kind,
                                           uint64_t sector_index, SectorPtr& sector) {
  sector = CO_TRY(co_await volume_.log.load_sector(
      superblock_.get_bitmap_offset(group.get_index(), kind, sector_index)));
  co_return check_bitmap(sector->get_content(), superblock_);
}

// A growth by an earlier release can have left a stale bitmap in an uninitialized sector, which
// replay would prefer to a lower version. Nothing writes such a sector, so it is read ahead.
Task<Result<uint64_t>> GroupAllocator::read_stale_version(GroupIndex group, UnitKind kind,
                                                          uint64_t sector_index) {
  const uint64_t offset = superblock_.get_bitmap_offset(group, kind, sector_index);
  ReadAheadWindow& window = uninitialized_bitmaps_.at(static_cast<size_t>(kind));
  if (offset < window.offset || offset >= window.offset + window.content.size()) {
    const uint64_t remaining_size =
        (superblock_.get_bitmap_sector_count(kind) - sector_index) * superblock_.sector_size;
    Buffer content = CO_TRY(co_await read_or_zero_fill(
        volume_.disk, offset, std::min(remaining_size, kBitmapReadAheadSize)));
    window = {offset, std::move(content)};
  }
  const ByteSpan sector =
      window.content.get_span().subspan(offset - window.offset, superblock_.sector_size);
  co_return decode_metadata(sector, superblock_.volume_id, offset).value_or(Metadata{}).version;
}

// Loads the sector of `cursor`, and in the same read as many further ones as it needs at least.
// Each further read of a claim is larger, because freed ranges can lie far apart.
Task<Result<>> GroupAllocator::load_next_bitmaps(LockedGroup& group, UnitKind kind,
                                                 const ClaimCursor& cursor,
                                                 BitmapSectors& sectors) {
  BitmapSummary& summary = group.header.get_summary(kind);
  uint64_t sector_index = cursor.sector_index;
  const uint64_t offset = superblock_.get_bitmap_offset(group.get_index(), kind, sector_index);
  const uint64_t previous_count = std::exchange(sectors, {}).size();
  if (sector_index >= summary.initialized_sector_count) {
    const uint64_t version =
        CO_TRY(co_await read_stale_version(group.get_index(), kind, sector_index));
    sectors[sector_index] = std::make_shared<Sector>(offset, Metadata{.version = version});
    ++summary.initialized_sector_count;
    co_return {};
  }
  const uint64_t needed_count =
      divide_rounding_up(cursor.missing_count, superblock_.get_bits_per_bitmap_sector());
  const uint64_t sector_count =
      std::min({std::max(needed_count, kBitmapReadGrowthFactor * previous_count),
                summary.initialized_sector_count - sector_index, kMaxBitmapReadCount});
  std::vector<SectorPtr> loaded =
      CO_TRY(co_await group.load_verified_bitmaps(kind, sector_index, sector_count));
  for (SectorPtr& sector : loaded) {
    sectors[sector_index++] = std::move(sector);
  }
  co_return {};
}

// Also stores the header, which changes with every bitmap sector.
void GroupAllocator::update_bitmap(LockedGroup& group, UnitKind kind, const SectorPtr& sector,
                                   Bytes bitmap) {
  if (sector->get_content().version == 0) {
    initialization_sequence_ = volume_.log.get_running_sequence();
  }
  group.store_bitmap(kind, sector, std::move(bitmap));
  updated_offsets_[group.get_index()].insert(sector->get_offset());
  store_header(group);
}

void GroupAllocator::store_header(LockedGroup& group) {
  const std::vector<uint64_t> offsets = group.store_header();
  updated_offsets_[group.get_index()].insert(offsets.begin(), offsets.end());
}

uint64_t GroupAllocator::get_claimable_count(GroupHeader& header, const Request& request) const {
  const uint64_t free_count = header.get_summary(request.kind).free_count;
  const uint64_t reserve = request.kind == UnitKind::kBlock
                               ? get_group_reserve(superblock_)
                               : superblock_.get_group_record_reserve();
  // Claims start at the lowest address, so the record that they leave is that of the copy.
  const uint64_t copy_count = request.kind == UnitKind::kRecord && header.has_copy ? 1 : 0;
  return free_count -
         std::min(free_count,
                  std::max(request.may_use_reserve ? request.kept_count : reserve, copy_count));
}

// Reads the header without its lock, so the answer is a hint. A damaged one may have a copy.
Task<Result<>> GroupAllocator::probe_group(GroupIndex index, const Request& request,
                                           std::set<GroupIndex>& candidates) {
  Result<GroupHeader> header = GroupHeader{};
  if (const auto sector = co_await volume_.log.load_sector(superblock_.get_group_offset(index))) {
    header = decode_group_header((*sector)->get_content(), superblock_);
  } else {
    header = Failure(sector.error());
  }
  if (!header && header.error().code != kErrorCorrupt) {
    co_return Failure(header.error());
  }
  if (!header || get_claimable_count(*header, request) > 0) {
    candidates.insert(index);
  }
  co_return {};
}

Task<Result<>> GroupAllocator::audit_groups() {
  if (superblock_.has_shared_blocks) {
    co_return {};
  }
  if (!audit_result_) {
    Result<> result = co_await audit_group_usage(volume_, table_);
    if (!result && result.error().code != kErrorCorrupt) {
      co_return result;
    }
    if (!result) {
      log_error("{}", result.error().to_string());
    }
    audit_result_ = std::move(result);
  }
  co_return *audit_result_;
}

Task<Result<uint64_t>> GroupAllocator::claim(Request request) {
  if (superblock_.is_converting) {
    CO_TRY(co_await audit_groups());
  }
  GroupIndex& last_group = last_group_.at(static_cast<size_t>(request.kind));
  // The first batch is the home group and the last one; the others cover the whole volume.
  std::set<GroupIndex> batch = {home_group_, last_group};
  for (GroupIndex probed_count = 0; !batch.empty();) {
    std::set<GroupIndex> candidates;
    std::vector<Task<Result<>>> probes;
    probes.reserve(batch.size());
    for (const GroupIndex index : batch) {
      probes.push_back(probe_group(index, request, candidates));
    }
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(probes)));
    while (!candidates.empty()) {
      const auto next = candidates.lower_bound(home_group_);
      const GroupIndex index =
          candidates.extract(next == candidates.end() ? candidates.begin() : next).value();
      Result<uint64_t> count = co_await claim_from_group(index, request);
      if (count ? *count > 0 : !skip_if_damaged(count.error(), index)) {
        last_group = index;
        co_return count;
      }
    }
    batch.clear();
    while (probed_count < superblock_.group_count && batch.size() < kProbeBatchSize) {
      batch.insert((last_group + ++probed_count) % superblock_.group_count);
    }
  }
  co_return 0;
}

Task<Result<uint64_t>> GroupAllocator::count_free_withheld_blocks(LockedGroup& group,
                                                                  const Quarantine& quarantine) {
  const BlockNumber first_block = superblock_.get_first_unit(group.get_index(), UnitKind::kBlock);
  const uint64_t bits_per_sector = superblock_.get_bits_per_bitmap_sector();
  const uint64_t initialized_count =
      group.header.get_summary(UnitKind::kBlock).initialized_sector_count;
  BitmapSectors sectors;
  uint64_t free_count = 0;
  for (uint64_t bit = 0, end = 0; bit < superblock_.blocks_per_group; bit = end) {
    const WithholdingRun run =
        find_withholding_run(quarantine, first_block + bit, superblock_.blocks_per_group - bit);
    for (end = bit + run.block_count; run.is_withheld && bit < end; ++bit) {
      SectorPtr& sector = sectors[bit / bits_per_sector];
      if (!sector && bit / bits_per_sector < initialized_count) {
        CO_TRY(co_await load_bitmap(group, UnitKind::kBlock, bit / bits_per_sector, sector));
      }
      free_count +=
          sector && test_bit(sector->get_content().payload, bit % bits_per_sector) ? 0 : 1;
    }
  }
  co_return free_count;
}

Task<Result<uint64_t>> GroupAllocator::claim_from_group(GroupIndex index, const Request& request) {
  LockedGroup group = CO_TRY(co_await LockedGroup::lock(volume_, index));
  if (!group.header.has_format_2() && !verified_bitmaps_.contains({index, request.kind})) {
    CO_TRY(co_await group.verify_free_count(request.kind));
    verified_bitmaps_.emplace(index, request.kind);
  }
  const BitmapSummary& summary = group.header.get_summary(request.kind);
  const std::shared_ptr<const View> view = volume_.view;
  ClaimCursor cursor{view->quarantine, summary.first_free_sector};
  uint64_t claimable_count = get_claimable_count(group.header, request);
  const uint64_t withheld_count =
      request.kind == UnitKind::kBlock
          ? count_withheld_blocks(view->quarantine, superblock_.get_first_unit(index, request.kind),
                                  superblock_.blocks_per_group)
          : 0;
  if (withheld_count > 0) {
    cursor.sector_index = std::max(cursor.sector_index, sector_hints_[index]);
    // The reserve must consist of blocks that a removal can write.
    if (claimable_count < request.count + withheld_count) {
      const uint64_t free_count =
          CO_TRY(co_await count_free_withheld_blocks(group, view->quarantine));
      claimable_count -= std::min(claimable_count, free_count);
    }
  }
  const uint64_t count = cursor.missing_count = std::min(request.count, claimable_count);
  BitmapSectors sectors;
  for (bool has_wrapped = false;
       cursor.missing_count > 0 && cursor.range_count < request.max_range_count;) {
    if (cursor.sector_index >= superblock_.get_bitmap_sector_count(request.kind)) {
      if (std::exchange(has_wrapped, true)) {
        co_return make_error(kErrorCorrupt, "the header counts {} free units that the bitmap lacks",
                             summary.free_count);
      }
      cursor.sector_index = summary.first_free_sector;
      continue;
    }
    if (!sectors.contains(cursor.sector_index)) {
      CO_TRY(co_await load_next_bitmaps(group, request.kind, cursor, sectors));
    }
    CO_TRY(co_await volume_.log.wait_for_capacity());
    claim_from_sector(group, sectors.at(cursor.sector_index), request, cursor);
    if (table_.get_header().entry_count > table_.get_capacity() / 4 &&
        cursor.missing_count < count) {
      break;  // Fragments must not fill the slot table.
    }
  }
  if (withheld_count > 0) {
    sector_hints_[index] = cursor.sector_index;
  }
  co_return count - cursor.missing_count;
}

// `sector` is that of `cursor`.
void GroupAllocator::claim_from_sector(LockedGroup& group, const SectorPtr& sector,
                                       const Request& request, ClaimCursor& cursor) {
  BitmapSummary& summary = group.header.get_summary(request.kind);
  const uint64_t first_bit = cursor.sector_index * superblock_.get_bits_per_bitmap_sector();
  const uint64_t first_unit =
      superblock_.get_first_unit(group.get_index(), request.kind) + first_bit;
  const uint64_t bit_count = std::min(superblock_.get_bits_per_bitmap_sector(),
                                      superblock_.get_units_per_group(request.kind) - first_bit);
  const bool is_block = request.kind == UnitKind::kBlock;
  Bytes bitmap = sector->get_content().payload;
  bitmap.resize(superblock_.get_payload_capacity());

  bool has_skipped_blocks = cursor.sector_index != summary.first_free_sector;
  uint64_t bit = 0;
  while (bit < bit_count && cursor.missing_count > 0 &&
         cursor.range_count < request.max_range_count && volume_.log.has_capacity()) {
    if (test_bit(bitmap, bit)) {
      bit = find_clear_bit(bitmap, bit, bit_count);
      continue;
    }
    const WithholdingRun run =
        is_block ? find_withholding_run(cursor.quarantine, first_unit + bit, bit_count - bit)
                 : WithholdingRun{1};
    if (run.is_withheld) {
      has_skipped_blocks = true;
      bit += run.block_count;
      continue;
    }
    OwnedRange range{
        .first = first_unit + bit,
        .count =
            flip_run(bitmap, bit, bit + std::min(run.block_count, cursor.missing_count), false)};
    range.position = table_.insert(is_block ? SlotEntry{SlotEntryKind::kFreeBlocks, range.first,
                                                        static_cast<uint32_t>(range.count)}
                                            : SlotEntry{SlotEntryKind::kFreeRecord, range.first});
    bit += range.count;
    cursor.missing_count -= range.count;
    summary.free_count -= range.count;
    ++cursor.range_count;
    request.accept_range(range);
  }
  if (bit == bit_count) {
    ++cursor.sector_index;
    summary.first_free_sector += has_skipped_blocks ? 0 : 1;
  }
  update_bitmap(group, request.kind, sector, std::move(bitmap));
}

Task<Result<>> GroupAllocator::release(UnitKind kind, const std::vector<OwnedRange>& ranges,
                                       std::function<void(OwnedRange)> restore_range) {
  std::map<GroupIndex, std::deque<OwnedRange>> ranges_by_group;
  for (const OwnedRange& range : ranges) {
    ranges_by_group[superblock_.get_group_of(kind, range.first)].push_back(range);
  }
  std::vector<Task<Result<>>> releases;
  releases.reserve(ranges_by_group.size());
  for (auto& [index, group_ranges] : ranges_by_group) {
    releases.push_back(release_unless_damaged(index, kind, group_ranges));
  }
  const Result<> result =
      co_await run_all(volume_.get_loop(), std::move(releases), /*max_concurrency=*/16);
  for (const auto& [index, group_ranges] : ranges_by_group) {
    std::ranges::for_each(group_ranges, restore_range);
  }
  co_return result;
}

Task<Result<>> GroupAllocator::release_unless_damaged(GroupIndex index, UnitKind kind,
                                                      std::deque<OwnedRange>& ranges) {
  CO_TRY(co_await run_unless_damaged(index, release_to_group(index, kind, ranges)));
  ranges.clear();
  co_return {};
}

Task<Result<>> GroupAllocator::release_to_group(GroupIndex index, UnitKind kind,
                                                std::deque<OwnedRange>& ranges) {
  LockedGroup group = CO_TRY(co_await LockedGroup::lock(volume_, index));
  const uint64_t first_unit = superblock_.get_first_unit(index, kind);
  const uint64_t bits_per_sector = superblock_.get_bits_per_bitmap_sector();
  BitmapSectors sectors;
  std::vector<Task<Result<>>> loads;
  for (const OwnedRange& range : ranges) {
    const uint64_t first_bit = range.first - first_unit;
    for (uint64_t sector_index = first_bit / bits_per_sector;
         sector_index * bits_per_sector < first_bit + range.count; ++sector_index) {
      if (const auto [entry, is_new] = sectors.try_emplace(sector_index); is_new) {
        loads.push_back(load_bitmap(group, kind, sector_index, entry->second));
      }
    }
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(loads)));
  for (; !ranges.empty(); ranges.pop_front()) {
    CO_TRY(co_await volume_.log.wait_for_capacity());
    CO_TRY(release_range(group, kind, sectors, ranges.front()));
  }
  if (index != home_group_) {
    volume_.locks.release_when_idle(make_lock_name(LockType::kGroup, index));
  }
  co_return {};
}

Result<> GroupAllocator::release_range(LockedGroup& group, UnitKind kind,
                                       const BitmapSectors& sectors, const OwnedRange& range) {
  const uint64_t bits_per_sector = superblock_.get_bits_per_bitmap_sector();
  const uint64_t first_bit = range.first - superblock_.get_first_unit(group.get_index(), kind);
  const uint64_t first_sector = first_bit / bits_per_sector;
  std::vector<Bytes> bitmaps;
  for (uint64_t bit = first_bit, end = first_bit + range.count; bit < end;) {
    Bytes& bitmap = bitmaps.emplace_back(sectors.at(bit / bits_per_sector)->get_content().payload);
    const uint64_t index = bit % bits_per_sector;
    const uint64_t count = std::min(bits_per_sector - index, end - bit);
    const uint64_t cleared_count = flip_run(bitmap, index, index + count, true);
    bit += cleared_count;
    if (cleared_count < count) {
      return make_error(kErrorCorrupt, "bit {} of group {} is already clear", bit,
                        group.get_index());
    }
  }
  BitmapSummary& summary = group.header.get_summary(kind);
  summary.free_count += range.count;
  summary.first_free_sector = std::min<uint64_t>(summary.first_free_sector, first_sector);
  for (size_t index = 0; index < bitmaps.size(); ++index) {
    update_bitmap(group, kind, sectors.at(first_sector + index), std::move(bitmaps[index]));
  }
  table_.erase(range.position);
  return {};
}

}  // namespace rollfs
