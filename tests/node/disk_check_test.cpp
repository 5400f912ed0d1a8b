#include "node/admin/disk_check.h"

#include "disk/forwarding_device.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

Result<DiskCheckReport> run_check(Simulator& simulator, SimulatedProcess& process,
                                  BlockDevice& device) {
  return simulator.run_task(process, check_disk(process.get_environment(), device));
}

TEST(DiskCheckTest, RefusesAVolumeInUseAndLeavesAnUnusedOneIntact) {
  SimulatedCluster cluster({.node_count = 1});
  SimulatedDisk& disk = cluster.get_disk();
  SimulatedProcess& process = cluster.get_tool_process();
  SimulatedNode& node = cluster.get_node(0);
  ASSERT_OK(node.start());
  ASSERT_OK(node.write_file("/file", "data"));
  const std::vector<ReservationKey> keys = disk.get_registered_keys();
  EXPECT_EQ(get_error_code(run_check(cluster.get_simulator(), process, *disk.open_device(process))),
            EBUSY);
  EXPECT_EQ(disk.get_registered_keys(), keys);

  ASSERT_OK(node.stop());
  const uint64_t digest = disk.compute_digest();
  const auto report = run_check(cluster.get_simulator(), process, *disk.open_device(process));
  ASSERT_OK(report);
  EXPECT_TRUE(report->has_tested_other_host);
  EXPECT_EQ(disk.compute_digest(), digest);
  ASSERT_OK(node.start());
  EXPECT_EQ(node.read_file("/file"), "data");
}

enum class DiskDefect : uint8_t { kAcceptsUnregisteredWrite, kIgnoresPreemption };

class DefectiveDisk final : public ForwardingDevice {
 public:
  DefectiveDisk(BlockDevice& disk, DiskDefect defect) : ForwardingDevice(disk), defect_(defect) {}

  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override {
    const Result<> result = co_await ForwardingDevice::write(offset, data, durability);
    co_return defect_ == DiskDefect::kAcceptsUnregisteredWrite ? Result<>() : result;
  }

  Task<Result<>> preempt_and_abort(ReservationKey victim) override {
    if (defect_ == DiskDefect::kIgnoresPreemption) {
      co_return {};
    }
    co_return co_await ForwardingDevice::preempt_and_abort(victim);
  }

 private:
  DiskDefect defect_;
};

class BlankDiskCheckTest : public testing::Test {
 protected:
  Result<DiskCheckReport> check_from(BlockDevice& device) {
    return run_check(*simulator_, process_, device);
  }

  std::unique_ptr<Simulator> simulator_ = Simulator::create(1);
  SimulatedDisk disk_{*simulator_};
  SimulatedProcess& process_ = simulator_->add_process("host");
  std::unique_ptr<BlockDevice> first_ = disk_.open_device(process_);
  std::unique_ptr<BlockDevice> second_ = disk_.open_device(process_);
};

TEST_F(BlankDiskCheckTest, OnlyASecondHostCompletesTheCheck) {
  EXPECT_FALSE(check_from(*first_).value().has_tested_other_host);
  const DiskCheckReport repeated = check_from(*first_).value();
  EXPECT_FALSE(repeated.has_tested_other_host);
  disk_.inject_power_loss();
  const DiskCheckReport completed = check_from(*second_).value();
  EXPECT_TRUE(completed.has_tested_other_host);
  EXPECT_EQ(completed.previous_holder, repeated.holder);
  EXPECT_THAT(disk_.get_registered_keys(), testing::ElementsAre(completed.holder));
}

TEST_F(BlankDiskCheckTest, DetectsADiskThatDoesNotFence) {
  ASSERT_OK(check_from(*first_));
  for (const DiskDefect defect :
       {DiskDefect::kAcceptsUnregisteredWrite, DiskDefect::kIgnoresPreemption}) {
    DefectiveDisk defective(*second_, defect);
    EXPECT_EQ(get_error_code(check_from(defective)), EOPNOTSUPP);
  }
}

TEST_F(BlankDiskCheckTest, RefusesADiskWithAForeignKey) {
  ASSERT_OK(simulator_->run_task(process_, first_->register_key(1)));
  EXPECT_EQ(get_error_code(check_from(*second_)), EBUSY);
  EXPECT_THAT(disk_.get_registered_keys(), testing::ElementsAre(1));
}

}  // namespace
}  // namespace rollfs
