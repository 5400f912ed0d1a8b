// Commits whose entry contains their blocks: round trips, and replay after each fault.
#include "format/slot.h"
#include "wal/late_write_targets.h"
#include "wal/log_fixture.h"
#include "wal/mirrored_ring.h"
#include "wal/replay.h"

namespace rollfs {
namespace {

// A sector is old if its write was not executed, was dropped, or is late.
enum class SectorState : uint8_t { kOld, kNew, kDamaged };

// The first sector or the other sectors of one write command.
struct WritePart {
  uint64_t offset = 0;
  Bytes old_content;
  Bytes new_content;
};

constexpr Duration kLatency = 10ms;
constexpr size_t kPartsPerCommand = 2;
// The commands of a commit: both copies of the entry, then the blocks.
using PartStates = std::array<SectorState, (kLogCopyCount + 1) * kPartsPerCommand>;

// The parameter is also the sector size.
class EmbeddedBlocksTest : public LogTest {
 protected:
  EmbeddedBlocksTest() : LogTest(GetParam()) { superblock_.has_format_2 = true; }

  void SetUp() override {
    write_metadata(superblock_.get_slot_header_offset(kSlot),
                   {MetadataType::kSlotHeader, 1, encode_slot_header({})});
    write_metadata(get_sector_offset(0), make_metadata(kInitialRecordVersion, "old"));
    ASSERT_OK(open_log());
    log_->set_protocol_version({1, 4}, /*allows_compression=*/true);
    sector_ = load_sector(0);
  }

  LogLocation get_location() { return {get_loop(), *device_, superblock_, kSlot}; }
  [[nodiscard]] uint64_t get_data_offset() const { return get_block_number(0) * kBlockSize; }
  Bytes read_data() { return disk_.read_image(get_data_offset(), data_.size()); }

  // The data is incompressible.
  void stage_write(size_t block_count = 2, bool has_checksums = true) {
    data_.resize(block_count * kBlockSize);
    std::ranges::generate(data_, [this] { return static_cast<std::byte>(generate_below(256)); });
    log_->stage_blocks(get_block_number(0), Buffer::copy_from(data_), has_checksums);
    update_sector(sector_, fmt::format("{}", log_->get_running_sequence()));
  }

  int64_t count_commit_round_trips() {
    disk_.set_latency(kLatency, 0ms);
    const Duration start_time = simulator_->get_elapsed_time();
    EXPECT_OK(run_task(log_->commit()));
    return (simulator_->get_elapsed_time() - start_time) / kLatency;
  }

  // Commits, crashes, and returns what the commit has written, in the order of PartStates.
  std::vector<WritePart> record_commit() {
    std::map<uint64_t, WritePart> parts;
    disk_.get_sector_faults().set_dropped_writes([&](uint64_t offset, ByteSpan data) {
      for (const ByteSpan part : {data.first(GetParam()), data.subspan(GetParam())}) {
        parts[offset] = {.offset = offset, .new_content = Bytes(part.begin(), part.end())};
        offset += part.size();
      }
      return true;
    });
    stage_write();
    EXPECT_OK(run_task(log_->commit()));
    disk_.get_sector_faults().clear_faults();
    crash_node();
    std::vector<WritePart> result;
    for (auto& [offset, part] : parts) {
      part.old_content = disk_.read_image(offset, part.new_content.size());
      result.push_back(std::move(part));
    }
    return result;
  }

  void write_parts(std::span<const WritePart> parts, const PartStates& states) {
    for (size_t index = 0; const WritePart& part : parts) {
      const SectorState state = states.at(index++);
      disk_.write_image(part.offset,
                        state == SectorState::kOld ? part.old_content : part.new_content);
      for (size_t offset = 0; state == SectorState::kDamaged && offset < part.new_content.size();
           offset += GetParam()) {
        damage_byte(part.offset + offset + 100);
      }
    }
  }

  // The first part of the entry without a new copy decides, as for an entry without blocks.
  static SectorState get_entry_state(const PartStates& states) {
    for (size_t index = 0; index < kPartsPerCommand; ++index) {
      const std::set copies{states.at(index), states.at(kPartsPerCommand + index)};
      if (!copies.contains(SectorState::kNew)) {
        return *copies.begin();
      }
    }
    return SectorState::kNew;
  }

  void check_replay(const PartStates& states) {
    const SectorState expected = get_entry_state(states);
    EXPECT_EQ(get_error_code(replay()), expected == SectorState::kDamaged ? kErrorCorrupt : 0);
    EXPECT_EQ(as_text(read_home(0).payload), expected == SectorState::kNew ? "1" : "old");
    EXPECT_TRUE(expected != SectorState::kNew || read_data() == data_);
  }

  RingContents read_ring() {
    return require_value(
        run_task(read_mirrored_ring(get_location(), read_log_header(), LogScan::kWholeRing)));
  }

  SectorPtr sector_;
  Bytes data_;
};

INSTANTIATE_TEST_SUITE_P(SectorSize, EmbeddedBlocksTest, testing::Values(512, 4096),
                         testing::PrintToStringParamName());

TEST_P(EmbeddedBlocksTest, SmallCommitTakesOneRoundTrip) {
  stage_write();
  EXPECT_EQ(count_commit_round_trips(), 1);
  EXPECT_EQ(read_data(), data_);
}

TEST_P(EmbeddedBlocksTest, LargeOrUnverifiedBlocksPrecedeTheirEntry) {
  stage_write(/*block_count=*/16);
  EXPECT_EQ(count_commit_round_trips(), 2);
  stage_write(/*block_count=*/1, /*has_checksums=*/false);
  EXPECT_EQ(count_commit_round_trips(), 2);
  EXPECT_EQ(probes_.get_count("wal.blocks_embedded"), 0);
}

TEST_P(EmbeddedBlocksTest, BlocksPrecedeTheEntryThatReplacesADamagedSector) {
  stage_write();
  ASSERT_OK(run_task(log_->replace_damaged_sector(get_sector_offset(1), MetadataType::kInode, {})));
  EXPECT_EQ(probes_.get_count("wal.blocks_embedded"), 0);
}

TEST_P(EmbeddedBlocksTest, PeriodicCommitWritesItsBlocksOnce) {
  stage_write();
  ASSERT_OK(run_task(log_->wait_for_commit(log_->get_commit_mark())));
  EXPECT_EQ(probes_.get_count("wal.blocks_embedded"), 0);
}

// Covers a power loss at each step, and any damaged sectors and dropped writes on top of it.
TEST_P(EmbeddedBlocksTest, OnlyTheSectorsOfTheEntryDecideTheReplay) {
  const std::vector<WritePart> parts = record_commit();
  PartStates states{};
  ASSERT_EQ(parts.size(), states.size());
  const Bytes log_image = disk_.read_image(superblock_.get_log_offset(kSlot), superblock_.log_size);
  const Metadata home = read_home(0);
  for (size_t combination = 0; combination < 729 && !HasFailure(); ++combination) {
    SCOPED_TRACE(combination);
    for (size_t digits = combination; SectorState & state : states) {
      state = static_cast<SectorState>(std::exchange(digits, digits / 3) % 3);
    }
    disk_.write_image(superblock_.get_log_offset(kSlot), log_image);
    write_metadata(get_sector_offset(0), home);
    write_parts(parts, states);
    check_replay(states);
  }
}

TEST_P(EmbeddedBlocksTest, ReplayCanBeInterruptedAtAnyTime) {
  const std::vector<WritePart> parts = record_commit();
  write_parts(parts, {SectorState::kNew, SectorState::kNew});
  disk_.set_latency(1ms, 1ms);
  for (Duration timeout = 100us; !replay(timeout); timeout += 100us) {
    crash_node();
    ASSERT_TRUE(as_text(read_home(0).payload) == "old" || read_data() == data_);
  }
  EXPECT_EQ(as_text(read_home(0).payload), "1");
  EXPECT_EQ(read_data(), data_);
}

TEST_P(EmbeddedBlocksTest, EveryLateWriteOfAnAppliedCommitIsQuarantined) {
  const std::vector<WritePart> parts = record_commit();
  write_parts(parts, {SectorState::kNew, SectorState::kNew});
  const ReplayPlan plan = require_value(run_task(plan_replay(get_location())));
  const std::vector<DiskRange> targets =
      merge_ranges(require_value(run_task(list_late_write_targets(get_location(), plan))));
  for (const WritePart& part : parts) {
    EXPECT_TRUE(list_gaps(targets, {part.offset, part.new_content.size()}).empty()) << part.offset;
  }
}

TEST_P(EmbeddedBlocksTest, LateEntryAfterTheReplayHasNoEffect) {
  const std::vector<WritePart> parts = record_commit();
  ASSERT_OK(replay());
  ASSERT_OK(open_log());
  crash_node();
  write_parts(parts, {SectorState::kNew, SectorState::kNew, SectorState::kNew, SectorState::kNew});
  ASSERT_OK(replay());
  EXPECT_EQ(as_text(read_home(0).payload), "old");
  EXPECT_NE(read_data(), data_);
}

// After the home write, another node can free the blocks and reuse them.
TEST_P(EmbeddedBlocksTest, ReplayLeavesBlocksThatMayHaveBeenReused) {
  stage_write();
  ASSERT_OK(run_task(log_->flush_sector(get_sector_offset(0))));
  crash_node();
  const auto count_restorations = [&] {
    return require_value(run_task(plan_replay(get_location()))).block_restorations.size();
  };
  EXPECT_EQ(count_restorations(), 0);
  damage_byte(get_sector_offset(0) + 100);
  EXPECT_EQ(count_restorations(), 0);
  write_metadata(get_sector_offset(0), make_metadata(kInitialRecordVersion, "old"));
  EXPECT_EQ(count_restorations(), 2);
}

TEST_P(EmbeddedBlocksTest, SalvageRestoresBlocksOnlyIfTheLogIsKnownToBeOpen) {
  write_parts(record_commit(), {SectorState::kNew, SectorState::kNew});
  EXPECT_EQ(require_value(run_task(plan_salvage(get_location()))).block_restorations.size(), 2);
  for (size_t copy_index = 0; copy_index < kLogCopyCount; ++copy_index) {
    damage_byte(get_log_header_offset(superblock_, kSlot, copy_index) + 100);
  }
  EXPECT_TRUE(require_value(run_task(plan_salvage(get_location()))).block_restorations.empty());
}

TEST_P(EmbeddedBlocksTest, ReaderKeepsOnlyTheBlocksOfUnconfirmedEntries) {
  for (size_t index = 0; index < 3; ++index) {
    stage_write();
    ASSERT_OK(run_task(log_->commit()));
  }
  const std::vector<LogEntry> entries = read_ring().entries;
  ASSERT_EQ(entries.size(), 3);
  EXPECT_TRUE(entries[0].embedded_blocks.empty() && entries[1].embedded_blocks.empty());
  EXPECT_EQ(entries[2].embedded_blocks,
            std::vector<EmbeddedBlocks>({{get_block_number(0), data_}}));
}

TEST_P(EmbeddedBlocksTest, CheckpointOfARollbackEndsWithAPlainEntryThatStatesTheTail) {
  const SectorPtr slot_header =
      require_value(run_task(log_->load_sector(superblock_.get_slot_header_offset(kSlot))));
  log_->set_retained(slot_header, true);
  stage_write();
  ASSERT_OK(run_task(log_->commit()));
  log_->set_protocol_version({1, 3}, /*allows_compression=*/false);
  ASSERT_OK(run_task(log_->checkpoint()));

  const uint64_t position = read_log_header().tail_position - GetParam();
  const Bytes bytes =
      disk_.read_image(get_mirrored_ring_offset(superblock_, kSlot, 0) + position, GetParam());
  const LogSector sector =
      decode_log_sector(bytes, position, superblock_, kSlot).value_or(LogSector{});
  EXPECT_EQ(sector.tail_position, position);
  const auto decoded =
      require_value(decode_log_entry(sector.payload, log_->get_log_id(), superblock_));
  EXPECT_EQ(decoded.value_or(DecodedLogEntry{}).entry.retained_sectors.size(), 1);
  stage_write();
  EXPECT_EQ(count_commit_round_trips(), 2);
}

}  // namespace
}  // namespace rollfs
