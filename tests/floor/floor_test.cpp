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
  void SetUp() override {
    for (const char* name : {"0", "1", "2"}) {
      mountpoints_.push_back(directory_.get_path() / name);
      std::filesystem::create_directory(mountpoints_.back());
      ASSERT_OK(server_.add_mount(mountpoints_.back()));
    }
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

TEST_F(FloorTest, RunsTheFarm) {
  FarmOptions options;
  options.mountpoints = mountpoints_;
  options.rate = 200;
  options.scale = 0.002;
  options.duration = 1s;
  EXPECT_OK(run_farm(options).value().outcome);
  EXPECT_TRUE(std::filesystem::is_empty(mountpoints_[1]));
}

}  // namespace
}  // namespace rollfs
