#include "fs/inode/file_data.h"

#include <algorithm>

#include "base/copy_bytes.h"
#include "base/log.h"
#include "base/probe.h"
#include "format/extent_root.h"
#include "fs/inode/block_reader.h"
#include "fs/inode/hole_reservation.h"
#include "fs/inode/lost_holes.h"
#include "fs/inode/privileges.h"
#include "fs/operations/xattr_operations.h"
#include "fs/policy/hint.h"
#include "fs/request_waits.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

// The longest time from the read of a read-modify-write to its write.
constexpr Duration kMaxModifyDuration = 50ms;

uint64_t to_block_count(uint64_t size) { return divide_rounding_up(size, kBlockSize); }

// Removes `head_size` bytes from the start of `buffers`, and keeps `size` bytes of the rest.
void trim_buffers(BufferList& buffers, size_t head_size, size_t size) {
  for (Buffer& buffer : buffers) {
    const size_t kept_size = std::min(buffer.size() - head_size, size);
    buffer = buffer.slice(std::exchange(head_size, 0), kept_size);
    size -= kept_size;
  }
}

// Returns an upper bound of the extent nodes that the write-back of `inode` adds.
uint64_t count_write_back_nodes(const Inode& inode, const Superblock& superblock) {
  const uint64_t dirty_count = inode.data.get_dirty_block_count();
  const uint64_t mapped_count = inode.get_fields().block_count;
  return dirty_count + mapped_count <= get_min_inode_root_capacity(superblock)
             ? 0
             : ExtentTree::count_max_added_nodes(dirty_count, mapped_count);
}

}  // namespace

FileData::FileData(Volume& volume, SlotTable& table, SpaceManager& space, DataCache& cache,
                   InodeCache& inodes, ReferenceTable& references, LockPredictor& predictor,
                   OpenFiles& open_files, QuotaManager& quotas)
    : volume_(volume),
      table_(table),
      space_(space),
      cache_(cache),
      inodes_(inodes),
      references_(references),
      predictor_(predictor),
      open_files_(open_files),
      quotas_(quotas),
      read_ahead_(volume, cache.get_max_capacity(), std::bind_front(&FileData::read_blocks, this)) {
  volume.set_hooks(LockType::kInode, *this);
  tasks_.spawn(write_back_during_shortages());
}

Task<Result<>> FileData::prepare_downconversion(LockName name, LockMode granted_mode,
                                                LockMode target_mode, LockValue& value) {
  if (const std::shared_ptr<Inode> inode = inodes_.find(name.number)) {
    predictor_.handle_downconversion(*inode, target_mode);
    CO_TRY(co_await write_back(*inode));
    CO_TRY(co_await clear_write_intent(inode));
    CO_TRY(co_await deferred_writes_.prepare_downconversion(*inode));
    inode->serialize_if_dirty();
    inode->was_written_under_grant = false;
    if (target_mode == LockMode::kNull) {
      contention_.record_revocation(name.number, inode->last_write_time);
    }
  }
  if (!volume_.is_record_checkpointed(name.number) &&
      volume_.locks.get_ranges().is_yielding(name.number)) {
    CO_TRY(co_await flush_range(name.number));
  }
  // Also without a cached inode: the record may have been freed here.
  if (granted_mode == LockMode::kExclusive) {
    value = CO_TRY(co_await pass_record(name.number, target_mode));
  } else {
    CO_TRY(co_await volume_.flush_record(name.number));
  }
  CO_TRY(co_await open_files_.prepare_downconversion(name.number, target_mode));
  if (target_mode != LockMode::kProtectedRead) {
    if (const std::optional<InodeId> id = references_.find(name.number)) {
      const WaitLedger::Entry wait = add_kernel_wait(volume_, name);
      co_await revoke_kernel_metadata(*id);
      CO_TRY(co_await open_files_.get_pages().prepare_eviction(*id));
    }
    inodes_.evict(name.number);
  } else if (const std::optional<InodeId> id = references_.find(name.number)) {
    // The reader can see a local change whose reply the kernel has yet to process.
    volume_.kernel_cache.invalidate_attributes(*id);
  }
  co_return {};
}

Task<Result<>> FileData::flush_range(RecordNumber number) {
  const RecordNumber first = number / LockRanges::kSize * LockRanges::kSize;
  std::vector<uint64_t> offsets;
  for (RecordNumber record = first; record < first + LockRanges::kSize; ++record) {
    if (volume_.superblock.is_valid_record(record)) {
      offsets.push_back(volume_.superblock.get_record_offset(record));
    }
  }
  return volume_.log.flush_sectors(std::move(offsets));
}

Task<Result<LockValue>> FileData::pass_record(RecordNumber number, LockMode target_mode) {
  CO_TRY(co_await volume_.commit_record(number));
  const LockValue value = inodes_.make_lock_value(number);
  if (target_mode == LockMode::kProtectedRead && !volume_.is_record_checkpointed(number) &&
      volume_.can_retain_ownership() &&
      decode_inode_value(value, volume_.superblock).value_or(InodeValue{}).is_complete &&
      apply_hint(volume_, true)) {
    count_probe("fs.inode_ownership_retained");
    volume_.locks.retain_ownership(make_lock_name(LockType::kInode, number));
  } else {
    CO_TRY(co_await volume_.flush_record(number));
  }
  co_return value;
}

// Removing or renaming any name of a file takes its lock in EX, so that lock backs the cached name
// of a new file. The name of a directory expires too, since only its LOOKUP gives the kernel a new
// owner before it checks a chmod.
Task<> FileData::revoke_kernel_metadata(InodeId id) {
  if (const std::shared_ptr<Inode> inode = inodes_.find(id.number);
      inode && inode->get_fields().link_count > 0) {
    co_await volume_.kernel_cache.revoke_name(id);
  }
  co_await volume_.kernel_cache.revoke_attributes(id);
}

bool FileData::is_private(const Inode& inode) const {
  return inode.get_fields().link_count == 0 && references_.is_only_holder(inode.get_id());
}

Task<Result<BufferList>> FileData::read(InodeId id, uint64_t offset, size_t size) {
  return remote_reader_->should_forward(id) ? read_remotely(id, offset, size)
                                            : lock_and_read(id, offset, size);
}

Task<Result<BufferList>> FileData::read_remotely(InodeId id, uint64_t offset, size_t size) {
  if (std::optional<BufferList> data = co_await remote_reader_->read(id, offset, size)) {
    co_return std::move(*data);
  }
  co_return co_await lock_and_read(id, offset, size);
}

Task<Result<BufferList>> FileData::lock_and_read(InodeId id, uint64_t offset, size_t size) {
  contention_.record_read(id.number);
  return and_then(inodes_.lock(id, LockMode::kProtectedRead),
                  [=, this](LockedInode inode) -> Task<Result<BufferList>> {
                    if (inode->is_directory()) {
                      return make_error(EISDIR);
                    }
                    return read_locked(std::move(inode), offset, size);
                  });
}

Task<Result<BufferList>> FileData::read_locked(LockedInode inode, uint64_t offset, size_t size) {
  if (!inode->first_read_time) {
    inode->first_read_time = volume_.get_loop().get_time();
  }
  TRY(inode->check_readable(offset + size));
  const uint64_t file_size = inode->get_fields().size;
  if (offset >= file_size || size == 0) {
    return BufferList();
  }
  size = std::min<uint64_t>(size, file_size - offset);
  if (inode->get_fields().has_unfinished_hole()) {
    return read_around_hole(std::move(inode), offset, size);
  }
  open_files_.get_pusher().apply_push(*inode);
  Task<Result<BufferList>> blocks =
      then(read_ahead_.prepare_read(inode.inode, offset, offset + size),
           [this, &file = *inode, offset, size] {
             return read_blocks(file, offset / kBlockSize, to_block_count(offset + size));
           });
  return and_then(std::move(blocks),
                  [locked = std::move(inode), offset, size](BufferList&& buffers) {
                    trim_buffers(buffers, offset % kBlockSize, size);
                    return std::move(buffers);
                  });
}

// The extents in an unfinished hole are not part of the file, so nothing may read them ahead into
// the cache. Their removal can need space, which a read must not.
Task<Result<BufferList>> FileData::read_around_hole(LockedInode inode, uint64_t offset,
                                                    size_t size) {
  count_probe("fs.unfinished_hole_read");
  const uint64_t begin = offset / kBlockSize;
  const uint64_t end = to_block_count(offset + size);
  const uint64_t hole_begin = std::clamp(inode->get_fields().hole_begin, begin, end);
  const uint64_t hole_end = std::clamp(inode->get_fields().hole_end, begin, end);
  BufferList buffers = CO_TRY(co_await load_blocks(*inode, begin, hole_begin));
  if (hole_begin < hole_end && inode->get_fields().has_mapped_holes) {
    co_return make_lost_hole_error(*inode, hole_begin * kBlockSize);
  }
  if (hole_begin < hole_end) {
    buffers.push_back(Buffer::copy_from({}, (hole_end - hole_begin) * kBlockSize));
  }
  const BufferList tail = CO_TRY(co_await load_blocks(*inode, hole_end, end));
  buffers.insert(buffers.end(), tail.begin(), tail.end());
  trim_buffers(buffers, offset % kBlockSize, size);
  co_return buffers;
}

Task<Result<BufferList>> FileData::read_blocks(Inode& inode, uint64_t begin, uint64_t end) {
  FileCache::Run run = inode.data.find_first(begin, end);
  if (run.data.size() != (end - begin) * kBlockSize) {
    return load_blocks(inode, begin, end);
  }
  BufferList buffers;
  buffers.push_back(std::move(run.data));
  return buffers;
}

Task<Result<BufferList>> FileData::load_blocks(Inode& inode, uint64_t begin, uint64_t end) {
  BufferList buffers;
  CO_TRY(co_await inode.extents.load(begin, end));

  // The position in `buffers` and the location of each part that is neither cached nor a hole.
  std::vector<std::pair<size_t, Extent>> missing;
  uint64_t block = begin;
  std::optional<uint64_t> first_hole;
  const auto add_zeros_until = [&](uint64_t hole_end) {
    if (block < hole_end) {
      first_hole = first_hole.value_or(block);
      buffers.push_back(Buffer::copy_from({}, (hole_end - block) * kBlockSize));
      block = hole_end;
    }
  };
  while (block < end) {
    FileCache::Run run = inode.data.find_first(block, end);
    if (block < run.first_block) {
      for (const Extent& extent : inode.extents.find(block, run.first_block)) {
        if (extent.is_unwritten) {
          continue;
        }
        add_zeros_until(extent.key);
        missing.emplace_back(buffers.size(), extent.clip_to(block, run.first_block));
        buffers.emplace_back();
        block = missing.back().second.get_end();
      }
      add_zeros_until(run.first_block);
    }
    if (!run.data.empty()) {
      block += run.data.size() / kBlockSize;
      buffers.push_back(std::move(run.data));
    }
  }
  if (first_hole && inode.get_fields().has_mapped_holes) {
    co_return make_lost_hole_error(inode, *first_hole * kBlockSize);
  }

  std::vector<Task<Result<>>> reads;
  reads.reserve(missing.size());
  for (auto& [index, extent] : missing) {
    reads.push_back(read_extent(inode, std::move(extent), buffers[index]));
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(reads)));
  co_return buffers;
}

Task<Result<>> FileData::prefetch_data(InodeId id, uint64_t max_size) {
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kProtectedRead));
  const InodeFields& fields = inode->get_fields();
  if (fields.size > 0 && !fields.has_unfinished_hole()) {
    CO_TRY(co_await read_blocks(*inode, 0, to_block_count(std::min(fields.size, max_size))));
  }
  co_return {};
}

Task<Result<>> FileData::read_extent(Inode& inode, Extent extent, Buffer& output) {
  const uint64_t first_block = extent.key;
  const auto is_urgent = [&] {
    return inode.part_read_count > 0 || !try_lock_blocks(volume_, inode.get_id());
  };
  Result<Buffer> data = co_await read_file_extent(volume_, std::move(extent), is_urgent);
  if (!data) {
    volume_.report_damage({inode.get_id().number, data.error(), first_block});
  }
  output = CO_TRY(std::move(data));
  inode.data.insert_clean(first_block, output, 0);
  co_return {};
}

Task<Result<>> FileData::copy_block(Inode& inode, uint64_t block, MutableByteSpan output) {
  if (block >= to_block_count(inode.get_fields().size)) {
    std::ranges::fill(output, std::byte{0});
    co_return {};
  }
  const BufferList buffers = CO_TRY(co_await read_blocks(inode, block, block + 1));
  copy_bytes(buffers.front().get_span(), output.begin());
  co_return {};
}

// Returns the whole blocks that result from writing `data` at `offset`.
Task<Result<Buffer>> FileData::extend_to_blocks(Inode& inode, uint64_t offset, ByteSpan data) {
  const uint64_t first_block = offset / kBlockSize;
  const uint64_t block_count = to_block_count(offset + data.size()) - first_block;
  Buffer blocks = Buffer::allocate(block_count * kBlockSize);
  const MutableByteSpan output = blocks.get_mutable_span();
  const bool has_partial_head = offset % kBlockSize != 0;
  if (has_partial_head) {
    CO_TRY(co_await copy_block(inode, first_block, output.first(kBlockSize)));
  }
  if ((offset + data.size()) % kBlockSize != 0 && (block_count > 1 || !has_partial_head)) {
    CO_TRY(co_await copy_block(inode, first_block + block_count - 1, output.last(kBlockSize)));
  }
  copy_bytes(data, output.subspan(offset % kBlockSize).begin());
  co_return blocks;
}

Task<Result<>> FileData::write(InodeId id, uint64_t offset, ByteSpan data, WriteOptions options) {
  return and_then(inodes_.lock(id, LockMode::kExclusive),
                  [this, offset, data,
                   moved = std::move(options)](LockedInode inode) mutable -> Task<Result<>> {
                    if (moved.end_check != EndCheck::kNone && offset != inode->get_fields().size) {
                      return make_error(kErrorNotAtEnd);
                    }
                    if (!try_append_in_cache(inode, offset, data, moved)) {
                      return write_locked(std::move(inode), offset, data, std::move(moved));
                    }
                    if (!cache_.is_over_capacity()) {
                      return Result<>();
                    }
                    return and_then(volume_.log.commit(), [this] {
                      cache_.evict_excess();
                      return Result<>();
                    });
                  });
}

Task<Result<>> FileData::write_locked(LockedInode inode, uint64_t offset, ByteSpan data,
                                      WriteOptions options) {
  const InodeId id = inode->get_id();
  const uint64_t old_size = inode->get_fields().size;
  CO_TRY(co_await (options.is_store ? prepare_stores(inode) : prepare_data_change(inode)));
  std::optional<InPlaceOverwrite> overwrite;
  const bool has_changed = CO_TRY(co_await stage_write(*inode, offset, data, options, &overwrite));
  if (overwrite) {
    CO_TRY(co_await finish_overwrite(*inode, std::move(*overwrite)));
  }
  std::optional<SizeChange> size_change = get_sizes().record_change(inode, old_size);
  const bool is_shared_store = options.is_store && !is_private(*inode);
  offset = options.is_append ? old_size : offset;
  const bool may_return_early =
      has_changed &&
      (inode->journaled_blocks.contains(offset / kBlockSize) ||
       (!options.is_store && options.may_be_deferred &&
        deferred_writes_.try_defer_data(inode, {offset, old_size, /*is_write=*/true})));
  if (!has_changed ||
      (may_return_early && !size_change && !is_shared_store && !cache_.is_over_capacity())) {
    co_return {};
  }
  const WatcherList watchers = inode.guard.get_watchers();
  inode->record_pending_commit();
  inode.guard = {};  // Other writes of the file can join the commit.
  DataPusher& pusher = open_files_.get_pusher();
  const bool can_push = pusher.can_push(watchers, data.size());
  const bool is_update = inode->is_read_modify_write && !inode->was_written_under_grant &&
                         !references_.is_only_holder(id);
  const bool expects_reader = can_push && apply_hint(volume_, old_size == 0 && !is_update);
  if (expects_reader) {
    predictor_.handle_first_write(*inode);
  } else if (is_update) {
    predictor_.handle_update(*inode);
  }
  CO_TRY(co_await commit_write(*inode));
  if (can_push && (expects_reader || is_update) && inodes_.find(id.number) == inode.inode) {
    pusher.push_data(*inode, offset, data.size(), *watchers,
                     /*requests_lock=*/expects_reader);
  }
  if (size_change) {
    co_await get_sizes().publish_change(std::move(*size_change));
  }
  co_return {};
}

Task<Result<bool>> FileData::stage_write(Inode& inode, uint64_t offset, ByteSpan data,
                                         WriteOptions options,
                                         std::optional<InPlaceOverwrite>* overwrite,
                                         std::optional<TimePoint> deadline) {
  CO_TRY(inode.check_writable());
  if (options.is_append) {
    offset = inode.get_fields().size;
  }
  if (data.size() > Filesystem::kMaxTransferSize || offset > kMaxFileSize - data.size()) {
    co_return make_error(EFBIG);
  }
  if (const uint64_t size = inode.get_fields().size;
      options.is_store && offset + data.size() > size) {
    data = data.first(size - std::min(offset, size));
    options.shared_data = {};
  }
  if (data.empty()) {
    co_return false;
  }
  if (options.must_be_readable) {
    CO_TRY(inode.check_readable(offset + data.size()));
  }
  if (inode.get_fields().has_extents_past_end || inode.get_fields().has_unfinished_hole()) {
    CO_TRY(co_await finish_truncation(inode));
  }
  if (!inode.xattrs.is_empty()) {
    CO_TRY(co_await remove_capabilities(inode, space_));
  }
  std::optional<SharedMemoryOwners> owners;
  if (options.is_store && offset == 0) {
    owners = CO_TRY(co_await find_mutex_owners(inode, data));
  }

  Buffer blocks = std::move(options.shared_data);
  if (blocks.empty() || offset % kBlockSize != 0 || blocks.size() % kBlockSize != 0) {
    blocks = CO_TRY(co_await extend_to_blocks(inode, offset, data));
  } else if (const size_t tail_size = data.size() % kBlockSize; tail_size > 0) {
    const Buffer last_block = CO_TRY(
        co_await extend_to_blocks(inode, offset + data.size() - tail_size, data.last(tail_size)));
    copy_bytes(last_block.get_span(), blocks.get_mutable_span().last(kBlockSize).begin());
  }
  const uint64_t first_block = offset / kBlockSize;
  Result<> result =
      co_await put_blocks(inode, first_block, blocks, SpacePriority::kGrowth, overwrite, deadline);
  // A store has been executed already. Its reservation lacks the admission of the transaction.
  if (!result && result.error().code == ENOSPC && options.is_store &&
      !volume_.snapshots.epochs.empty()) {
    count_probe("fs.retained_store_used_reserve");
    result = co_await put_blocks(inode, first_block, blocks, SpacePriority::kReclaim);
  }
  CO_TRY(result);
  record_write(inode, offset + data.size(), options);
  if (options.is_store) {
    inode.protect_data();
  }
  if (owners) {
    inode.modify_fields().owners = *owners;
  }
  co_return true;
}

void FileData::record_write(Inode& inode, uint64_t end_offset, const WriteOptions& options) {
  if (options.receipt != nullptr && is_private(inode)) {
    options.receipt->private_write_end = end_offset;
  } else {
    record_logged_change(volume_, options.receipt, inode.get_id());
  }
  InodeFields& fields = inode.modify_fields();
  fields.size = std::max(fields.size, end_offset);
  inode.raise_data_version();
  fields.modification_time = fields.change_time = volume_.get_timestamp();
  if (options.clears_privileges) {
    clear_privileges_after_write(fields, options.caller);
  }
  journal_.publish_write(inode.journaled_blocks, fields);
  inode.last_write_time = volume_.get_loop().get_time();
  inode.is_read_modify_write |=
      inode.first_read_time && inode.last_write_time < *inode.first_read_time + kMaxModifyDuration;
  inode.was_appended = options.is_append;
  inode.forwarding_slot.reset();
}

Task<Result<>> FileData::commit_write(Inode& inode) {
  const InodeId id = inode.get_id();
  // Between nodes that take turns, the first write under a grant is usually the last one too.
  if (!std::exchange(inode.was_written_under_grant, true) && !references_.is_only_holder(id)) {
    volume_.start_record_flush(id.number);
  }
  CO_TRY(co_await volume_.log.commit());
  cache_.evict_excess();
  co_return {};
}

void FileData::update_dirty_reservation(Inode& inode) {
  inode.update_charge();
  inode.dirty_reservation.shrink_to(inode.data.get_dirty_block_count() +
                                    count_write_back_nodes(inode, volume_.superblock));
  if (inode.hole_reservation) {
    for (HoleReservation* reserved : {inode.hole_reservation.get(), inode.copy_reservation.get()}) {
      reserved->release_nodes(inode.extents, inode.get_fields().block_count);
      reserved_hole_count_ += reserved->take_count_change();
    }
  }
  const uint64_t count = cache_.get_dirty_block_count() + reserved_hole_count_;
  if (table_.get_header().cached_block_count != count) {
    table_.modify_header().cached_block_count = count;
  }
}

void FileData::write_initial_data(Inode& inode, ByteSpan data, Reservation& reservation) {
  stage_blocks(inode, 0, Buffer::copy_from(data, round_up(data.size(), kBlockSize)), reservation);
  inode.modify_fields().size = data.size();
}

void FileData::discard_cached_data(Inode& inode, uint64_t first_block) {
  CHECK(first_block == 0 || inode.journaled_blocks.empty());
  journal_.erase_blocks(inode.journaled_blocks);
  inode.data.erase(first_block, ExtentTree::kEndKey);
  update_dirty_reservation(inode);
}

// Runs under an EX guard or as the downconversion hook, so no writer runs concurrently.
Task<Result<>> FileData::write_back(Inode& inode) {
  for (uint64_t block = 0; inode.data.get_dirty_block_count() > 0;) {
    count_probe("fs.cached_data_written_back");
    FileCache::Run run = inode.data.find_first_dirty(block);
    block = run.first_block + run.data.size() / kBlockSize;
    CO_TRY(co_await inode.extents.load(run.first_block - std::min<uint64_t>(run.first_block, 1),
                                       block));
    const Reservation reservation = CO_TRY(co_await space_.reserve(0, get_reclaim_priority(inode)));
    inode.journaled_hole_count -= inspect_blocks(inode.extents, run.first_block, block).hole_count;
    stage_blocks(inode, run.first_block, std::move(run.data), inode.dirty_reservation);
  }
  if (!inode.journaled_blocks.empty()) {
    CO_TRY(co_await volume_.log.commit());
    journal_.erase_blocks(inode.journaled_blocks);
  }
  co_return {};
}

Task<Result<>> FileData::synchronize(InodeId id) {
  CO_TRY(co_await inodes_.flush_remote_changes(id));
  if (const std::shared_ptr<Inode> cached = inodes_.find(id.number);
      cached && !cached->journaled_blocks.empty()) {
    const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
    CO_TRY(co_await write_back(*inode));
  }
  CO_TRY(co_await deferred_writes_.commit_file(id));
  co_return co_await volume_.log.commit_and_confirm();
}

Task<Result<>> FileData::discard_dirty_data(InodeId id) {
  const Result<LockedInode> inode = co_await inodes_.lock(id, LockMode::kExclusive);
  if (!inode && inode.error().code != ESTALE) {
    co_return Failure(inode.error());
  }
  if (inode && (*inode)->data.get_dirty_block_count() > 0) {
    CO_TRY(co_await volume_.log.commit());  // The cache must not drop staged blocks.
    discard_cached_data(**inode, 0);
  }
  co_return {};
}

Task<Result<InPlaceOverwrite>> FileData::resize(Inode& inode, uint64_t size) {
  CO_TRY(inode.check_writable());
  if (size > kMaxFileSize) {
    co_return make_error(EFBIG);
  }
  // Only a truncation to size 0 can remove a damaged extent node, and it supersedes any other.
  if (const Result<> result = co_await finish_truncation(inode);
      !result && (size > 0 || result.error().code != kErrorCorrupt)) {
    co_return Failure(result.error());
  }
  const bool is_shrinking = size < inode.get_fields().size;
  CO_TRY(co_await write_back(inode));
  bool has_blocks_past_end = is_shrinking;
  Buffer last_block;
  if (size == inode.get_fields().size) {
    // As on ext4 and XFS, this frees what was preallocated past the end.
    has_blocks_past_end =
        !CO_TRY(co_await inode.extents.load_next_extents(to_block_count(size))).empty();
  } else if (is_shrinking) {
    last_block = CO_TRY(co_await copy_with_zeros(inode, size, round_up(size, kBlockSize) - size));
  }
  InPlaceOverwrite overwrite;
  if (!last_block.empty()) {
    std::vector<FileCache::Run> blocks{{size / kBlockSize, std::move(last_block)}};
    overwrite = CO_TRY(co_await stage_zeroed_blocks(inode, std::move(blocks), size,
                                                    round_up(inode.get_fields().size, kBlockSize)));
  } else {
    CO_TRY(co_await space_.wait_for_admission(SpacePriority::kRemoval));
  }

  InodeFields& fields = inode.modify_fields();
  if (std::exchange(fields.size, size) != size) {
    inode.raise_data_version();
  }
  if (size <= fields.first_deferred_offset.value_or(0)) {
    inode.end_deferral();
  }
  if (size <= inode.get_lost_offset().value_or(0) &&
      (fields.data_loss != DataLoss::kNone || inode.has_unreported_loss())) {
    inode.set_data_loss(DataLoss::kTruncated);
  }
  discard_cached_data(inode, to_block_count(size));
  if (has_blocks_past_end && fields.block_count > 0) {
    fields.has_extents_past_end = true;
    list_truncation(inode.get_id());
  }
  co_return overwrite;
}

void FileData::list_truncation(InodeId id) {
  if (!truncations_.contains(id.number)) {
    truncations_[id.number] = table_.insert({SlotEntryKind::kTruncation, id.number, id.generation});
  }
}

Task<Result<>> FileData::finish_truncation(Inode& inode) {
  const InodeFields& fields = inode.get_fields();
  const bool is_unfinished = fields.has_extents_past_end || fields.has_unfinished_hole() ||
                             truncations_.contains(inode.get_id().number);
  return is_unfinished ? free_unmapped_extents(inode) : Result<>();
}

Task<> FileData::try_finish_truncation(Inode& inode, InPlaceOverwrite overwrite) {
  Result<> result = co_await finish_overwrite(inode, std::move(overwrite));
  if (result) {
    result = co_await finish_truncation(inode);
  }
  if (!result) {
    log_warning("cannot free the removed blocks of inode {} yet: {}", inode.get_id().number,
                result.error().to_string());
  }
}

Task<Result<>> FileData::free_unmapped_extents(Inode& inode) {
  if (inode.get_fields().has_extents_past_end) {
    CO_TRY(co_await free_extents_past_end(inode));
  }
  if (inode.get_fields().has_unfinished_hole()) {
    CO_TRY(co_await finish_hole(inode));
  }
  if (const auto found = truncations_.find(inode.get_id().number); found != truncations_.end()) {
    table_.erase(found->second);
    truncations_.erase(found);
  }
  co_return {};
}

Task<Result<>> FileData::remove_all_data(Inode& inode) {
  discard_cached_data(inode, 0);
  if (inode.get_fields().block_count > 0) {
    InodeFields& fields = inode.modify_fields();
    fields.size = 0;
    fields.has_extents_past_end = true;
  }
  return finish_truncation(inode);
}

Task<Result<>> FileData::free_extents_past_end(Inode& inode) {
  const uint64_t end_block = to_block_count(inode.get_fields().size);
  for (uint64_t begin = ExtentTree::kEndKey; begin > end_block;) {
    CO_TRY(co_await space_.limit_fragments(/*is_repeated=*/begin != ExtentTree::kEndKey));
    const Result<uint64_t> last_leaf = co_await inode.extents.load_last_leaf();
    if (!last_leaf && last_leaf.error().code == kErrorCorrupt && end_block == 0) {
      const Reservation reservation =
          CO_TRY(co_await space_.reserve(0, get_reclaim_priority(inode)));
      log_warning("removed a damaged part of inode {}, whose space only a repair can free: {}",
                  inode.get_id().number, last_leaf.error().to_string());
      inode.modify_fields();
      inode.extents.drop_last_missing_node();
      continue;
    }
    const uint64_t leaf_begin = CO_TRY(last_leaf);
    begin = std::max(leaf_begin, end_block);
    if (inode.has_retained_block(begin, ExtentTree::kEndKey)) {
      CO_TRY(space_.check_retention_capacity());
    }
    // A step that changes only the inode needs no block, so it can refill an exhausted reserve.
    Reservation reservation;
    if (inode.extents.get_root_level() <= (begin == leaf_begin ? 1 : 0)) {
      CO_TRY(co_await space_.wait_for_admission(get_reclaim_priority(inode)));
    } else {
      reservation = CO_TRY(co_await space_.reserve(0, get_reclaim_priority(inode)));
    }
    free_blocks(inode, replace_extents(inode, begin, ExtentTree::kEndKey, {}));
  }
  InodeFields& fields = inode.modify_unversioned_fields();
  fields.has_extents_past_end = false;
  if (end_block == 0) {
    fields.block_count = 0;  // It still includes the extents of damaged nodes.
  }
  co_return {};
}

}  // namespace rollfs
