// Volumes and clusters that an earlier release has left at a retired protocol version.
#include <deque>

#include "rpc/protocol_version.h"
#include "runtime/combinators.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 4;

class ProtocolMigrationTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    const ProtocolVersion version = kRetiredVersions.at(GetParam() / 2 % kRetiredVersions.size());
    set_supported_versions({version, kProtocol13});
    ASSERT_OK(cluster_.start_all_nodes());
    ASSERT_OK(first_.change_version(version));
    for (size_t index = 0; index < kNodeCount; ++index) {
      ASSERT_OK(cluster_.get_node(index).write_file(fmt::format("/{}", index), "data"));
    }
  }

  void set_supported_versions(const std::vector<ProtocolVersion>& versions) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      cluster_.get_node(index).get_options().supported_versions = versions;
    }
  }

  // Starts all nodes with the versions of this binary, at random times within `max_delay`.
  void expect_migration(Duration max_delay) {
    set_supported_versions({});
    std::array<std::optional<Result<>>, kNodeCount> results;
    WaitQueue started;
    {
      std::deque<TaskScope> scopes;
      for (size_t index = 0; index < kNodeCount; ++index) {
        SimulatedNode& node = cluster_.get_node(index);
        scopes.emplace_back(node.get_loop())
            .spawn(store_result(node.run_start(), results.at(index), started));
        cluster_.advance_clock(generate_delay(max_delay / kNodeCount));
      }
      ASSERT_TRUE(cluster_.wait_until(
          [&] {
            return std::ranges::all_of(results,
                                       [](const auto& result) { return result.has_value(); });
          },
          120s));
    }
    for (size_t index = 0; index < kNodeCount; ++index) {
      ASSERT_OK(results.at(index).value_or(make_error(ETIMEDOUT)));
      EXPECT_EQ(first_.read_file(fmt::format("/{}", index)), "data");
    }
    EXPECT_EQ(first_.get_status().view->active_version, kProtocol13);
    EXPECT_OK(first_.change_version(kSupportedVersions.back()));
    EXPECT_OK(cluster_.run_fsck());
  }

  Duration generate_delay(Duration limit) {
    return Duration(cluster_.get_simulator().get_random().generate_below(limit.count()));
  }

  SimulatedCluster cluster_{
      {.node_count = kNodeCount, .seed = GetParam(), .initial_protocol = kProtocol13}};
  SimulatedNode& first_ = cluster_.get_node(0);
};

INSTANTIATE_TEST_SUITE_P(Seed, ProtocolMigrationTest, testing::Range<uint64_t>(1, 9),
                         testing::PrintToStringParamName());

TEST_P(ProtocolMigrationTest, MigratesAfterCleanShutdown) {
  ASSERT_OK(cluster_.run_fsck());
  expect_migration(5ms);
}

TEST_P(ProtocolMigrationTest, MigratesAfterCrash) {
  cluster_.kill_all_nodes();
  expect_migration(GetParam() % 2 == 0 ? 5ms : 20s);
}

TEST_P(ProtocolMigrationTest, MigratesAfterInterruptedMigration) {
  cluster_.kill_all_nodes();
  set_supported_versions({});
  {
    const uint64_t write_count = cluster_.get_disk().get_statistics().write_count + GetParam();
    std::optional<Result<>> result;
    WaitQueue started;
    TaskScope scope(first_.get_loop());
    scope.spawn(store_result(first_.run_start(), result, started));
    ASSERT_TRUE(cluster_.get_simulator().run_until(
        [&] { return cluster_.get_disk().get_statistics().write_count >= write_count; }, 60s));
    ASSERT_FALSE(result);
  }
  first_.kill();
  expect_migration(5ms);
}

TEST_P(ProtocolMigrationTest, RunningClusterRefusesJoinAndLiveUpgrade) {
  SimulatedNode& node = cluster_.get_node(GetParam() % (kNodeCount - 1) + 1);
  const auto expect_refusal = [](const Result<>& result) {
    ASSERT_EQ(get_error_code(result), EPROTONOSUPPORT);
    EXPECT_THAT(result.error().message,
                testing::ContainsRegex("version 1.[012].*1.3.1.*upgrade finalize"));
  };
  node.get_options().supported_versions = {};
  expect_refusal(node.upgrade());
  ASSERT_OK(node.stop());
  ASSERT_OK(cluster_.wait_until_stable());
  const std::shared_ptr<const View> view = first_.get_status().view;
  expect_refusal(node.start());
  EXPECT_EQ(first_.get_status().view, view);
  EXPECT_OK(first_.write_file("/after", "data"));
}

}  // namespace
}  // namespace rollfs
