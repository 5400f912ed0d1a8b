// After a power loss at any moment, replay yields a prefix of the operations that includes every
// acknowledged one.
#include "wal/log_fixture.h"

namespace rollfs {
namespace {

class PowerLossTest : public LogTest {
 protected:
  static constexpr size_t kSectorCount = 24;
  static constexpr size_t kWriterCount = 6;
  // The first blocks of each round have a previous content with the checksum of the new one.
  static constexpr size_t kRecycledBlockCount = 256;

  PowerLossTest() : LogTest(GetParam() % 2 == 0 ? 4096 : 512) {
    superblock_.has_format_2 = GetParam() > 4;
  }

  static bool allows_compression() { return GetParam() > 8; }

  // Sector 0 thus holds the number of the last operation.
  static bool updates_sector(uint64_t operation, size_t index) {
    return operation % (index + 1) == 0;
  }

  // Operation N writes block N and puts N into some sectors, in one step.
  Task<> run_writer(std::vector<SectorPtr> sectors) {
    while (true) {
      co_await sleep_for(get_loop(), Duration(generate_below(1'000'000)));
      EXPECT_OK(co_await log_->wait_for_capacity());
      const uint64_t operation = ++started_count_;
      stage_block(operation, operation + round_salt_);
      for (size_t index = 0; index < kSectorCount; ++index) {
        if (updates_sector(operation, index)) {
          update_sector(sectors[index], fmt::format("{:<400}", operation));
        }
      }
      const uint64_t choice = generate_below(64);
      if (choice < 16) {
        continue;
      }
      EXPECT_OK(co_await (choice == 16  ? log_->checkpoint()
                          : choice < 20 ? log_->flush_sector(get_sector_offset(0))
                                        : log_->commit()));
      acknowledged_count_ = std::max(acknowledged_count_, operation);
    }
  }

  void run_writers(Duration duration) {
    const std::vector<SectorPtr> sectors =
        require_value(run_task(log_->load_sectors(get_sector_offset(0), kSectorCount)));
    TaskScope writers(get_loop());
    for (size_t index = 0; index < kWriterCount; ++index) {
      writers.spawn(run_writer(sectors));
    }
    simulator_->run_for(duration);
  }

  uint64_t read_operation(size_t index) {
    const Bytes payload = read_home(index).payload;
    return payload.empty() ? 0 : std::stoull(std::string(as_text(payload)));
  }

  uint64_t started_count_ = 0;
  uint64_t acknowledged_count_ = 0;
  uint64_t round_salt_ = 0;  // Distinguishes a block from that of a lost operation with its number.
};

INSTANTIATE_TEST_SUITE_P(Seeds, PowerLossTest, testing::Range<uint64_t>(1, 13));

TEST_P(PowerLossTest, ReplayYieldsAPrefixWithEveryAcknowledgedOperation) {
  disk_.set_latency(100us, 2ms);
  for (size_t round = 0; round < 40; ++round) {
    const uint64_t first_operation = started_count_ + 1;
    round_salt_ = round << 32;
    for (size_t index = first_operation; index < first_operation + kRecycledBlockCount; ++index) {
      disk_.write_image(get_block_number(index) * kBlockSize, make_block(0).get_span());
    }
    ASSERT_OK(open_log());
    log_->set_protocol_version({}, allows_compression());
    run_writers(Duration(generate_below(40'000'000)));
    crash_node();
    ASSERT_OK(replay());

    const uint64_t last_operation = read_operation(0);
    ASSERT_GE(last_operation, acknowledged_count_);
    for (size_t index = 0; index < kSectorCount; ++index) {
      ASSERT_EQ(read_operation(index), last_operation - last_operation % (index + 1));
    }
    for (uint64_t operation = first_operation; operation <= last_operation; ++operation) {
      ASSERT_TRUE(has_block(operation, operation + round_salt_)) << "operation " << operation;
    }
    started_count_ = acknowledged_count_ = last_operation;
  }
  EXPECT_GT(probes_.get_count("wal.entry_after_gap"), 0);
  EXPECT_EQ(probes_.get_count("wal.entry_without_its_blocks"), 0);
  EXPECT_EQ(probes_.get_count("wal.embedded_blocks_restored") > 0, allows_compression());
}

}  // namespace
}  // namespace rollfs
