// The replay rule, on logs that are written directly into the image.
#include "wal/replay.h"

#include "base/checksum.h"
#include "wal/log_fixture.h"

namespace rollfs {
namespace {

class ReplayTest : public LogTest {
 protected:
  static constexpr uint64_t kLogId = 77;

  void SetUp() override {
    write_metadata(superblock_.get_log_offset(kSlot),
                   {MetadataType::kLogHeader, 0, encode_log_header({.log_id = kLogId})});
  }

  // Appends an entry of two sectors, which sets the sectors `sequence` and 100 + `sequence` and
  // writes the block `sequence`. Returns the disk offset of the entry.
  uint64_t append_entry(uint64_t sequence, uint64_t durable_sequence, uint64_t log_id = kLogId) {
    const Buffer block = make_block(sequence);
    disk_.write_image(get_block_number(sequence) * kBlockSize, block.get_span());
    const LogEntry entry{
        .log_id = log_id,
        .sequence = sequence,
        .durable_sequence = durable_sequence,
        .updates = {{get_sector_offset(sequence), content_},
                    {get_sector_offset(100 + sequence), content_}},
        .blocks = {{get_block_number(sequence), 1, compute_checksum(block.get_span())}}};
    const Bytes encoded = encode_log_entry(entry, superblock_);
    disk_.write_image(head_offset_, encoded);
    return std::exchange(head_offset_, head_offset_ + encoded.size());
  }

  void overwrite_block(size_t index) { damage_byte(get_block_number(index) * kBlockSize); }

  std::vector<uint64_t> list_applied_entries() {
    std::vector<uint64_t> sequences;
    for (uint64_t sequence = 1; sequence < 100; ++sequence) {
      if (read_home(100 + sequence) == content_) {
        sequences.push_back(sequence);
      }
    }
    return sequences;
  }

  Metadata content_ = make_metadata(1, std::string(400, 'x'));
  uint64_t head_offset_ = get_log_ring_offset(superblock_, kSlot);
};

INSTANTIATE_TEST_SUITE_P(Seeds, ReplayTest, testing::Values(1));

using testing::ElementsAre;
using testing::IsEmpty;

TEST_P(ReplayTest, IgnoresATornLastEntry) {
  append_entry(1, 0);
  disk_.write_image(append_entry(2, 1) + 512, Bytes(512));
  ASSERT_OK(replay());
  EXPECT_THAT(list_applied_entries(), ElementsAre(1));
  EXPECT_EQ(read_home(2), Metadata{});
}

TEST_P(ReplayTest, StopsAtAnEntryWithoutItsBlocks) {
  append_entry(1, 0);
  append_entry(2, 0);
  append_entry(3, 1);
  overwrite_block(2);
  ASSERT_OK(replay());
  EXPECT_THAT(list_applied_entries(), ElementsAre(1));
  EXPECT_EQ(probes_.get_count("wal.entry_without_its_blocks"), 1);
}

TEST_P(ReplayTest, IgnoresAnEntryAfterAGap) {
  append_entry(1, 0);
  disk_.write_image(append_entry(2, 1), Bytes(1024));
  append_entry(3, 1);
  ASSERT_OK(replay());
  EXPECT_THAT(list_applied_entries(), ElementsAre(1));
  EXPECT_EQ(probes_.get_count("wal.entry_after_gap"), 1);
}

TEST_P(ReplayTest, IgnoresTheEntriesOfAnEarlierLog) {
  append_entry(1, 0);
  append_entry(2, 1, kLogId + 1);
  append_entry(3, 2, kLogId + 1);
  ASSERT_OK(replay());
  EXPECT_THAT(list_applied_entries(), ElementsAre(1));
}

TEST_P(ReplayTest, FailsWithoutWritingIfACommittedEntryIsDamaged) {
  append_entry(1, 0);
  damage_byte(append_entry(2, 1) + 100);
  append_entry(3, 2);
  const uint64_t digest = disk_.compute_digest();
  const Result<> result = replay();
  ASSERT_EQ(get_error_code(result), kErrorCorrupt);
  EXPECT_THAT(result.error().message, testing::HasSubstr("slot 1: committed log entry 2"));
  EXPECT_EQ(disk_.compute_digest(), digest);
}

class TailWindowReplayTest : public ReplayTest {
 protected:
  // Returns the number of applied entries.
  size_t replay_entries(uint64_t entry_count) {
    for (uint64_t sequence = 1; sequence <= entry_count; ++sequence) {
      append_entry(sequence, sequence - 1);
    }
    EXPECT_OK(run_task(replay_log(process_.get_environment(), *device_, superblock_, kSlot,
                                  LogScan::kTailWindow)));
    return list_applied_entries().size();
  }
};

// The parameter is also the entry count. The window holds 64 entries of two sectors, or 42 of
// three.
INSTANTIATE_TEST_SUITE_P(Counts, TailWindowReplayTest, testing::Values(2, 43, 64, 65));

TEST_P(TailWindowReplayTest, AppliesTheEntriesAfterTheWindow) {
  EXPECT_EQ(replay_entries(GetParam()), GetParam());
}

TEST_P(TailWindowReplayTest, AppliesAnEntryThatCrossesTheEndOfTheWindow) {
  content_ = make_metadata(1, std::string(superblock_.get_payload_capacity(), 'x'));
  EXPECT_EQ(replay_entries(GetParam()), GetParam());
  EXPECT_EQ(head_offset_, get_log_ring_offset(superblock_, kSlot) + (GetParam() * 3 * 512));
}

TEST_P(ReplayTest, FailsIfTheHeaderIsDamaged) {
  append_entry(1, 0);
  damage_byte(superblock_.get_log_offset(kSlot) + kEnvelopeSize);
  EXPECT_EQ(get_error_code(replay()), kErrorCorrupt);
  EXPECT_THAT(list_applied_entries(), IsEmpty());
}

TEST_P(ReplayTest, KeepsANewerVersionAtHome) {
  content_.version = 5;
  append_entry(1, 0);
  append_entry(2, 1);
  write_metadata(get_sector_offset(1), make_metadata(6, "newer"));
  write_metadata(get_sector_offset(2), make_metadata(4, "older"));
  ASSERT_OK(replay());
  EXPECT_EQ(read_home(1), make_metadata(6, "newer"));
  EXPECT_EQ(read_home(2), content_);
  EXPECT_EQ(probes_.get_count("wal.update_superseded"), 1);
}

TEST_P(ReplayTest, KeepsADamagedSectorAtHomeWhoseVersionIsUnknown) {
  append_entry(1, 0);
  write_metadata(get_sector_offset(1), make_metadata(6, "newer"));
  damage_byte(get_sector_offset(1) + kEnvelopeSize);
  const Bytes damaged = disk_.read_image(get_sector_offset(1), 512);
  ASSERT_OK(replay());
  EXPECT_EQ(disk_.read_image(get_sector_offset(1), 512), damaged);
  EXPECT_THAT(list_applied_entries(), ElementsAre(1));
}

TEST_P(ReplayTest, KeepsAHomeThatSeemsUnwrittenAlthoughItHadAnEarlierVersion) {
  content_.version = 2;
  append_entry(1, 0);
  write_metadata(get_sector_offset(101), make_metadata(1, "earlier"));
  ASSERT_OK(replay());
  EXPECT_EQ(read_home(1), Metadata{});
  EXPECT_THAT(list_applied_entries(), ElementsAre(1));
}

TEST_P(ReplayTest, SalvageKeepsAHomeWithMoreEarlierVersionsThanMissingEntries) {
  disk_.write_image(append_entry(1, 0), Bytes(1024));
  content_.version = 2;
  append_entry(2, 1);
  content_.version = 3;
  append_entry(3, 2);
  const Result<ReplayPlan> plan =
      run_task(plan_salvage({get_loop(), *device_, superblock_, kSlot}));
  ASSERT_OK(plan);
  std::vector<uint64_t> offsets;
  std::ranges::transform(plan->updates, std::back_inserter(offsets), &SectorUpdate::offset);
  EXPECT_THAT(offsets, ElementsAre(get_sector_offset(2), get_sector_offset(102)));
}

TEST_P(ReplayTest, AppliesAnEntryWhoseBlocksItsOwnNodeHasReused) {
  append_entry(1, 0);
  append_entry(2, 1);
  overwrite_block(1);
  ASSERT_OK(replay());
  EXPECT_THAT(list_applied_entries(), ElementsAre(1, 2));
}

// Only the sector at home shows that the two entries were durable.
TEST_P(ReplayTest, AppliesEntriesWhoseBlocksWereReusedAfterALockMoved) {
  append_entry(1, 0);
  append_entry(2, 0);
  write_metadata(get_sector_offset(2), make_metadata(6, "written by the next holder"));
  overwrite_block(1);
  overwrite_block(2);
  ASSERT_OK(replay());
  EXPECT_THAT(list_applied_entries(), ElementsAre(1, 2));
}

TEST_P(ReplayTest, ResumesAfterInterruptionsAndThenChangesNothing) {
  constexpr uint64_t kEntryCount = 90;
  for (uint64_t sequence = 1; sequence <= kEntryCount; ++sequence) {
    append_entry(sequence, sequence - 1);
  }
  size_t partial_replay_count = 0;
  for (Duration timeout = 100us; !replay(timeout); timeout += 100us) {
    ASSERT_LT(timeout, 1s);
    crash_node();
    partial_replay_count += list_applied_entries().size() % kEntryCount != 0 ? 1 : 0;
  }
  EXPECT_GT(partial_replay_count, 0);
  EXPECT_EQ(list_applied_entries().size(), kEntryCount);

  const uint64_t digest = disk_.compute_digest();
  ASSERT_OK(replay());
  EXPECT_EQ(disk_.compute_digest(), digest);
}

}  // namespace
}  // namespace rollfs
