// An unlinked file stays usable while any node references it, and is freed afterward.
#include "fs/filesystem_fixture.h"
#include "fs/space/grace_period.h"

namespace rollfs {
namespace {

class OrphanTest : public SeededFilesystemTest {
 protected:
  // Creates /file on node 0, and opens it on each of `holders`.
  void open_file_on(std::initializer_list<size_t> holders, size_t node_count = 3) {
    start_cluster({.node_count = node_count, .seed = GetParam()});
    empty_space_ = get_free_space(0);
    require_value(get_node(0).write_file("/file", data_));
    for (const size_t holder : holders) {
      file_ = require_value(get_node(holder).open_file("/file"));
    }
  }

  // Gives a wrong reclaim time to happen, and its space a chance to be overwritten.
  void expect_file_intact(size_t holder) {
    cluster_->advance_clock(3s);
    ASSERT_OK(get_node(holder).write_file("/filler", generate_data(data_.size(), 2)));
    ASSERT_OK(get_node(holder).unlink_file("/filler"));
    EXPECT_TRUE(has_content(get_node(holder).read_data(file_, 0, kMiB), data_));
    EXPECT_EQ(require_value(get_node(holder).get_attributes(file_)).link_count, 0);
    EXPECT_LT(get_free_space(holder).block_count, empty_space_.block_count);
  }

  void rejoin_and_expect_file(size_t holder) {
    cluster_->advance_clock(5s);
    const uint64_t rejoin_count = get_node(holder).get_status().rejoin_count;
    get_node(holder).set_paused(false);
    ASSERT_TRUE(cluster_->wait_until(
        [&] { return get_node(holder).get_status().rejoin_count > rejoin_count; }, 60s));
    expect_file_intact(holder);
  }

  std::string data_ = generate_data(100'000, 1);
  InodeId file_;
  FreeSpace empty_space_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, OrphanTest, testing::Range<uint64_t>(1, 4));

TEST_P(OrphanTest, IsFreedAfterTheLastOfThreeHoldersCloses) {
  open_file_on({0, 1, 2});
  ASSERT_OK(get_node(0).unlink_file("/file"));
  EXPECT_EQ(get_error_code(get_node(1).open_file("/file")), ENOENT);
  data_ += "appended after the unlink";
  ASSERT_OK(get_node(1).append_data(file_, "appended after the unlink"));
  get_node(0).close_file(file_);
  get_node(1).close_file(file_);
  cluster_->advance_clock(2 * kReclaimTimeout);
  expect_file_intact(2);

  get_node(2).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(OrphanTest, HoldersAreAskedToDropIdleReferences) {
  open_file_on({0, 1});
  ASSERT_OK(get_node(0).unlink_file("/file"));
  const auto was_notified = [&](size_t index) {
    const KernelCacheCalls& calls = get_node(index).get_mount().get_kernel_cache_calls();
    return std::ranges::count(calls.dropped_idle_references, file_) > 0;
  };
  ASSERT_TRUE(cluster_->wait_until([&] { return was_notified(0); }, 1s));
  get_node(0).close_file(file_);
  EXPECT_TRUE(cluster_->wait_until([&] { return was_notified(1); }, 1s));
  EXPECT_FALSE(was_notified(2));
}

TEST_P(OrphanTest, CachedOpenLocksDoNotDelayTheReclaim) {
  open_file_on({}, 8);
  for (size_t index = 1; index < 8; ++index) {
    ASSERT_OK(get_node(index).get_attributes("/file"));
  }
  ASSERT_OK(get_node(0).unlink_file("/file"));
  EXPECT_EQ(get_free_space(0), empty_space_);
}

TEST_P(OrphanTest, WaitingReclaimDoesNotBlockANewReference) {
  open_file_on({1});
  ASSERT_OK(get_node(0).unlink_file("/file"));
  cluster_->advance_clock(1s);
  ASSERT_OK(get_node(2).run_task(get_node(2).get_mount().add_reference(file_)));
  get_node(1).close_file(file_);
  expect_file_intact(2);

  get_node(2).close_file(file_);
  ASSERT_TRUE(wait_for_free_space(0, empty_space_));
  EXPECT_EQ(get_error_code(get_node(2).run_task(get_node(2).get_mount().add_reference(file_))),
            ESTALE);
}

TEST_P(OrphanTest, IsFreedAfterItsLastHolderIsKilled) {
  open_file_on({1});
  ASSERT_OK(get_node(0).unlink_file("/file"));
  expect_file_intact(1);
  get_node(1).kill();
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(OrphanTest, FencedHolderGetsAnErrorAfterTheRecordIsReused) {
  open_file_on({1});
  ASSERT_OK(get_node(0).unlink_file("/file"));
  ASSERT_OK(cluster_->fence_node(1));
  ASSERT_TRUE(wait_for_free_space(0, empty_space_));
  ASSERT_EQ(require_value(get_node(0).create_file("/successor")).number, file_.number);

  get_node(1).set_paused(false);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_EQ(get_error_code(get_node(1).read_data(file_, 0, 10)), ESTALE);
}

TEST_P(OrphanTest, FencedHolderGetsAnErrorAfterAnInterruptedReclaim) {
  open_file_on({0}, /*node_count=*/2);
  for (uint64_t index = 0; index < 1500; ++index) {
    ASSERT_OK(get_node(0).write_data(file_, (100 + 2 * index) * kBlockSize, "extent"));
  }
  ASSERT_OK(cluster_->fence_node(0));
  cluster_->advance_clock(GracePeriod::kDuration);
  cluster_->get_disk().set_latency(30ms, 1ms);  // Reading the leaves spans several commits.
  ASSERT_OK(get_node(1).unlink_file("/file"));
  cluster_->advance_clock(300ms);
  ASSERT_EQ(get_node(1).get_status().filesystem.orphan_count, 1);
  get_node(1).kill();
  cluster_->get_disk().set_latency(200us, 200us);

  get_node(0).set_paused(false);
  ASSERT_TRUE(
      cluster_->wait_until([&] { return get_node(0).get_status().rejoin_count == 1; }, 60s));
  EXPECT_EQ(get_error_code(get_node(0).read_data(file_, 0, kMiB)), ESTALE);
  EXPECT_EQ(probes_.get_count("fs.reference_to_partly_freed_inode"), 1);
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(OrphanTest, OutlivesTheNodeThatUnlinkedItAndEachAdopter) {
  open_file_on({3}, 4);
  ASSERT_OK(get_node(0).unlink_file("/file"));
  expect_file_intact(3);
  const auto find_adopter = [&] {
    size_t index = 0;
    while (index < 4 && get_node(index).get_status().filesystem.orphan_count == 0) {
      ++index;
    }
    return index;
  };
  // The adopter of a slot depends on the view, so this ends when the holder has adopted the orphan.
  for (size_t adopter = 0; adopter != 3; adopter = find_adopter()) {
    const ProbeCounter probes;
    get_node(adopter).kill();
    ASSERT_TRUE(
        cluster_->wait_until([&] { return probes.get_count("fs.orphan_adopted") > 0; }, 30s));
    expect_file_intact(3);
  }
  EXPECT_GE(probes_.get_count("fs.orphan_adopted"), 2);

  get_node(3).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(3, empty_space_));
}

TEST_P(OrphanTest, IsFreedOnceIfItsAdopterDiesDuringTheAdoption) {
  open_file_on({3}, 4);
  ASSERT_OK(get_node(0).unlink_file("/file"));
  expect_file_intact(3);
  get_node(0).kill();
  ASSERT_TRUE(cluster_->get_simulator().run_until(
      [&] { return probes_.get_count("fs.orphan_adopted") > 0; }, 30s));
  cluster_->advance_clock(generate_delay(2ms));
  ASSERT_EQ(get_node(1).get_status().filesystem.orphan_count, 1);
  kill_node(1);
  expect_file_intact(3);
  EXPECT_EQ(probes_.get_count("fs.orphan_adopted"), 2);

  get_node(3).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(2, empty_space_));
}

TEST_P(OrphanTest, OutlivesTheUnmountOfTheNodeThatUnlinkedIt) {
  open_file_on({1});
  ASSERT_OK(get_node(0).unlink_file("/file"));
  ASSERT_OK(get_node(0).stop());
  expect_file_intact(1);
  EXPECT_EQ(probes_.get_count("fs.orphan_adopted"), 1);

  get_node(1).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(2, empty_space_));
}

TEST_P(OrphanTest, IsFreedAtAColdStartWithFewerNodes) {
  open_file_on({1, 2});
  ASSERT_OK(get_node(2).unlink_file("/file"));
  expect_file_intact(1);
  cluster_->kill_all_nodes();
  cluster_->get_disk().inject_power_loss();
  ASSERT_OK(get_node(0).start());
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
  EXPECT_EQ(probes_.get_count("fs.orphan_adopted"), 1);
}

TEST_P(OrphanTest, ResultsFromARenameOverAnOpenFile) {
  open_file_on({1});
  ASSERT_OK(get_node(2).write_file("/replacement", "new"));
  ASSERT_OK(get_node(2).rename_file("/replacement", "/file"));
  EXPECT_TRUE(has_content(get_node(1).read_file("/file"), "new"));
  ASSERT_OK(get_node(2).unlink_file("/file"));
  expect_file_intact(1);

  get_node(1).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(OrphanTest, ResultsOnlyFromTheLastUnlinkAndCannotBeLinkedAgain) {
  open_file_on({1});
  ASSERT_OK(get_node(2).link_file("/file", "/second"));
  ASSERT_OK(get_node(0).unlink_file("/file"));
  EXPECT_EQ(require_value(get_node(1).get_attributes(file_)).link_count, 1);
  EXPECT_EQ(get_node(0).get_status().filesystem.orphan_count, 0);
  ASSERT_OK(get_node(0).unlink_file("/second"));
  EXPECT_EQ(get_node(0).get_status().filesystem.orphan_count, 1);
  EXPECT_EQ(get_error_code(
                get_node(1).run_task(get_node(1).get_mount().link(file_, kRootInode, "third"))),
            ENOENT);
}

TEST_P(OrphanTest, LookupThatRacesWithAnUnlinkFailsOrGetsAUsableFile) {
  open_file_on({});
  ASSERT_OK(get_node(0).unlink_file("/file"));
  size_t opened_count = 0;
  for (size_t round = 0; round < 60; ++round) {
    const std::string data = generate_data(100, round);
    ASSERT_OK(get_node(0).write_file("/file", data));
    PendingCall unlink(get_node(0), get_node(0).get_mount().unlink(kRootInode, "file"),
                       generate_delay(8ms));
    const Result<InodeId> file = get_node(1).open_file("/file");
    ASSERT_OK(unlink.wait_for_result());
    if (!file) {
      ASSERT_EQ(file.error().code, ENOENT);
      continue;
    }
    ++opened_count;
    cluster_->advance_clock(20ms);
    ASSERT_TRUE(has_content(get_node(1).read_data(*file, 0, kMiB), data));
    get_node(1).close_file(*file);
  }
  EXPECT_GT(opened_count, 0);
  EXPECT_GT(probes_.get_count("fs.lookup_raced_with_unlink"), 0);
}

TEST_P(OrphanTest, SurvivesARejoinOfItsHolder) {
  open_file_on({1});
  ASSERT_OK(get_node(GetParam() % 3).unlink_file("/file"));
  cluster_->advance_clock(kReclaimTimeout);
  for (int count = 0; count < 3; ++count) {
    ASSERT_OK(cluster_->fence_node(1));
    rejoin_and_expect_file(1);
  }
  get_node(1).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(OrphanTest, SurvivesAnUnlinkDuringTheRejoinOfItsHolder) {
  open_file_on({1});
  ASSERT_OK(cluster_->fence_node(1));
  ASSERT_OK(get_node(0).unlink_file("/file"));
  rejoin_and_expect_file(1);
  get_node(1).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(OrphanTest, SurvivesAColdStartThatPrecedesTheRejoinOfItsHolder) {
  open_file_on({1}, /*node_count=*/2);
  ASSERT_OK(get_node(0).unlink_file("/file"));
  expect_file_intact(1);
  get_node(1).set_paused(true);
  get_node(0).kill();
  ASSERT_OK(get_node(0).start());
  rejoin_and_expect_file(1);
  get_node(1).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(OrphanTest, SurvivesRestartsOfItsAdopter) {
  open_file_on({1}, /*node_count=*/2);
  ASSERT_OK(get_node(1).unlink_file("/file"));
  ASSERT_OK(cluster_->fence_node(1));
  for (uint64_t step = GetParam(); step < GetParam() + 3; ++step) {
    cluster_->advance_clock(500ms);
    if (step % 2 == 0) {
      get_node(0).kill();
    }
    ASSERT_OK(step % 2 == 0 ? get_node(0).start() : get_node(0).upgrade());
  }
  rejoin_and_expect_file(1);
  get_node(1).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(OrphanTest, SurvivesTheUnmountOfTheLastMemberDuringTheRejoinOfItsHolder) {
  open_file_on({1}, /*node_count=*/2);
  ASSERT_OK(get_node(GetParam() % 2).unlink_file("/file"));
  ASSERT_OK(cluster_->fence_node(1));
  {
    PendingCall unmount(get_node(0), get_node(0).get_daemon().stop());
    rejoin_and_expect_file(1);
    ASSERT_OK(unmount.wait_for_result());
  }
  get_node(0).kill();
  expect_file_intact(1);
}

TEST_P(OrphanTest, SurvivesAnUnlinkAfterAnUpgradeDuringTheRejoinOfItsHolder) {
  open_file_on({1});
  ASSERT_OK(cluster_->fence_node(1));
  ASSERT_OK(get_node(0).upgrade());
  ASSERT_OK(get_node(0).unlink_file("/file"));
  rejoin_and_expect_file(1);
  get_node(1).close_file(file_);
  EXPECT_TRUE(wait_for_free_space(0, empty_space_));
}

TEST_P(OrphanTest, SurvivesALackOfSpaceDuringTheRejoinOfItsHolder) {
  open_file_on({1});
  ASSERT_OK(get_node(GetParam() % 3).unlink_file("/file"));
  ASSERT_OK(cluster_->fence_node(1));
  SimulatedNode& node = get_node(0);
  const InodeId other = require_value(node.create_file("/other"));
  EXPECT_EQ(get_error_code(node.run_task(
                node.get_mount().change_range(other, {.size = 8 * kGiB, .allocates_space = true}))),
            ENOSPC);
  rejoin_and_expect_file(1);
}

TEST_P(OrphanTest, GracePeriodDoesNotDelayAFileThatNoOtherNodeHasReferenced) {
  open_file_on({});
  kill_node(1);
  ASSERT_OK(get_node(0).unlink_file("/file"));
  cluster_->advance_clock(1s);
  EXPECT_EQ(get_free_space(0), empty_space_);
}

TEST_P(OrphanTest, IsFreedByOverlappingUnmountsOfAllNodes) {
  open_file_on({0}, /*node_count=*/2);
  ASSERT_OK(get_node(1).unlink_file("/file"));
  cluster_->advance_clock(2s);
  PendingCall first(get_node(1), get_node(1).get_daemon().stop());
  cluster_->advance_clock(600ms);
  cluster_->get_disk().pause_commands(2s, get_node(1).get_host());
  cluster_->advance_clock(1s);
  ASSERT_OK(get_node(0).stop());
  ASSERT_OK(first.wait_for_result());
  EXPECT_EQ(probes_.get_count("fs.orphan_adopted"), 1);
}

TEST_P(OrphanTest, IsFreedInTimeThroughRepeatedFailuresOfItsAdopters) {
  open_file_on({1});
  ASSERT_OK(get_node(1).unlink_file("/file"));
  expect_file_intact(1);
  for (int round = 0; round < 3; ++round) {
    for (size_t index = 0; index < 3; ++index) {
      if (get_node(index).get_status().filesystem.orphan_count > 0) {
        kill_node(index);
        ASSERT_OK(get_node(index).start());
        break;
      }
    }
    cluster_->advance_clock(14s);
  }
  EXPECT_EQ(get_free_space(0), empty_space_);
}

}  // namespace
}  // namespace rollfs
