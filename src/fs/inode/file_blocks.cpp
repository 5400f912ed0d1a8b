// The part of FileData that finds disk blocks for new data, also on a full volume.
#include <algorithm>

#include "base/probe.h"
#include "fs/inode/file_data.h"
#include "fs/inode/hole_reservation.h"
#include "fs/space/write_targets.h"

namespace rollfs {
namespace {

constexpr uint64_t kChunkBlockCount = ExtentTree::kChunkBlockCount;
constexpr size_t kMinBulkWriteSize = 64 * kKiB;

Buffer slice_blocks(const Buffer& data, uint64_t first_index, uint64_t count) {
  return data.slice(first_index * kBlockSize, count * kBlockSize);
}

// Includes the extent before the range, which gives the allocation its goal.
Task<Result<>> load_for_write(Inode& inode, uint64_t begin, uint64_t end) {
  return inode.extents.load(begin - std::min<uint64_t>(begin, 1), end);
}

bool has_journaled_block(const Inode& inode, uint64_t begin, uint64_t end) {
  return inode.journaled_blocks.lower_bound(begin) != inode.journaled_blocks.lower_bound(end);
}

uint64_t count_journaled_holes(const Inode& inode, const BlockLayout& layout) {
  const ScratchJournal::FileBlocks& journaled = inode.journaled_blocks;
  uint64_t count = 0;
  for (const BlockInterval& hole : layout.holes) {
    count += std::distance(journaled.lower_bound(hole.begin), journaled.lower_bound(hole.end));
  }
  return count;
}

Reservation take_reserved_holes(const Inode& inode, const BlockLayout& layout) {
  return inode.hole_reservation ? inode.hole_reservation->take_holes(layout) : Reservation();
}

uint64_t count_unreserved_holes(const Inode& inode, const BlockLayout& layout) {
  return layout.hole_count -
         (inode.hole_reservation ? inode.hole_reservation->count_reserved(layout) : 0);
}

Reservation take_reserved_copies(const Inode& inode, uint64_t begin, uint64_t end) {
  return inode.copy_reservation ? inode.copy_reservation->take_holes({.holes = {{begin, end}}})
                                : Reservation();
}

uint64_t count_reserved_copies(const Inode& inode, uint64_t begin, uint64_t end) {
  return inode.copy_reservation ? inode.copy_reservation->count_reserved({.holes = {{begin, end}}})
                                : 0;
}

bool has_withheld_unwritten_block(const BlockPool& pool, const Inode& inode, uint64_t begin,
                                  uint64_t end) {
  return std::ranges::any_of(inode.extents.find(begin, end), [&](const Extent& extent) {
    const Extent part = extent.clip_to(begin, end);
    return part.is_unwritten && pool.is_withheld({part.value, part.length});
  });
}

// Unwritten blocks are written in place, which could change another owner's data.
Result<> check_unwritten_blocks(const Superblock& superblock, const BlockLayout& layout) {
  if (superblock.has_shared_blocks && layout.unwritten_count > 0) {
    return make_error(ENOSPC, "preallocated blocks are unusable until the next repair");
  }
  return {};
}

}  // namespace

QuotaCharge FileData::make_block_charge(const Inode& inode, uint64_t block_count) {
  return {get_quota_owners(inode.get_fields()), {.block_count = static_cast<int64_t>(block_count)}};
}

Task<Result<>> FileData::reserve_blocks(Inode& inode, uint64_t begin, uint64_t end) {
  CO_TRY(co_await finish_truncation(inode));
  CO_TRY(co_await inode.extents.load(begin, end));
  const BlockLayout layout = inspect_blocks(inode.extents, begin, end);
  // A write-back of these blocks has no reservation, and so must be able to write in place.
  if (volume_.superblock.has_shared_blocks && layout.written_count + layout.unwritten_count > 0) {
    co_return make_error(ENOSPC, "writable mappings are unusable until the next repair");
  }
  // The write-backs of a recall release the reservations, before they congest the slot table.
  if (reserved_hole_count_ > BlockPool::kMaxReservedEntryCount &&
      space_.get_blocks().has_fragmented_reservations()) {
    for (const auto& [id, pin] : pins_) {
      volume_.kernel_cache.recall_file(id);
    }
  }
  if (!inode.hole_reservation) {
    inode.hole_reservation = std::make_shared<HoleReservation>();
    inode.copy_reservation = std::make_shared<HoleReservation>();
  }
  const uint64_t mapped_count = inode.get_fields().block_count;
  const BlockLayout retained = list_retained_blocks(inode, begin, end);
  HoleReservation& holes = *inode.hole_reservation;
  HoleReservation& copies = *inode.copy_reservation;
  // release_blocks() can run during the waits.
  const uint64_t growth_count = count_unreserved_holes(inode, layout);
  QuotaReservation quota = CO_TRY(co_await quotas_.reserve(make_block_charge(inode, growth_count)));
  Reservation reservation;
  holes.release_nodes(inode.extents, mapped_count);
  copies.release_nodes(inode.extents, mapped_count);
  const auto count_missing = [&] {
    return holes.count_missing(layout, mapped_count) + copies.count_missing(retained, mapped_count);
  };
  while (reservation.get_count() < count_missing()) {
    reservation.merge(CO_TRY(co_await space_.reserve(count_missing() - reservation.get_count(),
                                                     SpacePriority::kGrowth)));
  }
  quota = {};
  if (count_unreserved_holes(inode, layout) > growth_count) {
    reservation = {};
    co_return co_await reserve_blocks(inode, begin, end);
  }
  copies.add_holes(retained, mapped_count,
                   reservation.split_off(copies.count_missing(retained, mapped_count)));
  holes.add_holes(layout, mapped_count, std::move(reservation));
  update_dirty_reservation(inode);
  co_return {};
}

BlockLayout FileData::list_retained_blocks(const Inode& inode, uint64_t begin, uint64_t end) const {
  BlockLayout layout;
  for (const Extent& extent : inode.extents.find(begin, end)) {
    if (inode.is_retained(extent) || (volume_.is_preparing_snapshot && !extent.is_unwritten)) {
      const Extent part = extent.clip_to(begin, end);
      layout.holes.push_back({part.key, part.get_end()});
      layout.hole_count += part.length;
    }
  }
  return layout;
}

void FileData::release_blocks(Inode& inode, uint64_t begin, uint64_t end) {
  take_reserved_holes(inode, {.holes = {{begin, end}}});
  take_reserved_copies(inode, begin, end);
  update_dirty_reservation(inode);
}

// Dirty data keeps its blocks in the pool, where each fragment takes an entry of the slot table. It
// must not survive a crash that undoes an earlier write.
bool FileData::can_cache_data(const Inode& inode, uint64_t size) {
  return inode.data.can_add_dirty(size) && !space_.get_blocks().has_fragmented_reservations() &&
         !space_.is_short_of_space() && !inode.has_pending_commit() &&
         !inode.may_have_durable_intent() &&
         journal_.can_add(inode.journaled_blocks, size / kBlockSize);
}

bool FileData::try_append_in_cache(const LockedInode& inode, uint64_t offset, ByteSpan data,
                                   const WriteOptions& options) {
  const InodeFields& fields = inode->get_fields();
  const uint64_t size = round_up(data.size(), kBlockSize);
  const bool is_only_in_cache = is_private(*inode) && inode->check_writable() &&
                                fields.block_count == 0 && !fields.has_extents_past_end &&
                                !fields.has_unfinished_hole() && !inode->hole_reservation &&
                                inode->xattrs.is_empty();
  if (!is_only_in_cache || offset != fields.size || offset % kBlockSize != 0 || options.is_store ||
      size == 0 || size > Filesystem::kMaxTransferSize || offset > kMaxFileSize - size ||
      !can_cache_data(*inode, size) || inode.guard.get_watchers()) {
    return false;
  }
  std::optional<Reservation> reservation =
      space_.try_reserve(size / kBlockSize, SpacePriority::kGrowth);
  if (!reservation || !quotas_.try_reserve(make_block_charge(*inode, size / kBlockSize))) {
    return false;
  }
  Buffer blocks =
      options.shared_data.size() == size ? options.shared_data : Buffer::copy_from(data, size);
  insert_dirty_blocks(*inode, offset / kBlockSize, std::move(blocks), std::move(*reservation));
  record_write(*inode, offset + data.size(), options);
  const bool has_watchers = get_sizes().record_change(inode, offset).has_value();
  CHECK(!has_watchers);
  return true;
}

void FileData::insert_dirty_blocks(Inode& inode, uint64_t first_block, Buffer data,
                                   Reservation reservation) {
  const BlockLayout layout =
      inspect_blocks(inode.extents, first_block, first_block + (data.size() / kBlockSize));
  inode.journaled_hole_count = (inode.journaled_blocks.empty() ? 0 : inode.journaled_hole_count) +
                               layout.hole_count - count_journaled_holes(inode, layout);
  journal_.add_blocks(inode.get_id(), first_block, data.get_span());
  inode.data.insert_dirty(first_block, std::move(data));
  inode.dirty_reservation.merge(std::move(reservation));
  update_dirty_reservation(inode);
}

// Replaces whole blocks in its last step. The data of a local write, which has an `overwrite`,
// stays in the cache if no crash can expose the file. Other data joins the running transaction.
Task<Result<>> FileData::put_blocks(Inode& inode, uint64_t first_block, Buffer data,
                                    SpacePriority priority,
                                    std::optional<InPlaceOverwrite>* overwrite,
                                    std::optional<TimePoint> deadline) {
  const uint64_t end_block = first_block + (data.size() / kBlockSize);
  bool stays_in_cache =
      overwrite != nullptr && is_private(inode) && can_cache_data(inode, data.size());
  if (!stays_in_cache && data.size() >= kMinBulkWriteSize) {
    CO_TRY(co_await volume_.log.wait_for_bulk_capacity());
  }
  if (inode.get_fields().block_count > 0) {
    CO_TRY(co_await load_for_write(inode, first_block, end_block));
  }
  const BlockLayout layout = inspect_blocks(inode.extents, first_block, end_block);
  CO_TRY(check_unwritten_blocks(volume_.superblock, layout));
  StagingOptions options;
  WriteTargets targets(volume_, table_);
  bool has_ample_space = false;
  if (layout.unwritten_count > 0) {
    stays_in_cache = false;
    if (inode.zeroing_sequence > volume_.log.get_settled_sequence()) {
      count_probe("fs.zeroed_range_settled");
      CO_TRY(co_await volume_.log.checkpoint());
    }
    has_ample_space = CO_TRY(co_await space_.has_ample_space());
    options.replaces_unwritten =
        has_ample_space ||
        has_withheld_unwritten_block(space_.get_blocks(), inode, first_block, end_block);
    if (!options.replaces_unwritten) {
      CO_TRY(co_await targets.add_unwritten_blocks(inode.extents, first_block, end_block));
    }
  }
  const uint64_t growth_count = count_unreserved_holes(inode, layout);
  // The blocks of an earlier incarnation's journal have been admitted, and must not be lost.
  const uint64_t admitted_count =
      journal_.find_inherited_file(inode.get_id()) != nullptr
          ? growth_count
          : std::min(growth_count, count_journaled_holes(inode, layout));
  QuotaReservation quota =
      CO_TRY(co_await quotas_.reserve(make_block_charge(inode, growth_count - admitted_count)));

  const uint64_t reserved_copy_count =
      std::min(layout.written_count, count_reserved_copies(inode, first_block, end_block));
  Result<Reservation> result = make_error(ENOSPC);
  if (overwrite == nullptr || growth_count > 0 || !space_.is_probably_full()) {
    // Without one free block, scattered writes in place would use up the room for checksums.
    const uint64_t unwritten_count =
        options.replaces_unwritten
            ? layout.unwritten_count
            : std::min<uint64_t>(layout.unwritten_count, overwrite != nullptr ? 1 : 0);
    result = co_await space_.reserve(
        growth_count + layout.written_count - reserved_copy_count + unwritten_count, priority);
  }
  if (has_ample_space && !result && space_.is_probably_full()) {
    quota = {};
    co_return co_await put_blocks(inode, first_block, std::move(data), priority, overwrite,
                                  deadline);
  }
  if (overwrite != nullptr && !result && result.error().code == ENOSPC &&
      !volume_.superblock.has_shared_blocks) {
    *overwrite = CO_TRY(co_await overwrite_on_full_volume(inode, first_block, std::move(data)));
    co_return {};
  }
  // Other writes can have filled the cache during the waits.
  stays_in_cache = stays_in_cache && can_cache_data(inode, data.size());
  if (result && !stays_in_cache && has_journaled_block(inode, first_block, end_block)) {
    result = Reservation();
    CO_TRY(co_await write_back(inode));
    quota = {};
    co_return co_await put_blocks(inode, first_block, std::move(data), priority, overwrite,
                                  deadline);
  }
  if (result && (count_unreserved_holes(inode, layout) > growth_count ||
                 count_reserved_copies(inode, first_block, end_block) < reserved_copy_count)) {
    result = Reservation();  // release_blocks() has run during the wait.
    quota = {};
    co_return co_await put_blocks(inode, first_block, std::move(data), priority, overwrite,
                                  deadline);
  }
  Reservation reservation = CO_TRY(std::move(result));
  if (deadline && volume_.get_loop().get_time() >= *deadline) {
    count_probe("fs.write_expired_during_wait");
    co_return make_error(ETIMEDOUT);
  }
  reservation.merge(take_reserved_holes(inode, layout));
  reservation.merge(take_reserved_copies(inode, first_block, end_block));
  if (stays_in_cache) {
    insert_dirty_blocks(inode, first_block, std::move(data), std::move(reservation));
  } else {
    stage_blocks(inode, first_block, std::move(data), reservation, options);
    // With more extents, the remaining dirty blocks can need more nodes.
    inode.dirty_reservation.merge(std::move(reservation));
    update_dirty_reservation(inode);
  }
  co_return {};
}

// A plain copy-on-write would split extents, and so need ever more extent nodes. This moves the
// data to borrowed blocks in its last step, and finish_overwrite() moves it back.
//
// A write to unwritten blocks must split their extent. It also writes zeros from the start of its
// chunk, which leaves two extents per chunk, and their nodes within the reserve of the groups.
// Checksums take nodes too, so blocks without one get none, except unwritten ones whose leaf has
// the capacity, or while the reserve is not low.
Task<Result<InPlaceOverwrite>> FileData::overwrite_on_full_volume(Inode& inode,
                                                                  uint64_t first_block,
                                                                  Buffer data) {
  const uint64_t end_block = first_block + (data.size() / kBlockSize);
  if (has_journaled_block(inode, first_block, end_block)) {
    CO_TRY(co_await write_back(inode));
  }
  const uint64_t chunk_begin = first_block / kChunkBlockCount * kChunkBlockCount;
  CO_TRY(co_await load_for_write(inode, chunk_begin, end_block));
  bool is_reserve_low = false;
  if (inspect_blocks(inode.extents, first_block, end_block).unwritten_count > 0 &&
      !inode.extents.has_checksum_capacity(chunk_begin, end_block)) {
    is_reserve_low = CO_TRY(co_await space_.is_reserve_low());
    if (is_reserve_low) {
      CO_TRY(co_await fill_unwritten_extents(inode, first_block, end_block));
    }
  }
  const BlockLayout layout = inspect_blocks(inode.extents, first_block, end_block);
  InPlaceOverwrite overwrite;
  if (is_reserve_low) {
    overwrite.skipped_blocks = {divide_rounding_up(inode.get_fields().size, kBlockSize),
                                chunk_begin};
  }
  const bool replaces_unwritten =
      has_withheld_unwritten_block(space_.get_blocks(), inode, chunk_begin, end_block);
  WriteTargets targets(volume_, table_);
  if (layout.unwritten_count > 0 && !replaces_unwritten) {
    CO_TRY(co_await targets.add_unwritten_blocks(inode.extents, chunk_begin, end_block));
  }
  // A snapshot or release_blocks() can change the result during the wait.
  const auto needs_space = [&] {
    return count_unreserved_holes(inode, layout) > 0 ||
           inode.has_retained_block(first_block, end_block);
  };
  if (!needs_space()) {
    overwrite.borrowed = CO_TRY(co_await space_.borrow_blocks(
        layout.written_count + (replaces_unwritten ? layout.unwritten_count : 0)));
  }
  if (needs_space()) {
    co_return make_error(ENOSPC);
  }

  count_probe("fs.write_on_full_volume");
  Reservation& reservation = overwrite.borrowed.reservation;
  reservation.merge(take_reserved_holes(inode, layout));
  // Extent by extent, so that none moves to another leaf.
  for (const Extent& extent : inode.extents.find(first_block, end_block)) {
    const StagingOptions options{
        .omits_checksums = extent.is_unwritten ? is_reserve_low : extent.checksums.empty(),
        .replaces_unwritten = replaces_unwritten};
    if (const uint64_t begin = std::max(extent.key, chunk_begin);
        extent.is_unwritten && !replaces_unwritten && begin < first_block) {
      stage_blocks(inode, begin, Buffer::copy_from({}, (first_block - begin) * kBlockSize),
                   reservation, options);
    }
    const Extent part = extent.clip_to(first_block, end_block);
    stage_in_borrowed_blocks(inode,
                             {part.key, slice_blocks(data, part.key - first_block, part.length)},
                             options, overwrite);
  }
  for (const BlockInterval& hole : layout.holes) {
    stage_blocks(inode, hole.begin,
                 slice_blocks(data, hole.begin - first_block, hole.end - hole.begin), reservation);
  }
  reservation.shrink_to(SpaceManager::kMetadataBlockCount);
  co_return overwrite;
}

// `run` lies within one extent.
void FileData::stage_in_borrowed_blocks(Inode& inode, const FileCache::Run& run,
                                        StagingOptions options, InPlaceOverwrite& overwrite) {
  for (const Extent& original : stage_and_map_blocks(inode, run.first_block, run.data,
                                                     overwrite.borrowed.reservation, options)) {
    overwrite.parts.push_back(
        {original.key, slice_blocks(run.data, original.key - run.first_block, original.length),
         space_.get_blocks().free_and_withhold({original.value, original.length})});
  }
}

// Writes zeros to the whole unwritten extents that overlap the range, which adds no extent. It
// stops at the end of the file, unless the leaf has no entry for that split, as one of 1.2.0 can.
Task<Result<>> FileData::fill_unwritten_extents(Inode& inode, uint64_t begin, uint64_t end) {
  const uint64_t file_end = divide_rounding_up(inode.get_fields().size, kBlockSize);
  for (const Extent& extent : inode.extents.find(begin, end)) {
    if (!extent.is_unwritten) {
      continue;
    }
    const bool can_split = inode.extents.has_leaf_capacity(extent.key, 0);
    const uint64_t extent_end = can_split ? std::min(extent.get_end(), file_end) : extent.get_end();
    for (uint64_t block = extent.key; block < extent_end; block += kChunkBlockCount) {
      count_probe("fs.unwritten_extent_filled");
      const uint64_t count = std::min(kChunkBlockCount, extent_end - block);
      CO_TRY(co_await load_for_write(inode, block, block + count));
      if (has_withheld_unwritten_block(space_.get_blocks(), inode, block, block + count)) {
        continue;
      }
      WriteTargets targets(volume_, table_);
      CO_TRY(co_await targets.add_unwritten_blocks(inode.extents, block, block + count));
      Reservation reservation = CO_TRY(co_await space_.reserve(0, SpacePriority::kRemoval));
      stage_blocks(inode, block, Buffer::copy_from({}, count * kBlockSize), reservation,
                   {.omits_checksums = true});
      inode.extents.merge_nodes(block, block + count);
      inode.modify_fields().has_zeros_past_end |= block + count > file_end;
      reservation = {};
      CO_TRY(co_await volume_.log.commit());
      cache_.evict_excess();
    }
  }
  co_return {};
}

Task<Result<>> FileData::finish_overwrite(Inode& inode, InPlaceOverwrite overwrite) {
  if (!overwrite.parts.empty()) {
    CO_TRY(co_await move_blocks_back(inode, std::move(overwrite.parts)));
  }
  overwrite.borrowed = {};
  // They are within the file now, and filling them joins the extents around them.
  if (const auto [begin, end] = overwrite.skipped_blocks; begin < end) {
    CO_TRY(co_await inode.extents.load(begin, end));
    CO_TRY(co_await fill_unwritten_extents(inode, begin, end));
  }
  co_return {};
}

Task<Result<>> FileData::move_blocks_back(Inode& inode, std::vector<InPlaceOverwrite::Part> parts) {
  CO_TRY(co_await volume_.log.checkpoint());  // No replay needs the original blocks afterward.
  CO_TRY(co_await volume_.log.wait_for_capacity());
  // A new snapshot would retain the borrowed blocks, so the original ones replace them in the pool.
  if (inode.get_fields().link_count > 0 &&
      inode.get_fields().history.epoch < volume_.snapshots.current_epoch) {
    count_probe("fs.overwrite_overtaken_by_snapshot");
    for (const InPlaceOverwrite::Part& part : parts) {
      space_.get_blocks().add(part.original_blocks);
    }
    co_return {};
  }
  count_probe("fs.overwrite_moved_back");
  for (InPlaceOverwrite::Part& part : parts) {
    const OwnedRange& blocks = part.original_blocks;
    if (space_.get_blocks().is_withheld({blocks.first, blocks.count})) {
      space_.get_blocks().add(blocks);
      continue;
    }
    Extent extent{part.first_block, static_cast<uint32_t>(blocks.count), blocks.first};
    const bool has_checksums =
        !inode.extents.find(extent.key, extent.key + 1).front().checksums.empty();
    space_.get_blocks().reallocate(blocks);
    extent.checksums = space_.get_blocks().stage_blocks(blocks.first, part.data, has_checksums);
    free_blocks(inode, replace_extents(inode, extent.key, extent.get_end(), {extent}));
    inode.data.insert_clean(extent.key, std::move(part.data), volume_.log.get_running_sequence());
  }
  inode.modify_fields();  // For the merge, also if every part was withheld.
  const InPlaceOverwrite::Part& last = parts.back();
  inode.extents.merge_nodes(parts.front().first_block,
                            last.first_block + last.original_blocks.count);
  co_return {};
}

// Requires the extents of the blocks, and of the one before them, to be loaded.
void FileData::stage_blocks(Inode& inode, uint64_t first_block, Buffer data,
                            Reservation& reservation, StagingOptions options) {
  free_blocks(inode,
              stage_and_map_blocks(inode, first_block, std::move(data), reservation, options));
}

// Writing unwritten blocks in place is atomic, because they read as zeros until the commit. The
// blocks that the running transaction has staged are reused too, so that small deferred writes
// do not fragment their file. The other blocks come from `reservation`. Returns the extents whose
// blocks it has replaced.
Extents FileData::stage_and_map_blocks(Inode& inode, uint64_t first_block, Buffer data,
                                       Reservation& reservation, StagingOptions options) {
  const uint64_t end_block = first_block + (data.size() / kBlockSize);
  const auto is_written_in_place = [&](const Extent& part) {
    return part.is_unwritten
               ? !options.replaces_unwritten
               : volume_.log.has_staged_blocks(part.value, part.length) && !inode.is_retained(part);
  };
  BlockNumber goal = choose_goal(inode, first_block);
  Extents extents;
  uint64_t block = first_block;
  const auto add_blocks = [&](BlockRange range) {
    extents.push_back({block, static_cast<uint32_t>(range.count), range.first});
    extents.back().checksums = space_.get_blocks().stage_blocks(
        range.first, slice_blocks(data, block - first_block, range.count),
        !options.omits_checksums);
    block += range.count;
    goal = range.first + range.count;
  };
  const auto allocate_until = [&](uint64_t end) {
    std::ranges::for_each(space_.get_blocks().allocate(reservation, end - block, goal), add_blocks);
  };
  for (const Extent& extent : inode.extents.find(first_block, end_block)) {
    if (const Extent part = extent.clip_to(first_block, end_block); is_written_in_place(part)) {
      allocate_until(part.key);
      add_blocks({part.value, part.length});
    }
  }
  allocate_until(end_block);

  Extents replaced = replace_extents(inode, first_block, end_block, std::move(extents));
  replaced.erase(std::ranges::remove_if(replaced, is_written_in_place).begin(), replaced.end());
  inode.data.insert_clean(first_block, std::move(data), volume_.log.get_running_sequence());
  update_dirty_reservation(inode);
  return replaced;
}

// Returns the disk block that would continue the extent before `block`, or 0.
BlockNumber FileData::choose_goal(const Inode& inode, uint64_t block) {
  const Extents previous = block > 0 ? inode.extents.find(block - 1, block) : Extents();
  return previous.empty() ? 0 : previous.front().value + (block - previous.front().key);
}

// Returns the previous extents of the range, whose blocks the caller frees or has reused.
Extents FileData::replace_extents(Inode& inode, uint64_t begin, uint64_t end, Extents inserted) {
  InodeFields& fields = inode.modify_fields();
  for (Extent& extent : inserted) {
    extent.birth_epoch = extent.is_unwritten ? 0 : fields.history.epoch;
    fields.block_count += extent.length;
  }
  Extents replaced = inode.extents.replace(begin, end, inserted);
  for (const Extent& extent : replaced) {
    fields.block_count -= extent.length;
  }
  inode.update_charge();
  return replaced;
}

void FileData::free_blocks(const Inode& inode, const Extents& extents) {
  const Epoch end_epoch = inode.get_fields().history.epoch;
  for (const Extent& extent : extents) {
    // No snapshot needs unwritten blocks, which it reads as zeros.
    space_.get_blocks().free({extent.value, extent.length},
                             {extent.is_unwritten ? end_epoch : extent.birth_epoch, end_epoch});
  }
}

}  // namespace rollfs
