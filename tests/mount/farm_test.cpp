// The main job at a small scale. It verifies every byte that it reads.
#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

using FarmTest = ClusterFixture;

TEST_F(FarmTest, RunsWithoutErrorAndLeavesNoOrphan) {
  ASSERT_TRUE(start_cluster(4, "-o cache_size=32M"));
  const CommandResult result = run_rollfs(
      fmt::format("bench farm --mounts '{0}/0,{0}/1,{0}/2,{0}/3' --rate 100 --scale 0.005 "
                  "--duration 5s --seed 1 --json",
                  (get_directory() / "mnt").string()));
  ASSERT_TRUE(has_succeeded(result));
  EXPECT_GT(nlohmann::json::parse(result.output).at("scratch").at("count"), 0);

  const nlohmann::json report = stop_and_check_cluster();
  EXPECT_EQ(report.at("was_shut_down_cleanly"), true);
  EXPECT_EQ(report.at("orphan_count"), 0);
}

// The other options are invalid too, so that nothing runs if the path is accepted.
TEST_F(FarmTest, RejectsEmptyMountPath) {
  EXPECT_TRUE(has_failed_with(run_rollfs("bench farm --mounts '' --scale 2"), "a path is empty"));
}

}  // namespace
}  // namespace rollfs
