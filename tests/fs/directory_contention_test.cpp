// Many nodes that start to write one directory at once. All durations are simulated.
#include "base/work_counters.h"
#include "fs/filesystem_fixture.h"
#include "fs/volume.h"

namespace rollfs {
namespace {

// Creates a file in `source` and renames it to `name` in `target`.
Task<Result<>> publish_file(Filesystem& filesystem, InodeId source, InodeId target,
                            std::string name) {
  const std::string source_name = name + ".tmp";
  const Entry entry = CO_TRY(co_await filesystem.create(source, source_name, {.mode = S_IFREG}));
  filesystem.drop_references(entry.attributes.id, 1);
  co_return co_await filesystem.rename(source, source_name, target, name, RenameMode::kNoReplace);
}

class DirectoryContentionTest : public FilesystemTest {
 protected:
  static constexpr size_t kNodeCount = 48;
  static constexpr Duration kDiskLatency = 2ms;
  // A lock that passes through all nodes costs each of them a read, a commit, a home write and its
  // verification.
  static constexpr Duration kQueueDuration = kNodeCount * 4 * kDiskLatency;

  void create_directories(const SimulatedClusterOptions& options) {
    start_cluster(options);
    cluster_->get_disk().set_latency(kDiskLatency, 0ms);
    require_value(get_node(0).create_directory("/source"));
    require_value(get_node(0).create_directory("/target"));
    for (size_t index = 0; index < options.node_count; ++index) {
      source_ = require_value(get_node(index).open_file("/source"));
      target_ = require_value(get_node(index).open_file("/target"));
    }
  }

  void start_large_cluster() {
    create_directories({.node_count = kNodeCount, .disk = {.size = 16 * kGiB}});
  }

  // Each node except `idle_index` publishes one file, named by its index.
  std::deque<PendingCall<void>> start_publishers(std::optional<size_t> idle_index = {}) {
    std::deque<PendingCall<void>> calls;
    for (size_t index = 0; index < cluster_->get_node_count(); ++index) {
      if (index == idle_index) {
        continue;
      }
      SimulatedNode& node = get_node(index);
      names_.push_back(std::to_string(index));
      calls.emplace_back(node, publish_file(node.get_mount(), source_, target_, names_.back()));
    }
    return calls;
  }

  // Returns the time until the last call has finished.
  Duration wait_for_calls(std::deque<PendingCall<void>> calls) {
    const Duration start_time = cluster_->get_simulator().get_elapsed_time();
    for (PendingCall<void>& call : calls) {
      EXPECT_OK(call.wait_for_result());
    }
    return cluster_->get_simulator().get_elapsed_time() - start_time;
  }

  void expect_published_names() {
    EXPECT_THAT(require_value(get_node(1).list_directory("/target")),
                testing::UnorderedElementsAreArray(names_));
    EXPECT_THAT(require_value(get_node(1).list_directory("/source")), testing::IsEmpty());
  }

  // Pauses a reader of the shared directories, and returns how long the other nodes need to publish
  // a file each if they start `delay` later.
  Duration publish_after_node_loss(Duration delay, bool has_cached_times = false) {
    create_directories({.node_count = 8});
    share_directory("/source");
    share_directory("/target");
    constexpr size_t kLostIndex = 7;
    EXPECT_OK(get_node(kLostIndex).get_attributes(source_));
    // Leaves it the index locks only. A change must wait for a node that can report the old times.
    for (const std::string_view path : {"/source/file", "/target/file"}) {
      EXPECT_OK(get_node(0).write_file(path, ""));
      EXPECT_OK(get_node(0).unlink_file(path));
    }
    cluster_->advance_clock(1s);
    if (has_cached_times) {
      EXPECT_OK(get_node(kLostIndex).get_attributes(source_));
    }
    get_node(kLostIndex).set_paused(true);
    cluster_->advance_clock(delay);
    const ProbeCounter probes;
    const Duration duration = wait_for_calls(start_publishers(kLostIndex));
    split_step_count_ = probes.get_count("fs.early_split_started") +
                        probes.get_count("fs.maintenance_lock_requested");
    get_node(kLostIndex).set_paused(false);
    expect_published_names();
    return duration;
  }

  InodeId source_;
  InodeId target_;
  std::vector<std::string> names_;
  uint64_t split_step_count_ = 0;  // During the pause of publish_after_node_loss().
};

TEST_F(DirectoryContentionTest, WritersOfANewDirectoryDoNotTakeItsIndexInTurn) {
  start_large_cluster();
  EXPECT_LT(wait_for_calls(start_publishers()) / 1ms, kQueueDuration / 1ms);
  EXPECT_GT(probes_.get_count("fs.index_request_withdrawn"), 0);
  EXPECT_THAT(probes_.get_count("fs.buckets_split_early"), testing::AnyOf(1, 2, 3, 4));
  expect_published_names();
}

TEST_F(DirectoryContentionTest, QueueForABucketStartsASplitAndYieldsToIt) {
  start_large_cluster();
  share_directory("/source");
  share_directory("/target");
  ASSERT_EQ(probes_.get_count("fs.buckets_split_early"), 0);
  EXPECT_LT(wait_for_calls(start_publishers()) / 1ms, kQueueDuration / 1ms);
  // The listing makes all nodes insert their pending names at once.
  const Duration start_time = cluster_->get_simulator().get_elapsed_time();
  expect_published_names();
  EXPECT_LT((cluster_->get_simulator().get_elapsed_time() - start_time) / 1ms,
            kQueueDuration / 1ms);
  EXPECT_GT(probes_.get_count("fs.index_yielded"), 0);
  EXPECT_EQ(probes_.get_count("fs.buckets_split_early"), 1);
}

TEST_F(DirectoryContentionTest, FewWritersLeaveSeveralNamesPerBucket) {
  create_directories({.node_count = 6});
  for (size_t round = 0; round < 40; ++round) {
    std::deque<PendingCall<void>> calls;
    for (size_t index = 0; index < cluster_->get_node_count(); ++index) {
      SimulatedNode& node = get_node(index);
      names_.push_back(std::to_string(names_.size()));
      calls.emplace_back(node, publish_file(node.get_mount(), source_, target_, names_.back()));
    }
    wait_for_calls(std::move(calls));
  }
  const DirectoryIndexRecord index = read_directory_index(target_);
  EXPECT_LE(read_leaf_extents(index.root, TreeKind::kDirectory).size(), names_.size() / 4);
  expect_published_names();
}

// The node is a suspect within 1 s, and is evicted after 5 s.
TEST_F(DirectoryContentionTest, NoSplitWaitsForTheIndexLockOfALostNode) {
  EXPECT_LT(publish_after_node_loss(/*delay=*/0s) / 1ms, 2500);
}

// The bound is the target for the files that a paused node has locked.
TEST_F(DirectoryContentionTest, ChangesWaitOnlyForTheRecoveryOfALostNodeThatHasReadTheTimes) {
  EXPECT_LT(publish_after_node_loss(/*delay=*/0s, /*has_cached_times=*/true) / 1ms, 7000);
}

// A request that queues meanwhile can be withdrawn twice, for 1.2 s in all.
TEST_F(DirectoryContentionTest, NoSplitStartsWhileANodeIsASuspect) {
  EXPECT_LT(publish_after_node_loss(/*delay=*/1s) / 1ms, 1500);
  EXPECT_EQ(split_step_count_, 0);
}

TEST_F(DirectoryContentionTest, EndOfSharingDoesNotMakeReadersWaitForALostNode) {
  create_directories({.node_count = 5});
  share_directory("/target");
  for (size_t index = 0; index < 5; ++index) {
    ASSERT_OK(get_node(index).get_attributes(target_));
  }
  cluster_->advance_clock(62s);
  const ProbeCounter probes;
  get_node(4).kill();
  Duration longest_call{};
  for (size_t step = 0; step < 300; ++step) {
    const Duration start_time = cluster_->get_simulator().get_elapsed_time();
    ASSERT_OK(get_node(step % 4).get_attributes(target_));
    longest_call =
        std::max(longest_call, cluster_->get_simulator().get_elapsed_time() - start_time);
    cluster_->advance_clock(20ms);
  }
  EXPECT_LT(longest_call / 1ms, 600);
  EXPECT_EQ(probes.get_count("fs.directory_unshared"), 1);
}

TEST_F(DirectoryContentionTest, ListingOfAnIdleDirectoryLocksNoBucketAndReadsThemTogether) {
  create_directories({.node_count = 16, .disk = {.size = 16 * kGiB}});
  wait_for_calls(start_publishers());
  cluster_->advance_clock(500ms);
  EXPECT_EQ(probes_.get_count("fs.directory_unshared"), 0);
  cluster_->advance_clock(2s);  // The last change is the insertion of the pending names.
  EXPECT_EQ(probes_.get_count("fs.directory_unshared"), 2);

  const WorkCounters before = get_work_counters();
  expect_published_names();
  constexpr auto kBucketType = static_cast<uint8_t>(LockType::kBucket);
  EXPECT_EQ(get_work_counters().lock_messages[kBucketType], before.lock_messages[kBucketType]);
  EXPECT_LT(get_work_counters().disk_reads - before.disk_reads, 32);  // For 128 buckets.
}

TEST_F(DirectoryContentionTest, FullBucketsOfASharedDirectorySplitTogether) {
  create_directories({.node_count = 2});
  share_directory("/target");
  std::vector<InodeId>& revocations =
      get_node(1).get_mount().get_kernel_cache_calls().revoked_entries;
  revocations.clear();
  // These names need at least 32 buckets.
  while (names_.size() < 500) {
    names_.push_back(fmt::format("{:0250}", names_.size()));
    ASSERT_OK(get_node(0).write_file("/target/" + names_.back(), ""));
    ASSERT_OK(get_node(1).get_attributes(target_));
  }
  EXPECT_THAT(revocations.size(), testing::AllOf(testing::Gt(0), testing::Lt(16)));
  expect_published_names();
}

TEST_F(DirectoryContentionTest, OneUpdateOfTheTimeServesSeveralWriters) {
  start_large_cluster();
  wait_for_calls(start_publishers());
  const auto collect_times = [&] {
    std::set<Timestamp> times;
    for (size_t index = 0; index < kNodeCount; ++index) {
      times.insert(require_value(get_node(index).get_attributes(target_)).modification_time);
    }
    return times;
  };
  const Timestamp latest_time = *collect_times().rbegin();
  EXPECT_THAT(collect_times(), testing::ElementsAre(latest_time));
  cluster_->advance_clock(1s);
  EXPECT_THAT(collect_times(), testing::ElementsAre(latest_time));
  EXPECT_GT(probes_.get_count("fs.directory_time_reached"), 0);
}

TEST_F(DirectoryContentionTest, LookupOfAnExistingNameRevokesNoReader) {
  create_directories({.node_count = 3});
  ASSERT_OK(get_node(0).write_file("/target/name", ""));
  share_directory("/target");
  for (const bool has_created_file : {false, true}) {
    if (has_created_file) {
      ASSERT_OK(get_node(1).write_file("/target/other", ""));
    } else {
      ASSERT_OK(get_node(0).create_directory("/target/subdirectory"));  // Empties the caches.
    }
    cluster_->advance_clock(2s);
    ASSERT_OK(get_node(2).list_directory("/target"));
    ASSERT_OK(get_node(1).get_attributes("/target/name"));
    cluster_->advance_clock(100ms);
    const uint64_t message_count = count_lock_messages();
    ASSERT_OK(get_node(2).list_directory("/target"));
    EXPECT_EQ(count_lock_messages(), message_count) << "has_created_file: " << has_created_file;
  }
}

TEST_F(DirectoryContentionTest, PowerLossAtAnyStepOfASplitLosesNoNameAndNoRecord) {
  for (Duration delay = 0ms; probes_.get_count("fs.buckets_split_early") < 8;
       delay += kDiskLatency) {
    ASSERT_LT(delay, 200ms);
    create_directories({.node_count = 3});
    std::vector<std::string> old_names;
    while (old_names.size() < 8) {
      old_names.push_back(fmt::format("old{}", old_names.size()));
      ASSERT_OK(get_node(0).write_file("/source/" + old_names.back(), "data"));
    }
    {
      const std::deque<PendingCall<void>> calls = start_publishers(/*idle_index=*/0);
      cluster_->advance_clock(delay);
    }
    crash_and_restart_cluster();
    ASSERT_THAT(require_value(get_node(1).list_directory("/source")),
                testing::IsSupersetOf(old_names));
    ASSERT_OK(cluster_->run_fsck());
  }
}

}  // namespace
}  // namespace rollfs
