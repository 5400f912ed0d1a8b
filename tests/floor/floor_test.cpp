// Runs the verifying workloads on real mounts of the FUSE floor.
#include <filesystem>
#include <fstream>

#include "support/mount_namespace.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "tools/bench/farm.h"
#include "tools/bench/floor/floor_server.h"
#include "tools/bench/workloads.h"

namespace rollfs {
namespace {

class FloorTest : public testing::Test {
 protected:
  explicit FloorTest(size_t protocol_index = 0) : server_(get_floor_protocols()[protocol_index]) {}

  void SetUp() override {
    for (const char* name : {"0", "1", "2"}) {
      mountpoints_.push_back(directory_.get_path() / name);
      std::filesystem::create_directory(mountpoints_.back());
    }
    ASSERT_OK(server_.mount_all(mountpoints_));
  }

  TemporaryDirectory directory_;
  FloorServer server_;
  std::vector<std::string> mountpoints_;
};

TEST_F(FloorTest, RunsEveryClosedLoopWorkload) {
  const WorkloadOptions options{.mountpoints = mountpoints_,
                                .parameters = {.duration = 100ms,
                                               .thread_count = 1,
                                               .file_count = 150,
                                               .large_directory_file_count = 50,
                                               .size = kMiB}};
  for (const Workload& workload : get_workloads()) {
    EXPECT_OK(WorkloadRun::execute(workload, options).value().outcome) << workload.name;
  }
  EXPECT_TRUE(std::filesystem::is_empty(mountpoints_[1]));
}

TEST_F(FloorTest, ShowsTheSizeAfterAnAppendThroughAnotherMount) {
  const std::string path = mountpoints_[0] + "/log";
  std::ofstream(path).close();
  ASSERT_EQ(std::filesystem::file_size(path), 0);
  std::ofstream(mountpoints_[1] + "/log", std::ios::app) << "record";
  EXPECT_EQ(std::filesystem::file_size(path), 6);
}

class FloorProtocolTest : public testing::WithParamInterface<size_t>, public FloorTest {
 protected:
  FloorProtocolTest() : FloorTest(GetParam()) {}
};

TEST_P(FloorProtocolTest, RunsTheFarm) {
  FarmOptions options;
  options.mountpoints = mountpoints_;
  options.rate = 200;
  options.scale = 0.002;
  options.duration = 1s;
  EXPECT_OK(run_farm(options).value().outcome);
  EXPECT_TRUE(std::filesystem::is_empty(mountpoints_[1]));
  const FloorProtocol& protocol = get_floor_protocols()[GetParam()];
  const auto commit_count = std::ranges::count(protocol.create_route, FloorHost::kDisk) +
                            std::ranges::count(protocol.unlink_route, FloorHost::kDisk);
  const FloorStatistics statistics = server_.take_statistics();
  ASSERT_GT(statistics.scratch_file_count, 0);
  EXPECT_GT(statistics.lock_hold_time, statistics.scratch_file_count * commit_count * 500us);
}

INSTANTIATE_TEST_SUITE_P(Protocols, FloorProtocolTest,
                         testing::Range(size_t{0}, get_floor_protocols().size()));

TEST(DirectoryLockMeterTest, CountsOverlappingHoldsOfOneDirectoryOnce) {
  std::atomic<int64_t> nanoseconds = 0;
  DirectoryLockMeter meter(nanoseconds);
  meter.record_request(/*thread_id=*/1, /*directory=*/7, TimePoint(10ns));
  meter.record_request(2, 7, TimePoint(20ns));
  meter.record_request(3, 8, TimePoint(20ns));
  meter.record_request(3, 0, TimePoint(25ns));
  meter.record_request(1, 0, TimePoint(30ns));
  meter.record_request(2, 0, TimePoint(50ns));
  meter.record_request(2, 0, TimePoint(90ns));
  EXPECT_EQ(nanoseconds, 45);
}

}  // namespace
}  // namespace rollfs
