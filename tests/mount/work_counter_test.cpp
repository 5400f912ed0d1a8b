// The counters of `rollfs status --json`, and their report by `bench farm`.
#include "base/work_counters.h"
#include "mount/cluster_fixture.h"

namespace rollfs {
namespace {

class WorkCounterTest : public ClusterFixture {
 protected:
  [[nodiscard]] nlohmann::json run_farm() const {
    const CommandResult result = run_rollfs(
        fmt::format("bench farm --mounts '{},{}' --scale 0 --rate 100 --duration 4s --json "
                    "--counter-start 0s 2>/dev/null",
                    get_path(0).string(), get_path(1).string()));
    EXPECT_TRUE(has_succeeded(result));
    return nlohmann::json::parse(result.output).at("window").at("counters");
  }
};

TEST_F(WorkCounterTest, CountsTheWorkOfEachFile) {
  constexpr uint64_t kFileCount = 20;
  ASSERT_TRUE(start_cluster(2));
  const auto get_sum = [&](const std::string& name) {
    return get_status(0).at("counters").value(name, uint64_t{0}) +
           get_status(1).at("counters").value(name, uint64_t{0});
  };
  std::map<std::string, uint64_t> initial_sums;
  for (const char* name : {"coroutine_frames", "loop_iterations", "fuse_requests", "peer_messages",
                           "lock_messages.inode", "disk_commands", "disk_commands.read",
                           "disk_commands.durable_write"}) {
    initial_sums[name] = get_sum(name);
  }
  for (uint64_t index = 0; index < kFileCount; ++index) {
    const std::string data = generate_data(index, kMiB);
    write_file(get_path(0, std::to_string(index)), data);
    ASSERT_TRUE(is_same_data(read_file(get_path(1, std::to_string(index))), data));
  }
  for (const auto& [name, initial_sum] : initial_sums) {
    EXPECT_GE(get_sum(name), initial_sum + kFileCount) << name;
  }
  EXPECT_EQ(get_sum("malloc_calls") > kFileCount, kCountsLibraryCalls);
  EXPECT_GE(run_farm().at("fuse_requests").at("per_scratch_file"), 4);
}

TEST_F(WorkCounterTest, FarmReportsWhatThePreviousReleaseProvides) {
  ASSERT_TRUE(
      start_cluster(2, fmt::format("--size 64G --binary '{}'", ROLLFS_PREVIOUS_EXECUTABLE)));
  const nlohmann::json counters = run_farm();
  EXPECT_GT(counters.at("lock_messages").at("per_scratch_file"), 0);
  EXPECT_GT(counters.at("user_time_us").at("per_second"), 0);
}

}  // namespace
}  // namespace rollfs
