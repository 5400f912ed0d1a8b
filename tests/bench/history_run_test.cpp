// Tests of the recording side of the history check, on a local directory.
#include "tools/history/history_run.h"

#include <sys/stat.h>

#include <future>
#include <nlohmann/json.hpp>

#include "bench/bench_fixture.h"
#include "bench/coarse_clock_monitor.h"
#include "tools/history/history_report.h"
#include "tools/history/history_workloads.h"

namespace rollfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

TEST(HistoryCodecTest, DistinguishesWholeTornAndCorruptData) {
  const HistoryCodec codec(/*salt=*/1);
  const auto encode = [](const HistoryCodec& encoder, uint64_t object, uint64_t value) {
    Bytes data(2000);
    encoder.encode(object, value, data);
    return data;
  };
  const auto decode_with_block = [&](const Bytes& source, size_t source_offset) {
    Bytes data = encode(codec, 7, 100);
    std::copy_n(&source[source_offset], 512, &data[1024]);
    return codec.decode(7, 2000, data);
  };
  const HistoryObservation corrupt{HistoryAction::kCorruptRead, 100, 1024};
  EXPECT_EQ(decode_with_block(encode(codec, 7, 100), 1024), HistoryObservation{.value = 100});
  EXPECT_EQ(decode_with_block(encode(codec, 7, 200), 1024),
            (HistoryObservation{HistoryAction::kTornRead, 100, 200}));
  EXPECT_EQ(decode_with_block(encode(codec, 7, 100), 512), corrupt);
  EXPECT_EQ(decode_with_block(encode(codec, 8, 100), 1024), corrupt);
  EXPECT_EQ(decode_with_block(encode(HistoryCodec(2), 7, 100), 1024), corrupt);
  EXPECT_EQ(decode_with_block(Bytes(512), 0), corrupt);
  EXPECT_EQ(codec.decode(7, 2000, ByteSpan(encode(codec, 7, 100)).first(1024)), corrupt);
  EXPECT_EQ(codec.decode(7, 1024, encode(codec, 7, 100)), corrupt);
}

class HistoryRunTest : public BenchFixture {
 protected:
  // Records with `action` run once the files exist.
  History record_with_action(HistoryOptions run_options, const std::function<void()>& action) {
    run_options.report_progress = [&](std::string_view message) {
      if (message.starts_with("recording")) {
        action();
      }
    };
    return record_history(run_options).value();
  }

  // A local filesystem does not make a read atomic with respect to a concurrent write.
  static uint64_t count_violations_other_than_tearing(const HistoryVerdict& verdict) {
    return verdict.violations.get_total_count() -
           verdict.violations.get_count(HistoryRule::kTornRead) -
           verdict.violations.get_count(HistoryRule::kCorruptRead);
  }

  // Such a read can also combine an old size with new data, which in kTruncate is another value.
  static std::vector<HistoryEvent> remove_overlapping_truncate_reads(
      std::vector<HistoryEvent> events) {
    const auto is_truncate_call = [](const HistoryEvent& event, HistoryAction action) {
      return event.workload == HistoryWorkload::kTruncate && event.action == action;
    };
    std::vector<HistoryEvent> writes;
    std::ranges::copy_if(events, std::back_inserter(writes), [&](const HistoryEvent& event) {
      return is_truncate_call(event, HistoryAction::kWrite);
    });
    std::erase_if(events, [&](const HistoryEvent& read) {
      return is_truncate_call(read, HistoryAction::kRead) &&
             std::ranges::any_of(writes, [&](const HistoryEvent& write) {
               return write.object == read.object && write.start_time <= read.end_time &&
                      read.start_time <= write.end_time;
             });
    });
    return events;
  }

  HistoryVerdict check_local_history(std::vector<HistoryEvent> events,
                                     HistoryCheckOptions options) {
    options.file_time_resolution =
        std::max(options.file_time_resolution, coarse_clock_.update_max_lag());
    return check_history(std::move(events), options);
  }

  CoarseClockMonitor coarse_clock_;
  // Other programs use the same filesystem, so its free space proves nothing.
  HistoryOptions options_{.mountpoints = mountpoints_,
                          .duration = 500ms,
                          .step_interval = 2ms,
                          .seed = 1,
                          .space_tolerance = 1024 * kTiB,
                          .large_orphan_size = 2 * kMiB};
};

TEST_F(HistoryRunTest, SingleMountPassesAndRecordFileRoundTrips) {
  options_.mountpoints.resize(1);
  options_.record_path = directory_ / "record";
  const History history = record_history(options_).value();
  const HistoryVerdict verdict =
      check_local_history(history.events, {.faulty_nodes = std::set<uint32_t>()});
  const nlohmann::json json = nlohmann::json::parse(format_history_json(verdict));
  EXPECT_EQ(json["ok"], true) << format_history_text(verdict);
  EXPECT_GT(json["workloads"]["register"]["read_count"], 0);
  EXPECT_TRUE(fs::is_empty(volume_));
  EXPECT_TRUE(read_history_files({options_.record_path}).value().events == history.events);
}

TEST_F(HistoryRunTest, MergesRecordsOfTwoProcesses) {
  options_.tree_name = "shared";
  options_.node_count = kMountCount;
  HistoryOptions follower = options_;
  follower.mountpoints = {mountpoints_[2]};
  follower.first_node = 2;
  follower.record_path = directory_ / "follower";
  options_.mountpoints.resize(2);
  options_.record_path = directory_ / "leader";
  std::future<Result<History>> follower_result =
      std::async(std::launch::async, record_history, follower);
  ASSERT_OK(record_history(options_));
  ASSERT_OK(follower_result.get());

  const History merged = read_history_files({options_.record_path, follower.record_path}).value();
  const HistoryVerdict verdict =
      check_local_history(remove_overlapping_truncate_reads(merged.events), {.clock_skew = 1ms});
  EXPECT_EQ(count_violations_other_than_tearing(verdict), 0) << format_history_text(verdict);
  const History partial = read_history_files({options_.record_path}).value();
  EXPECT_EQ(check_history(partial.events, {}).violations.get_count(HistoryRule::kIncompleteHistory),
            1);
}

TEST_F(HistoryRunTest, VanishedMountGivesErrorsButNoViolation) {
  options_.duration = 1s;
  const History history =
      record_with_action(options_, [&] { redirect_mount(0, bare_mountpoint_); });
  const HistoryVerdict verdict = check_local_history(
      remove_overlapping_truncate_reads(history.events), {.faulty_nodes = std::set{0U}});
  EXPECT_EQ(count_violations_other_than_tearing(verdict), 0) << format_history_text(verdict);
  EXPECT_FALSE(verdict.nodes[0].errors.empty());
  EXPECT_TRUE(fs::is_empty(bare_mountpoint_));
  EXPECT_TRUE(fs::is_empty(volume_));
}

TEST_F(HistoryRunTest, RejectsInvalidRecordFiles) {
  const fs::path path = directory_ / "record";
  const std::string event = "1 log write 0 2 3 4 5 6\n";
  const auto read_text = [&](const std::string& text) {
    write_file(path, text);
    return read_history_files({path});
  };
  const History history = read_text("rollfs-history 1 run\n" + event + "1 log wri").value();
  ASSERT_EQ(history.events.size(), 1);
  EXPECT_EQ(history.events[0], (HistoryEvent{1, HistoryWorkload::kLog, HistoryAction::kWrite, 0, 2,
                                             3, 4, WallTime(5ns), WallTime(6ns)}));
  write_file(directory_ / "other", "rollfs-history 1 other\n");
  EXPECT_THAT(read_history_files({path, directory_ / "other"}).error().message,
              HasSubstr("records the run other, expected run"));
  EXPECT_THAT(read_text(event).error().message, HasSubstr("does not start with"));
  for (const std::string line : {"1 log wrote 0 2 3 4 5 6\n", "1 log write 0 2 3 4 6 5\n",
                                 "9999 log write 0 2 3 4 5 6\n", "1 log write 0 2 3 4 5\n"}) {
    EXPECT_THAT(read_text("rollfs-history 1 run\n" + line).error().message,
                HasSubstr("record:2: invalid event"));
  }
}

// Drives the clients of two nodes in turn, so that no calls overlap and every run is the same.
class HistoryWorkloadTest : public BenchFixture,
                            public testing::WithParamInterface<HistoryWorkload> {
 protected:
  void SetUp() override {
    fs::create_directories(data_directory_);
    for (const uint32_t node : {0U, 1U}) {
      clients_.push_back(make_client(node));
    }
    ASSERT_OK(make_client(0)->create_files());
    run_steps();
  }

  std::unique_ptr<HistoryClient> make_client(uint32_t node) {
    return make_history_client({.recorder = recorder_,
                                .mount = mounts_.get_mount(node),
                                .workload = GetParam(),
                                .node = node,
                                .node_count = 2,
                                .buffer = buffer_});
  }

  void run_steps() {
    for (int step = 0; step < 600; ++step) {
      ASSERT_OK(clients_[step % 2]->run_step());
    }
  }

  // Neither node sees the further changes of the other.
  void run_steps_on_separate_trees() {
    clients_[1]->close_files();
    fs::copy(volume_ / "tree", bare_mountpoint_ / "tree", fs::copy_options::recursive);
    redirect_mount(1, bare_mountpoint_);
    run_steps();
  }

  // Reads everything once more and checks the history.
  HistoryVerdict finish_run() {
    for (const std::unique_ptr<HistoryClient>& client : clients_) {
      client->close_files();
    }
    EXPECT_OK(make_client(0)->read_final_state());
    const WallTime now = recorder_.read_clock();
    for (const auto& [node, action] :
         {std::pair(0U, HistoryAction::kStart), std::pair(1U, HistoryAction::kStart),
          std::pair(0U, HistoryAction::kFinish), std::pair(1U, HistoryAction::kFinish),
          std::pair(0U, HistoryAction::kRelease), std::pair(0U, HistoryAction::kSpace)}) {
      recorder_.add_event({.node = node, .action = action, .start_time = now, .end_time = now});
    }
    return check_history(recorder_.take_events(), {});
  }

  // Returns the paths of the files, through /proc for those that are open but unlinked.
  [[nodiscard]] std::vector<fs::path> list_files() const {
    std::vector<fs::path> paths(fs::directory_iterator(data_directory_), {});
    for (const fs::path& link : fs::directory_iterator("/proc/self/fd")) {
      if (fs::read_symlink(link).parent_path() == fs::canonical(data_directory_)) {
        paths.push_back(link);
      }
    }
    return paths;
  }

  static ino_t get_inode_number(const fs::path& path) {
    struct stat attributes{};
    EXPECT_EQ(::stat(path.c_str(), &attributes), 0);
    return attributes.st_ino;
  }

  fs::path data_directory_ = volume_ / "tree/data" / get_name(GetParam());
  BenchMounts mounts_{mountpoints_, "tree"};
  HistoryRecorder recorder_;
  std::vector<std::unique_ptr<HistoryClient>> clients_;
};

TEST_P(HistoryWorkloadTest, CorrectFilesystemPasses) {
  const HistoryVerdict verdict = finish_run();
  EXPECT_EQ(verdict.violations.get_total_count(), 0) << format_history_text(verdict);
  EXPECT_GT(verdict.workloads.at(static_cast<size_t>(GetParam())).write_count, 20);
  EXPECT_GT(verdict.workloads.at(static_cast<size_t>(GetParam())).read_count, 20);
}

class DataWorkloadTest : public HistoryWorkloadTest {};

TEST_P(DataWorkloadTest, DetectsRollback) {
  std::map<ino_t, std::string> contents_by_inode;
  std::map<fs::path, std::string> contents_by_path;
  // Keeps the inode numbers from being reused.
  std::vector<std::ifstream> open_files;
  for (const fs::path& path : list_files()) {
    open_files.emplace_back(path);
    contents_by_path[path] = contents_by_inode[get_inode_number(path)] = read_file(path);
  }
  run_steps();
  for (const fs::path& path : list_files()) {
    if (GetParam() == HistoryWorkload::kPublish && path.parent_path() == data_directory_) {
      write_file(path, contents_by_path.at(path));
    } else if (contents_by_inode.contains(get_inode_number(path))) {
      write_file(path, contents_by_inode.at(get_inode_number(path)));
    }
  }
  const HistoryViolations violations = finish_run().violations;
  EXPECT_GT(violations.get_count(HistoryRule::kStaleRead) +
                violations.get_count(HistoryRule::kLostSyncedWrite),
            0);
}

TEST_P(DataWorkloadTest, DetectsOverwrittenData) {
  for (const fs::path& path : list_files()) {
    write_file(path, std::string(fs::file_size(path), 'x'));
  }
  EXPECT_GT(finish_run().violations.get_count(HistoryRule::kCorruptRead), 0);
}

std::string get_test_name(const testing::TestParamInfo<HistoryWorkload>& test) {
  return std::string(get_name(test.param));
}

INSTANTIATE_TEST_SUITE_P(All, HistoryWorkloadTest, testing::ValuesIn(kHistoryClientWorkloads),
                         get_test_name);
INSTANTIATE_TEST_SUITE_P(All, DataWorkloadTest,
                         testing::Values(HistoryWorkload::kRegister, HistoryWorkload::kTruncate,
                                         HistoryWorkload::kPublish, HistoryWorkload::kOrphan,
                                         HistoryWorkload::kLog, HistoryWorkload::kAppend),
                         get_test_name);

class SizeWorkloadTest : public HistoryWorkloadTest {};
INSTANTIATE_TEST_SUITE_P(All, SizeWorkloadTest, testing::Values(HistoryWorkload::kSize),
                         get_test_name);

TEST_P(SizeWorkloadTest, DetectsEarlierSize) {
  const uintmax_t size = fs::file_size(data_directory_ / "2");
  run_steps();
  fs::resize_file(data_directory_ / "2", size);
  // The rule depends on whether the workload synced one of the later sizes.
  const auto violations = finish_run().violations;
  EXPECT_GT(violations.get_count(HistoryRule::kStaleRead) +
                violations.get_count(HistoryRule::kLostSyncedWrite),
            0);
}

class NameWorkloadTest : public HistoryWorkloadTest {};
INSTANTIATE_TEST_SUITE_P(All, NameWorkloadTest, testing::Values(HistoryWorkload::kName),
                         get_test_name);

// Directories 0 to 2 gain names, and 3 to 5 lose them.
TEST_P(NameWorkloadTest, DetectsEachKindOfUndoneChange) {
  for (const char* path : {"0/8", "1/8", "2/8"}) {
    EXPECT_TRUE(fs::remove(data_directory_ / path));
  }
  for (const char* path : {"3/8", "4/8", "5/8"}) {
    write_file(data_directory_ / path, "");
  }
  EXPECT_EQ(finish_run().violations.get_count(HistoryRule::kStaleRead), 6);
}

class FileLockWorkloadTest : public HistoryWorkloadTest {};
INSTANTIATE_TEST_SUITE_P(All, FileLockWorkloadTest,
                         testing::Values(HistoryWorkload::kLock, HistoryWorkload::kBarrier),
                         get_test_name);

TEST_P(FileLockWorkloadTest, DetectsLocksThatDoNotExcludeOtherNodes) {
  run_steps_on_separate_trees();
  EXPECT_GT(finish_run().violations.get_count(HistoryRule::kConflictingLocks), 0);
}

class IncoherentWorkloadTest : public HistoryWorkloadTest {};
INSTANTIATE_TEST_SUITE_P(All, IncoherentWorkloadTest,
                         testing::Values(HistoryWorkload::kMapping, HistoryWorkload::kGrowth,
                                         HistoryWorkload::kTime, HistoryWorkload::kPermission),
                         get_test_name);

TEST_P(IncoherentWorkloadTest, DetectsChangesThatAnotherNodeMisses) {
  const std::map<HistoryWorkload, HistoryRule> expected_rules = {
      {HistoryWorkload::kMapping, HistoryRule::kStaleRead},
      {HistoryWorkload::kGrowth, HistoryRule::kLostAppend},
      {HistoryWorkload::kTime, HistoryRule::kUnstableTime},
      {HistoryWorkload::kPermission, HistoryRule::kStalePermission}};
  run_steps_on_separate_trees();
  EXPECT_GT(finish_run().violations.get_count(expected_rules.at(GetParam())), 0);
}

class MappingWorkloadTest : public HistoryWorkloadTest {};
INSTANTIATE_TEST_SUITE_P(All, MappingWorkloadTest, testing::Values(HistoryWorkload::kMapping),
                         get_test_name);

TEST_P(MappingWorkloadTest, SurvivesSigbusAndContinuesInANewChild) {
  for (const fs::path& path : list_files()) {
    fs::resize_file(path, 0);
  }
  Result<> result;
  for (int step = 0; step < 100 && result; ++step) {
    result = clients_[0]->run_step();
  }
  EXPECT_EQ(get_error_code(result), EIO);
  clients_[0]->close_files();
  for (const fs::path& path : list_files()) {
    fs::resize_file(path, 8 * kKiB);
  }
  EXPECT_OK(clients_[0]->run_step());
}

TEST_F(HistoryRunTest, SkipsTheNamedWorkloads) {
  EXPECT_THAT(parse_history_workloads("time,tiem").error().message, HasSubstr("\"tiem\""));
  options_.skipped_workloads = parse_history_workloads("register,time").value();
  const History history = record_history(options_).value();
  std::set<HistoryWorkload> recorded;
  for (const HistoryEvent& event : history.events) {
    recorded.insert(event.workload);
  }
  EXPECT_FALSE(recorded.contains(HistoryWorkload::kRegister));
  EXPECT_FALSE(recorded.contains(HistoryWorkload::kTime));
  EXPECT_TRUE(recorded.contains(HistoryWorkload::kMapping));
}

TEST_F(HistoryRunTest, SkipsWorkloadsOnlyWhileTheMarkerExists) {
  options_.skipped_workloads = {HistoryWorkload::kRegister};
  options_.skip_marker_path = directory_ / "marker";
  const auto has_steps = [&] {
    return std::ranges::any_of(record_history(options_).value().events, [](const auto& event) {
      return event.workload == HistoryWorkload::kRegister && event.node != 0;
    });
  };
  EXPECT_TRUE(has_steps());
  write_file(options_.skip_marker_path, "");
  EXPECT_FALSE(has_steps());
}

TEST_F(HistoryRunTest, DetectsMissingPublishedName) {
  options_.duration = 0s;
  const History history =
      record_with_action(options_, [&] { fs::remove(get_tree() / "data/publish/3"); });
  EXPECT_EQ(check_history(history.events, {}).violations.get_count(HistoryRule::kMissingName), 1);
}

}  // namespace
}  // namespace rollfs
