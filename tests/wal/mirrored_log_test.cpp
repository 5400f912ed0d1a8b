// The log of format 2: commits, and replay after torn writes and damage.
#include <gtest/gtest-spi.h>

#include "base/block_hash.h"
#include "sim_cluster/bad_sector_device.h"
#include "wal/log_fixture.h"
#include "wal/mirrored_ring.h"
#include "wal/replay.h"

namespace rollfs {
namespace {

using SectorFilter = std::function<bool(uint64_t offset)>;

// Writes only the sectors that a filter accepts. A write that has lost a sector fails.
class TearingDevice final : public ForwardingDevice {
 public:
  TearingDevice(EventLoop& loop, std::unique_ptr<BlockDevice> device, SimulatedDisk& disk,
                SectorFilter filter)
      : ForwardingDevice(*device),
        loop_(loop),
        device_(std::move(device)),
        disk_(disk),
        filter_(std::move(filter)) {}

  Task<Result<>> write(uint64_t offset, BufferList data, Durability /*durability*/) override {
    Result<> result;
    for (const Buffer& buffer : data) {
      for (size_t position = 0; position < buffer.size(); position += get_sector_size()) {
        if (filter_(offset + position)) {
          disk_.write_image(offset + position,
                            buffer.get_span().subspan(position, get_sector_size()));
        } else {
          result = make_error(EIO);
        }
      }
      offset += buffer.size();
    }
    co_await sleep_for(loop_, 1us);  // Concurrent writes start before this one fails.
    co_return result;
  }

 private:
  EventLoop& loop_;
  std::unique_ptr<BlockDevice> device_;
  SimulatedDisk& disk_;
  SectorFilter filter_;
};

// The parameter is also the sector size.
class MirroredLogTest : public LogTest {
 protected:
  MirroredLogTest() : LogTest(GetParam()) { superblock_.has_format_2 = true; }

  void SetUp() override {
    write_metadata(superblock_.get_slot_header_offset(kSlot),
                   {MetadataType::kSlotHeader, 1, encode_slot_header({})});
    for (const size_t index : {0, 1}) {
      write_metadata(get_sector_offset(index), make_metadata(kInitialRecordVersion, "0"));
    }
    ASSERT_OK(open_log());
  }

  // Puts `value` into the sectors 0 and 1, and into the blocks 2 * `value` and 2 * `value` + 1.
  Result<> commit_value(uint64_t value) {
    const std::array sectors = {load_sector(0), load_sector(1)};
    for (const size_t index : {0, 1}) {
      update_sector(sectors.at(index), fmt::format("{:<300}", value));
      stage_block((2 * value) + index, value);
    }
    return run_task(log_->commit());
  }

  // The same as release 1.3.0 does it: the entry has the hashes and the parity of the blocks, and
  // is written concurrently with them. Every entry of `log_` must be at home.
  Result<> commit_hashed_value(uint64_t value) {
    const LogHeader header = read_log_header();
    if (std::exchange(hashed_log_id_, header.log_id) != header.log_id) {
      hashed_entry_count_ = 0;
    }
    const uint64_t sequence = header.tail_sequence + hashed_entry_count_;
    const uint64_t position =
        header.tail_position + (hashed_entry_count_ * get_hashed_entry_size());
    ++hashed_entry_count_;
    LogEntry entry{.log_id = header.log_id,
                   .sequence = sequence,
                   .durable_sequence = sequence - 1,
                   .hashed_blocks = {{.first_block = get_block_number(2 * value)}},
                   .parity = Bytes(GetParam())};
    const Buffer block = make_block(value);
    std::vector<DiskWrite> writes;
    for (const size_t index : {0, 1}) {
      entry.updates.push_back(
          {get_sector_offset(index), make_metadata(read_home(index).version + hashed_entry_count_,
                                                   fmt::format("{:<300}", value))});
      entry.hashed_blocks.front().hashes.push_back(
          compute_block_hash(block.get_span(), superblock_.get_checksum_seed()));
      add_to_parity(entry.parity, block.get_span());
      writes.push_back({get_block_number((2 * value) + index) * kBlockSize, {block}});
    }
    const Buffer sectors = Buffer::copy_from(encode_log_sectors(
        encode_unpadded_log_entry(entry, superblock_), position, header, superblock_, kSlot));
    EXPECT_EQ(sectors.size(), get_hashed_entry_size());
    add_mirrored_ring_writes(writes, {get_loop(), *device_, superblock_, kSlot}, position, sectors);
    return run_task(write_all(get_loop(), *device_, std::move(writes)));
  }

  // Commits with `commit`, which tears at random, and replays.
  void check_torn_commits(const std::function<Result<>(uint64_t)>& commit) {
    std::set<bool> outcomes;
    for (uint64_t value = 2; value < 200; value += 2) {
      uint64_t loss_percent = 0;
      crash_node();
      ASSERT_OK(replay());
      tear_writes([&](uint64_t /*offset*/) { return generate_below(100) >= loss_percent; });
      ASSERT_OK(open_log());
      ASSERT_OK(commit(value - 1));
      loss_percent = generate_below(50);
      const bool is_acknowledged = commit(value).has_value();
      const uint64_t log_id = log_->get_log_id();
      crash_node();
      ASSERT_OK(replay());
      const bool is_applied = read_value() == value;
      ASSERT_TRUE(is_applied || (!is_acknowledged && read_value() == value - 1));
      EXPECT_EQ(require_value(run_task(read_last_replayed_sequence(
                    {get_loop(), *device_, superblock_, kSlot}, log_id))),
                is_applied ? 2 : 1);
      if (!is_acknowledged) {
        outcomes.insert(is_applied);
      }
    }
    EXPECT_EQ(outcomes.size(), 2);
  }

  // Fails the test unless the commit of the returned value is complete at home.
  uint64_t read_value() {
    const Metadata home = read_home(0);
    const uint64_t value = std::stoull(std::string(as_text(home.payload)));
    EXPECT_EQ(read_home(1), home);
    EXPECT_TRUE(value == 0 || (has_block(2 * value, value) && has_block((2 * value) + 1, value)));
    return value;
  }

  void tear_writes(SectorFilter filter) {
    device_ =
        std::make_unique<TearingDevice>(get_loop(), std::move(device_), disk_, std::move(filter));
  }
  void crash_after_sectors(size_t sector_count) {
    tear_writes([sector_count, index = size_t{0}](uint64_t /*offset*/) mutable {
      return index++ < sector_count;
    });
  }
  void erase_sector(uint64_t offset) { disk_.write_image(offset, Bytes(GetParam())); }

  uint64_t get_ring_offset(size_t copy_index, uint64_t position) {
    return get_mirrored_ring_offset(superblock_, kSlot, copy_index) +
           (position % get_mirrored_ring_size(superblock_));
  }

  // Returns the last value, after which the next entries wrap around the ring.
  uint64_t fill_ring() {
    for (uint64_t value = 1;; ++value) {
      require_value(commit_value(value));
      require_value(run_task(log_->checkpoint()));
      if (read_log_header().tail_position + get_entry_size() >=
          get_mirrored_ring_size(superblock_)) {
        return value;
      }
    }
  }
  static uint64_t get_entry_size() { return (GetParam() == 512 ? 2 : 1) * GetParam(); }
  static uint64_t get_hashed_entry_size() { return get_entry_size() + GetParam(); }

  // Returns a function that restores the log, the two sectors and the blocks of `value`.
  std::function<void()> save_image(uint64_t value) {
    std::map<uint64_t, Bytes> parts;
    for (const auto& [offset, size] :
         std::map<uint64_t, uint64_t>{{superblock_.get_log_offset(kSlot), superblock_.log_size},
                                      {get_sector_offset(0), 2 * GetParam()},
                                      {get_block_number(2 * value) * kBlockSize, 2 * kBlockSize}}) {
      parts[offset] = disk_.read_image(offset, size);
    }
    return [this, parts] {
      crash_node();
      for (const auto& [offset, bytes] : parts) {
        disk_.write_image(offset, bytes);
      }
    };
  }

  void check_single_damaged_sectors(bool has_hashes) {
    const uint64_t value = fill_ring() + 3;
    const uint64_t log_offset = superblock_.get_log_offset(kSlot);
    const Bytes old_log = disk_.read_image(log_offset, superblock_.log_size);
    const uint64_t tail_position = read_log_header().tail_position;
    for (const uint64_t next_value : {value - 2, value - 1, value}) {
      ASSERT_OK(has_hashes ? commit_hashed_value(next_value) : commit_value(next_value));
    }
    std::vector<uint64_t> offsets;
    for (const size_t index : {0, 1}) {
      offsets.push_back(get_log_header_offset(superblock_, kSlot, index));
      for (uint64_t distance = 0; distance <= 3 * get_hashed_entry_size(); distance += GetParam()) {
        offsets.push_back(get_ring_offset(index, tail_position + distance));
      }
      for (uint64_t offset = 0; has_hashes && offset < kBlockSize; offset += GetParam()) {
        offsets.push_back((get_block_number((2 * value) + index) * kBlockSize) + offset);
      }
    }
    std::set<uint64_t> unreadable_offsets;
    const std::map<std::string, std::function<void(uint64_t)>> kinds{
        {"bit flip", [this](uint64_t offset) { damage_byte(offset + generate_below(GetParam())); }},
        {"zeros", [this](uint64_t offset) { erase_sector(offset); }},
        {"misdirected write",
         [this](uint64_t offset) {
           disk_.write_image(offset, disk_.read_image(offset - GetParam(), GetParam()));
         }},
        {"lost write",
         [&](uint64_t offset) {
           disk_.write_image(offset, ByteSpan(old_log).subspan(
                                         (offset - log_offset) % old_log.size(), GetParam()));
         }},
        {"medium error", [&](uint64_t offset) {
           unreadable_offsets = {offset};
           device_ = std::make_unique<BadSectorDevice>(std::move(device_), unreadable_offsets,
                                                       kErrorMedium);
         }}};
    const auto restore_image = save_image(value);
    for (const uint64_t offset : offsets) {
      for (const auto& [kind, damage_sector] : kinds) {
        restore_image();
        damage_sector(offset);
        const LogScan scan = generate_below(2) == 0 ? LogScan::kWholeRing : LogScan::kTailWindow;
        ASSERT_OK(
            run_task(replay_log(process_.get_environment(), *device_, superblock_, kSlot, scan)));
        ASSERT_EQ(read_value(), value) << kind << " at " << offset;
      }
    }
  }

  uint64_t hashed_log_id_ = 0;
  uint64_t hashed_entry_count_ = 0;  // Of that log.
};

INSTANTIATE_TEST_SUITE_P(SectorSizes, MirroredLogTest, testing::Values(512, 4096));

TEST_P(MirroredLogTest, CommitTakesOneRoundTripAfterItsBlocks) {
  constexpr Duration kLatency = 20ms;
  disk_.set_latency(kLatency, 0ms);
  const SectorPtr sector = load_sector(0);
  for (const int64_t round_trip_count : {1, 2, 1}) {
    update_sector(sector, std::to_string(round_trip_count));
    if (round_trip_count == 2) {
      stage_block(0, 1);
    }
    const Duration start_time = simulator_->get_elapsed_time();
    const uint64_t write_count = disk_.get_statistics().write_count;
    ASSERT_OK(run_task(log_->commit()));
    EXPECT_EQ((simulator_->get_elapsed_time() - start_time) / kLatency, round_trip_count);
    EXPECT_EQ(disk_.get_statistics().write_count - write_count, 1 + round_trip_count);
  }
}

TEST_P(MirroredLogTest, LogStaysWithinItsRedirectionBudget) {
  constexpr size_t kBudget = 16;
  log_->set_redirection_budget({.region_size = GetParam(), .region_count = kBudget});
  const std::vector<SectorPtr> sectors =
      require_value(run_task(log_->load_sectors(get_sector_offset(0), 10 * kBudget)));
  for (const SectorPtr& sector : sectors) {
    update_sector(sector, "1");
    ASSERT_OK(run_task(log_->commit()));
    ASSERT_LE(log_->get_durable_sequence() - log_->get_settled_sequence(), kBudget);
  }
}

TEST_P(MirroredLogTest, EntryWithDamagedBlocksIsApplied) {
  ASSERT_OK(commit_value(1));
  const Metadata expected = load_sector(0)->get_content();
  crash_node();
  damage_byte(get_block_number(2) * kBlockSize);
  damage_byte(get_block_number(3) * kBlockSize);
  ASSERT_OK(replay());
  EXPECT_EQ(read_home(0), expected);
}

TEST_P(MirroredLogTest, CheckpointAndReplayRepeatADroppedHomeWrite) {
  for (const uint64_t value : {1, 2}) {
    ASSERT_OK(commit_value(value));
    bool is_dropped = false;
    disk_.get_sector_faults().set_dropped_writes([&](uint64_t offset, ByteSpan /*data*/) {
      return offset == get_sector_offset(0) && !std::exchange(is_dropped, true);
    });
    if (value == 1) {
      ASSERT_OK(run_task(log_->checkpoint()));
    } else {
      crash_node();
      ASSERT_OK(replay());
    }
    disk_.get_sector_faults().clear_faults();
    EXPECT_TRUE(is_dropped);
    EXPECT_EQ(read_value(), value);
  }
}

TEST_P(MirroredLogTest, LogKeepsAnUpdateWhoseHomeWritesAreAllDropped) {
  ASSERT_OK(commit_value(1));
  disk_.get_sector_faults().set_dropped_writes(
      [this](uint64_t offset, ByteSpan /*data*/) { return offset == get_sector_offset(0); });
  EXPECT_EQ(get_error_code(run_task(log_->checkpoint())), EIO);
  crash_node();
  disk_.get_sector_faults().clear_faults();
  ASSERT_OK(replay());
  EXPECT_EQ(read_value(), 1);
}

TEST_P(MirroredLogTest, LastWriteWindowCoversTheWritesInFlightOfALargeEntry) {
  const uint64_t ring_size = get_mirrored_ring_size(superblock_);
  for (uint64_t position = 0; position < ring_size / 2; position += (ring_size / 7) + GetParam()) {
    crash_node();
    ASSERT_OK(replay());
    std::vector<uint64_t> held_offsets;
    bool is_holding = false;
    tear_writes([&](uint64_t offset) {
      const bool is_held = is_holding && offset >= get_ring_offset(1, position) &&
                           offset <= get_ring_offset(1, ring_size - 1);
      if (is_held) {
        held_offsets.push_back(offset);
      }
      return !is_held;
    });
    ASSERT_OK(open_log());
    is_holding = true;
    for (const SectorPtr& sector : require_value(
             run_task(log_->load_sectors(get_sector_offset(2), ring_size / GetParam() / 2)))) {
      update_sector(sector, fmt::format("{:{}}", position, superblock_.get_payload_capacity()));
    }
    ASSERT_FALSE(run_task(log_->commit()));
    const uint64_t log_id = log_->get_log_id();
    crash_node();
    const std::vector<DiskRange> window = merge_ranges(require_value(
        run_task(find_last_write_window({get_loop(), *device_, superblock_, kSlot}, log_id))));
    ASSERT_FALSE(held_offsets.empty());
    for (const uint64_t offset : held_offsets) {
      ASSERT_FALSE(find_overlaps(window, {offset, GetParam()}).empty()) << offset;
    }
  }
}

TEST_P(MirroredLogTest, OneDamagedSectorOfTheLogLosesNothing) {
  check_single_damaged_sectors(/*has_hashes=*/false);
}

TEST_P(MirroredLogTest, OneDamagedSectorOfTheLogOrTheLastHashedBlocksLosesNothing) {
  check_single_damaged_sectors(/*has_hashes=*/true);
}

TEST_P(MirroredLogTest, DamageToBothCopiesOfASectorFailsTheReplayUntilASalvage) {
  ASSERT_OK(commit_value(1));
  ASSERT_OK(commit_value(2));
  const auto restore_image = save_image(2);
  for (uint64_t position = get_entry_size(); position < 2 * get_entry_size();
       position += GetParam()) {
    restore_image();
    erase_sector(get_ring_offset(0, position));
    damage_byte(get_ring_offset(1, position) + 100);
    ASSERT_EQ(get_error_code(replay()), kErrorCorrupt);
    EXPECT_EQ(read_value(), 0);
    const LogLocation log{get_loop(), *device_, superblock_, kSlot};
    ASSERT_OK(run_task(apply_replay_plan(log, require_value(run_task(plan_salvage(log))))));
    EXPECT_EQ(read_value(), 1);

    ASSERT_OK(open_log());  // This log ends at the sectors that were damaged.
    ASSERT_OK(commit_value(3));
    crash_node();
    ASSERT_OK(replay());
    EXPECT_EQ(read_value(), 3);
  }
}

TEST_P(MirroredLogTest, LaterEntryExposesTheLossOfBothWritesOfAnEntry) {
  const Bytes old_sector = disk_.read_image(get_ring_offset(0, 0), GetParam());
  ASSERT_OK(commit_value(1));
  ASSERT_OK(commit_value(2));
  crash_node();
  disk_.write_image(get_ring_offset(0, 0), old_sector);
  disk_.write_image(get_ring_offset(1, 0), old_sector);
  EXPECT_EQ(get_error_code(replay()), kErrorCorrupt);
}

TEST_P(MirroredLogTest, SalvageWithoutHeadersFindsTheLatestLogAndKeepsAZeroedHome) {
  const uint64_t value = fill_ring() + 1;
  ASSERT_OK(run_task(log_->close()));
  ASSERT_OK(open_log());
  ASSERT_OK(commit_value(value));
  const Metadata expected = load_sector(0)->get_content();
  crash_node();
  erase_sector(get_log_header_offset(superblock_, kSlot, 0));
  erase_sector(get_log_header_offset(superblock_, kSlot, 1));
  erase_sector(get_sector_offset(1));
  EXPECT_EQ(get_error_code(replay()), kErrorCorrupt);
  EXPECT_EQ(get_error_code(open_log()), kErrorCorrupt);
  EXPECT_THAT(
      require_value(run_task(plan_salvage({get_loop(), *device_, superblock_, kSlot}))).updates,
      testing::ElementsAre(SectorUpdate{get_sector_offset(0), expected}));
}

TEST_P(MirroredLogTest, TornCommitIsAppliedWhollyOrNotAtAll) {
  check_torn_commits([this](uint64_t value) { return commit_value(value); });
  EXPECT_EQ(probes_.get_count("wal.entry_without_its_blocks"), 0);
}

TEST_P(MirroredLogTest, TornCommitWithHashesIsAppliedWhollyOrNotAtAll) {
  check_torn_commits([this](uint64_t value) { return commit_hashed_value(value); });
  EXPECT_GT(probes_.get_count("wal.data_sector_rebuilt"), 0);
  EXPECT_GT(probes_.get_count("wal.entry_without_its_blocks"), 0);
}

// The lock has moved, and another file now has a block that differs in one sector.
TEST_P(MirroredLogTest, EntryWithADamagedHomeIsAppliedWithoutWritingItsBlocks) {
  ASSERT_OK(commit_hashed_value(1));
  const Metadata expected = make_metadata(kInitialRecordVersion + 1, fmt::format("{:<300}", 1));
  write_metadata(get_sector_offset(0), expected);
  const uint64_t block_offset = get_block_number(2) * kBlockSize;
  damage_byte(block_offset);
  const Bytes reused_block = disk_.read_image(block_offset, kBlockSize);
  const auto restore_image = save_image(1);
  for (const bool is_zeroed : {false, true}) {
    restore_image();
    is_zeroed ? erase_sector(get_sector_offset(0)) : damage_byte(get_sector_offset(0) + 100);
    ASSERT_OK(replay());
    EXPECT_EQ(read_home(1), expected);
    EXPECT_EQ(disk_.read_image(block_offset, kBlockSize), reused_block);
  }
}

TEST_P(MirroredLogTest, EntryWithUnreadableBlocksIsApplied) {
  ASSERT_OK(commit_hashed_value(1));
  crash_node();
  const std::set<uint64_t> offsets{get_block_number(2) * kBlockSize,
                                   get_block_number(3) * kBlockSize};
  device_ = std::make_unique<BadSectorDevice>(std::move(device_), offsets, kErrorMedium);
  ASSERT_OK(replay());
  EXPECT_EQ(read_value(), 1);
}

TEST_P(MirroredLogTest, InterruptedReplayStillRebuildsTheDataSector) {
  ASSERT_OK(commit_hashed_value(1));
  damage_byte(get_block_number(3) * kBlockSize);
  erase_sector(get_ring_offset(0, 0));
  const auto restore_image = save_image(1);
  size_t sector_count = 0;
  for (bool is_complete = false; !is_complete; ++sector_count) {
    restore_image();
    crash_after_sectors(sector_count);
    is_complete = replay().has_value();
    crash_node();
    ASSERT_OK(replay());
    ASSERT_EQ(read_value(), 1) << "crash after " << sector_count << " sectors";
  }
  EXPECT_EQ(sector_count, 7);  // The ring, the block, two homes and two headers were written.
}

TEST_P(MirroredLogTest, SwitchFromFormat1SurvivesACrashAtAnyWrite) {
  crash_node();
  superblock_.has_format_2 = false;
  disk_.write_image(superblock_.get_log_offset(kSlot), Bytes(superblock_.log_size));
  const auto restore_image = save_image(2);
  const size_t ring_sector_count = kLogCopyCount * get_mirrored_ring_size(superblock_) / GetParam();
  bool is_acknowledged = false;
  for (size_t limit = 0; !is_acknowledged;
       limit += limit > 8 && limit + 200 < ring_sector_count
                    ? std::max<size_t>(ring_sector_count - limit, 400) / 2
                    : 1) {
    restore_image();
    size_t written_count = 0;
    superblock_.has_format_2 = false;
    tear_writes(
        [&](uint64_t /*offset*/) { return !superblock_.has_format_2 || written_count++ < limit; });
    ASSERT_OK(open_log());
    ASSERT_OK(commit_value(1));
    superblock_.has_format_2 = true;
    is_acknowledged = commit_value(2).has_value();
    EXPECT_TRUE(!is_acknowledged || read_log_header().has_format_2());
    crash_node();
    EXPECT_FALSE(
        require_value(run_task(rollfs::read_log_header({get_loop(), *device_, superblock_, kSlot})))
            .copy_damage);
    ASSERT_OK(replay());
    ASSERT_GE(read_value(), is_acknowledged ? 2 : 1) << "crash after " << limit << " sectors";
  }
}

TEST_P(MirroredLogTest, ReplayRestoresARetainedSectorThatHasNotChangedForAWholeRing) {
  const uint64_t offset = superblock_.get_slot_header_offset(kSlot);
  log_->set_retained(require_value(run_task(log_->load_sector(offset))), true);
  for (uint64_t value = 1; value < 2 * get_mirrored_ring_size(superblock_) / get_entry_size();
       ++value) {
    ASSERT_OK(commit_value(value));
  }
  ASSERT_OK(run_task(log_->checkpoint()));
  crash_node();
  const Bytes expected = disk_.read_image(offset, GetParam());
  erase_sector(offset);
  ASSERT_OK(run_task(
      replay_log(process_.get_environment(), *device_, superblock_, kSlot, LogScan::kTailWindow)));
  EXPECT_EQ(disk_.read_image(offset, GetParam()), expected);
}

// Expected failure: a known issue. No call is known to make such a transaction.
TEST_P(MirroredLogTest, CommitsATransactionAboveHalfOfTheLog) {
  const size_t sector_count = get_mirrored_ring_size(superblock_) / GetParam() * 11 / 10;
  const std::string text(superblock_.get_payload_capacity(), 'x');
  for (const SectorPtr& sector :
       require_value(run_task(log_->load_sectors(get_sector_offset(0), sector_count)))) {
    update_sector(sector, text);
  }
  const Result<> result = run_task(log_->commit());
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(result), "exceeds the log");
}

TEST_P(MirroredLogTest, LargeEntryWaitsUntilBothCopiesFit) {
  const size_t sector_count = get_mirrored_ring_size(superblock_) / GetParam() * 95 / 100;
  const std::vector<SectorPtr> sectors =
      require_value(run_task(log_->load_sectors(get_sector_offset(0), sector_count)));
  std::string text;
  for (const size_t count : {sector_count / 5, sector_count}) {
    text = fmt::format("{:{}}", count, superblock_.get_payload_capacity());
    for (const SectorPtr& sector : std::span(sectors).first(count)) {
      update_sector(sector, text);
    }
    ASSERT_OK(run_task(log_->commit()));
  }
  EXPECT_EQ(probes_.get_count("wal.entry_awaits_empty_ring"), 1);
  crash_node();
  disk_.write_image(get_ring_offset(0, 0), Bytes(get_mirrored_ring_size(superblock_)));
  ASSERT_OK(replay());
  for (size_t index = 0; index < sector_count; ++index) {
    ASSERT_EQ(as_text(read_home(index).payload), text);
  }
}

}  // namespace
}  // namespace rollfs
