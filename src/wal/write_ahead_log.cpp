#include "wal/write_ahead_log.h"

#include <ranges>

#include "base/probe.h"
#include "format/log_compression.h"
#include "runtime/combinators.h"
#include "wal/log_headers.h"
#include "wal/log_opening.h"
#include "wal/restore_detection.h"

namespace rollfs {
namespace {

// A lock that covers one of the sectors cannot move until the whole write has completed.
constexpr uint64_t kMaxHomeWriteSize = 32 * kKiB;
// A pause of the disk or a path failover redirects each home write that is in flight.
constexpr size_t kMaxCheckpointWriteCount = 64;
constexpr uint64_t kMaxEntriesInFlight = 4;
constexpr uint64_t kMaxBulkStagedSize = 2 * kMiB;
constexpr uint64_t kMaxStagedSize = 2 * kMaxBulkStagedSize;
// Embedded blocks save a round trip and are written three times. This is 32 KiB of data with two
// extent nodes. See journal/commit-round-trips.md.
constexpr uint64_t kMaxEmbeddedSize = 40 * kKiB;
// Sectors reach home this soon, so that a later downconversion usually has nothing to write.
constexpr Duration kCheckpointInterval = 1s;

using SectorIterator = std::vector<SectorPtr>::iterator;

// Returns the end of the adjacent sectors that share a home write with `first`.
SectorIterator find_write_end(SectorIterator first, SectorIterator end, uint64_t sector_size) {
  auto last = std::next(first);
  for (uint64_t size = sector_size; last != end && size < kMaxHomeWriteSize &&
                                    (*last)->get_offset() == (*first)->get_offset() + size;
       size += sector_size) {
    ++last;
  }
  return last;
}

}  // namespace

Result<> Sector::check_min_version(uint64_t version) const {
  if (logged_.version < version) {
    return make_error(
        kErrorCorrupt,
        "the disk has lost a write: the sector at offset {} has version {} instead of {}", offset_,
        logged_.version, version);
  }
  return {};
}

WriteAheadLog::WriteAheadLog(Environment environment, BlockDevice& disk,
                             const Superblock& superblock, SlotIndex slot,
                             std::function<void(const Error&)> handle_failure)
    : environment_(environment),
      superblock_(superblock),
      device_(disk, superblock),
      location_{environment.loop, disk, superblock, slot},
      handle_failure_(std::move(handle_failure)),
      tasks_(environment.loop) {}

Task<Result<>> WriteAheadLog::open() {
  header_ = CO_TRY(co_await read_closed_log_header(location_));
  CO_TRY(co_await restart_ring());
  tasks_.spawn(run_committer());
  tasks_.spawn(run_checkpointer());
  co_return {};
}

// Every entry must be at home.
Task<Result<>> WriteAheadLog::restart_ring() {
  header_ = CO_TRY(co_await start_new_log(location_, header_, next_sequence_, environment_.random));
  head_position_ = durable_position_ = header_.tail_position;
  next_retention_position_ = 0;
  home_progress_.notify_all();
  co_return {};
}

Task<Result<>> WriteAheadLog::close() {
  CO_TRY(co_await checkpoint());
  CHECK(unwritten_.empty());
  tasks_.cancel_all();
  if (const Result<> result = co_await check_disk_not_restored(); !result) {
    fail(result.error());
    co_return result;
  }
  co_return co_await close_log(location_, header_);
}

void WriteAheadLog::set_redirection_budget(RedirectionBudget budget) {
  budget_ = budget;
  committer_wakeup_.notify_all();
  if (needs_early_checkpoint()) {
    checkpointer_wakeup_.notify_all();
  }
}

Task<Result<std::vector<SectorPtr>>> WriteAheadLog::load_sectors(uint64_t offset, size_t count) {
  // Collected before the read, which can overlap the home write that removes a sector from the map.
  std::vector<SectorPtr> sectors(count);
  for (size_t index = 0; index < count; ++index) {
    if (const auto found = unwritten_.find(offset + index * superblock_.sector_size);
        found != unwritten_.end()) {
      sectors[index] = found->second;
    }
  }
  std::vector<Metadata> contents = CO_TRY(co_await device_.read_sectors(offset, count));
  for (size_t index = 0; index < count; ++index) {
    if (!sectors[index]) {
      sectors[index] = std::make_shared<Sector>(offset + index * superblock_.sector_size,
                                                std::move(contents[index]));
    }
  }
  co_return sectors;
}

Task<Result<SectorPtr>> WriteAheadLog::load_sector(uint64_t offset) {
  if (const auto found = unwritten_.find(offset); found != unwritten_.end()) {
    co_return found->second;
  }
  Metadata content = CO_TRY(co_await device_.read_sector(offset));
  co_return std::make_shared<Sector>(offset, std::move(content));
}

Task<Result<SectorPtr>> WriteAheadLog::overwrite_sector(uint64_t offset, Metadata content) {
  CHECK(content.version > 0);
  const auto sector = std::make_shared<Sector>(offset, Metadata{.version = content.version - 1});
  sector->pending_ = std::move(content);
  overwritten_sectors_.push_back(sector);
  updated_sectors_.push_back(sector);
  ++change_count_;
  schedule_commit();
  tasks_.spawn(finish_overwrite(sector));
  while (!failure_ && !sector->is_checkpointed()) {
    co_await home_progress_.wait();
  }
  CO_TRY(get_status());
  co_return sector;
}

// fail() reports any error.
Task<> WriteAheadLog::finish_overwrite(SectorPtr sector) {
  std::ignore = co_await commit_and_write_home(sector);
  std::erase(overwritten_sectors_, sector);
}

Task<Result<SectorPtr>> WriteAheadLog::replace_damaged_sector(uint64_t offset, MetadataType type,
                                                              Bytes payload) {
  // The time in nanoseconds exceeds any version counted from 0, so no replay undoes this.
  const auto version =
      static_cast<uint64_t>(environment_.loop.get_wall_time().time_since_epoch().count());
  return overwrite_sector(offset, {type, version, std::move(payload)});
}

void WriteAheadLog::mark_dirty(Serializable& object) {
  if (!object.is_dirty()) {
    dirty_objects_.push_back(object);
    ++change_count_;
    schedule_commit();
  }
}

void WriteAheadLog::serialize_dirty_objects() {
  while (!dirty_objects_.empty()) {
    dirty_objects_.front().serialize_if_dirty();
  }
}

void WriteAheadLog::update_sector(const SectorPtr& sector, MetadataType type, Bytes payload) {
  CHECK(payload.size() <= superblock_.get_payload_capacity());
  if (type == sector->logged_.type && payload == sector->logged_.payload) {
    sector->pending_.reset();
    if (sector->is_checkpointed()) {
      unwritten_.erase(sector->offset_);
    }
    return;
  }
  add_to_transaction(sector, type, std::move(payload));
}

void WriteAheadLog::write_record_copy(const SectorPtr& sector, Metadata content, Sector& origin) {
  add_to_transaction(sector, content.type, std::move(content.payload));
  origin.prerequisites_.push_front({sector, sector->logged_.version + 1});
}

void WriteAheadLog::add_to_transaction(const SectorPtr& sector, MetadataType type, Bytes payload) {
  if (!sector->pending_) {
    const auto position = unwritten_.try_emplace(sector->offset_, sector).first;
    CHECK(position->second == sector);
    updated_sectors_.push_back(sector);
    ++change_count_;
    schedule_commit();
  }
  sector->pending_ = Metadata{type, sector->logged_.version, std::move(payload)};
}

void WriteAheadLog::rewrite_retained_sector(uint64_t offset) {
  const auto found = std::ranges::find(retained_sectors_, offset, &Sector::offset_);
  if (found != retained_sectors_.end() && (*found)->is_checkpointed()) {
    add_to_transaction(*found, (*found)->logged_.type, (*found)->logged_.payload);
  }
}

void WriteAheadLog::set_retained(const SectorPtr& sector, bool is_retained) {
  if (std::exchange(sector->is_retained_, is_retained) == is_retained) {
    return;
  }
  if (!is_retained) {
    std::erase(retained_sectors_, sector);
    return;
  }
  retained_sectors_.push_back(sector);
  if (!sector->pending_) {
    next_retention_position_ = 0;
  }
}

void WriteAheadLog::stage_blocks(BlockNumber first_block, const Buffer& data, bool has_checksums) {
  staged_blocks_.add(first_block, data, has_checksums);
  schedule_commit();
}

bool WriteAheadLog::is_transaction_full() const {
  return staged_blocks_.get_size() >= kMaxStagedSize ||
         change_count_ * superblock_.sector_size >= get_log_ring_size(superblock_) / 8;
}

bool WriteAheadLog::has_capacity() const { return !failure_ && !is_transaction_full(); }

Task<Result<>> WriteAheadLog::wait_for_capacity() {
  while (!failure_ && is_transaction_full()) {
    co_await commit_progress_.wait();
  }
  co_return get_status();
}

Task<Result<>> WriteAheadLog::wait_for_bulk_capacity() {
  while (!failure_ && staged_blocks_.get_size() >= kMaxBulkStagedSize) {
    co_await commit_progress_.wait();
  }
  co_return get_status();
}

void WriteAheadLog::schedule_commit() {
  if (!commit_deadline_) {
    commit_deadline_ = environment_.loop.get_time() + kCommitInterval;
    committer_wakeup_.notify_all();
  }
  if (staged_blocks_.get_size() >= kMaxBulkStagedSize || is_transaction_full()) {
    request_commit();
  }
}

void WriteAheadLog::request_commit() {
  commit_deadline_ = TimePoint::min();
  committer_wakeup_.notify_all();
}

void WriteAheadLog::start_commit() {
  if (commit_deadline_ && !std::exchange(is_commit_started_, true)) {
    committer_wakeup_.notify_all();
  }
}

void WriteAheadLog::advance_periodic_commit(Duration max_advance) {
  if (commit_deadline_ && *commit_deadline_ <= environment_.loop.get_time() + max_advance) {
    start_commit();
  }
}

void WriteAheadLog::fail(const Error& error) {
  if (!failure_) {
    failure_ = error;
    commit_progress_.notify_all();
    home_progress_.notify_all();
    handle_failure_(error);
  }
}

Result<> WriteAheadLog::get_status() const {
  if (failure_) {
    return Failure(*failure_);
  }
  return {};
}

WriteAheadLog::CommitMark WriteAheadLog::get_commit_mark() const {
  return commit_deadline_ ? CommitMark{seal_count_ + 1, next_sequence_}
                          : CommitMark{seal_count_, next_sequence_ - 1};
}

bool WriteAheadLog::is_durable(CommitMark mark) const {
  // A transaction without a net change takes no sequence number.
  return seal_count_ >= mark.seal_count &&
         durable_sequence_ >= std::min(mark.sequence, next_sequence_ - 1);
}

Task<Result<>> WriteAheadLog::commit() {
  if (!commit_deadline_) {
    co_return co_await wait_until_durable(next_sequence_ - 1);
  }
  request_commit();
  const uint64_t sequence = next_sequence_;
  for (const uint64_t seal_count = seal_count_; !failure_ && seal_count_ == seal_count;) {
    co_await commit_progress_.wait();
  }
  // A transaction without a net change takes no sequence number.
  co_return co_await wait_until_durable(std::min(sequence, next_sequence_ - 1));
}

Task<Result<>> WriteAheadLog::commit_and_confirm() {
  CO_TRY(co_await commit());
  const uint64_t sequence = std::min(change_sequence_, durable_sequence_);
  if (header_.has_format_2() || sequence <= std::max(confirmed_sequence_, get_settled_sequence())) {
    co_return {};
  }
  needs_confirmation_ = true;
  schedule_commit();
  co_return co_await commit();
}

// The second caller ends the wait, so that a few threads do not all wait for the timeout.
void WriteAheadLog::start_shared_commit() {
  if (!commit_deadline_) {
    return;
  }
  sharing_.record_call(environment_.loop.get_time());
  const bool is_requested = commit_deadline_ == TimePoint::min();
  if (sharing_deadline_) {
    request_commit();
  } else if (is_requested || !sharing_.should_wait()) {
    sharing_.record_commit(is_requested || durable_sequence_ < next_sequence_ - 1);
    request_commit();
  } else {
    count_probe("wal.commit_delayed");
    sharing_deadline_ = environment_.loop.get_time() + CommitSharing::kMaxDelay;
    commit_deadline_ = std::min(commit_deadline_, sharing_deadline_);
    committer_wakeup_.notify_all();
  }
}

Task<Result<>> WriteAheadLog::commit_shared() {
  start_shared_commit();
  return wait_for_commit(get_commit_mark());
}

Task<Result<>> WriteAheadLog::wait_until_durable(uint64_t sequence) {
  while (!failure_ && durable_sequence_ < sequence) {
    co_await commit_progress_.wait();
  }
  co_return get_status();
}

// has_capacity() keeps most entries below a quarter of the ring, so half remains for the copies.
// Because space is checked before sealing, a checkpoint never waits for an entry that waits for the
// checkpoint.
bool WriteAheadLog::can_seal() const {
  return next_sequence_ - durable_sequence_ <= kMaxEntriesInFlight &&
         logged_regions_.size() < budget_.region_count &&
         head_position_ - header_.tail_position <= get_log_ring_size(superblock_) / 4;
}

Task<> WriteAheadLog::run_committer() {
  while (!failure_) {
    Result<> result;
    if (needs_new_format()) {
      result = co_await switch_format();
    } else if (!commit_deadline_ || !can_seal()) {
      co_await committer_wakeup_.wait();
    } else if ((!is_commit_started_ || durable_sequence_ < next_sequence_ - 1) &&
               environment_.loop.get_time() < *commit_deadline_) {
      co_await committer_wakeup_.wait_until(*commit_deadline_);
    } else if (!try_seal_transaction()) {
      count_probe("wal.entry_awaits_empty_ring");
      result = head_position_ == header_.tail_position
                   ? make_error(EIO, "a transaction of {} sectors exceeds the log",
                                updated_sectors_.size())
                   : co_await trim_ring();
    }
    if (!result) {
      fail(result.error());
    }
  }
}

Task<Result<>> WriteAheadLog::switch_format() {
  count_probe("wal.format_switched");
  CO_TRY(co_await trim_ring());
  co_return co_await restart_ring();
}

// `entry` still lacks the updates of the running transaction. Returns false if they do not fit.
bool WriteAheadLog::add_format_2_fields(LogEntry& entry) {
  size_t update_size = 0;
  for (const SectorPtr& sector : updated_sectors_) {
    update_size += sector->pending_ ? get_encoded_update_size(*sector->pending_) : 0;
  }
  const auto fits_ring = [&] {
    const uint64_t size = get_framed_size(get_max_entry_size(entry) + update_size, superblock_);
    return head_position_ + size - header_.tail_position <= get_mirrored_ring_size(superblock_);
  };
  if ((update_size > 0 || needs_confirmation_) && head_position_ >= next_retention_position_) {
    for (const SectorPtr& sector : retained_sectors_) {
      if (!sector->pending_) {
        entry.retained_sectors.push_back({sector->offset_, sector->logged_});
      }
    }
    if (fits_ring()) {
      next_retention_position_ = head_position_ + (get_mirrored_ring_size(superblock_) / 3);
    } else {
      entry.retained_sectors.clear();
    }
  }
  return fits_ring();
}

// Nobody waits for a periodic commit. A replay takes a damaged home for proof that the blocks of
// its entry were durable, so it leaves them alone: that must not be the case by design, as with
// overwrite_sector(), and must be detectable otherwise.
bool WriteAheadLog::should_embed_blocks() const {
  const bool is_awaited =
      commit_deadline_ == TimePoint::min() || sharing_deadline_ || is_commit_started_;
  return allows_compression_ && header_.has_format_2() && is_awaited &&
         staged_blocks_.get_size() > 0 && staged_blocks_.get_size() <= kMaxEmbeddedSize &&
         staged_blocks_.has_checksums() && overwritten_sectors_.empty();
}

// The entry must take one round trip, and must not make the next one wait for a checkpoint.
void WriteAheadLog::try_embed_blocks(LogEntry& entry) const {
  entry.embedded_blocks = staged_blocks_.copy_blocks();
  const size_t plain_size = get_max_entry_size(entry);
  const uint64_t size = get_framed_size(get_max_compressed_size(plain_size), superblock_);
  if (plain_size > kMaxCompressedContentSize || size > get_log_window_size(superblock_) ||
      head_position_ + size - header_.tail_position > get_log_ring_size(superblock_) / 4) {
    count_probe("wal.embedding_lacks_room");
    entry.embedded_blocks.clear();
  }
}

Bytes WriteAheadLog::encode_entry(const LogEntry& entry) {
  if (!header_.has_format_2()) {
    return encode_log_entry(entry, superblock_);
  }
  Bytes bytes = encode_unpadded_log_entry(entry, superblock_);
  const uint64_t plain_size = get_framed_size(bytes.size(), superblock_);
  const bool has_blocks = !entry.embedded_blocks.empty();
  CHECK(allows_compression_ || !has_blocks);
  if (has_blocks || (allows_compression_ && plain_size > superblock_.sector_size &&
                     bytes.size() <= kMaxCompressedContentSize)) {
    Bytes frame = compress_log_entry(bytes);
    if (has_blocks || get_framed_size(frame.size(), superblock_) < plain_size) {
      bytes = std::move(frame);
      has_compressed_entry_ = true;
    }
  }
  return encode_log_sectors(bytes, head_position_, header_, superblock_, location_.slot);
}

// Returns false if the entry has to wait for a checkpoint.
bool WriteAheadLog::try_seal_transaction() {
  serialize_dirty_objects();
  LogEntry entry{.log_id = header_.log_id,
                 .sequence = next_sequence_,
                 .durable_sequence = durable_sequence_,
                 .protocol_version = protocol_version_};
  if (header_.has_format_2() && !add_format_2_fields(entry)) {
    return false;
  }
  entry.updates.reserve(updated_sectors_.size());
  for (const SectorPtr& sector : updated_sectors_) {
    if (sector->pending_) {
      sector->logged_ = std::move(*sector->pending_);
      sector->pending_.reset();
      ++sector->logged_.version;
      sector->logged_sequence_ = entry.sequence;
      entry.updates.push_back({sector->offset_, sector->logged_});
      if (header_.has_format_2()) {
        logged_regions_[sector->offset_ / budget_.region_size] = entry.sequence;
      }
    }
  }
  updated_sectors_.clear();
  if (should_embed_blocks()) {
    try_embed_blocks(entry);
  }
  std::vector<DiskWrite> block_writes = std::exchange(staged_blocks_, {}).take_writes();
  change_count_ = 0;
  if (const auto deadline = std::exchange(sharing_deadline_, std::nullopt)) {
    sharing_.record_commit(/*has_overlapped=*/commit_deadline_ != deadline);
  }
  commit_deadline_.reset();
  is_commit_started_ = false;
  ++seal_count_;
  commit_progress_.notify_all();
  const bool has_change = !entry.updates.empty() || !block_writes.empty();
  change_sequence_ = has_change ? entry.sequence : change_sequence_;
  if (std::exchange(needs_confirmation_, false) || has_change) {
    append_entry(entry, std::move(block_writes));
  }
  return true;
}

void WriteAheadLog::append_entry(const LogEntry& entry, std::vector<DiskWrite> block_writes) {
  const uint64_t ring_size = get_log_ring_size(superblock_);
  const uint64_t position = head_position_;
  const Buffer encoded = Buffer::copy_from(encode_entry(entry));
  head_entry_position_ = position;
  head_position_ += encoded.size();
  const uint64_t used_size = head_position_ - header_.tail_position;
  CHECK(used_size <= ring_size);
  ++next_sequence_;
  if (position == header_.tail_position || needs_early_checkpoint()) {
    checkpointer_wakeup_.notify_all();
  }

  tasks_.spawn(write_transaction({.sequence = entry.sequence,
                                  .durable_sequence = entry.durable_sequence,
                                  .has_copy = used_size <= get_log_copy_distance(superblock_),
                                  .position = position,
                                  .entry = encoded,
                                  .block_writes = std::move(block_writes),
                                  .embeds_blocks = !entry.embedded_blocks.empty()}));
}

// Keeps the writes in flight within get_log_window_size() of the end of the completed ones.
Task<Result<>> WriteAheadLog::write_mirrored_entry(const SealedTransaction& transaction) {
  const uint64_t window_size = get_log_window_size(superblock_);
  const uint64_t size = transaction.entry.size();
  while (!failure_ &&
         transaction.position + std::min(size, window_size) > durable_position_ + window_size) {
    co_await commit_progress_.wait();
  }
  for (uint64_t offset = 0; !failure_ && offset < size; offset += window_size) {
    std::vector<DiskWrite> writes;
    add_mirrored_ring_writes(writes, location_, transaction.position + offset,
                             transaction.entry.slice(offset, std::min(size - offset, window_size)));
    CO_TRY(co_await write_all(environment_.loop, location_.disk, std::move(writes)));
  }
  co_return get_status();
}

Task<Result<>> WriteAheadLog::write_plain_entry(const SealedTransaction& transaction) {
  std::vector<DiskWrite> writes;
  add_plain_ring_writes(writes, location_, transaction.position, transaction.entry);
  if (transaction.has_copy) {
    add_plain_ring_writes(writes, location_,
                          transaction.position + get_log_copy_distance(superblock_),
                          transaction.entry);
  } else {
    // The entry can overlap the copy of an earlier one, whose write must not arrive later.
    CO_TRY(co_await wait_until_durable(transaction.sequence - 1));
  }
  co_return co_await write_all(environment_.loop, location_.disk, std::move(writes));
}

Task<Result<>> WriteAheadLog::write_blocks_and_entry(SealedTransaction& transaction) {
  Task<Result<>> blocks =
      write_all(environment_.loop, location_.disk, std::move(transaction.block_writes));
  Task<Result<>> entry =
      header_.has_format_2() ? write_mirrored_entry(transaction) : write_plain_entry(transaction);
  if (!transaction.embeds_blocks) {
    CO_TRY(co_await std::move(blocks));
    co_return co_await std::move(entry);
  }
  count_probe("wal.blocks_embedded");
  std::vector<Task<Result<>>> steps;
  steps.push_back(std::move(entry));
  steps.push_back(std::move(blocks));
  co_return co_await run_all(environment_.loop, std::move(steps));
}

Task<> WriteAheadLog::write_transaction(SealedTransaction transaction) {
  Result<> result = co_await write_blocks_and_entry(transaction);
  if (result) {
    // Replay stops at the first incomplete entry, so entries become durable in order.
    result = co_await wait_until_durable(transaction.sequence - 1);
  }
  if (!result) {
    fail(result.error());
    co_return;
  }
  durable_sequence_ = transaction.sequence;
  confirmed_sequence_ = transaction.durable_sequence;
  durable_position_ = transaction.position + transaction.entry.size();
  commit_progress_.notify_all();
  committer_wakeup_.notify_all();
}

Task<Result<>> WriteAheadLog::wait_for_commit(CommitMark mark) {
  while (!failure_ && !is_durable(mark)) {
    co_await commit_progress_.wait();
  }
  co_return get_status();
}

Task<Result<>> WriteAheadLog::commit_sector(uint64_t offset) {
  const auto found = unwritten_.find(offset);
  if (found == unwritten_.end()) {
    return wait_until_durable(0);
  }
  return found->second->pending_ ? commit() : wait_until_durable(found->second->logged_sequence_);
}

Task<Result<>> WriteAheadLog::flush_sector(uint64_t offset) {
  const auto found = unwritten_.find(offset);
  return found == unwritten_.end() ? get_status() : commit_and_write_home(found->second);
}

Task<Result<>> WriteAheadLog::commit_and_write_home(SectorPtr sector) {
  if (sector->pending_) {
    CO_TRY(co_await commit());
  }
  co_return co_await write_home(std::move(sector));
}

Task<Result<>> WriteAheadLog::flush_sectors(std::vector<uint64_t> offsets) {
  std::vector<SectorPtr> sectors;
  for (const uint64_t offset : offsets) {
    if (const auto found = unwritten_.find(offset); found != unwritten_.end()) {
      sectors.push_back(found->second);
    }
  }
  if (std::ranges::any_of(sectors,
                          [](const SectorPtr& sector) { return sector->pending_.has_value(); })) {
    CO_TRY(co_await commit());
  }
  co_return co_await write_all_home(std::move(sectors));
}

// fail() reports any error.
Task<> WriteAheadLog::commit_and_flush(uint64_t offset) {
  std::ignore = co_await commit();
  if (const auto found = unwritten_.find(offset); found != unwritten_.end()) {
    std::ignore = co_await write_home(found->second);
  }
}

// Returns when the version that is logged now, or a later one, is at home. At most one write per
// sector is in flight, because the disk may reorder concurrent writes.
Task<Result<>> WriteAheadLog::write_home(SectorPtr sector) {
  const uint64_t version = sector->logged_.version;
  while (!failure_ && sector->home_version_ < version) {
    if (!std::exchange(sector->is_being_written_, true)) {
      tasks_.spawn(run_home_write({sector}));
    }
    co_await home_progress_.wait();
  }
  co_return get_status();
}

// As write_home() for each of `sectors`, but with one disk command for adjacent ones, which the
// records of files that were created together are.
Task<Result<>> WriteAheadLog::write_all_home(std::vector<SectorPtr> sectors) {
  struct Target {
    SectorPtr sector;
    uint64_t version = 0;

    [[nodiscard]] bool is_reached() const { return sector->home_version_ >= version; }
  };
  std::vector<Target> targets;
  targets.reserve(sectors.size());
  for (const SectorPtr& sector : sectors) {
    targets.push_back({sector, sector->logged_.version});
  }
  std::ranges::sort(targets, {}, [](const Target& target) { return target.sector->offset_; });
  // A second pass writes the sectors of which an older version was in flight during the first.
  while (!failure_ && !targets.empty()) {
    std::vector<SectorPtr> idle_sectors;
    for (const Target& target : targets) {
      if (!target.is_reached() && !std::exchange(target.sector->is_being_written_, true)) {
        idle_sectors.push_back(target.sector);
      }
    }
    start_home_writes(std::move(idle_sectors));
    for (const Target& target : targets) {
      while (!failure_ && !target.is_reached() && target.sector->is_being_written_) {
        co_await home_progress_.wait();
      }
    }
    std::erase_if(targets, std::mem_fn(&Target::is_reached));
  }
  co_return get_status();
}

// `sectors` is sorted by offset.
void WriteAheadLog::start_home_writes(std::vector<SectorPtr> sectors) {
  for (auto first = sectors.begin(); first != sectors.end();) {
    const auto last = find_write_end(first, sectors.end(), superblock_.sector_size);
    tasks_.spawn(run_home_write({std::exchange(first, last), last}));
  }
}

// Those of the running transaction stay for the next write.
Task<Result<>> WriteAheadLog::write_prerequisites(std::span<const SectorPtr> sectors) {
  std::vector<SectorPtr> copies;
  for (const SectorPtr& sector : sectors) {
    std::ranges::transform(sector->prerequisites_, std::back_inserter(copies),
                           &Sector::Prerequisite::sector);
  }
  CO_TRY(co_await write_all_home(std::move(copies)));
  for (const SectorPtr& sector : sectors) {
    sector->prerequisites_.remove_if([](const Sector::Prerequisite& copy) {
      return copy.sector->home_version_ >= copy.version;
    });
  }
  co_return {};
}

// `sectors` are adjacent.
Task<> WriteAheadLog::run_home_write(std::vector<SectorPtr> sectors) {
  // A copy has no prerequisite. It never shares a write with an origin, which would wait for it.
  const bool has_prerequisites = !sectors.front()->prerequisites_.empty();
  if (const auto rest =
          std::ranges::find(sectors, has_prerequisites,
                            [](const SectorPtr& sector) { return sector->prerequisites_.empty(); });
      rest != sectors.end()) {
    tasks_.spawn(run_home_write({rest, sectors.end()}));
    sectors.erase(rest, sectors.end());
  }
  std::vector<Metadata> contents;
  contents.reserve(sectors.size());
  uint64_t sequence = 0;
  for (const SectorPtr& sector : sectors) {
    contents.push_back(sector->logged_);
    sequence = std::max(sequence, sector->logged_sequence_);
  }
  Result<> result = co_await wait_until_durable(sequence);
  if (result && has_prerequisites) {
    result = co_await write_prerequisites(sectors);
  }
  if (result) {
    result = co_await device_.write_adjacent_sectors(sectors.front()->offset_, contents);
  }
  if (!result) {
    fail(result.error());
    co_return;
  }
  for (size_t index = 0; index < sectors.size(); ++index) {
    Sector& sector = *sectors[index];
    sector.home_version_ = contents[index].version;
    sector.is_being_written_ = false;
    if (const auto found = unwritten_.find(sector.offset_);
        sector.is_checkpointed() && found != unwritten_.end() && found->second.get() == &sector) {
      unwritten_.erase(found);
    }
  }
  home_progress_.notify_all();
}

Task<Result<>> WriteAheadLog::checkpoint() {
  CO_TRY(co_await commit());
  const bool ends_compression = !allows_compression_ && has_compressed_entry_;
  CO_TRY(co_await trim_ring());
  if (ends_compression) {
    // For a replayer that skips compressed entries, a plain one states a tail beyond them, in case
    // the header is lost, and repeats the retained sectors.
    has_compressed_entry_ = false;
    needs_confirmation_ = true;
    next_retention_position_ = 0;
    schedule_commit();
    CO_TRY(co_await commit());
    CO_TRY(co_await trim_ring());
  }
  while (!failure_ && needs_new_format()) {
    committer_wakeup_.notify_all();
    co_await home_progress_.wait();
  }
  co_return get_status();
}

// Returns when the tail has passed every entry that is sealed now.
Task<Result<>> WriteAheadLog::trim_ring() {
  const uint64_t sequence = next_sequence_ - 1;
  checkpoint_target_ = sequence;
  checkpointer_wakeup_.notify_all();
  while (!failure_ && header_.tail_sequence <= sequence) {
    co_await home_progress_.wait();
  }
  co_return get_status();
}

bool WriteAheadLog::needs_early_checkpoint() const {
  return head_position_ - header_.tail_position > get_log_ring_size(superblock_) / 8 ||
         logged_regions_.size() > budget_.region_count / 2;
}

Task<Result<>> WriteAheadLog::check_disk_not_restored() {
  const bool may_be_overwritten =
      head_position_ - trimmed_entry_position_ > get_log_copy_distance(superblock_);
  return check_not_restored(
      location_, header_,
      may_be_overwritten ? std::nullopt : std::optional(trimmed_entry_position_));
}

// Other nodes go on from what this one has written, so it watches for a restore while it is idle.
Task<Result<>> WriteAheadLog::wait_for_entry() {
  while (head_position_ == header_.tail_position) {
    if (!co_await checkpointer_wakeup_.wait_until(environment_.loop.get_time() +
                                                  kCheckpointInterval)) {
      CO_TRY(co_await check_disk_not_restored());
    }
  }
  co_return {};
}

Task<> WriteAheadLog::run_checkpointer() {
  const auto is_urgent = [this] {
    return header_.tail_sequence <= checkpoint_target_ || needs_early_checkpoint();
  };
  while (!failure_) {
    if (const Result<> result = co_await wait_for_entry(); !result) {
      fail(result.error());
      co_return;
    }
    const TimePoint deadline = environment_.loop.get_time() + kCheckpointInterval;
    while (!is_urgent() && co_await checkpointer_wakeup_.wait_until(deadline)) {
    }
    if (const Result<> result = co_await write_checkpoint(); !result) {
      fail(result.error());
    }
  }
}

Task<Result<>> WriteAheadLog::write_home_in_batches(std::vector<SectorPtr> sectors) {
  std::ranges::sort(sectors, {}, &Sector::offset_);
  for (auto first = sectors.begin(); first != sectors.end();) {
    auto last = first;
    for (size_t count = 0; count < kMaxCheckpointWriteCount && last != sectors.end(); ++count) {
      last = find_write_end(last, sectors.end(), superblock_.sector_size);
    }
    CO_TRY(co_await write_all_home({std::exchange(first, last), last}));
  }
  co_return {};
}

Task<Result<>> WriteAheadLog::write_checkpoint() {
  LogHeader header = header_;
  header.tail_position = head_position_;
  header.tail_sequence = next_sequence_;
  const uint64_t entry_position = head_entry_position_;
  std::vector<SectorPtr> sectors = overwritten_sectors_;
  std::ranges::copy(std::views::values(unwritten_), std::back_inserter(sectors));
  std::vector<Task<Result<>>> steps;
  steps.push_back(write_home_in_batches(std::move(sectors)));
  steps.push_back(check_disk_not_restored());
  CO_TRY(co_await run_all(environment_.loop, std::move(steps)));
  CO_TRY(co_await wait_until_durable(header.tail_sequence - 1));
  if (head_position_ - header_.tail_position > get_log_ring_size(superblock_) / 4) {
    count_probe("wal.log_full");
  }
  // The second copy keeps its tail. The sectors of later entries state the new one.
  CO_TRY(co_await device_.write_sector(superblock_.get_log_offset(location_.slot),
                                       {MetadataType::kLogHeader, 0, encode_log_header(header)}));
  header_ = std::move(header);
  trimmed_entry_position_ = entry_position;
  erase_if(logged_regions_,
           [this](const auto& region) { return region.second < header_.tail_sequence; });
  committer_wakeup_.notify_all();
  home_progress_.notify_all();
  co_return {};
}

}  // namespace rollfs
