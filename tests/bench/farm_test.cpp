// Runs the open-loop generator and the whole farm workload on a local directory.
#include <fcntl.h>

#include <future>
#include <nlohmann/json.hpp>
#include <numeric>

#include "bench/bench_fixture.h"
#include "tools/bench/farm_report.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

class FarmTest : public BenchFixture {
 protected:
  // Runs the workload, and `action` between its setup and its measurement.
  nlohmann::json run_with_action(const std::function<void()>& action = [] {}) {
    options_.report_progress = [&](std::string_view message) {
      if (message.find("scratch files/s for") != std::string_view::npos) {
        action();
      }
    };
    report_ = run_farm(options_).value();
    EXPECT_TRUE(std::filesystem::is_empty(volume_));
    return nlohmann::json::parse(format_farm_json(options_, report_));
  }

  FarmOptions options_{.mountpoints = mountpoints_,
                       .rate = 300,
                       .duration = 1s,
                       .scale = 0.005,
                       .seed = 1,
                       .drain_timeout = 100s};
  FarmReport report_;
};

TEST_F(FarmTest, RunsEveryPartAndCleansUp) {
  const nlohmann::json json = run_with_action();
  EXPECT_OK(report_.outcome);
  EXPECT_EQ(json["error_count"], 0);
  EXPECT_NEAR(json["scratch"]["count"], 300, 60);
  EXPECT_NEAR(json["background"]["count"], 100, 35);
  EXPECT_GT(json["scratch"]["kinds"]["second_node"]["count"], 0);
  EXPECT_GT(json["frames"]["count"], 0);
  EXPECT_FALSE(json.contains("orphan_backlog"));
  const std::vector<int> timeline = json["completed_per_100ms"];
  EXPECT_EQ(std::accumulate(timeline.begin(), timeline.end(), 0),
            json["scratch"]["count"].get<int>() + json["background"]["count"].get<int>() +
                json["frames"]["count"].get<int>());
  EXPECT_THAT(format_farm_text(options_, report_), HasSubstr("wrong data: none"));
}

TEST_F(FarmTest, MixedFormHasEveryKindAndLeavesOnlyLastingFiles) {
  options_.scratch_form = parse_scratch_form("mixed").value();
  options_.rate = 2000;
  options_.keeps_files = true;
  const nlohmann::json json =
      nlohmann::json::parse(format_farm_json(options_, run_farm(options_).value()));
  EXPECT_EQ(json["ok"], true);
  EXPECT_EQ(json["scratch_form"], "mixed");
  const double file_count = json["scratch"]["count"];
  for (const auto& [kind, share] : {std::pair{"local", 0.6},
                                    {"write_only", 0.15},
                                    {"chmod", 0.1},
                                    {"reopened", 0.1},
                                    {"lasting", 0.04},
                                    {"own_directory", 0.01}}) {
    const double expected_count = 0.95 * share * file_count;
    EXPECT_NEAR(json["scratch"]["kinds"][kind]["count"], expected_count,
                3 * std::sqrt(expected_count))
        << kind;
  }
  const auto remaining_count =
      std::ranges::count_if(std::filesystem::recursive_directory_iterator(get_tree()),
                            [](const auto& entry) { return entry.path().extension() == ".tmp"; });
  EXPECT_NEAR(remaining_count, 0.04 * file_count, 3 * std::sqrt(0.04 * file_count));
  std::filesystem::remove_all(get_tree());
}

TEST_F(FarmTest, OnlyTheWriteFirstFormWritesBeforeTheUnlink) {
  BenchRandom random(1);
  for (const auto& [name, unlinks_first] :
       {std::pair{"unlink-first", true}, {"write-first", false}}) {
    EXPECT_EQ(
        select_scratch_sequence(parse_scratch_form(name).value(), random).unlinks_before_write,
        unlinks_first);
  }
  EXPECT_THAT(parse_scratch_form("first").error().message,
              HasSubstr("unlink-first, write-first, mixed"));
}

TEST_F(FarmTest, ScalesTheBackgroundWithTheNodes) {
  options_.scales_with_nodes = true;
  const nlohmann::json json = run_with_action();
  EXPECT_DOUBLE_EQ(json["background"]["target_rate"], 100.0 * kMountCount / 64);
  EXPECT_DOUBLE_EQ(json["frames"]["target_rate"], 10.0 * kMountCount / 64);
}

TEST_F(FarmTest, ReportsTheTrialAfterTheWarmUpAndKeepsFiles) {
  options_.warm_up_duration = 100ms;
  options_.keeps_files = true;
  const FarmReport report = run_farm(options_).value();
  EXPECT_OK(report.outcome);
  ASSERT_EQ(report.trials.size(), 2);
  EXPECT_EQ(report.trials.front().duration, 100ms);
  EXPECT_EQ(report.trials.back().duration, options_.duration);
  EXPECT_TRUE(std::filesystem::exists(get_tree() / "logs/shared3.log"));
  std::filesystem::remove_all(get_tree());
}

TEST_F(FarmTest, DividesTheLoadAmongProcesses) {
  options_.group = {.name = "group", .size = 2, .index = 1};
  auto follower = std::async(std::launch::async, run_farm, options_);
  options_.group.index = 0;
  const nlohmann::json json = run_with_action();
  EXPECT_OK(report_.outcome);
  EXPECT_NEAR(json["scratch"]["count"], 150, 45);
  const FarmReport follower_report = follower.get().value();
  EXPECT_OK(follower_report.outcome);
  EXPECT_EQ(follower_report.trials.at(0).rate, 150);

  options_.group.index = 2;
  EXPECT_THAT(run_farm(options_).error().message, HasSubstr("process index 2"));
}

TEST_F(FarmTest, FollowerStopsWhenTheSetupOfTheLeaderFails) {
  options_.group = {.name = "group", .size = 2, .index = 0};
  options_.keeps_files = true;
  options_.report_progress = [&](std::string_view) {
    std::filesystem::create_directory(get_tree() / "logs");
  };
  EXPECT_EQ(run_farm(options_).value().outcome.error().code, EEXIST);
  options_.group.index = 1;
  EXPECT_THAT(run_farm(options_).value().outcome.error().message, HasSubstr("process 0 ended"));
  std::filesystem::remove_all(get_tree());
}

TEST_F(FarmTest, DoesNotReportAnInterruptedWarmUp) {
  std::atomic<bool> is_interrupted = false;
  options_.is_interrupted = &is_interrupted;
  options_.warm_up_duration = 100s;
  EXPECT_FALSE(run_with_action([&] { is_interrupted = true; }).contains("scratch"));
  EXPECT_THAT(report_.outcome.error().message, HasSubstr("warm-up"));
}

TEST_F(FarmTest, SumsNodeCountersOverMounts) {
  std::atomic<uint64_t> message_count = 1000;
  options_.read_node_counters = [&](const std::string&) -> Result<NodeCounterSample> {
    return NodeCounterSample{.orphan_count = 7, .lock_messages_sent = message_count++};
  };
  const nlohmann::json json = run_with_action();
  EXPECT_EQ(json["orphan_backlog"]["per_second"], nlohmann::json::array({7 * kMountCount}));
  EXPECT_THAT(report_.trials.at(0).nodes->lock_message_count,
              testing::AllOf(testing::Gt(0), testing::Lt(1000)));
}

TEST_F(FarmTest, ReportsCounterRatesOfTheWindow) {
  const TimePoint start_time = read_bench_clock();
  options_.duration = 4s;
  options_.counter_start = 1s;
  options_.read_node_counters = [&](const std::string&) -> Result<NodeCounterSample> {
    const uint64_t elapsed_us = (read_bench_clock() - start_time) / 1us;
    return NodeCounterSample{.counters = {{"constant", 7}, {"time_us", elapsed_us}}};
  };
  const nlohmann::json window = run_with_action().at("window");
  EXPECT_EQ(window.at("start_s"), 1);
  EXPECT_EQ(window.at("end_s"), 4);
  EXPECT_EQ(window.at("counters").at("constant").at("per_second"), 0);
  const nlohmann::json& time = window.at("counters").at("time_us");
  const double rate = time.at("per_second");
  EXPECT_NEAR(rate, kMountCount * 1e6, kMountCount * 0.3e6);
  EXPECT_DOUBLE_EQ(
      time.at("per_scratch_file"),
      rate / report_.trials.at(0).window.value_or(CounterWindow{}).completion_rates[0]);
}

TEST_F(FarmTest, VanishedMountFailsRun) {
  const nlohmann::json json = run_with_action([&] { redirect_mount(0, bare_mountpoint_); });
  EXPECT_EQ(get_error_code(report_.outcome), ENOENT);
  EXPECT_EQ(json["ok"], false);
}

TEST_F(FarmTest, ToleratesVanishedMountWithoutWritingToMountpoint) {
  options_.tolerates_node_failures = true;
  const nlohmann::json json = run_with_action([&] { redirect_mount(0, bare_mountpoint_); });
  EXPECT_OK(report_.outcome);
  EXPECT_TRUE(std::filesystem::is_empty(bare_mountpoint_));
  EXPECT_GT(json["errors_by_kind"]["open ENOENT"], 0);
  EXPECT_GT(json["scratch"]["skipped_count"], 0);
  EXPECT_FALSE(json["mounts"][0]["errors"].empty());
  EXPECT_TRUE(json["mounts"][1]["errors"].empty());
}

TEST_F(FarmTest, WrongDataFailsRunThatToleratesNodeFailures) {
  options_.tolerates_node_failures = true;
  const nlohmann::json json =
      run_with_action([&] { write_file(get_tree() / "logs/shared3.log", "foreign data"); });
  expect_wrong_data(report_.outcome, "shared3.log");
  EXPECT_EQ(json["wrong_data"], true);
}

TEST_F(FarmTest, InterruptionEndsRunAndCleansUp) {
  std::atomic<bool> is_interrupted = false;
  options_.is_interrupted = &is_interrupted;
  options_.duration = 3000s;
  run_with_action([&] { is_interrupted = true; });
  EXPECT_EQ(get_error_code(report_.outcome), EINTR);
}

TEST_F(FarmTest, EndRequestShortensTrialWithoutFailure) {
  const std::atomic<bool> is_end_requested = true;
  options_.is_end_requested = &is_end_requested;
  options_.duration = 3000s;
  const nlohmann::json json = run_with_action();
  EXPECT_OK(report_.outcome);
  EXPECT_EQ(json["duration_s"], 1);
  EXPECT_GT(json["scratch"]["count"], 0);
  const nlohmann::json& mount = json["mounts"][0];
  const std::vector<double> longest_calls = mount["longest_stall_ms_per_100ms"];
  EXPECT_EQ(longest_calls.size(), mount["completed_per_100ms"].size());
  EXPECT_EQ(std::ranges::max(longest_calls), mount["longest_stall_ms"]);
}

TEST_F(FarmTest, RejectsInvalidOptionsAndUnrelatedMounts) {
  options_.scale = 2;
  EXPECT_THAT(run_farm(options_).error().message, HasSubstr("scale is 2"));
  options_.scale = 0;
  redirect_mount(2, bare_mountpoint_);
  EXPECT_THAT(run_farm(options_).error().message, HasSubstr("not the same directory"));
  EXPECT_TRUE(std::filesystem::is_empty(volume_));
}

TEST_F(FarmTest, MountBecomesAvailableWhenTreeReturns) {
  BenchMounts mounts(mountpoints_, "tree");
  ASSERT_OK(mounts.create_tree());
  BenchMount& mount = mounts.get_mount(1);
  redirect_mount(1, bare_mountpoint_);
  EXPECT_EQ(get_error_code(mount.create_file("file")), ENOENT);
  EXPECT_FALSE(mount.check_availability());
  EXPECT_EQ(mounts.select_other_mount(mounts.get_mount(0), 0).get_index(), 2);

  redirect_mount(1, volume_);
  std::this_thread::sleep_for(100ms);  // The probe interval.
  EXPECT_TRUE(mount.check_availability());
  EXPECT_OK(mount.create_file("file"));
}

TEST_F(FarmTest, OverloadCountsQueueingInLatencyAndAbandonsArrivals) {
  BenchMounts mounts({mountpoints_[0]}, "tree");
  BenchRun run(/*tolerates_failed_calls=*/false);
  // The 4 threads serve at most 200 of 10,000 arrivals per second.
  const OpenLoopLoad load{.rate = 10'000, .run_operation = [](FarmClient&) -> Result<FarmKind> {
                            std::this_thread::sleep_for(20ms);
                            return FarmKind::kLocalScratch;
                          }};
  OpenLoop loop(mounts, run, {load}, {.seed = 1, .duration = 1s, .drain_timeout = 500ms});
  const FarmTrial trial{.measurement = loop.finish()};
  const PartMeasurement& part = trial.measurement.get_part(FarmPart::kScratch);
  EXPECT_NEAR(part.latency.count + part.abandoned_count, 10'000, 400);
  EXPECT_LE(part.achieved_rate, 200);
  EXPECT_GT(part.latency.p99, 500ms);
  EXPECT_THAT(trial.get_missed_criteria(),
              testing::ElementsAre(HasSubstr("scratch p99"), HasSubstr("overload")));
}

}  // namespace
}  // namespace rollfs
