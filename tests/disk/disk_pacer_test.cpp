// Admission control in a model of the farm. All durations are simulated.
#include <gmock/gmock.h>

#include "disk/farm_model.h"

namespace rollfs {
namespace {

constexpr Duration kWarmUp = 3s;
constexpr Duration kDuration = 15s;

using Disturbance = std::function<void(FarmModel&)>;

// The parameter is the node count and the target delay.
class DiskPacerTest : public testing::TestWithParam<std::tuple<size_t, Duration>> {
 protected:
  static FarmModelReport run_farm(bool is_paced, const Disturbance& disturb,
                                  Duration warm_up = kWarmUp) {
    const auto [node_count, target_delay] = GetParam();
    FarmModel model(1, {.node_count = node_count,
                        .is_paced = is_paced,
                        .target_delay = target_delay,
                        .scratch_rate = std::min(80.0 * static_cast<double>(node_count), 5000.0)});
    model.run_for(1s);
    disturb(model);
    model.run_for(warm_up);
    return model.run_for(kDuration);
  }

  static Disturbance limit_bandwidth(double byte_rate) {
    return [byte_rate](FarmModel& model) { model.set_limits({static_cast<uint64_t>(byte_rate)}); };
  }

  static void expect_frame_rate(double min_share, const Disturbance& disturb,
                                Duration warm_up = kWarmUp) {
    EXPECT_GE(run_farm(true, disturb, warm_up).frame_byte_rate,
              min_share * run_farm(false, disturb, warm_up).frame_byte_rate);
  }

  FarmModelReport unlimited_ = run_farm(false, [](FarmModel& /*model*/) {});
};

TEST_P(DiskPacerTest, IdleDiskGetsTheSameCommands) {
  const FarmModelReport paced = run_farm(true, [](FarmModel& /*model*/) {});
  EXPECT_EQ(paced.command_count, unlimited_.command_count);
  EXPECT_EQ(paced.scratch_p99, unlimited_.scratch_p99);
}

TEST_P(DiskPacerTest, SmallCommitsStayFastAt80PercentOfTheBandwidth) {
  const double bandwidth = 0.8 * unlimited_.byte_rate;
  // Until a backlog of frames has formed, idle periods make the windows unlimited.
  const FarmModelReport paced = run_farm(true, limit_bandwidth(bandwidth), 20s);
  // The slowest files take six commits.
  EXPECT_LT(paced.scratch_p99, unlimited_.scratch_p99 + 15 * std::get<Duration>(GetParam()));
  EXPECT_GT(paced.byte_rate, 0.85 * bandwidth);
}

TEST_P(DiskPacerTest, HeartbeatsStayFastAtATenthOfTheBandwidth) {
  const FarmModelReport paced = run_farm(true, limit_bandwidth(0.1 * unlimited_.byte_rate), 0s);
  EXPECT_LT(paced.max_heartbeat_latency, 500ms);
  EXPECT_GT(paced.frame_byte_rate, 0.02 * unlimited_.byte_rate);
}

TEST_P(DiskPacerTest, JitterCostsNoBandwidth) {
  expect_frame_rate(0.99, [](FarmModel& model) { model.set_latency(600us, 3ms); }, 0s);
}

TEST_P(DiskPacerTest, PauseCostsNoBandwidth) {
  expect_frame_rate(0.99, [](FarmModel& model) { model.pause_disk(14s); }, 0s);
}

TEST_P(DiskPacerTest, HigherLatencyBecomesTheBase) {
  expect_frame_rate(0.95, [](FarmModel& model) { model.set_latency(5ms, 50us); });
}

TEST_P(DiskPacerTest, OtherUserOfTheArrayDoesNotStarveTheFarm) {
  expect_frame_rate(0.25, [](FarmModel& model) {
    model.set_limits({2'000'000'000});
    model.start_foreign_load(1.4e9);
  });
}

TEST(StandingQueueTest, DoesNotGrowAtAFastPort) {
  FarmModel model(1, {.node_count = 64, .frame_rate = 200});
  model.set_limits({3'000'000'000});
  model.run_for(20s);
  EXPECT_LT(model.run_for(5s).max_heartbeat_latency, 2 * DiskPacer::kDefaultTargetDelay);
}

INSTANTIATE_TEST_SUITE_P(Farms, DiskPacerTest,
                         testing::Combine(testing::Values(4, 256),
                                          testing::Values(DiskPacer::kDefaultTargetDelay,
                                                          DiskPacer::kLowTargetDelay)));

}  // namespace
}  // namespace rollfs
