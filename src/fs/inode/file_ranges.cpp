// The part of FileData that finds, makes and preallocates holes.
#include <algorithm>

#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/inode/block_layout.h"
#include "fs/inode/file_data.h"
#include "fs/inode/lost_holes.h"
#include "fs/inode/privileges.h"
#include "fs/operations/xattr_operations.h"

namespace rollfs {
namespace {

// What one step of a preallocation allocates at most, which bounds its transaction.
constexpr uint64_t kMaxAllocationBlockCount = kGiB / kBlockSize;
constexpr size_t kMaxAllocationExtentCount = 64;
// Up to this size, a preallocation includes the extent nodes for the checksums of its blocks. A
// step then adds fewer nodes than its reservation covers.
constexpr uint64_t kMaxChecksumRangeBlockCount = 4 * kGiB / kBlockSize;
constexpr uint64_t kMaxChecksumStepBlockCount = 24 * ExtentTree::kChunkBlockCount;
// What a zeroed range reserves at most for its retained blocks. A failure of the node withholds
// them like the rest of its pool.
constexpr uint64_t kMaxReplacementBlockCount = 64 * kMiB / kBlockSize;
// A zeroed range adds at most its two rewritten blocks, its inner blocks and a tail.
constexpr size_t kMaxSplitExtentCount = 4;
constexpr uint64_t kMaxOverwrittenBlockCount = Filesystem::kMaxTransferSize / kBlockSize;

// Returns the first block from `block` on that has a written extent, or ExtentTree::kEndKey.
Task<Result<uint64_t>> find_data_block(ExtentTree& tree, uint64_t block) {
  while (true) {
    const Extents extents = CO_TRY(co_await tree.load_next_extents(block));
    if (extents.empty()) {
      co_return ExtentTree::kEndKey;
    }
    const auto written = std::ranges::find(extents, false, &Extent::is_unwritten);
    if (written != extents.end()) {
      co_return std::max(block, written->key);
    }
    block = extents.back().get_end();
  }
}

// Returns the extents of one leaf that overlap [begin, end), the first such leaf.
Task<Result<Extents>> load_overlapping_extents(ExtentTree& tree, uint64_t begin, uint64_t end) {
  Extents extents = CO_TRY(co_await tree.load_next_extents(begin));
  while (!extents.empty() && std::max(extents.back().key, begin) >= end) {
    extents.pop_back();
  }
  co_return extents;
}

}  // namespace

Task<Result<LockedInode>> FileData::lock_with_exact_extents(InodeId id) {
  LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  if (inode->has_pending_commit()) {
    CO_TRY(co_await volume_.log.commit());
  }
  CO_TRY(co_await finish_truncation(*inode));
  CO_TRY(co_await write_back(*inode));
  co_return inode;
}

Task<Result<uint64_t>> FileData::seek(InodeId id, uint64_t offset, SeekTarget target) {
  LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kProtectedRead));
  if (inode->data.get_dirty_block_count() > 0) {
    inode = {};
    inode = CO_TRY(co_await lock_with_exact_extents(id));
  }
  co_return co_await seek_locked(*inode, offset, target);
}

Task<Result<uint64_t>> FileData::seek_locked(Inode& inode, uint64_t offset, SeekTarget target) {
  CO_TRY(inode.check_readable(kMaxFileSize));  // Lost data must not pass for a hole.
  const uint64_t size = inode.get_fields().size;
  if (offset >= size) {
    co_return make_error(ENXIO);
  }
  if (inode.get_fields().has_mapped_holes) {
    if (const std::optional<uint64_t> hole_offset = CO_TRY(co_await find_hole_offset(inode, 0))) {
      co_return make_lost_hole_error(inode, *hole_offset);
    }
  }
  if (target == SeekTarget::kHole) {
    co_return CO_TRY(co_await find_hole_offset(inode, offset)).value_or(size);
  }
  uint64_t block = CO_TRY(co_await find_data_block(inode.extents, offset / kBlockSize));
  // The extents in an unfinished hole are not part of the file.
  if (const InodeFields& fields = inode.get_fields();
      fields.hole_begin <= block && block < fields.hole_end) {
    block = CO_TRY(co_await find_data_block(inode.extents, fields.hole_end));
  }
  if (block < divide_rounding_up(size, kBlockSize)) {
    co_return std::max(offset, block * kBlockSize);
  }
  co_return make_error(ENXIO);
}

// What a preallocation keeps while it releases the inode lock.
struct FileData::Preallocation {
  Duration max_hold_time = 250ms;
  std::optional<uint64_t> hole_count;  // What the previous pass has left.
};

// Releases the lock between the passes of a preallocation, so that other calls proceed. With
// `change.allocates_space`, the range has no hole under the returned lock.
Task<Result<LockedInode>> FileData::lock_for_range_change(InodeId id, const RangeChange& change) {
  for (Preallocation preallocation;;) {
    LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
    CO_TRY(co_await prepare_data_change(inode));
    if (change.size == 0) {
      co_return make_error(EINVAL);
    }
    if (change.size > kMaxFileSize || change.offset > kMaxFileSize - change.size) {
      co_return make_error(EFBIG);
    }
    CO_TRY(co_await finish_truncation(*inode));
    if (change.allocates_space) {
      CO_TRY(co_await preallocate(*inode, change, preallocation));
    }
    if (preallocation.hole_count.value_or(0) == 0) {
      co_return inode;
    }
  }
}

Task<Result<>> FileData::change_range(InodeId id, RangeChange change) {
  LockedInode inode = CO_TRY(co_await lock_for_range_change(id, change));
  const uint64_t end = change.offset + change.size;
  Reservation replacements;
  if (change.allocates_space && change.zeroes_data) {
    replacements = CO_TRY(co_await reserve_replacements(*inode, change));
  }
  CO_TRY(co_await remove_capabilities(*inode, space_));
  const uint64_t old_size = inode->get_fields().size;
  InPlaceOverwrite overwrite;
  if (change.zeroes_data && (change.offset < old_size || inode->get_fields().block_count > 0)) {
    overwrite = CO_TRY(co_await start_hole(
        *inode, change.offset, end < old_size ? end : std::max(end, round_up(old_size, kBlockSize)),
        change.allocates_space));
  } else {
    CO_TRY(co_await space_.wait_for_record_change());
  }

  InodeFields& fields = inode->modify_fields();
  record_logged_change(volume_, change.receipt, id);
  fields.size = change.extends_file ? std::max(old_size, end) : old_size;
  fields.modification_time = fields.change_time = volume_.get_timestamp();
  clear_privileges_after_write(fields, change.caller);
  if (change.zeroes_data || fields.size != old_size) {
    inode->raise_data_version();
  }

  {
    const ScopeExit release_replacements([&] { replacements_.erase(id.number); });
    if (replacements.get_count() > 0) {
      replacements_[id.number] = std::move(replacements);
    }
    co_await try_finish_truncation(*inode, std::move(overwrite));
  }
  std::optional<SizeChange> size_change = get_sizes().record_change(inode, old_size);
  if (!deferred_writes_.try_defer_data(inode, {change.offset, old_size}) || size_change ||
      cache_.is_over_capacity()) {
    inode->record_pending_commit();
    inode = {};
    CO_TRY(co_await volume_.log.commit());
    cache_.evict_excess();
  }
  if (size_change) {
    co_await get_sizes().publish_change(std::move(*size_change));
  }
  co_return {};
}

// Gives the holes of the range unwritten extents, for up to `preallocation.max_hold_time`. Like
// ext4 and XFS, it keeps what it has allocated if other calls exhaust the space meanwhile.
Task<Result<>> FileData::preallocate(Inode& inode, const RangeChange& change,
                                     Preallocation& preallocation) {
  CO_TRY(co_await write_back(inode));
  const uint64_t begin = change.offset / kBlockSize;
  const uint64_t end = divide_rounding_up(change.offset + change.size, kBlockSize);
  CO_TRY(co_await inode.extents.load(begin, end));
  const BlockLayout layout = inspect_blocks(inode.extents, begin, end);
  const std::optional<uint64_t> previous_hole_count =
      std::exchange(preallocation.hole_count, layout.hole_count);
  if (previous_hole_count && layout.hole_count > *previous_hole_count) {
    preallocation.max_hold_time *= 2;  // Otherwise repeated truncations would starve the call.
  }
  QuotaReservation quota =
      CO_TRY(co_await quotas_.reserve(make_block_charge(inode, layout.hole_count)));
  const uint64_t block_count =
      layout.hole_count + (change.zeroes_data ? inode.count_retained_blocks(begin, end) : 0);
  if (block_count == 0 && !change.zeroes_data) {
    co_return {};
  }
  if (block_count > 0 && !previous_hole_count) {
    CO_TRY(co_await space_.check_free_space(block_count));
  }
  CO_TRY(co_await volume_.enable_unwritten_extents());
  const TimePoint deadline = volume_.get_loop().get_time() + preallocation.max_hold_time;
  // The nodes must not take the space that check_free_space() has granted.
  const bool includes_nodes =
      end - begin <= kMaxChecksumRangeBlockCount && layout.hole_count > 0 &&
      CO_TRY(co_await space_.get_usage()).free_blocks >=
          block_count + (2 * layout.holes.size()) + (block_count / ExtentTree::kChunkBlockCount);
  for (BlockInterval hole : layout.holes) {
    while (hole.begin < hole.end) {
      const uint64_t count =
          std::min(hole.end - hole.begin,
                   includes_nodes ? kMaxChecksumStepBlockCount : kMaxAllocationBlockCount);
      CO_TRY(co_await allocate_unwritten(inode, hole.begin, hole.begin + count, quota,
                                         includes_nodes));
      hole.begin += count;
      *preallocation.hole_count -= count;
      if (volume_.get_loop().get_time() >= deadline) {
        co_return {};
      }
    }
  }
  co_return {};
}

// Reserves blocks for those of the range that a snapshot retains, so that ENOSPC precedes the
// zeroing. Stops early if their fragments would congest the slot table.
Task<Result<Reservation>> FileData::reserve_replacements(Inode& inode, const RangeChange& change) {
  const uint64_t begin = change.offset / kBlockSize;
  const uint64_t end = divide_rounding_up(change.offset + change.size, kBlockSize);
  CO_TRY(co_await inode.extents.load(begin, end));
  const uint64_t count =
      std::min(inode.count_retained_blocks(begin, end), kMaxReplacementBlockCount);
  Reservation reservation;
  while (reservation.get_count() < count &&
         (reservation.get_count() == 0 || !space_.get_blocks().has_fragmented_reservations())) {
    const uint64_t step_count =
        std::min(count - reservation.get_count(), kMaxOverwrittenBlockCount);
    Reservation step = CO_TRY(co_await space_.reserve(step_count, SpacePriority::kGrowth));
    reservation.merge(step.split_off(step_count));
  }
  co_return reservation;
}

// No block of [begin, end) has an extent.
Task<Result<>> FileData::allocate_unwritten(Inode& inode, uint64_t begin, uint64_t end,
                                            QuotaReservation& quota, bool includes_nodes) {
  CO_TRY(co_await inode.extents.load(begin - std::min<uint64_t>(begin, 1), end));
  UnwrittenBlocks unwritten = space_.make_unwritten_blocks();
  const auto replacements = replacements_.find(inode.get_id().number);
  while (begin < end) {
    const bool is_reserved =
        replacements != replacements_.end() && replacements->second.get_count() > 0;
    Reservation reservation = CO_TRY(
        co_await (is_reserved ? space_.reserve(0, get_reclaim_priority(inode))
                              : space_.reserve_unwritten(
                                    std::min(end - begin, kMaxAllocationBlockCount), unwritten)));
    Reservation& source = is_reserved ? replacements->second : reservation;
    const uint64_t count = is_reserved ? std::min(end - begin, source.get_count())
                                       : source.get_count() - SpaceManager::kMetadataBlockCount;
    const BlockRanges ranges =
        unwritten.get_range_count() > 0
            ? unwritten.allocate_ranges(kMaxAllocationExtentCount)
            : space_.get_blocks().allocate(source, count, choose_goal(inode, begin),
                                           kMaxAllocationExtentCount);
    Extents extents;
    for (const BlockRange& range : ranges) {
      extents.push_back({begin, static_cast<uint32_t>(range.count), range.first, true});
      begin += range.count;
    }
    replace_extents(inode, extents.front().key, begin, extents);
    if (includes_nodes) {
      inode.extents.reserve_checksum_capacity(extents.front().key, begin);
    }
    quota.release_part(make_block_charge(inode, begin - extents.front().key).amount);
  }
  co_return {};
}

// Replaces single written blocks in its last step, for an operation that frees the whole blocks
// among the bytes [freed_begin, freed_end). If that would take an extent node from a low reserve
// and free nothing, it overwrites them in place.
Task<Result<InPlaceOverwrite>> FileData::stage_zeroed_blocks(Inode& inode,
                                                             std::vector<FileCache::Run> blocks,
                                                             uint64_t freed_begin,
                                                             uint64_t freed_end) {
  const Extents freed = CO_TRY(co_await load_overlapping_extents(
      inode.extents, divide_rounding_up(freed_begin, kBlockSize), freed_end / kBlockSize));
  SpacePriority priority = SpacePriority::kRemoval;
  for (const auto& [block, data] : blocks) {
    CO_TRY(co_await inode.extents.load(block - std::min<uint64_t>(block, 1), block + 1));
    if (freed.empty() && !inode.extents.has_leaf_capacity(block, kMaxSplitExtentCount)) {
      priority = SpacePriority::kPartialRemoval;
    }
  }
  InPlaceOverwrite overwrite;
  Result<Reservation> result = co_await space_.reserve(blocks.size(), priority);
  if (result || result.error().code != ENOSPC || priority == SpacePriority::kRemoval ||
      volume_.superblock.has_shared_blocks) {
    Reservation reservation = CO_TRY(std::move(result));
    for (auto& [block, data] : blocks) {
      stage_blocks(inode, block, std::move(data), reservation);
    }
    co_return overwrite;
  }
  overwrite.borrowed = CO_TRY(co_await space_.borrow_blocks(blocks.size()));
  for (const FileCache::Run& run : blocks) {
    if (inode.has_retained_block(run.first_block, run.first_block + 1)) {
      co_return make_error(ENOSPC);
    }
  }
  count_probe("fs.block_zeroed_in_place");
  for (const FileCache::Run& run : blocks) {
    const Extent extent = inode.extents.find(run.first_block, run.first_block + 1).front();
    stage_in_borrowed_blocks(inode, run, {.omits_checksums = extent.checksums.empty()}, overwrite);
  }
  co_return overwrite;
}

// Reserves for making the blocks [begin, end) of `extents` unwritten. If their leaf would take a
// node from a low reserve, it overwrites the extents that the range covers in part with zeros.
// It then leaves only the others in `extents`.
Task<Result<Reservation>> FileData::prepare_zeroing(Inode& inode, Extents& extents, uint64_t begin,
                                                    uint64_t end) {
  const auto is_partial = [=](const Extent& extent) {
    return !extent.is_unwritten && (extent.key < begin || extent.get_end() > end);
  };
  if (std::ranges::any_of(extents, is_partial) && !volume_.superblock.has_shared_blocks &&
      !inode.extents.has_leaf_capacity(extents.front().key, kMaxSplitExtentCount)) {
    Result<Reservation> reservation = co_await space_.reserve(0, SpacePriority::kPartialRemoval);
    if (reservation || reservation.error().code != ENOSPC) {
      co_return reservation;
    }
    if (inode.has_retained_block(begin, std::min(end, extents.back().get_end()))) {
      co_return co_await space_.reserve(0, get_reclaim_priority(inode));
    }
    for (const Extent& extent : extents) {
      const Extent part = extent.clip_to(begin, end);
      for (uint64_t block = part.key; is_partial(extent) && block < part.get_end();
           block += kMaxOverwrittenBlockCount) {
        const uint64_t count = std::min(kMaxOverwrittenBlockCount, part.get_end() - block);
        InPlaceOverwrite overwrite = CO_TRY(co_await overwrite_on_full_volume(
            inode, block, Buffer::copy_from({}, count * kBlockSize)));
        CO_TRY(co_await finish_overwrite(inode, std::move(overwrite)));
      }
    }
    extents.erase(std::ranges::remove_if(extents, is_partial).begin(), extents.end());
  }
  co_return co_await space_.reserve(0, get_reclaim_priority(inode));
}

// Makes the bytes [begin, end) read as zeros, in its last step: it rewrites the partly covered
// blocks, and records the others as the unfinished hole of the inode.
Task<Result<InPlaceOverwrite>> FileData::start_hole(Inode& inode, uint64_t begin, uint64_t end,
                                                    bool keeps_blocks) {
  CO_TRY(co_await write_back(inode));
  const uint64_t inner_begin = std::min(round_up(begin, kBlockSize), end);
  const uint64_t inner_end = std::max(end / kBlockSize * kBlockSize, inner_begin);
  std::vector<FileCache::Run> edges;
  for (const auto& [edge_begin, edge_end] : {std::pair(begin, inner_begin), {inner_end, end}}) {
    const uint64_t block = edge_begin / kBlockSize;
    Buffer data = CO_TRY(co_await copy_with_zeros(inode, edge_begin, edge_end - edge_begin));
    if (!data.empty()) {
      edges.push_back({block, std::move(data)});
    }
  }
  InPlaceOverwrite overwrite = CO_TRY(
      co_await stage_zeroed_blocks(inode, std::move(edges), begin, keeps_blocks ? begin : end));
  if (inner_begin < inner_end) {
    InodeFields& fields = inode.modify_fields();
    fields.hole_begin = inner_begin / kBlockSize;
    fields.hole_end = inner_end / kBlockSize;
    fields.hole_keeps_blocks = keeps_blocks;
    inode.data.erase(fields.hole_begin, fields.hole_end);
    list_truncation(inode.get_id());
  }
  co_return overwrite;
}

// Returns the block that contains the `size` bytes at `offset`, with those bytes set to zero.
// Returns an empty buffer if they already are.
Task<Result<Buffer>> FileData::copy_with_zeros(Inode& inode, uint64_t offset, size_t size) {
  if (size == 0) {
    co_return Buffer();
  }
  Buffer block = Buffer::allocate(kBlockSize);
  CO_TRY(co_await copy_block(inode, offset / kBlockSize, block.get_mutable_span()));
  const MutableByteSpan bytes = block.get_mutable_span().subspan(offset % kBlockSize, size);
  if (std::ranges::all_of(bytes, [](std::byte value) { return value == std::byte{0}; })) {
    co_return Buffer();
  }
  std::ranges::fill(bytes, std::byte{0});
  co_return block;
}

// `extents` are those of one leaf that overlap [begin, end). Unwritten blocks can be written in
// place, so new ones replace those that a snapshot retains. If `replacements_` has too few and
// other calls have exhausted the space, the rest stays a hole. They inherit the quota of the
// retained ones.
Task<Result<>> FileData::make_unwritten(Inode& inode, Extents extents, uint64_t begin,
                                        uint64_t end) {
  Reservation reservation = CO_TRY(co_await prepare_zeroing(inode, extents, begin, end));
  if (extents.empty()) {
    co_return {};
  }
  Extents unwritten;
  Extents retained;
  uint64_t retained_count = 0;
  for (Extent& extent : extents) {
    extent = extent.clip_to(begin, end);
    if (inode.has_retained_block(extent.key, extent.get_end())) {
      retained_count += extent.length;
      retained.push_back(extent);
    } else {
      unwritten.push_back(extent.to_unwritten());
    }
  }
  QuotaReservation quota = quotas_.reserve_replacement(make_block_charge(inode, retained_count));
  replace_extents(inode, extents.front().key, extents.back().get_end(), std::move(unwritten));
  free_blocks(inode, retained);
  inode.zeroing_sequence = volume_.log.get_running_sequence();
  reservation = {};
  for (const Extent& extent : retained) {
    count_probe("fs.retained_range_zeroed");
    if (!co_await allocate_unwritten(inode, extent.key, extent.get_end(), quota)) {
      break;
    }
  }
  co_return {};
}

// Each step changes at most one leaf, which bounds its transaction.
Task<Result<>> FileData::finish_hole(Inode& inode) {
  const uint64_t end = inode.get_fields().hole_end;
  for (uint64_t begin = inode.get_fields().hole_begin; begin < end;) {
    CO_TRY(co_await space_.limit_fragments(/*is_repeated=*/begin != inode.get_fields().hole_begin));
    Extents extents = CO_TRY(co_await load_overlapping_extents(inode.extents, begin, end));
    if (extents.empty()) {
      break;
    }
    const uint64_t step_begin = std::max(begin, extents.front().key);
    begin = std::min(end, extents.back().get_end());
    if (inode.has_retained_block(step_begin, begin)) {
      CO_TRY(space_.check_retention_capacity());
    }
    if (inode.get_fields().hole_keeps_blocks) {
      CO_TRY(co_await make_unwritten(inode, std::move(extents), step_begin, end));
    } else {
      const Reservation reservation =
          CO_TRY(co_await space_.reserve(0, get_reclaim_priority(inode)));
      count_probe("fs.hole_leaf_freed");
      free_blocks(inode, replace_extents(inode, step_begin, begin, {}));
    }
  }
  InodeFields& fields = inode.modify_unversioned_fields();
  fields.hole_begin = fields.hole_end = 0;
  fields.hole_keeps_blocks = false;
  co_return {};
}

}  // namespace rollfs
