// Data commands, opening and flow control.
#include <deque>

#include "disk/disk_fixture.h"
#include "tools/disk_server/reservation_table.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

class BlockDeviceTest : public testing::Test, public DiskFixture {
 public:
  Result<std::unique_ptr<BlockDevice>> open_url(const std::string& url,
                                                DeviceOptions options = {}) {
    return run_on_first(
        open_block_device(first_process.get_environment(), url, std::move(options)));
  }
};

TEST_F(BlockDeviceTest, ReadsWhatAnotherInitiatorWrote) {
  for (const size_t size : {kTestSectorSize, 64 * kKiB, BlockDevice::kMaxTransferSize}) {
    Bytes data(size);
    simulator->get_random().fill_bytes(data);
    const Buffer buffer = Buffer::copy_from(data);
    ASSERT_OK(run_on_first(first->write(
        3 * kMiB, {buffer.slice(0, 100), buffer.slice(100, size - 100)}, Durability::kVolatile)));
    EXPECT_EQ(copy_bytes(run_on_second(second->read(3 * kMiB, size)).value()), data);
  }
}

TEST_F(BlockDeviceTest, RejectsInvalidRangesWithoutChangingTheImage) {
  const uint64_t digest = disk.compute_digest();
  const std::vector<std::pair<uint64_t, size_t>> ranges = {
      {1, 512}, {0, 100}, {0, 0}, {kGiB, 512}, {kGiB - 512, 1024}, {UINT64_MAX - 511, 1024}};
  for (const auto& [offset, size] : ranges) {
    EXPECT_EQ(get_error_code(run_on_first(first->read(offset, size))), EINVAL);
    EXPECT_EQ(get_error_code(run_on_first(write_filled(*first, offset, size, 1))), EINVAL);
    EXPECT_EQ(get_error_code(run_on_first(first->discard(offset, size))), EINVAL);
  }
  EXPECT_EQ(get_error_code(run_on_first(first->read(0, 64 * kMiB))), EINVAL);
  EXPECT_EQ(get_error_code(run_on_first(write_filled(*first, 0, 5 * kMiB, 1))), EINVAL);
  EXPECT_EQ(disk.compute_digest(), digest);
}

TEST(SimulatedDiskTest, EnforcesLargeSectors) {
  DiskFixture fixture(1, {.size = 200 * kTiB, .sector_size = 4096});
  EXPECT_EQ(fixture.first->get_size(), 200 * kTiB);
  EXPECT_EQ(fixture.first->get_sector_size(), 4096);
  EXPECT_EQ(get_error_code(fixture.run_on_first(fixture.first->read(0, 512))), EINVAL);
  EXPECT_OK(fixture.run_on_first(fixture.first->read((200 * kTiB) - 4096, 4096)));
}

TEST(SimulatedDiskTest, UnwrittenSpaceDependsOnlyOnTheSeed) {
  const Bytes unwritten = DiskFixture(1).disk.read_image(100, 1000);
  EXPECT_EQ(DiskFixture(1).disk.read_image(100, 1000), unwritten);
  EXPECT_NE(DiskFixture(2).disk.read_image(100, 1000), unwritten);
}

TEST_F(BlockDeviceTest, DigestFollowsTheContents) {
  const uint64_t digest = disk.compute_digest();
  const Bytes original = disk.read_image(511, 3);
  disk.write_image(511, as_bytes(std::string_view("abc")));
  EXPECT_NE(disk.compute_digest(), digest);
  disk.write_image(511, original);
  EXPECT_EQ(disk.compute_digest(), digest);
}

TEST_F(BlockDeviceTest, DiscardAffectsOnlyItsRange) {
  ASSERT_OK(run_on_first(write_filled(*first, 0, 2048, 7)));
  ASSERT_OK(run_on_first(first->discard(512, 512)));
  ASSERT_OK(run_on_first(first->discard(1536, kGiB - 1536)));
  EXPECT_EQ(disk.read_image(0, 512), make_filled_bytes(512, 7));
  EXPECT_NE(disk.read_image(512, 512), make_filled_bytes(512, 7));
  EXPECT_EQ(disk.read_image(1024, 512), make_filled_bytes(512, 7));
  EXPECT_NE(disk.read_image(1536, 512), make_filled_bytes(512, 7));
}

TEST_F(BlockDeviceTest, OpenNamesTheCauseOfAFailure) {
  EXPECT_THAT(open_url("/dev/rollfs-test").error().message, HasSubstr("not supported yet"));
  EXPECT_THAT(open_url("disk:1").error().message, HasSubstr("expected tcp://HOST:PORT"));
  EXPECT_EQ(get_error_code(open_url("tcp://disk")), EINVAL);
  EXPECT_EQ(get_error_code(open_url("tcp://disk:1")), ECONNREFUSED);
  EXPECT_EQ(get_error_code(open_url(disk.get_url(), {.label = std::string(256, 'x')})), EINVAL);
}

TEST_F(BlockDeviceTest, OpenOfASilentServerTimesOut) {
  set_responses_to_first_blocked(true);
  EXPECT_EQ(get_error_code(open_url(disk.get_url())), ETIMEDOUT);
  EXPECT_LT(simulator->get_elapsed_time(), 6s);
}

TEST_F(BlockDeviceTest, LimitsTheInitiatorCount) {
  std::vector<std::unique_ptr<BlockDevice>> devices;
  while (devices.size() + 2 < kMaxInitiatorCount) {
    devices.push_back(disk.open_device(first_process));
  }
  EXPECT_EQ(get_error_code(open_url(disk.get_url())), EUSERS);
  EXPECT_OK(run_on_first(devices.back()->read(0, kMiB)));
  devices.pop_back();
  simulator->run_for(10ms);
  EXPECT_OK(open_url(disk.get_url()));
}

TEST_F(BlockDeviceTest, CompletesMoreCommandsThanTheWindowHolds) {
  std::deque<PendingCommand> writes;
  for (size_t index = 0; index < 4 * kDiskWindowCommandCount; ++index) {
    writes.emplace_back(first_process, write_filled(*first, index * 512, 512, 1));
  }
  for (const PendingCommand& write : writes) {
    ASSERT_OK(wait_for_result(write));
  }
  EXPECT_EQ(disk.get_statistics().write_count, writes.size());
}

TEST_F(BlockDeviceTest, SmallWriteOvertakesQueuedBulkWrites) {
  disk.set_latency(100ms, 0s);
  const Buffer data = Buffer::copy_from({}, BlockDevice::kMaxTransferSize);
  std::deque<PendingCommand> writes;
  while (writes.size() < 40) {
    writes.emplace_back(first_process, first->write(kMiB, {data}, Durability::kDurable));
  }
  const Duration start = simulator->get_elapsed_time();
  ASSERT_OK(run_on_first(write_filled(*first, 0, 512, 1)));
  EXPECT_LT(simulator->get_elapsed_time() - start, 110ms);
  EXPECT_FALSE(writes.back().is_complete());
}

}  // namespace
}  // namespace rollfs
