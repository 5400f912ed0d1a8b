// Proves that each rule of scripts/check-chaos-run.sh can fail, on the reports of a fictional run.
#include <sys/wait.h>

#include "bench/bench_fixture.h"
#include "tools/bench/bench_json.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

// Times are in seconds since 1970. Node 0 is killed in a round that lasts from 100 to 110, and
// node 1 is paused and evicted in one from 200 to 250. Node 2 is healthy.
class ChaosVerdictTest : public BenchFixture {
 protected:
  ChaosVerdictTest() {
    add_round("kill", 0, 100s, 110s);
    add_round("pause", 1, 200s, 250s);
    add_eviction(1, "00:03:50");
    for (size_t node = 0; node < kMountCount; ++node) {
      const BenchJson report = {{"errors", BenchJson::array()}, {"longest_stall_ms", 1}};
      farm_["mounts"].push_back(report);
      history_["nodes"].push_back(report);
    }
  }

  void add_round(std::string_view fault, size_t node, Duration start_time, Duration end_time,
                 Duration latency = {}) {
    faults_ += dump_bench_json({{"event", "inject"},
                                {"fault", fault},
                                {"nodes", {node}},
                                {"latency_ms", latency / 1ms},
                                {"wall_time_ns", start_time.count()}});
    faults_ += dump_bench_json({{"event", "recovered"}, {"wall_time_ns", end_time.count()}});
  }

  void add_eviction(size_t node, std::string_view time) {
    logs_.at(node) += fmt::format(
        "1970-01-01 {}.500000 warning: node 'n' joins again in about 100 ms: fenced\n", time);
  }

  static void set_error(BenchJson& node_report, const std::string& kind, Duration first_time,
                        Duration last_time) {
    node_report["errors"] =
        make_errors_json({{kind, WallTime(first_time), WallTime(last_time), 1}});
  }

  static void set_stall(BenchJson& node_report, Duration start_time, Duration end_time) {
    std::vector<StallInterval> stalls;
    add_stalled_call(stalls, WallTime(start_time), WallTime(end_time), "open");
    node_report["stalls"] = make_stalls_json(stalls);
  }

  // The only member supports protocols 1.0 and 1.1.
  static std::string make_status(uint64_t view_epoch, std::string_view version) {
    const BenchJson member = {{"name", "n"},
                              {"supported_protocol_versions", BenchJson::array({"1.0", "1.1"})}};
    return dump_bench_json({{"view_epoch", view_epoch},
                            {"protocol_version", version},
                            {"members", BenchJson::array({member})}});
  }

  // Returns the exit status of the script.
  int run_check() {
    write_file(volume_ / "faults.jsonl", faults_);
    write_file(volume_ / "statuses.jsonl", statuses_);
    write_file(volume_ / "chaos.log", chaos_log_);
    write_file(volume_ / "farm.json", farm_.is_null() ? "" : dump_bench_json(farm_));
    write_file(volume_ / "history.json", history_.is_null() ? "" : dump_bench_json(history_));
    write_file(volume_ / "fsck.json", fsck_.is_null() ? "" : dump_bench_json(fsck_));
    std::filesystem::create_directory(volume_ / "logs");
    for (size_t node = 0; node < kMountCount; ++node) {
      write_file(volume_ / fmt::format("logs/node-{}.log", node), logs_.at(node));
    }
    const std::string command = fmt::format("'{}/check-chaos-run.sh' '{}' >/dev/null",
                                            ROLLFS_SCRIPT_DIRECTORY, volume_.string());
    return WEXITSTATUS(std::system(command.c_str()));
  }

  void expect_failure(const std::string& message) {
    EXPECT_EQ(run_check(), 1);
    EXPECT_THAT(read_file(volume_ / "verdict.txt"), HasSubstr("failure: " + message));
  }

  std::string faults_;
  std::string statuses_ = make_status(1, "1.0") + make_status(2, "1.1");
  std::string chaos_log_;
  std::array<std::string, kMountCount> logs_;
  BenchJson farm_ = {{"ok", true}};
  BenchJson history_ = {{"violations_by_rule", {{"stale_read", 0}}}};
  BenchJson fsck_ = {{"is_clean", true}};
};

TEST_F(ChaosVerdictTest, AcceptsErrorsAndStallsOfKilledAndEvictedNodes) {
  set_error(farm_["mounts"][0], "open ENOTCONN", 101s, 109s);
  set_error(history_["nodes"][1], "read ESTALE", 340s, 340s);
  set_stall(history_["nodes"][1], 200s, 260s);
  history_["violations_by_rule"]["stall"] = 1;
  set_stall(farm_["mounts"][2], 200s, 230s);
  add_round("one-way-partition", 0, 300s, 320s);
  add_eviction(0, "00:05:15");
  EXPECT_EQ(run_check(), 0) << read_file(volume_ / "verdict.txt");
}

TEST_F(ChaosVerdictTest, AcceptsEvictionOfASlowNodeButNotOfOneThatWaitsForIt) {
  add_round("slow-node-disk", 0, 300s, 320s, 2s);
  add_eviction(0, "00:05:15");
  logs_[1] += "1970-01-01 00:05:05.500000 warning: view 9 demotes node 7 (node-0): slow_disk\n";
  logs_[1] += "1970-01-01 00:05:05.500000 warning: view 9 demotes node 0 (node-2): slow_disk\n";
  EXPECT_EQ(run_check(), 0);
  EXPECT_THAT(read_file(volume_ / "verdict.txt"), HasSubstr("demotions: 2, 1 of them without"));
  add_eviction(2, "00:05:15");
  expect_failure("healthy node 2 lost its membership at 00:05:15");
}

TEST_F(ChaosVerdictTest, RejectsEvictionForAMildFault) {
  add_round("slow-node-disk", 0, 300s, 320s, 100ms);
  add_eviction(0, "00:05:15");
  expect_failure("healthy node 0 lost its membership at 00:05:15");
}

TEST_F(ChaosVerdictTest, AcceptsEvictionOfTheOtherSideOfAPartitionOnlyInATie) {
  add_round("partition", 0, 300s, 320s);
  add_eviction(1, "00:05:15");
  expect_failure("healthy node 1 lost its membership at 00:05:15");
  farm_["mounts"].erase(2);
  EXPECT_EQ(run_check(), 0) << read_file(volume_ / "verdict.txt");
}

TEST_F(ChaosVerdictTest, RejectsDisconnectionOfANodeThatWasOnlyEvicted) {
  set_error(history_["nodes"][1], "read ENOTCONN", 240s, 240s);
  expect_failure("history on healthy node 1: 1 x read ENOTCONN");
}

TEST_F(ChaosVerdictTest, RejectsViewWithoutOneCommonProtocol) {
  statuses_ += make_status(2, "1.0") + make_status(3, "1.2");
  expect_failure("view 2 has protocols 1.0 and 1.1");
  expect_failure("view 3 has member n, which lacks protocol 1.2");
  statuses_.clear();
  expect_failure("no status of a member was sampled");
}

TEST_F(ChaosVerdictTest, RejectsErrorOnHealthyNode) {
  set_error(farm_["mounts"][2], "read EIO", 105s, 105s);
  expect_failure("farm on healthy node 2: 1 x read EIO");
}

TEST_F(ChaosVerdictTest, RejectsErrorOutsideOutageOfItsNode) {
  set_error(history_["nodes"][0], "read EIO", 99s, 105s);
  expect_failure("history on healthy node 0: 1 x read EIO");
  set_error(history_["nodes"][0], "open EIO", 105s, 112s);
  expect_failure("history on healthy node 0: 1 x open EIO");
  set_error(history_["nodes"][0], "read ESTALE", 215s, 215s);
  expect_failure("history on healthy node 0: 1 x read ESTALE");
}

TEST_F(ChaosVerdictTest, AcceptsALateSyncErrorOnlyFromTheFirstSyncAfterAnOutage) {
  const auto set_sync_error = [&](size_t node, Duration previous_sync_time, Duration time) {
    history_["nodes"][node]["errors"] = make_errors_json(
        {{"sync EIO", WallTime(time), WallTime(time), 1, WallTime(previous_sync_time)}});
  };
  set_sync_error(1, 251s, 500s);
  expect_failure("history on healthy node 1: 1 x sync EIO");
  set_sync_error(1, 50s, 199s);
  expect_failure("history on healthy node 1: 1 x sync EIO");
  set_sync_error(1, 199s, 500s);
  EXPECT_EQ(run_check(), 0) << read_file(volume_ / "verdict.txt");
  set_sync_error(2, 99s, 500s);
  expect_failure("history on healthy node 2: 1 x sync EIO");
  // A new mount has no loss to report.
  set_sync_error(0, 99s, 500s);
  expect_failure("history on healthy node 0: 1 x sync EIO");
  add_round("stop", 1, 300s, 310s);
  expect_failure("history on healthy node 1: 1 x sync EIO");
}

TEST_F(ChaosVerdictTest, AcceptsALateErrorOfAMappingOnlyAfterLostStores) {
  const auto set_read_error = [&](Duration previous_sync_time) {
    history_["nodes"][1]["errors"] = make_errors_json(
        {{"read EIO", WallTime(500s), WallTime(500s), 1, WallTime(previous_sync_time)}});
  };
  set_read_error(190s);
  expect_failure("history on healthy node 1: 1 x read EIO");
  logs_.at(1) += "1970-01-01 00:03:50.600000 warning: stores to a mapping of inode 7 are lost\n";
  EXPECT_EQ(run_check(), 0) << read_file(volume_ / "verdict.txt");
  set_read_error(260s);
  expect_failure("history on healthy node 1: 1 x read EIO");
}

TEST_F(ChaosVerdictTest, RejectsErrorOnPausedNodeThatWasNotEvicted) {
  logs_.at(1).clear();
  set_error(farm_["mounts"][1], "write EIO", 230s, 230s);
  expect_failure("farm on healthy node 1: 1 x write EIO");
}

TEST_F(ChaosVerdictTest, RejectsStallOnHealthyNode) {
  set_stall(farm_["mounts"][2], 200s, 231s);
  expect_failure("farm on healthy node 2: stall of 31 s");
  set_stall(history_["nodes"][1], 230s, 282s);
  expect_failure("history on healthy node 1: stall of 32 s from 00:04:10");
  set_stall(history_["nodes"][1], 167s, 210s);
  expect_failure("history on healthy node 1: stall of 33 s from 00:02:47");
}

TEST_F(ChaosVerdictTest, RejectsEvictionWithoutFaultAndLoggedError) {
  add_eviction(2, "00:03:50");
  expect_failure("healthy node 2 lost its membership at 00:03:50");
  logs_.at(0) = "1970-01-01 00:01:45.000000 error: cannot free orphan 7\n";
  expect_failure("node 0 logged at 00:01:45: error: cannot free orphan 7");
}

TEST_F(ChaosVerdictTest, AcceptsOnlyAnInjectedCrash) {
  const std::string prefix = "1970-01-01 00:05:05.000000 error: the daemon (pid 7) ";
  add_round("crash", 0, 300s, 320s);
  logs_.at(0) = prefix + "has crashed; a new one\n" + prefix + "was ended by signal 9 (Killed)\n";
  EXPECT_EQ(run_check(), 0) << read_file(volume_ / "verdict.txt");
  logs_.at(2) = logs_.at(0);
  expect_failure("node 2 logged at 00:05:05");
  logs_.at(0) += prefix + "was ended by signal 6 (Aborted)\n";
  expect_failure("node 0 logged at 00:05:05");
}

TEST_F(ChaosVerdictTest, RejectsFailedReports) {
  farm_.update({{"ok", false}, {"failure", "wrong byte"}});
  expect_failure("farm: wrong byte");
  history_["violations_by_rule"]["stale_read"] = 2;
  expect_failure("history: 2 x stale_read");
  fsck_ = {{"is_clean", false}, {"problems", {"leak"}}};
  expect_failure(R"(fsck: ["leak"])");
  chaos_log_ = "node-1 did not recover";
  expect_failure("cluster chaos failed: node-1 did not recover");
}

TEST_F(ChaosVerdictTest, RejectsAFailedOrUnfinishedSnapshotCycle) {
  write_file(volume_ / "snapshots.json", R"({"failures": ["cycle-1 has changed"]})");
  expect_failure("snapshots: cycle-1 has changed");
  write_file(volume_ / "snapshots.json", "");
  expect_failure("snapshots: no report");
}

TEST_F(ChaosVerdictTest, RejectsMissingReports) {
  farm_ = history_ = fsck_ = nullptr;
  faults_.clear();
  for (const char* message : {"farm: no report", "history: no report", "fsck: no report",
                              "the fault log does not end with a recovery"}) {
    expect_failure(message);
  }
}

TEST(StallIntervalTest, MergesOverlappingStallsOnly) {
  std::vector<StallInterval> stalls;
  for (const auto& [start_time, end_time] : {std::pair(10s, 45s), {5s, 50s}, {60s, 95s}}) {
    add_stalled_call(stalls, WallTime(start_time), WallTime(end_time), "open");
  }
  EXPECT_EQ(make_stalls_json(stalls).dump(),
            R"([{"start_unix_time":5.0,"end_unix_time":50.0,"call":"open"},)"
            R"({"start_unix_time":60.0,"end_unix_time":95.0,"call":"open"}])");
}

}  // namespace
}  // namespace rollfs
