// A stand-in with several ports.
#include <deque>

#include "disk/control_client.h"
#include "disk/disk_fixture.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint32_t kPortCount = 3;

uint64_t find_offset_on_port(size_t port_index) {
  uint64_t offset = 0;
  while (find_port_index(offset, kPortCount) != port_index) {
    offset += kPortChunkSize;
  }
  return offset;
}

class StripedDeviceTest : public testing::Test, public DiskFixture {
 public:
  StripedDeviceTest() : DiskFixture(1, {.port_count = kPortCount}) {}

  void expect_first_is_fenced() {
    for (size_t index = 0; index < kPortCount; ++index) {
      EXPECT_EQ(
          get_error_code(run_on_first(write_filled(*first, find_offset_on_port(index), 512, 1))),
          kErrorFenced)
          << "port " << index;
    }
  }

  std::string get_open_error(const std::string& url) {
    const auto device = run_on_first(open_block_device(first_process.get_environment(), url, {}));
    return device ? "" : device.error().to_string();
  }
};

TEST(PortIndexTest, SpreadsRegionsOfAnyStrideEvenly) {
  constexpr size_t kRegionCount = 256;
  for (const size_t port_count : {2, 3, 8, 16}) {
    for (const uint64_t stride : {4 * kMiB, 8 * kMiB, 32 * kMiB, kGiB}) {
      std::vector<size_t> counts(port_count);
      for (size_t index = 0; index < kRegionCount; ++index) {
        ++counts.at(find_port_index(index * stride, port_count));
      }
      EXPECT_LE(std::ranges::max(counts), (kRegionCount / port_count) + 4)
          << port_count << " ports, stride " << stride;
    }
  }
}

TEST_F(StripedDeviceTest, TransferAcrossChunksUsesBothPorts) {
  const uint64_t offset = kPortChunkSize - 1024;
  Bytes expected = make_filled_bytes(512, 1);
  append_bytes(expected, make_filled_bytes(2048, 2));
  const Buffer data = Buffer::copy_from(expected);
  ASSERT_OK(run_on_first(
      first->write(offset, {data.slice(0, 512), data.slice(512, 2048)}, Durability::kDurable)));
  EXPECT_EQ(disk.get_port_statistics(0).written_bytes, 1024);
  EXPECT_EQ(disk.get_port_statistics(1).written_bytes, 1536);
  EXPECT_EQ(copy_bytes(run_on_second(second->read(offset, expected.size())).value()), expected);
  EXPECT_EQ(disk.read_image(offset, expected.size()), expected);
}

TEST_F(StripedDeviceTest, RefusesAUrlThatOmitsOrReordersPorts) {
  EXPECT_THAT(get_open_error("tcp://disk:3260"),
              HasSubstr("is port 0 of 3, but the URL lists it as port 0 of 1"));
  EXPECT_THAT(get_open_error("tcp://disk:3260+disk:3262+disk:3261"),
              HasSubstr("but the URL lists it as"));
  EXPECT_NE(get_open_error("tcp://disk:3260+"), "");
}

TEST_F(StripedDeviceTest, ReservationExcludesUnregisteredWritersOnEveryPort) {
  ASSERT_OK(run_on_second(second->register_key(2)));
  ASSERT_OK(run_on_second(second->reserve()));
  expect_first_is_fenced();
  ASSERT_OK(run_on_first(first->register_key(1)));
  EXPECT_OK(run_on_first(write_filled(*first, find_offset_on_port(2), 512, 1)));
}

TEST_F(StripedDeviceTest, PreemptionAbortsQueuedWritesOnEveryPort) {
  ASSERT_OK(register_both_keys());
  disk.pause_commands(2s, "first");
  std::deque<PendingCommand> writes;
  for (size_t index = 0; index < kPortCount; ++index) {
    writes.emplace_back(first_process, write_filled(*first, find_offset_on_port(index), 512, 1));
  }
  simulator->run_for(100ms);
  ASSERT_OK(run_on_second(second->preempt_and_abort(1)));
  // Only the abort prevents the writes now.
  ASSERT_OK(run_on_second(second->unregister_key()));
  for (const PendingCommand& write : writes) {
    EXPECT_EQ(get_error_code(wait_for_result(write)), kErrorFenced);
  }
  EXPECT_EQ(disk.get_statistics().write_count, 0);
}

TEST_F(StripedDeviceTest, PreemptionWaitsForAnUnreachablePort) {
  ASSERT_OK(register_both_keys());
  disk.set_port_lost(2, true, "second");
  const PendingCommand preemption(second_process, second->preempt_and_abort(1));
  simulator->run_for(60s);
  EXPECT_FALSE(preemption.is_complete());
  disk.set_port_lost(2, false, "second");
  ASSERT_OK(wait_for_result(preemption));
  expect_first_is_fenced();
}

TEST_F(StripedDeviceTest, ReaderOfTheKeysCompletesAnInterruptedPreemption) {
  ASSERT_OK(register_both_keys());
  const std::unique_ptr<BlockDevice> observer = disk.open_device(second_process, "observer");
  disk.set_port_lost(2, true, "second");
  PendingCommand preemption(second_process, second->preempt_and_abort(1));
  simulator->run_for(1s);
  preemption.cancel();
  ASSERT_OK(run_on_first(write_filled(*first, find_offset_on_port(2), 512, 1)));
  EXPECT_THAT(run_on_second(observer->read_keys()).value(), ElementsAre(2));
  expect_first_is_fenced();
}

TEST_F(StripedDeviceTest, DelayedCopyDoesNotUndoAPreemption) {
  ASSERT_OK(register_both_keys());
  const std::unique_ptr<BlockDevice> observer = disk.open_device(second_process, "observer");
  disk.set_port_lost(2, true, "observer");
  const PendingCommand registration(second_process, observer->register_key(3));
  simulator->run_for(1s);
  ASSERT_OK(run_on_second(second->preempt_and_abort(1)));
  disk.set_port_lost(2, false, "observer");
  ASSERT_OK(wait_for_result(registration));
  expect_first_is_fenced();
}

TEST_F(StripedDeviceTest, LossOfOnePortStopsTheHeartbeats) {
  disk.set_port_lost(2, true, "first");
  const PendingCommand data(first_process, write_filled(*first, find_offset_on_port(2), kMiB, 1));
  simulator->run_for(4s);
  const PendingCommand heartbeat(first_process, write_filled(*first, 0, 512, 1));
  simulator->run_for(30s);
  EXPECT_FALSE(heartbeat.is_complete());
  disk.set_port_lost(2, false, "first");
  EXPECT_OK(wait_for_result(heartbeat));
}

TEST_F(StripedDeviceTest, FlushReportsAPowerLossOfAnyPortUntilTheNextRegistration) {
  ASSERT_OK(
      run_on_first(write_filled(*first, find_offset_on_port(2), 512, 1, Durability::kVolatile)));
  ASSERT_OK(run_on_second(
      DiskControlClient(second_process.get_environment(), "tcp://disk:3262").inject_power_loss()));
  EXPECT_EQ(get_error_code(run_on_first(first->flush())), EIO);
  ASSERT_OK(run_on_first(first->register_key(1)));
  EXPECT_OK(run_on_first(first->flush()));
}

}  // namespace
}  // namespace rollfs
