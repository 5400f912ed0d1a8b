// The times of a shared directory: exact for persistent changes, and late by at most 1 s for those
// of scratch files.
#include <fmt/ranges.h>

#include "fs/directory/directory_times_value.h"
#include "fs/directory/scratch_time_exchange.h"
#include "fs/filesystem_fixture.h"
#include "fs/policy/scratch_predictor.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 4;

class DirectoryTimesTest : public SeededFilesystemTest {
 protected:
  void start_shared_directory() {
    start_cluster({.node_count = kNodeCount, .seed = GetParam()});
    require_value(get_node(0).create_directory("/shared"));
    for (size_t index = 0; index < kNodeCount; ++index) {
      directory_ = require_value(get_node(index).open_file("/shared"));
    }
    share_directory("/shared");
  }

  Timestamp get_time(size_t node_index) {
    const Attributes attributes = require_value(get_node(node_index).get_attributes(directory_));
    EXPECT_GE(attributes.change_time, attributes.modification_time);
    return attributes.modification_time;
  }

  std::set<Timestamp> collect_times() {
    std::set<Timestamp> times;
    for (size_t index = 0; index < kNodeCount; ++index) {
      times.insert(get_time(index));
    }
    return times;
  }

  // Expects that all nodes report one time after `change`, which exceeds all earlier ones.
  void expect_exact_change(const std::function<Result<>()>& change) {
    const Timestamp old_time = *collect_times().rbegin();
    ASSERT_OK(change());
    const std::set<Timestamp> times = collect_times();
    ASSERT_THAT(times, testing::ElementsAre(testing::Gt(old_time)));
    EXPECT_EQ(require_value(get_node(0).get_attributes(directory_)).change_time, *times.begin());
    cluster_->advance_clock(1500ms);
    EXPECT_EQ(collect_times(), times);
  }

  void expect_exact_changes_of_each_kind() {
    const auto pick_node = [&]() -> SimulatedNode& { return get_node(generate_below(kNodeCount)); };
    expect_exact_change([&] { return pick_node().write_file("/shared/a", ""); });
    expect_exact_change([&] { return pick_node().link_file("/shared/a", "/shared/b"); });
    expect_exact_change([&] { return pick_node().rename_file("/shared/b", "/shared/c"); });
    expect_exact_change([&] { return pick_node().create_directory("/shared/d"); });
    expect_exact_change([&] { return pick_node().create_symlink("/shared/e", "a"); });
    expect_exact_change([&] { return pick_node().rename_file("/shared/e", "/e"); });
    expect_exact_change([&] { return pick_node().remove_directory("/shared/d"); });
    expect_exact_change([&] { return pick_node().unlink_file("/shared/a"); });
    EXPECT_TRUE(read_directory_index(directory_).fields.is_shared);
  }

  InodeId create_for_update(size_t node_index, std::string_view name) {
    SimulatedNode& node = get_node(node_index);
    const NewFile file{.mode = S_IFREG, .is_opened_for_update = true};
    return require_value(node.run_task(node.get_mount().create(directory_, name, file)))
        .attributes.id;
  }

  void use_scratch_file(size_t node_index) {
    SimulatedNode& node = get_node(node_index);
    get_time(node_index);  // As the permission check of the kernel does.
    const InodeId file = create_for_update(node_index, "scratch");
    require_value(node.run_task(node.get_mount().unlink(directory_, "scratch")));
    node.close_file(file);
  }

  InodeId directory_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, DirectoryTimesTest, testing::Range<uint64_t>(1, 6));

TEST_P(DirectoryTimesTest, PersistentChangeShowsOnEveryNodeAtOnce) {
  start_shared_directory();
  expect_exact_changes_of_each_kind();
}

TEST_P(DirectoryTimesTest, PersistentChangeShowsAlthoughAScratchChangeHasALaterClock) {
  start_shared_directory();
  for (size_t round = 0; round < 2 * kNodeCount; ++round) {
    use_scratch_file(round % kNodeCount);
    std::array<Timestamp, kNodeCount> old_times;
    for (size_t index = 0; index < kNodeCount; ++index) {
      old_times.at(index) = get_time(index);
    }
    ASSERT_OK(get_node((round + 1) % kNodeCount).write_file(fmt::format("/shared/{}", round), ""));
    for (size_t index = 0; index < kNodeCount; ++index) {
      ASSERT_GT(get_time(index), old_times.at(index));
    }
  }
}

TEST_P(DirectoryTimesTest, TimeOfAPersistentChangeSurvivesAPowerLoss) {
  start_shared_directory();
  ASSERT_OK(get_node(1).write_file("/shared/file", "data"));
  const Timestamp time = get_time(1);
  crash_and_restart_cluster();
  EXPECT_EQ(require_value(get_node(2).get_attributes("/shared")).modification_time, time);
}

TEST_P(DirectoryTimesTest, ScratchChangeShowsWithinASecondAndThenStays) {
  start_shared_directory();
  for (size_t index = 0; index < kNodeCount; ++index) {
    const Timestamp old_time = get_time(index);
    use_scratch_file(index);
    const Timestamp time = get_time(index);
    ASSERT_GT(time, old_time);
    const Duration cache_duration =
        require_value(get_node(0).get_attributes(directory_)).max_cache_duration;
    ASSERT_LT(cache_duration, 1s);
    cluster_->advance_clock(1s - cache_duration);
    ASSERT_THAT(collect_times(), testing::ElementsAre(time));
  }
  const Timestamp time = get_time(0);
  cluster_->advance_clock(15s);
  EXPECT_THAT(collect_times(), testing::ElementsAre(time));
  crash_and_restart_cluster();
  EXPECT_EQ(require_value(get_node(2).get_attributes("/shared")).modification_time, time);
}

TEST_P(DirectoryTimesTest, ScratchTimeDoesNotGoBackAfterAJoinOrAnUpgrade) {
  start_shared_directory();
  use_scratch_file(0);
  for (size_t index = 0; index < kNodeCount; ++index) {
    use_scratch_file((index + 1) % kNodeCount);
    cluster_->advance_clock(1s);
    const Timestamp time = get_time(index);
    ASSERT_OK(get_node(index).upgrade());
    EXPECT_EQ(get_time(index), time);
    ASSERT_OK(get_node(index).stop());
    ASSERT_OK(get_node(index).start());
    require_value(get_node(index).open_file("/shared"));
    EXPECT_EQ(get_time(index), time);
  }
}

TEST_P(DirectoryTimesTest, ReportedScratchTimeSurvivesItsWriter) {
  start_shared_directory();
  use_scratch_file(3);
  use_scratch_file(3);
  cluster_->advance_clock(1s);
  const Timestamp time = get_time(1);
  kill_node(3);
  cluster_->advance_clock(80s);
  EXPECT_EQ(get_time(1), time);
  EXPECT_EQ(get_time(2), time);
}

TEST_P(DirectoryTimesTest, ScratchFilesKeepTheDirectorySharedWithoutItsTimesRecord) {
  start_shared_directory();
  use_scratch_file(0);
  cluster_->advance_clock(1s);
  collect_times();
  const ProbeCounter probes;
  for (size_t round = 0; round < 400; ++round) {
    use_scratch_file(round % kNodeCount);
    cluster_->advance_clock(250ms);
  }
  EXPECT_EQ(probes.get_count("fs.directory_time_published"), 0);
  EXPECT_EQ(probes.get_count("fs.directory_times_read"), 0);
  EXPECT_EQ(probes.get_count("fs.directory_unshared"), 0);
}

TEST_P(DirectoryTimesTest, FileForUpdateIsPersistentInADirectoryWithoutScratchFiles) {
  start_shared_directory();
  expect_exact_change([&] {
    create_for_update(1, "file");
    return Result<>();
  });
}

TEST_P(DirectoryTimesTest, WrongPredictionIsCorrectedByTheFirstWriteAndNotRepeated) {
  start_shared_directory();
  use_scratch_file(1);
  cluster_->advance_clock(1s);
  expect_exact_change(
      [&] { return get_node(1).write_data(create_for_update(1, "first"), 0, "x"); });
  expect_exact_change([&] {
    create_for_update(1, "second");
    return Result<>();
  });
  EXPECT_EQ(probes_.get_count("fs.scratch_file_mispredicted"), 1);
}

TEST_P(DirectoryTimesTest, WrongPredictionShowsWithinASecondWithoutAFurtherCall) {
  start_shared_directory();
  use_scratch_file(1);
  cluster_->advance_clock(1s);
  expect_exact_change([&] {
    create_for_update(1, "file");
    cluster_->advance_clock(1s - DirectoryTimes::kMaxCacheDuration);
    return Result<>();
  });
  const Timestamp time = get_time(0);
  cluster_->advance_clock(10s);
  crash_and_restart_cluster();
  EXPECT_EQ(require_value(get_node(2).get_attributes("/shared")).modification_time, time);
}

TEST_P(DirectoryTimesTest, FirstScratchFileOfADirectoryIsSoonKnownEverywhere) {
  start_shared_directory();
  use_scratch_file(1);
  cluster_->advance_clock(20ms);
  const ProbeCounter probes;
  use_scratch_file(2);
  EXPECT_EQ(probes.get_count("fs.directory_time_published"), 0);
}

// Each unlink follows the creates of 32 later files, and 320 ms.
TEST_P(DirectoryTimesTest, QueuedUnlinksDoNotMakeScratchFilesPersistent) {
  constexpr size_t kQueueLength = 32;
  start_shared_directory();
  use_scratch_file(1);
  SimulatedNode& node = get_node(1);
  std::deque<InodeId> files;
  std::optional<ProbeCounter> probes;
  for (size_t index = 0; index < 6 * kQueueLength; ++index) {
    files.push_back(create_for_update(1, std::to_string(index)));
    if (index >= kQueueLength) {
      const std::string name = std::to_string(index - kQueueLength);
      ASSERT_OK(node.run_task(node.get_mount().unlink(directory_, name)));
      node.close_file(files.front());
      files.pop_front();
    }
    cluster_->advance_clock(10ms);
    if (index == kQueueLength + 1) {
      probes.emplace();
    }
  }
  EXPECT_EQ(probes->get_count("fs.directory_time_published"), 0);
  const ProbeCounter final_probes;
  cluster_->advance_clock(ScratchPredictor::kMaxCandidateAge + 2s);
  EXPECT_EQ(final_probes.get_count("fs.scratch_file_mispredicted"), kQueueLength);
}

TEST_P(DirectoryTimesTest, SlowDiskPathDoesNotMakeScratchFilesPersistent) {
  start_shared_directory();
  use_scratch_file(1);
  use_scratch_file(1);
  const ProbeCounter probes;
  cluster_->get_disk().set_path_latency(500ms, get_node(1).get_host());
  for (size_t round = 0; round < 8; ++round) {
    use_scratch_file(1);
  }
  EXPECT_EQ(probes.get_count("fs.directory_time_published"), 0);
  cluster_->get_disk().set_path_latency(0s, get_node(1).get_host());
}

TEST_P(DirectoryTimesTest, SlowScratchFilesDoNotUpdateTheTimesRecord) {
  start_shared_directory();
  use_scratch_file(1);
  SimulatedNode& node = get_node(1);
  const ProbeCounter probes;
  for (size_t round = 0; round < 3; ++round) {
    create_for_update(1, "file");
    cluster_->advance_clock(600ms);
    ASSERT_OK(node.run_task(node.get_mount().unlink(directory_, "file")));
  }
  EXPECT_EQ(probes.get_count("fs.directory_time_published"), 0);
}

TEST_P(DirectoryTimesTest, UnlinkOfAnOldUnusedFileIsPersistent) {
  start_shared_directory();
  use_scratch_file(1);
  SimulatedNode& node = get_node(1);
  create_for_update(1, "file");
  cluster_->advance_clock(ScratchPredictor::kMaxCandidateAge + 2s);
  expect_exact_change([&] { return node.run_task(node.get_mount().unlink(directory_, "file")); });
}

// The node is a suspect within 1 s, and is evicted after 5 s.
TEST_P(DirectoryTimesTest, PersistentChangeThatWaitsForALostNodeLetsReadersPass) {
  start_shared_directory();
  ASSERT_OK(get_node(1).write_file("/shared/first", ""));  // Takes the bucket from node 3.
  collect_times();
  get_node(3).set_paused(true);
  {
    const NewFile file{.mode = S_IFREG};
    PendingCall creation(get_node(1), get_node(1).get_mount().create(directory_, "file", file));
    cluster_->advance_clock(1s);
    const Duration start_time = cluster_->get_simulator().get_elapsed_time();
    get_time(2);
    EXPECT_LT((cluster_->get_simulator().get_elapsed_time() - start_time) / 1ms, 1000);
    EXPECT_FALSE(creation.is_finished());
    EXPECT_OK(creation.wait_for_result());
  }
  get_node(3).set_paused(false);
}

TEST_P(DirectoryTimesTest, ScratchFileThatALostNodeStallsDoesNotWaitForItsRecovery) {
  start_shared_directory();
  use_scratch_file(1);
  cluster_->advance_clock(1s);
  collect_times();
  create_for_update(1, "file");
  get_node(3).set_paused(true);
  cluster_->advance_clock(1s);
  const Duration start_time = cluster_->get_simulator().get_elapsed_time();
  get_time(2);
  EXPECT_OK(get_node(1).run_task(get_node(1).get_mount().unlink(directory_, "file")));
  EXPECT_LT((cluster_->get_simulator().get_elapsed_time() - start_time) / 1ms, 1000);
  get_node(3).set_paused(false);
}

TEST(DirectoryTimesCodecTest, MatchesGoldenBytes) {
  const DirectoryTimesRecord times{0x11, {0x22, 0x33}, 0x44, {0x55, 0x66}};
  const std::string payload =
      "1100000000000000"
      "220000000000000033000000"
      "4400"
      "550000000000000066000000";
  Bytes message = encode_scratch_times(kProtocol13, ScratchTimesKind::kReplyEnd, {&times, 1});
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(message, "")), "0100030002" + payload);
  EXPECT_THAT(require_value(decode_scratch_times(message)).times, testing::ElementsAre(times));
  message.pop_back();
  EXPECT_EQ(get_error_code(decode_scratch_times(message)), EPROTO);

  const LockValue value = encode_directory_times_value(
      {0x77, {MetadataType::kDirectoryTimes, 0x88, encode_directory_times(times)}});
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(value, "")),
            "0177000000000000008800000000000000" + payload + std::string(26, '0'));
  EXPECT_FALSE(decode_directory_times_value({}).has_value());
}

}  // namespace
}  // namespace rollfs
