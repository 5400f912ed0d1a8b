// Commits, checkpoints and the ring, checked by replaying after a crash.
#include "wal/log_fixture.h"
#include "wal/replay.h"

namespace rollfs {
namespace {

class WriteAheadLogTest : public LogTest {
 protected:
  void SetUp() override { ASSERT_OK(open_log()); }

  Result<> commit() { return run_task(log_->commit()); }
  Result<> flush_sector(size_t index) {
    return run_task(log_->flush_sector(get_sector_offset(index)));
  }
  uint64_t get_write_count() { return disk_.get_statistics().write_count; }
};

INSTANTIATE_TEST_SUITE_P(Seeds, WriteAheadLogTest, testing::Values(1));

TEST_P(WriteAheadLogTest, ReplayWritesHomeWhatWasCommittedAndNothingElse) {
  const SectorPtr first = load_sector(0);
  const SectorPtr second = load_sector(1);
  update_sector(first, "old");
  ASSERT_OK(commit());
  update_sector(first, "committed");
  stage_block(0, 7);
  ASSERT_OK(commit());
  update_sector(first, "uncommitted");
  update_sector(second, "uncommitted");
  const uint64_t log_id = log_->get_log_id();
  crash_node();
  ASSERT_EQ(read_home(0), Metadata{});

  ASSERT_OK(replay());
  EXPECT_EQ(read_home(0), make_metadata(2, "committed"));
  EXPECT_EQ(read_home(1), Metadata{});
  EXPECT_TRUE(has_block(0, 7));
  EXPECT_EQ(read_log_header(), (LogHeader{.replays = {{log_id, 2}}}));
}

class SharedCommitTest : public WriteAheadLogTest {
 protected:
  static constexpr Duration kDiskLatency = 500us;
  static constexpr size_t kCallCount = 600;

  void SetUp() override {
    WriteAheadLogTest::SetUp();
    disk_.set_latency(kDiskLatency, 0ms);
    sector_ = load_sector(0);
  }

  Task<Result<>> change_sector() {
    const TimePoint start_time = get_loop().get_time();
    update_sector(sector_, std::to_string(++change_count_));
    const WriteAheadLog::CommitMark mark = log_->get_commit_mark();
    CO_TRY(co_await log_->commit_shared());
    EXPECT_TRUE(log_->is_durable(mark));
    last_latency_ = get_loop().get_time() - start_time;
    co_return {};
  }

  static Task<> expect_success(Task<Result<>> task) {
    const Result<> result = co_await task;
    EXPECT_OK(result);
  }

  Task<Result<>> run_overlapping_calls() {
    TaskScope calls(get_loop());
    for (size_t index = 0; index < kCallCount; ++index) {
      calls.spawn(expect_success(change_sector()));
      co_await sleep_for(get_loop(), kDiskLatency / 2);
    }
    co_await calls.join();
    co_return {};
  }

  Task<Result<>> call_during_a_commit() {
    co_await sleep_for(get_loop(), 10ms);
    update_sector(sector_, std::to_string(++change_count_));
    TaskScope writes(get_loop());
    writes.spawn(expect_success(log_->commit()));
    co_await sleep_for(get_loop(), kDiskLatency / 2);
    CO_TRY(co_await change_sector());
    co_await writes.join();
    co_return {};
  }

  Task<Result<>> commit_beside_a_waiting_call() {
    TaskScope calls(get_loop());
    calls.spawn(expect_success(change_sector()));
    co_await sleep_for(get_loop(), 100us);
    CO_TRY(co_await log_->commit());
    co_await calls.join();
    co_return {};
  }

  SectorPtr sector_;
  size_t change_count_ = 0;
  Duration last_latency_{};
};

INSTANTIATE_TEST_SUITE_P(Seeds, SharedCommitTest, testing::Values(1));

TEST_P(SharedCommitTest, NeverDelaysASingleCaller) {
  for (size_t index = 0; index < kCallCount; ++index) {
    ASSERT_OK(run_task(change_sector()));
  }
  EXPECT_EQ(probes_.get_count("wal.commit_delayed"), 0);
}

TEST_P(SharedCommitTest, NeverDelaysRareCallersBesideAStreamOfWrites) {
  for (size_t index = 0; index < 100; ++index) {
    ASSERT_OK(run_task(call_during_a_commit()));
  }
  EXPECT_EQ(probes_.get_count("wal.commit_delayed"), 0);
}

TEST_P(SharedCommitTest, HalvesTheEntriesOfOverlappingCallers) {
  ASSERT_OK(run_task(run_overlapping_calls()));
  EXPECT_LT(log_->get_durable_sequence(), kCallCount * 6 / 10);
}

TEST_P(SharedCommitTest, EndsItsWaitAtAnUrgentCommit) {
  ASSERT_OK(run_task(run_overlapping_calls()));
  ASSERT_OK(run_task(commit_beside_a_waiting_call()));
  EXPECT_LT(last_latency_, CommitSharing::kMaxDelay);
}

TEST_P(SharedCommitTest, StopsWaitingAfterTheOtherCallersHaveEnded) {
  ASSERT_OK(run_task(run_overlapping_calls()));
  ASSERT_OK(run_task(change_sector()));
  EXPECT_GT(last_latency_, CommitSharing::kMaxDelay);
  for (size_t index = 0; index < 32; ++index) {
    ASSERT_OK(run_task(change_sector()));
  }
  EXPECT_LT(last_latency_, CommitSharing::kMaxDelay);
}

TEST_P(WriteAheadLogTest, ChangesThatCancelWriteNothing) {
  write_metadata(get_sector_offset(0), make_metadata(5, "original"));
  const SectorPtr sector = load_sector(0);
  const uint64_t write_count = get_write_count();
  update_sector(sector, "changed");
  update_sector(sector, "original");
  EXPECT_TRUE(log_->is_checkpointed(sector->get_offset()));
  ASSERT_OK(commit());
  ASSERT_OK(flush_sector(0));
  simulator_->run_for(5s);
  EXPECT_EQ(get_write_count(), write_count);
}

class CountingObject : public Serializable {
 public:
  size_t serialization_count = 0;

 private:
  void serialize() override { ++serialization_count; }
};

TEST_P(WriteAheadLogTest, SerializesAnObjectOncePerCommit) {
  CountingObject object;
  for (size_t commit_count = 1; commit_count <= 2; ++commit_count) {
    log_->mark_dirty(object);
    log_->mark_dirty(object);
    ASSERT_OK(commit());
    EXPECT_EQ(object.serialization_count, commit_count);
  }
}

TEST_P(WriteAheadLogTest, CommitsAndCheckpointsWithoutARequest) {
  update_sector(load_sector(0), "value");
  simulator_->run_for(100ms);
  EXPECT_EQ(log_->get_durable_sequence(), 1);
  simulator_->run_for(1100ms);
  EXPECT_EQ(read_home(0), make_metadata(1, "value"));
  EXPECT_EQ(read_log_header().tail_sequence, 2);
}

TEST_P(WriteAheadLogTest, CheckpointWritesAdjacentSectorsWithOneCommand) {
  const std::array<size_t, 5> indexes = {3, 1, 2, 6, 5};
  for (const size_t index : indexes) {
    update_sector(load_sector(index), std::to_string(index));
  }
  ASSERT_OK(commit());
  const uint64_t initial_write_count = disk_.get_statistics().write_count;
  ASSERT_OK(run_task(log_->checkpoint()));
  // Two ranges and the header of the log.
  EXPECT_EQ(disk_.get_statistics().write_count - initial_write_count, 3);
  for (const size_t index : indexes) {
    EXPECT_EQ(read_home(index), make_metadata(1, std::to_string(index)));
  }
  EXPECT_EQ(read_home(4), Metadata{});
}

TEST_P(WriteAheadLogTest, FlushOfSeveralSectorsCommitsAndWritesAdjacentOnesWithOneCommand) {
  const std::array sectors = {load_sector(0), load_sector(1), load_sector(2), load_sector(3)};
  for (const size_t index : {0, 1, 2}) {
    update_sector(sectors.at(index), std::to_string(index));
  }
  const uint64_t initial_write_count = disk_.get_statistics().write_count;
  ASSERT_OK(run_task(log_->flush_sectors(
      {sectors[1]->get_offset(), sectors[3]->get_offset(), sectors[0]->get_offset()})));
  // The log entry, its copy and one range.
  EXPECT_EQ(disk_.get_statistics().write_count - initial_write_count, 3);
  EXPECT_EQ(read_home(0), make_metadata(1, "0"));
  EXPECT_EQ(read_home(1), make_metadata(1, "1"));
  EXPECT_EQ(read_home(2), Metadata{});
}

TEST_P(WriteAheadLogTest, FlushCommitsTheWholeTransactionAndWritesOneSectorHome) {
  const std::array sectors = {load_sector(0), load_sector(1)};
  update_sector(sectors[0], "flushed");
  update_sector(sectors[1], "logged");
  ASSERT_OK(flush_sector(0));
  EXPECT_EQ(read_home(0), make_metadata(1, "flushed"));
  EXPECT_EQ(read_home(1), Metadata{});
  EXPECT_EQ(load_sector(1), sectors[1]);

  crash_node();
  ASSERT_OK(replay());
  EXPECT_EQ(read_home(1), make_metadata(1, "logged"));
}

TEST_P(WriteAheadLogTest, TransactionSettlesOnlyAtACheckpoint) {
  const SectorPtr sector = load_sector(0);
  update_sector(sector, "first");
  ASSERT_OK(commit());
  EXPECT_EQ(log_->get_settled_sequence(), 0);
  update_sector(sector, "second");
  ASSERT_OK(commit());
  EXPECT_EQ(log_->get_settled_sequence(), 0);
  ASSERT_OK(run_task(log_->checkpoint()));
  EXPECT_EQ(log_->get_settled_sequence(), 2);
}

TEST_P(WriteAheadLogTest, ReplaysAnEntryThatWrapsAroundTheRing) {
  const uint64_t ring_size = get_log_ring_size(superblock_);
  const std::vector<SectorPtr> sectors =
      require_value(run_task(log_->load_sectors(get_sector_offset(0), 100)));
  std::string text;
  const auto commit_new_text = [&] {
    text = fmt::format("{:400}", log_->get_running_sequence());
    for (const SectorPtr& sector : sectors) {
      update_sector(sector, text);
    }
    require_value(commit());
  };
  uint64_t entry_size = 0;
  do {
    commit_new_text();
    ASSERT_OK(run_task(log_->checkpoint()));
    entry_size = entry_size == 0 ? read_log_header().tail_position : entry_size;
  } while (read_log_header().tail_position + entry_size <= 2 * ring_size);
  ASSERT_LT(read_log_header().tail_position, 2 * ring_size);
  commit_new_text();
  const uint64_t version = log_->get_durable_sequence();
  crash_node();
  ASSERT_EQ(read_home(0).version, version - 1);

  ASSERT_OK(replay());
  for (size_t index = 0; index < sectors.size(); ++index) {
    ASSERT_EQ(read_home(index), make_metadata(version, text));
  }
}

Task<Result<>> update_all(WriteAheadLog& log, std::vector<SectorPtr> sectors, Bytes payload) {
  for (const SectorPtr& sector : sectors) {
    CO_TRY(co_await log.wait_for_capacity());
    log.update_sector(sector, MetadataType::kInode, payload);
  }
  co_return co_await log.commit();
}

TEST_P(WriteAheadLogTest, FullLogDelaysWritersAndLosesNothing) {
  constexpr size_t kSectorCount = 8000;  // Four times the ring.
  const Metadata expected = make_metadata(1, std::string(480, 'x'));
  std::vector<SectorPtr> sectors =
      require_value(run_task(log_->load_sectors(get_sector_offset(0), kSectorCount)));
  ASSERT_OK(run_task(update_all(*log_, std::move(sectors), expected.payload)));
  EXPECT_GT(probes_.get_count("wal.log_full"), 0);
  crash_node();

  ASSERT_OK(replay());
  for (size_t index = 0; index < kSectorCount; ++index) {
    ASSERT_EQ(read_home(index), expected) << "sector " << index;
  }
}

TEST_P(WriteAheadLogTest, OpensOnlyAClosedOrReplayedLog) {
  update_sector(load_sector(0), "value");
  ASSERT_OK(run_task(log_->close()));
  EXPECT_EQ(read_home(0), make_metadata(1, "value"));
  ASSERT_OK(open_log());
  crash_node();
  EXPECT_EQ(get_error_code(open_log()), kErrorCorrupt);
  ASSERT_OK(replay());
  EXPECT_OK(open_log());
}

TEST_P(WriteAheadLogTest, OpensALogWithADamagedHeaderOnlyIfItsUpdatesAreAtHome) {
  update_sector(load_sector(0), "at home");
  ASSERT_OK(run_task(log_->close()));
  damage_byte(superblock_.get_log_offset(kSlot) + kEnvelopeSize);
  ASSERT_OK(open_log());
  update_sector(load_sector(0), "logged");
  ASSERT_OK(commit());
  crash_node();
  damage_byte(superblock_.get_log_offset(kSlot) + kEnvelopeSize);
  EXPECT_EQ(get_error_code(open_log()), kErrorCorrupt);
}

TEST_P(WriteAheadLogTest, ReplayRestoresEachErasedEntryFromItsCopy) {
  constexpr size_t kEntryCount = 3;
  for (size_t round = 0; round < 2 * kEntryCount; ++round) {
    for (size_t index = 0; index < kEntryCount; ++index) {
      update_sector(load_sector(index), std::to_string(round));
      ASSERT_OK(commit());
    }
    crash_node();
    const uint64_t offset = get_log_ring_offset(superblock_, kSlot) + (round % kEntryCount * 512);
    const Bytes entry = disk_.read_image(offset, 512);
    disk_.write_image(offset, Bytes(512));
    ASSERT_OK(
        run_task(replay_log(process_.get_environment(), *device_, superblock_, kSlot,
                            round < kEntryCount ? LogScan::kWholeRing : LogScan::kTailWindow)));
    for (size_t index = 0; index < kEntryCount; ++index) {
      EXPECT_EQ(read_home(index), make_metadata(round + 1, std::to_string(round)));
    }
    EXPECT_EQ(disk_.read_image(offset, 512), entry);
    ASSERT_OK(open_log());
  }
}

TEST_P(WriteAheadLogTest, ReplayReportsAConfirmedEntryWhoseCopiesAreErased) {
  update_sector(load_sector(0), "confirmed");
  ASSERT_OK(run_task(log_->commit_and_confirm()));
  const uint64_t sequence = log_->get_durable_sequence();
  ASSERT_OK(run_task(log_->commit_and_confirm()));
  EXPECT_EQ(log_->get_durable_sequence(), sequence);
  crash_node();
  for (const uint64_t distance : {uint64_t{0}, get_log_copy_distance(superblock_)}) {
    disk_.write_image(get_log_ring_offset(superblock_, kSlot) + distance, Bytes(512));
  }
  EXPECT_EQ(get_error_code(replay()), kErrorCorrupt);
}

TEST_P(WriteAheadLogTest, EntryWithoutRoomForACopyOverwritesNoOtherEntry) {
  const std::vector<SectorPtr> sectors = require_value(run_task(
      log_->load_sectors(get_sector_offset(0), get_log_ring_size(superblock_) * 2 / 3 / 512)));
  const std::string text(480, 'x');
  update_sector(sectors.front(), text);
  ASSERT_OK(commit());
  for (const SectorPtr& sector : sectors) {
    update_sector(sector, text);
  }
  ASSERT_OK(commit());
  crash_node();
  ASSERT_OK(replay());
  for (size_t index = 0; index < sectors.size(); ++index) {
    ASSERT_EQ(read_home(index), make_metadata(1, text));
  }
}

TEST_P(WriteAheadLogTest, FencedLogReportsOneFailureAndAcknowledgesNothing) {
  const std::unique_ptr<BlockDevice> holder = disk_.open_device(process_);
  ASSERT_OK(run_task(holder->register_key(1)));
  ASSERT_OK(run_task(holder->reserve()));
  update_sector(load_sector(0), "value");
  EXPECT_EQ(get_error_code(commit()), kErrorFenced);
  EXPECT_EQ(get_error_code(flush_sector(0)), kErrorFenced);
  EXPECT_EQ(get_error_code(run_task(log_->checkpoint())), kErrorFenced);
  EXPECT_FALSE(log_->has_capacity());
  EXPECT_EQ(failures_.size(), 1);
}

}  // namespace
}  // namespace rollfs
