// Runs the node-loss workload on a local directory.
#include <nlohmann/json.hpp>

#include "bench/bench_fixture.h"
#include "tools/bench/node_loss_report.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

TEST(OperationTimelineTest, CountsOperationAtItsEndAndStallAtItsStart) {
  OperationTimeline first;
  first.add_operation(150ms, 420ms);
  OperationTimeline second;
  second.add_operation(100ms, 110ms);
  second.add_operation(410ms, 530ms);
  first.merge(second);

  std::vector<std::pair<uint64_t, Duration>> intervals;
  for (const OperationTimeline::Interval& interval : first.get_intervals()) {
    intervals.emplace_back(interval.completed_count, interval.longest_operation);
  }
  EXPECT_EQ(intervals,
            (decltype(intervals){{0, 0ms}, {1, 270ms}, {0, 0ms}, {0, 0ms}, {1, 120ms}, {1, 0ms}}));
  EXPECT_EQ(first.summarize().completed_count, 3);
  EXPECT_EQ(first.summarize().longest_operation, 270ms);
}

class NodeLossTest : public BenchFixture {
 protected:
  // Runs the workload, and `action` at the start of its measurement.
  nlohmann::json run_with_action(const std::function<void()>& action) {
    options_.report_progress = [&](std::string_view message) {
      if (message.starts_with("measuring")) {
        action();
      }
    };
    report_ = run_node_loss(options_).value();
    EXPECT_NE(std::filesystem::is_empty(volume_), options_.keeps_files);
    return nlohmann::json::parse(format_node_loss_json(options_, report_));
  }

  [[nodiscard]] uint64_t count_files(std::string_view directory_prefix) const {
    return std::ranges::count_if(
        std::filesystem::recursive_directory_iterator(volume_), [&](const auto& entry) {
          return entry.path().parent_path().filename().native().starts_with(directory_prefix);
        });
  }

  NodeLossOptions options_{
      .mountpoints = mountpoints_, .lock_resource_count = 202, .duration = 1s, .seed = 1};
  NodeLossReport report_;
};

TEST_F(NodeLossTest, CachesFilesAndCountsEveryOperation) {
  options_.keeps_files = true;
  options_.read_node_counters = [&](const std::string&) -> Result<NodeCounterSample> {
    return NodeCounterSample{.lock_messages_sent = 9 + count_files("cached"),
                             .lock_resource_count = 5};
  };
  const nlohmann::json json = run_with_action([] {});
  EXPECT_OK(report_.outcome);
  EXPECT_EQ(count_files("cached"), 101);
  EXPECT_EQ(json["lock_resource_count"], 5 * kMountCount);
  EXPECT_EQ(json["lock_messages_per_new_file"], kMountCount);
  EXPECT_EQ(json["private"]["count"], count_files("private"));
  EXPECT_GT(json["shared"]["count"], 0);
  EXPECT_THAT(format_node_loss_text(options_, report_), HasSubstr("lock resources: 15"));
}

TEST_F(NodeLossTest, ToleratesFailureOfFaultyMountOnly) {
  options_.faulty_nodes = {1};
  const nlohmann::json json = run_with_action([&] { redirect_mount(1, bare_mountpoint_); });
  EXPECT_OK(report_.outcome);
  EXPECT_FALSE(json["mounts"][1]["errors"].empty());

  redirect_mount(1, volume_);
  options_.duration = 60s;
  run_with_action([&] { redirect_mount(2, bare_mountpoint_); });
  EXPECT_EQ(get_error_code(report_.outcome), ENOENT);
}

TEST_F(NodeLossTest, EndsEarlyAfterInterruption) {
  std::atomic<bool> is_interrupted = false;
  options_.is_interrupted = &is_interrupted;
  options_.duration = 1h;
  EXPECT_EQ(run_with_action([&] { is_interrupted = true; })["ok"], true);
}

TEST_F(NodeLossTest, RejectsInvalidFaultyNodes) {
  for (const std::set<uint32_t>& nodes : {std::set{3U}, std::set{0U, 1U, 2U}}) {
    options_.faulty_nodes = nodes;
    EXPECT_EQ(get_error_code(run_node_loss(options_)), EINVAL);
  }
}

}  // namespace
}  // namespace rollfs
