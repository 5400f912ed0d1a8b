// Injected faults, and how the client recovers from them.
#include <set>

#include "disk/control_client.h"
#include "disk/disk_fixture.h"

namespace rollfs {
namespace {

using testing::IsSubsetOf;

class DiskFaultTest : public testing::Test, public DiskFixture {
 public:
  Duration measure_read() {
    const Duration start = simulator->get_elapsed_time();
    EXPECT_OK(run_on_first(first->read(0, 512)));
    return simulator->get_elapsed_time() - start;
  }

  DiskControlClient control{second_process.get_environment(), disk.get_url()};
};

// Returns the fill value of each sector, and fails the test if one is not uniform.
std::vector<int> read_sector_values(const SimulatedDisk& disk, size_t first, size_t count) {
  std::vector<int> values;
  for (size_t index = first; index < first + count; ++index) {
    const Bytes sector = disk.read_image(index * kTestSectorSize, kTestSectorSize);
    values.push_back(std::to_integer<int>(sector.front()));
    EXPECT_EQ(sector, make_filled_bytes(kTestSectorSize, values.back())) << "sector " << index;
  }
  return values;
}

TEST_F(DiskFaultTest, LatencyAndJitterDelayCommands) {
  ASSERT_OK(run_on_second(control.set_latency(100ms, 50ms)));
  std::set<Duration> latencies;
  for (int count = 0; count < 50; ++count) {
    latencies.insert(measure_read());
  }
  EXPECT_GE(*latencies.begin(), 100ms);
  EXPECT_LT(*latencies.begin(), 110ms);
  EXPECT_GT(*latencies.rbegin(), 140ms);
  EXPECT_LT(*latencies.rbegin(), 153ms);
}

TEST_F(DiskFaultTest, CommandSlowerThanTheStallTimeoutCompletes) {
  disk.set_latency(10s, 0s);
  EXPECT_GE(measure_read(), 10s);
}

TEST_F(DiskFaultTest, WritesThatWaitInTheQueueOfTheDiskAreNotRepeated) {
  disk.set_limits({.byte_count = 10 * kKiB});
  const PendingCommand large_write(second_process, write_filled(*second, kMiB, kMiB, 1));
  simulator->run_for(1s);
  const TimePoint issue_time = first_process.get_environment().loop.get_time();
  std::vector<Task<Result<>>> writes;
  writes.reserve(kDiskWindowCommandCount);
  for (size_t index = 0; index < kDiskWindowCommandCount; ++index) {
    writes.push_back(write_filled(*first, index * kTestSectorSize, kTestSectorSize, 2));
  }
  ASSERT_OK(run_on_first(
      run_all(first_process.get_environment().loop, std::move(writes), kDiskWindowCommandCount)));
  EXPECT_FALSE(first->may_have_repeated_write(issue_time));
}

TEST_F(DiskFaultTest, HeldWriteIsRepeatedAndItsFirstCopyLandsLater) {
  constexpr size_t kSize = kTestSectorSize;
  const EventLoop& loop = first_process.get_environment().loop;
  ASSERT_OK(run_on_second(control.hold_write(PathFailure::kFailover, kSize, 1, "first")));
  std::vector<bool> repetitions;
  for (const uint8_t value : {0, 1, 2, 3}) {
    const TimePoint issue_time = loop.get_time();
    ASSERT_OK(run_on_first(write_filled(*first, value == 0 ? 0 : kSize, kSize, value)));
    repetitions.push_back(first->may_have_repeated_write(issue_time));
  }
  EXPECT_THAT(repetitions, testing::ElementsAre(false, false, true, false));
  EXPECT_THAT(read_sector_values(disk, 1, 1), testing::ElementsAre(3));
  EXPECT_EQ(run_on_second(control.release_writes()).value(), 1);
  EXPECT_THAT(read_sector_values(disk, 1, 1), testing::ElementsAre(2));
}

TEST_F(DiskFaultTest, HeldWriteSurvivesThePreemptionOfItsInitiator) {
  ASSERT_OK(register_both_keys());
  ASSERT_OK(run_on_second(control.hold_write(PathFailure::kDiskLoss, 0, 0, "first")));
  const PendingCommand write(first_process, write_filled(*first, 0, kTestSectorSize, 1));
  simulator->run_for(1s);
  ASSERT_OK(run_on_second(second->preempt_and_abort(1)));
  ASSERT_OK(run_on_second(write_filled(*second, 0, kTestSectorSize, 2)));
  EXPECT_FALSE(write.is_complete());
  EXPECT_EQ(run_on_second(control.release_writes()).value(), 1);
  EXPECT_THAT(read_sector_values(disk, 0, 1), testing::ElementsAre(1));
}

TEST_F(DiskFaultTest, SectorIsUnreadableUntilItIsWritten) {
  constexpr size_t kSize = kTestSectorSize;
  EXPECT_EQ(get_error_code(run_on_second(control.add_unreadable_sector(1))), EINVAL);
  ASSERT_OK(run_on_second(control.add_unreadable_sector(kSize)));
  EXPECT_OK(run_on_first(first->read(0, kSize)));
  EXPECT_EQ(get_error_code(run_on_first(first->read(0, 2 * kSize))), kErrorMedium);
  ASSERT_OK(run_on_first(write_filled(*first, kSize, kSize, 1)));
  EXPECT_OK(run_on_first(first->read(0, 2 * kSize)));
}

TEST_F(DiskFaultTest, DroppedWriteIsAcknowledged) {
  constexpr size_t kSize = kTestSectorSize;
  ASSERT_OK(run_on_first(write_filled(*first, 0, 2 * kSize, 1)));
  ASSERT_OK(run_on_second(control.drop_writes(kSize, 1)));
  ASSERT_OK(run_on_first(write_filled(*first, 0, kSize, 2)));
  ASSERT_OK(run_on_first(write_filled(*first, 0, 2 * kSize, 3)));
  EXPECT_THAT(read_sector_values(disk, 0, 2), testing::ElementsAre(2, 1));
  ASSERT_OK(run_on_first(write_filled(*first, 0, 2 * kSize, 4)));
  EXPECT_THAT(read_sector_values(disk, 0, 2), testing::ElementsAre(4, 4));
}

TEST_F(DiskFaultTest, PauseOfAllInitiatorsEndsByItself) {
  ASSERT_OK(run_on_second(control.pause_commands(20s)));
  const Duration latency = measure_read();
  EXPECT_GT(latency, 19900ms);
  EXPECT_LT(latency, 20100ms);
}

TEST_F(DiskFaultTest, PauseAffectsOneLabelAndCanBeEnded) {
  ASSERT_OK(run_on_second(control.pause_commands(1h, "first")));
  const PendingCommand write(first_process, write_filled(*first, 0, 512, 1));
  simulator->run_for(1s);
  EXPECT_OK(run_on_second(second->read(0, 512)));
  EXPECT_EQ(disk.get_statistics().write_count, 0);
  ASSERT_OK(run_on_second(control.pause_commands(0s, "first")));
  simulator->run_for(10ms);
  ASSERT_TRUE(write.is_complete());
  EXPECT_OK(write.get_result());
}

TEST_F(DiskFaultTest, CommandsWaitWhileTheDiskIsLost) {
  ASSERT_OK(register_both_keys());
  ASSERT_OK(run_on_second(control.set_disk_lost(true, "first")));
  const PendingCommand write(first_process, write_filled(*first, 0, 512, 1));
  simulator->run_for(60s);
  EXPECT_FALSE(write.is_complete());
  EXPECT_OK(run_on_second(second->read(0, 512)));
  EXPECT_EQ(get_error_code(run_on_first(open_block_device(first_process.get_environment(),
                                                          disk.get_url(), {.label = "first"}))),
            ENXIO);
  ASSERT_OK(run_on_second(control.set_disk_lost(false, "first")));
  EXPECT_OK(wait_for_result(write));
}

TEST_F(DiskFaultTest, CommandsWaitWhileEveryCommandFails) {
  ASSERT_OK(run_on_second(control.set_error_rate(1, "first")));
  const PendingCommand write(first_process, write_filled(*first, 0, 512, 1));
  simulator->run_for(60s);
  EXPECT_FALSE(write.is_complete());
  EXPECT_OK(run_on_second(second->read(0, 512)));
  EXPECT_LT(run_on_second(control.get_statistics()).value().injected_error_count, 400);

  disk.set_error_rate(0, "first");
  simulator->run_for(510ms);
  ASSERT_TRUE(write.is_complete());
  EXPECT_OK(write.get_result());
}

TEST_F(DiskFaultTest, CommandsSucceedWhileMostAttemptsFail) {
  disk.set_error_rate(0.9, "first");
  for (int count = 0; count < 100; ++count) {
    ASSERT_OK(run_on_first(write_filled(*first, 0, 512, 1)));
    ASSERT_OK(run_on_first(first->read(0, 512)));
  }
}

TEST_F(DiskFaultTest, RetriesTransientErrorsABoundedNumberOfTimes) {
  first = run_on_first(open_block_device(first_process.get_environment(), disk.get_url(),
                                         {.label = "first", .waits_for_repair = false}))
              .value();
  ASSERT_OK(run_on_second(control.set_error_rate(1, "first")));
  EXPECT_EQ(get_error_code(run_on_first(write_filled(*first, 0, 512, 1))), EIO);
  EXPECT_OK(run_on_second(second->read(0, 512)));
  EXPECT_EQ(run_on_second(control.get_statistics()).value().injected_error_count, 10);

  disk.set_error_rate(0.2, "first");
  for (int count = 0; count < 100; ++count) {
    ASSERT_OK(run_on_first(write_filled(*first, 0, 512, 1)));
  }
  EXPECT_GT(disk.get_statistics().injected_error_count, 20);
}

TEST_F(DiskFaultTest, RejectsInvalidFaults) {
  EXPECT_EQ(get_error_code(run_on_second(control.set_error_rate(1.5))), EINVAL);
  EXPECT_EQ(get_error_code(run_on_second(control.pause_commands(-1s))), EINVAL);
  EXPECT_EQ(get_error_code(run_on_second(control.pause_commands(Duration::max()))), EINVAL);
  EXPECT_EQ(get_error_code(run_on_second(control.set_latency(1h, 0s))), EINVAL);
  EXPECT_EQ(get_error_code(run_on_second(control.pause_commands(1s, std::string(256, 'x')))),
            EINVAL);
  EXPECT_LT(measure_read(), 10ms);
}

TEST_F(DiskFaultTest, WriteOfAnOldConnectionNeverExecutesAfterItsReissue) {
  disk.set_latency(1s, 0s);
  const PendingCommand old_write(first_process, write_filled(*first, 0, 512, 1));
  simulator->run_for(100ms);
  disk.set_latency(0s, 0s);
  reset_first_connections();
  ASSERT_OK(wait_for_result(old_write));
  ASSERT_OK(run_on_second(write_filled(*second, 0, 512, 2)));
  ASSERT_LT(simulator->get_elapsed_time(), 1s);
  simulator->run_for(2s);
  EXPECT_EQ(disk.read_image(0, 512), make_filled_bytes(512, 2));
}

TEST_F(DiskFaultTest, FlushReportsLostWritesUntilTheNextRegistration) {
  ASSERT_OK(run_on_first(write_filled(*first, 0, 512, 1, Durability::kVolatile)));
  ASSERT_OK(run_on_second(write_filled(*second, 512, 512, 1, Durability::kVolatile)));
  ASSERT_OK(run_on_second(second->flush()));
  ASSERT_OK(run_on_first(write_filled(*first, 0, 512, 2, Durability::kVolatile)));
  ASSERT_OK(run_on_second(control.inject_power_loss()));
  EXPECT_OK(run_on_second(second->flush()));
  EXPECT_EQ(get_error_code(run_on_first(first->flush())), EIO);
  EXPECT_EQ(get_error_code(run_on_first(first->flush())), EIO);
  ASSERT_OK(run_on_first(first->register_key(1)));
  EXPECT_OK(run_on_first(first->flush()));
}

TEST(PowerLossTest, LosesReordersAndTearsOnlyWhatIsNotDurable) {
  constexpr size_t kSectorCount = 8;
  constexpr size_t kSize = kSectorCount * kTestSectorSize;
  // The sets of fill values that each region had after the power loss.
  std::set<std::set<int>> unflushed_outcomes;
  std::set<std::set<int>> in_flight_outcomes;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    DiskFixture fixture(seed);
    BlockDevice& device = *fixture.first;
    const auto write_region = [&](size_t index, uint8_t value, Durability durability) {
      EXPECT_OK(
          fixture.run_on_first(write_filled(device, index * kSize, kSize, value, durability)));
    };
    const auto read_region = [&](size_t index) {
      const std::vector values =
          read_sector_values(fixture.disk, index * kSectorCount, kSectorCount);
      return std::set(values.begin(), values.end());
    };
    ASSERT_OK(fixture.register_both_keys());
    fixture.disk.write_image(0, make_filled_bytes(4 * kSize, 0));
    write_region(0, 1, Durability::kVolatile);
    ASSERT_OK(fixture.run_on_first(device.flush()));
    write_region(1, 1, Durability::kVolatile);
    write_region(1, 2, Durability::kDurable);
    write_region(2, 1, Durability::kVolatile);
    write_region(2, 2, Durability::kVolatile);
    fixture.disk.set_latency(1s, 0s);
    const PendingCommand in_flight(fixture.first_process,
                                   write_filled(device, 3 * kSize, kSize, 1));
    fixture.simulator->run_for(100ms);

    fixture.disk.inject_power_loss();
    EXPECT_EQ(read_region(0), std::set{1});
    EXPECT_EQ(read_region(1), std::set{2});
    EXPECT_THAT(read_region(2), IsSubsetOf({0, 1, 2}));
    unflushed_outcomes.insert(read_region(2));
    in_flight_outcomes.insert(read_region(3));
    EXPECT_EQ(fixture.disk.get_reservation_key(), 2);
    ASSERT_OK(fixture.wait_for_result(in_flight));
    EXPECT_EQ(read_region(3), std::set{1});
  }
  EXPECT_THAT(unflushed_outcomes,
              testing::IsSupersetOf(std::set<std::set<int>>{{0}, {1}, {2}, {0, 2}, {0, 1, 2}}));
  EXPECT_EQ(in_flight_outcomes, (std::set<std::set<int>>{{0}, {1}, {0, 1}}));
}

// Writes increasing values to one region, and checks each by reading it back.
Task<Result<>> write_and_verify(BlockDevice& device, uint64_t offset, size_t size) {
  for (uint8_t value = 1; value <= 30; ++value) {
    CO_TRY(co_await write_filled(device, offset, size, value));
    const Buffer data = CO_TRY(co_await device.read(offset, size));
    if (copy_bytes(data) != make_filled_bytes(size, value)) {
      co_return make_error(kErrorCorrupt, "offset {} does not hold value {}", offset, value);
    }
  }
  co_return {};
}

// Each command fails with kErrorFenced if it executes twice.
Task<Result<>> cycle_registration(BlockDevice& device) {
  for (ReservationKey key = 10; key < 30; ++key) {
    CO_TRY(co_await device.register_key(key));
    CO_TRY(co_await (key % 2 == 0 ? device.unregister_key() : device.preempt_and_abort(key)));
  }
  co_return {};
}

TEST(RandomDiskFaultTest, CommandsGiveCorrectResults) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    DiskFixture fixture(seed, {.latency = 1ms, .jitter = 20ms});
    ASSERT_OK(fixture.register_both_keys());
    SimulatedProcess& process = fixture.first_process;
    const std::unique_ptr<BlockDevice> third = fixture.disk.open_device(process, "first");
    const std::array<PendingCommand, 3> clients = {
        PendingCommand(process, write_and_verify(*fixture.first, 0, 1024)),
        PendingCommand(process, write_and_verify(*fixture.first, kMiB, 8 * kKiB)),
        PendingCommand(process, cycle_registration(*third))};
    fixture.disk.set_error_rate(0.05);
    const std::array<std::function<void(bool)>, 5> faults = {
        [&](bool) { fixture.reset_first_connections(); },
        [&](bool) { fixture.disk.inject_power_loss(); },
        [&](bool is_active) { fixture.set_responses_to_first_blocked(is_active); },
        [&](bool is_active) { fixture.disk.set_disk_lost(is_active, "first"); },
        [&](bool is_active) { fixture.disk.pause_commands(is_active ? 1h : 0h); }};
    Random& random = fixture.simulator->get_random();
    for (int step = 0; step < 200; ++step) {
      faults.at(random.generate_below(faults.size()))(random.generate_below(4) == 0);
      fixture.simulator->run_for(random.generate_below(60) * 1ms);
    }
    for (const auto& set_fault : faults) {
      set_fault(false);
    }
    for (const PendingCommand& client : clients) {
      ASSERT_OK(fixture.wait_for_result(client));
    }
  }
}

}  // namespace
}  // namespace rollfs
