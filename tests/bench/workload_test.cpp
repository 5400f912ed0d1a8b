// Runs the closed-loop workloads on a local directory, and damages it between their phases.
#include <nlohmann/json.hpp>

#include "bench/bench_fixture.h"
#include "tools/bench/workload_report.h"
#include "tools/bench/workloads.h"

namespace rollfs {
namespace {

namespace fs = std::filesystem;

class WorkloadTest : public BenchFixture {
 protected:
  // Calls `action` when the phase `phase_name` is about to start.
  void set_phase_action(const std::string& phase_name, const std::function<void()>& action) {
    options_.report_progress = [=](std::string_view message) {
      if (message == "phase: " + phase_name) {
        action();
      }
    };
  }

  Result<WorkloadReport> execute_workload(std::string_view name) {
    const std::vector<Workload> workloads = get_workloads();
    return WorkloadRun::execute(*std::ranges::find(workloads, name, &Workload::name), options_);
  }

  Result<> get_outcome(std::string_view name) { return TRY(execute_workload(name)).outcome; }

  // Returns the phases of the JSON report of a run that must succeed.
  nlohmann::json measure_phases(std::string_view name) {
    const WorkloadReport report = execute_workload(name).value();
    EXPECT_OK(report.outcome);
    return nlohmann::json::parse(format_workload_json(name, options_, report)).at("phases");
  }

  WorkloadOptions options_{.mountpoints = mountpoints_,
                           .parameters = {.duration = 100ms,
                                          .thread_count = 2,
                                          .file_count = 1200,
                                          .large_directory_file_count = 150,
                                          .size = 3 * kMiB},
                           .seed = 1};
};

TEST_F(WorkloadTest, CountsOperationsAndRemovesTheTree) {
  EXPECT_EQ(measure_phases("sequential").at("read").at("count"), 3);
  EXPECT_EQ(measure_phases("streams").at("read").at("count"), 6);
  EXPECT_EQ(measure_phases("listing").at("list").at("count"), 1200);
  EXPECT_EQ(measure_phases("populate").at("fill_tree").at("count"), 1050);
  options_.parameters.duration = 1h;
  options_.parameters.size = 40 * kKiB;
  EXPECT_EQ(measure_phases("small-write").at("overwrite").at("count"), 10);
  EXPECT_TRUE(fs::is_empty(volume_));
}

TEST_F(WorkloadTest, EndsTimedPhasesAfterTheirDuration) {
  for (const auto& [name, phase] : {std::pair{"append", "append"},
                                    {"append-follow", "append"},
                                    {"cached-read", "open"},
                                    {"stat", "deep"},
                                    {"scratch-private", "scratch"},
                                    {"scratch-shared", "scratch"},
                                    {"shared-names", "create"},
                                    {"task-directories", "task"},
                                    {"unlink-storm", "scratch"}}) {
    EXPECT_GE(measure_phases(name).at(phase).at("elapsed_s"), 0.1) << name;
  }
  EXPECT_TRUE(fs::is_empty(volume_));
}

TEST_F(WorkloadTest, ReportsLockMessagesOfThePhaseOnly) {
  options_.read_node_counters = [&](const std::string&) -> Result<NodeCounterSample> {
    std::error_code error;
    const uint64_t size = fs::file_size(get_tree() / "data", error);
    return NodeCounterSample{.lock_messages_sent = 7 + (error ? 0 : size / kMiB)};
  };
  const nlohmann::json phases = measure_phases("sequential");
  EXPECT_EQ(phases.at("write").at("lock_messages_per_operation"), kMountCount);
  EXPECT_EQ(phases.at("read").at("lock_messages_per_operation"), 0);
}

TEST_F(WorkloadTest, DetectsWrongData) {
  set_phase_action("read", [&] { write_file(get_tree() / "data", std::string(3 * kMiB, 'x')); });
  expect_wrong_data(get_outcome("sequential"), "data");
  expect_wrong_data(get_outcome("small-write"), "data");
  set_phase_action("read", [&] { write_file(get_tree() / "data1", std::string(3 * kMiB, 'x')); });
  expect_wrong_data(get_outcome("streams"), "data1");
  set_phase_action("tile", [&] { write_file(get_tree() / "data", std::string(3 * kMiB, 'x')); });
  expect_wrong_data(get_outcome("cached-read"), "data");
  set_phase_action("append", [&] { write_file(get_tree() / "data", "foreign record"); });
  expect_wrong_data(get_outcome("append"), "torn or foreign");
  options_.parameters.duration = 1h;
  expect_wrong_data(get_outcome("append-follow"), "missing, torn or foreign");
  EXPECT_TRUE(fs::is_empty(volume_));
}

TEST_F(WorkloadTest, DetectsWrongListings) {
  set_phase_action("list", [&] { fs::remove(get_tree() / "large/7"); });
  expect_wrong_data(get_outcome("listing"), "fewer than 1200 entries");
  set_phase_action("list", [&] { write_file(get_tree() / "large/extra", ""); });
  expect_wrong_data(get_outcome("listing"), "foreign or duplicated");
  set_phase_action("list", [&] { write_file(get_tree() / "large/7", "x"); });
  expect_wrong_data(get_outcome("listing"), "returned size 1, expected size 0");
}

TEST_F(WorkloadTest, DetectsForeignEntriesOfTheSharedDirectory) {
  set_phase_action("rename", [&] { write_file(get_tree() / "shared/extra", ""); });
  expect_wrong_data(get_outcome("shared-names"), "the listing has");
  set_phase_action("task", [&] { fs::create_directory(get_tree() / "shared/extra"); });
  expect_wrong_data(get_outcome("task-directories"), "the link count is 3, expected 2");
}

TEST_F(WorkloadTest, DetectsNameThatMustNotExist) {
  set_phase_action("hot", [&] { write_file(get_tree() / "hot/150", ""); });
  expect_wrong_data(get_outcome("stat"), "expected ENOENT");
}

TEST_F(WorkloadTest, ReusesAndVerifiesKeptTree) {
  options_.parameters.tree_name = "kept";
  EXPECT_TRUE(measure_phases("populate").contains("fill_tree"));
  EXPECT_FALSE(measure_phases("populate").contains("fill_tree"));
  fs::remove_all(volume_ / "kept/tree/0/0");
  expect_wrong_data(get_outcome("populate"), "stat returned ENOENT");
}

TEST_F(WorkloadTest, RemovesTheTreeAfterAnInterruption) {
  std::atomic<bool> is_interrupted = false;
  options_.is_interrupted = &is_interrupted;
  options_.parameters.duration = 1h;
  set_phase_action("warm_up", [&] { is_interrupted = true; });
  EXPECT_EQ(get_error_code(get_outcome("unlink-storm")), EINTR);
  EXPECT_TRUE(fs::is_empty(volume_));
}

TEST_F(WorkloadTest, RejectsInvalidParameters) {
  options_.parameters.size = 100;
  EXPECT_EQ(get_error_code(get_outcome("sequential")), EINVAL);
  EXPECT_EQ(get_error_code(get_outcome("reclaim")), EINVAL);
  options_.parameters.large_directory_file_count = 1200;
  EXPECT_EQ(get_error_code(get_outcome("populate")), EINVAL);
  options_.parameters.tree_name = "a/b";
  EXPECT_EQ(get_error_code(get_outcome("listing")), EINVAL);
  EXPECT_TRUE(fs::is_empty(volume_));
}

}  // namespace
}  // namespace rollfs
