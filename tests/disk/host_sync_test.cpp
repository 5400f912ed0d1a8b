// Durability is reported only after the host has synced the image.
#include "disk/disk_fixture.h"
#include "sim_disk/memory_image.h"
#include "tools/disk_server/acceptor.h"
#include "tools/disk_server/disk_service.h"

namespace rollfs {
namespace {

// Completes a sync only when the test does.
class ManuallySyncedImage final : public MemoryImage {
 public:
  ManuallySyncedImage() : MemoryImage({.size = kGiB}, 1) {}

  [[nodiscard]] bool needs_sync() const override { return true; }
  void start_sync(ImageRange range, SyncCallback on_complete) override {
    syncs.emplace_back(range, std::move(on_complete));
  }

  std::vector<std::pair<ImageRange, SyncCallback>> syncs;
};

class HostSyncTest : public testing::Test {
 public:
  void SetUp() override {
    scope.spawn(accept_disk_connections(environment,
                                        environment.network.listen({"host", 1}).value(), key,
                                        std::bind_front(&DiskService::add_connection, &service)));
    device =
        simulator->run_task(process, open_block_device(environment, "tcp://host:1", {})).value();
  }

  // Expects that `command` waits for the sync number `index` of `range`, and completes that sync.
  void complete_sync(const PendingCommand& command, size_t index, ImageRange range,
                     const Result<>& result) {
    simulator->run_for(1s);
    EXPECT_FALSE(command.is_complete());
    ASSERT_EQ(image.syncs.size(), index + 1);
    EXPECT_EQ(image.syncs[index].first.offset, range.offset);
    EXPECT_EQ(image.syncs[index].first.size, range.size);
    image.syncs[index].second(result);
    simulator->run_for(10ms);
  }

  std::unique_ptr<Simulator> simulator = Simulator::create(1);
  SimulatedProcess& process = simulator->add_process("host");
  Environment environment = process.get_environment();
  DiskAccessKey key = load_disk_access_key({}).value();
  ManuallySyncedImage image;
  std::unique_ptr<DiskTarget> target = DiskTarget::create(image, environment.random).value();
  DiskService service{environment, [](const auto& function) { function(); }, *target, key};
  TaskScope scope{environment.loop};
  std::unique_ptr<BlockDevice> device;
};

TEST_F(HostSyncTest, DurableWriteWaitsForASuccessfulSync) {
  const PendingCommand write(process, write_filled(*device, 512, 1024, 1));
  complete_sync(write, 0, {512, 1024}, make_error(EIO));
  complete_sync(write, 1, {512, 1024}, {});
  ASSERT_TRUE(write.is_complete());
  EXPECT_OK(write.get_result());
}

TEST_F(HostSyncTest, FlushSyncsTheWholeImage) {
  ASSERT_OK(simulator->run_task(process, write_filled(*device, 0, 512, 1, Durability::kVolatile)));
  const PendingCommand flush(process, device->flush());
  complete_sync(flush, 0, {0, kGiB}, {});
  ASSERT_TRUE(flush.is_complete());
  EXPECT_OK(flush.get_result());
}

}  // namespace
}  // namespace rollfs
