#include "wal/write_ahead_log.h"

#include <ranges>

#include "base/log.h"
#include "base/probe.h"
#include "format/slot.h"
#include "runtime/combinators.h"
#include "wal/log_reader.h"
#include "wal/log_ring.h"

namespace rollfs {
namespace {

// A lock that covers one of the sectors cannot move until the whole write has completed.
constexpr uint64_t kMaxHomeWriteSize = 32 * kKiB;
// The disk works on the first part of a larger write while the others are still being transferred.
constexpr uint64_t kMaxDataWriteSize = 256 * kKiB;
constexpr uint64_t kMaxEntriesInFlight = 4;
constexpr uint64_t kMaxBulkStagedSize = 2 * kMiB;
constexpr uint64_t kMaxStagedSize = 2 * kMaxBulkStagedSize;
constexpr uint64_t kMinDelayedStagedSize = 512 * kKiB;
constexpr Duration kMaxCancellationDelay = 1ms;
// Sectors reach home this soon, so that a later downconversion usually has nothing to write.
constexpr Duration kCheckpointInterval = 1s;

// For a log without a valid header. A repair resets the versions of the slot tables, after which
// applied updates appear newer than their homes. Only the initialized sectors of the table of
// `slot` are certain to have comparable versions.
Task<Result<size_t>> count_unapplied_updates(EventLoop& loop, BlockDevice& disk,
                                             const Superblock& superblock, SlotIndex slot) {
  const std::vector<SectorUpdate> updates =
      CO_TRY(co_await salvage_unapplied_updates(loop, disk, superblock, slot));
  if (updates.empty()) {
    co_return 0;
  }
  const MetadataDevice device(disk, superblock);
  const Metadata sector =
      CO_TRY(co_await device.read_sector(superblock.get_slot_header_offset(slot)));
  const SlotHeader header = CO_TRY(decode_slot_header(sector, superblock));
  co_return std::ranges::count_if(updates, [&](const SectorUpdate& update) {
    const uint64_t table_offset = superblock.get_slot_table_offset(slot);
    const bool is_in_table = update.offset >= superblock.get_log_offset(0) &&
                             update.offset < superblock.get_group_offset(0);
    return !is_in_table || (update.offset >= table_offset &&
                            (update.offset - table_offset) / superblock.sector_size <
                                header.initialized_sector_count);
  });
}

}  // namespace

WriteAheadLog::WriteAheadLog(Environment environment, BlockDevice& disk,
                             const Superblock& superblock, SlotIndex slot,
                             std::function<void(const Error&)> handle_failure)
    : environment_(environment),
      disk_(disk),
      superblock_(superblock),
      device_(disk, superblock),
      slot_(slot),
      handle_failure_(std::move(handle_failure)),
      tasks_(environment.loop) {}

Task<Result<>> WriteAheadLog::open() {
  const Result<Metadata> sector = co_await device_.read_sector(superblock_.get_log_offset(slot_));
  const Result<LogHeader> previous =
      sector ? decode_log_header(*sector, superblock_) : Failure(sector.error());
  if (!previous && previous.error().code != kErrorCorrupt) {
    co_return Failure(previous.error());
  }
  if (!previous) {
    const size_t update_count =
        CO_TRY(co_await count_unapplied_updates(environment_.loop, disk_, superblock_, slot_));
    if (update_count > 0) {
      co_return make_error(kErrorCorrupt,
                           "the log of slot {} has a damaged header and {} unapplied updates; run "
                           "`rollfs fsck --repair`",
                           slot_, update_count);
    }
    log_warning("overwriting the log header of slot {}: {}", slot_, previous.error().to_string());
  } else if (previous->log_id != LogHeader::kClosed) {
    co_return make_error(kErrorCorrupt, "the log of slot {} was neither closed nor replayed",
                         slot_);
  }
  CO_TRY(co_await write_header({.log_id = environment_.random.generate_integer() | 1}));
  tasks_.spawn(run_committer());
  tasks_.spawn(run_checkpointer());
  co_return {};
}

Task<Result<>> WriteAheadLog::close() {
  CO_TRY(co_await checkpoint());
  CHECK(unwritten_.empty());
  tasks_.cancel_all();
  co_return co_await write_header({});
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

void WriteAheadLog::mark_dirty(Serializable& object) {
  if (!object.is_dirty()) {
    dirty_objects_.push_back(object);
    ++change_count_;
    schedule_commit();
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
  if (!sector->pending_) {
    const auto position = unwritten_.try_emplace(sector->offset_, sector).first;
    CHECK(position->second == sector);
    updated_sectors_.push_back(sector);
    ++change_count_;
    schedule_commit();
  }
  sector->pending_ = Metadata{type, sector->logged_.version, std::move(payload)};
}

void WriteAheadLog::stage_blocks(BlockNumber first_block, const Buffer& data,
                                 std::span<const uint64_t> /*block_hashes*/) {
  CHECK(data.size() % kBlockSize == 0 && data.size() <= BlockDevice::kMaxTransferSize);
  for (size_t position = 0; position < data.size(); position += kMaxDataWriteSize) {
    Buffer part = data.slice(position, std::min(data.size() - position, kMaxDataWriteSize));
    const BlockNumber block = first_block + (position / kBlockSize);
    const auto extends_last_write = [&] {
      const StagedBlocks& last = staged_blocks_.back();
      return last.first_block + last.block_count == block &&
             last.block_count * kBlockSize + part.size() <= kMaxDataWriteSize;
    };
    if (staged_blocks_.empty() || !extends_last_write()) {
      staged_blocks_.push_back({.first_block = block});
    }
    StagedBlocks& staged = staged_blocks_.back();
    staged.block_count += part.size() / kBlockSize;
    staged.data.push_back(std::move(part));
  }
  staged_size_ += data.size();
  schedule_commit();
}

bool WriteAheadLog::is_transaction_full() const {
  return staged_size_ >= kMaxStagedSize ||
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
  while (!failure_ && staged_size_ >= kMaxBulkStagedSize) {
    co_await commit_progress_.wait();
  }
  co_return get_status();
}

void WriteAheadLog::schedule_commit() {
  if (!commit_deadline_) {
    commit_deadline_ = environment_.loop.get_time() + kCommitInterval;
    committer_wakeup_.notify_all();
  }
  if (staged_size_ >= kMaxBulkStagedSize || is_transaction_full()) {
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

void WriteAheadLog::expect_cancellation() {
  if (!cancellation_deadline_) {
    cancellation_deadline_ = environment_.loop.get_time() + kMaxCancellationDelay;
  }
}

void WriteAheadLog::end_cancellation_wait() {
  if (staged_size_ < kMinDelayedStagedSize) {
    cancellation_deadline_.reset();
  } else if (cancellation_deadline_) {
    cancellation_deadline_ = TimePoint::min();
    committer_wakeup_.notify_all();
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

Task<Result<>> WriteAheadLog::wait_until_durable(uint64_t sequence) {
  while (!failure_ && durable_sequence_ < sequence) {
    co_await commit_progress_.wait();
  }
  co_return get_status();
}

// has_capacity() keeps an entry below a quarter of the ring, so half remains for the copies.
// Because space is checked before sealing, a checkpoint never waits for an entry that waits for the
// checkpoint.
bool WriteAheadLog::can_seal() const {
  return next_sequence_ - durable_sequence_ <= kMaxEntriesInFlight &&
         head_position_ - header_.tail_position <= get_log_ring_size(superblock_) / 4;
}

Task<> WriteAheadLog::run_committer() {
  while (!failure_) {
    if (!commit_deadline_ || !can_seal()) {
      co_await committer_wakeup_.wait();
    } else if (cancellation_deadline_ && staged_size_ >= kMinDelayedStagedSize &&
               environment_.loop.get_time() < *cancellation_deadline_) {
      co_await committer_wakeup_.wait_until(*cancellation_deadline_);
    } else if ((is_commit_started_ && durable_sequence_ == next_sequence_ - 1) ||
               environment_.loop.get_time() >= *commit_deadline_) {
      seal_transaction();
    } else {
      co_await committer_wakeup_.wait_until(*commit_deadline_);
    }
  }
}

void WriteAheadLog::seal_transaction() {
  while (!dirty_objects_.empty()) {
    dirty_objects_.front().serialize_if_dirty();
  }
  LogEntry entry{.log_id = header_.log_id,
                 .sequence = next_sequence_,
                 .durable_sequence = durable_sequence_,
                 .protocol_version = protocol_version_};
  entry.updates.reserve(updated_sectors_.size());
  for (const SectorPtr& sector : updated_sectors_) {
    if (sector->pending_) {
      sector->logged_ = std::move(*sector->pending_);
      sector->pending_.reset();
      ++sector->logged_.version;
      sector->logged_sequence_ = entry.sequence;
      entry.updates.push_back({sector->offset_, sector->logged_});
    }
  }
  updated_sectors_.clear();
  std::vector<StagedBlocks> staged_blocks = std::exchange(staged_blocks_, {});
  change_count_ = 0;
  staged_size_ = 0;
  commit_deadline_.reset();
  is_commit_started_ = false;
  cancellation_deadline_.reset();
  ++seal_count_;
  commit_progress_.notify_all();
  if (entry.updates.empty() && staged_blocks.empty()) {
    return;
  }

  const uint64_t ring_size = get_log_ring_size(superblock_);
  Buffer encoded = Buffer::copy_from(encode_log_entry(entry, superblock_));
  CHECK(head_position_ + encoded.size() - header_.tail_position <= ring_size);
  const bool was_empty = head_position_ == header_.tail_position;
  const uint64_t position = std::exchange(head_position_, head_position_ + encoded.size());
  ++next_sequence_;
  if (was_empty || head_position_ - header_.tail_position > ring_size / 8) {
    checkpointer_wakeup_.notify_all();
  }
  tasks_.spawn(write_transaction(
      {.sequence = entry.sequence,
       .position = position,
       .has_copy = head_position_ - header_.tail_position <= get_log_copy_distance(superblock_),
       .encoded_entry = std::move(encoded),
       .staged_blocks = std::move(staged_blocks)}));
}

Task<Result<>> WriteAheadLog::write_blocks(std::vector<StagedBlocks> staged_blocks) {
  std::vector<Task<Result<>>> writes;
  writes.reserve(staged_blocks.size());
  for (StagedBlocks& staged : staged_blocks) {
    writes.push_back(
        disk_.write(staged.first_block * kBlockSize, std::move(staged.data), Durability::kDurable));
  }
  return run_all(environment_.loop, std::move(writes));
}

Task<> WriteAheadLog::write_transaction(SealedTransaction transaction) {
  // The blocks precede the entry, because no checksum can prove that they have arrived: their
  // previous content is user data, which can have the same checksum.
  Result<> result = co_await write_blocks(std::move(transaction.staged_blocks));
  std::vector<RingWrite> writes{{transaction.position, transaction.encoded_entry}};
  if (transaction.has_copy) {
    writes.push_back(
        {transaction.position + get_log_copy_distance(superblock_), transaction.encoded_entry});
  } else if (result) {
    // The entry can overlap the copy of an earlier one, whose write must not arrive later.
    result = co_await wait_until_durable(transaction.sequence - 1);
  }
  if (result) {
    result = co_await write_to_ring(environment_.loop, disk_, superblock_, slot_, writes);
  }
  if (result) {
    // Replay stops at the first incomplete entry, so entries become durable in order.
    result = co_await wait_until_durable(transaction.sequence - 1);
  }
  if (!result) {
    fail(result.error());
    co_return;
  }
  durable_sequence_ = transaction.sequence;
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
    auto last = std::next(first);
    for (uint64_t size = superblock_.sector_size;
         last != sectors.end() && size < kMaxHomeWriteSize &&
         (*last)->offset_ == (*first)->offset_ + size;
         size += superblock_.sector_size) {
      ++last;
    }
    tasks_.spawn(run_home_write({std::exchange(first, last), last}));
  }
}

// `sectors` are adjacent.
Task<> WriteAheadLog::run_home_write(std::vector<SectorPtr> sectors) {
  std::vector<Metadata> contents;
  contents.reserve(sectors.size());
  uint64_t sequence = 0;
  for (const SectorPtr& sector : sectors) {
    contents.push_back(sector->logged_);
    sequence = std::max(sequence, sector->logged_sequence_);
  }
  Result<> result = co_await wait_until_durable(sequence);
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
    if (sector.is_checkpointed()) {
      unwritten_.erase(sector.offset_);
    }
  }
  home_progress_.notify_all();
}

Task<Result<>> WriteAheadLog::checkpoint() {
  CO_TRY(co_await commit());
  const uint64_t sequence = next_sequence_ - 1;
  checkpoint_target_ = sequence;
  checkpointer_wakeup_.notify_all();
  while (!failure_ && header_.tail_sequence <= sequence) {
    co_await home_progress_.wait();
  }
  co_return get_status();
}

Task<> WriteAheadLog::run_checkpointer() {
  const auto is_urgent = [this] {
    return header_.tail_sequence <= checkpoint_target_ ||
           head_position_ - header_.tail_position > get_log_ring_size(superblock_) / 8;
  };
  while (!failure_) {
    while (head_position_ == header_.tail_position) {
      co_await checkpointer_wakeup_.wait();
    }
    const TimePoint deadline = environment_.loop.get_time() + kCheckpointInterval;
    while (!is_urgent() && co_await checkpointer_wakeup_.wait_until(deadline)) {
    }
    if (const Result<> result = co_await write_checkpoint(); !result) {
      fail(result.error());
    }
  }
}

Task<Result<>> WriteAheadLog::write_checkpoint() {
  const LogHeader header{header_.log_id, head_position_, next_sequence_};
  const auto sectors = std::views::values(unwritten_);
  CO_TRY(co_await write_all_home({sectors.begin(), sectors.end()}));
  CO_TRY(co_await wait_until_durable(header.tail_sequence - 1));
  if (head_position_ - header_.tail_position > get_log_ring_size(superblock_) / 4) {
    count_probe("wal.log_full");
  }
  CO_TRY(co_await write_header(header));
  committer_wakeup_.notify_all();
  home_progress_.notify_all();
  co_return {};
}

Task<Result<>> WriteAheadLog::write_header(LogHeader header) {
  CO_TRY(co_await device_.write_sector(superblock_.get_log_offset(slot_),
                                       {MetadataType::kLogHeader, 0, encode_log_header(header)}));
  header_ = header;
  co_return {};
}

}  // namespace rollfs
