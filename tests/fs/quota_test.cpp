// The counters and the enforcement of quotas.
#include "format/system_files.h"
#include "fs/quota_fixture.h"
#include "fsck/repair.h"

namespace rollfs {
namespace {

constexpr QuotaTarget kRootUser{QuotaType::kUser, 0};

Task<Result<>> append_until_error(SimulatedNode& node, InodeId id, size_t block_count) {
  const std::string data(block_count * kBlockSize, 'q');
  while (true) {
    CO_TRY(co_await node.get_mount().write(id, 0, as_bytes(std::string_view(data)),
                                           {.is_append = true}));
  }
}

class QuotaTest : public QuotaFixture {
 protected:
  void start_with_limit(LimitChange limit, size_t node_count = 3) {
    start_cluster({.node_count = node_count, .seed = GetParam()});
    show_ = set_limit(make_target("/show"), limit);
  }

  void create_files_of_users(uint32_t user_count) {
    for (uint32_t user_id = 1; user_id <= user_count; ++user_id) {
      const size_t index = user_id * 2 / user_count;
      const InodeId id = require_value(get_node(index).create_file(fmt::format("/{}", user_id)));
      require_value(change_user(index, id, user_id));
      get_node(index).close_file(id);
    }
  }

  RepairReport repair_and_restart() {
    require_value(cluster_->stop_all_nodes());
    SimulatedProcess& process = cluster_->get_tool_process();
    Simulator& simulator = cluster_->get_simulator();
    const auto disk = get_disk().open_device(process);
    RepairReport report = require_value(
        simulator.run_task(process, repair_volume(process.get_environment(), *disk, {}, {})));
    require_value(cluster_->start_all_nodes());
    return report;
  }

  QuotaTarget show_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, QuotaTest, testing::Range<uint64_t>(1, 5));

TEST_P(QuotaTest, WriteOverTheLimitChangesNothing) {
  start_with_limit({.block_count = 100});
  ASSERT_OK(get_node(0).write_file("/show/first", make_blocks(60)));
  const InodeId id = require_value(get_node(1).create_file("/show/second"));
  EXPECT_EQ(get_error_code(get_node(1).write_data(id, 0, make_blocks(41))), EDQUOT);
  EXPECT_EQ(require_value(get_node(1).get_attributes(id)).size, 0);
  ASSERT_OK(get_node(1).write_data(id, 0, make_blocks(40)));
  EXPECT_EQ(get_error_code(get_node(2).write_file("/show/third", "x")), EDQUOT);
  EXPECT_EQ(get_error_code(get_node(2).create_symlink("/show/link", "target")), EDQUOT);
  EXPECT_OK(get_node(1).write_data(id, 1, make_blocks(39)));
  EXPECT_OK(get_node(2).write_file("/outside", make_blocks(200)));
  EXPECT_EQ(read_usage(show_), (QuotaAmount{100, 4}));
  EXPECT_EQ(read_usage(kRootUser, 1), (QuotaAmount{300, 5}));

  ASSERT_OK(get_node(1).truncate_file(id, 0));
  EXPECT_OK(get_node(2).write_file("/show/third", make_blocks(40)));
  ASSERT_OK(get_node(0).unlink_file("/show/first"));
  EXPECT_OK(get_node(0).write_file("/show/first", make_blocks(60)));
}

TEST_P(QuotaTest, InodeLimitCountsOpenOrphans) {
  start_with_limit({.inode_count = 3});
  const InodeId scratch = require_value(get_node(1).create_file("/show/scratch"));
  ASSERT_OK(get_node(1).unlink_file("/show/scratch"));
  ASSERT_OK(get_node(2).create_directory("/show/shot"));
  EXPECT_EQ(get_error_code(get_node(0).create_file("/show/shot/frame")), EDQUOT);
  const InodeId show = require_value(get_node(0).open_file("/show"));
  EXPECT_EQ(get_error_code(get_node(0).run_task(
                get_node(0).get_mount().create_temporary_file(show, {.mode = S_IFREG}))),
            EDQUOT);
  get_node(1).close_file(scratch);
  cluster_->advance_clock(10ms);
  EXPECT_OK(get_node(0).create_file("/show/shot/frame"));
}

TEST_P(QuotaTest, PreallocationIsChargedOnce) {
  start_with_limit({.block_count = 100});
  SimulatedNode& node = get_node(1);
  const InodeId id = require_value(node.create_file("/show/file"));
  const auto preallocate = [&](uint64_t count) {
    return node.run_task(
        node.get_mount().change_range(id, {.size = count * kBlockSize, .allocates_space = true}));
  };
  EXPECT_EQ(get_error_code(preallocate(101)), EDQUOT);
  EXPECT_EQ(read_usage(show_).block_count, 0);
  ASSERT_OK(preallocate(100));
  EXPECT_OK(node.write_data(id, 0, make_blocks(100)));
  EXPECT_EQ(get_error_code(node.append_data(id, "x")), EDQUOT);
}

TEST_P(QuotaTest, LoweredLimitBindsGrantHoldersUntilEnoughIsFreed) {
  start_with_limit({.block_count = 10'000});
  const InodeId id = require_value(get_node(1).create_file("/show/file"));
  ASSERT_OK(get_node(1).append_data(id, make_blocks(100)));
  set_limit(show_, {.block_count = 50});
  EXPECT_EQ(get_error_code(get_node(1).append_data(id, "x")), EDQUOT);
  EXPECT_OK(get_node(1).create_directory("/show/directory"));
  ASSERT_OK(get_node(1).truncate_file(id, 70 * kBlockSize));
  EXPECT_EQ(get_error_code(get_node(1).append_data(id, "x")), EDQUOT);
  ASSERT_OK(get_node(1).truncate_file(id, 49 * kBlockSize));
  EXPECT_OK(get_node(1).append_data(id, "x"));
  ASSERT_OK(get_node(2).run_task(get_quotas(2).delete_limit(show_)));
  EXPECT_OK(get_node(1).append_data(id, make_blocks(100)));
}

TEST_P(QuotaTest, RecallLeavesCachedDataAndMappedHolesTheirBlocks) {
  start_cluster({.seed = GetParam()});
  const InodeId scratch = require_value(get_node(1).create_file("/scratch"));
  ASSERT_OK(get_node(1).unlink_file("/scratch"));
  ASSERT_OK(get_node(1).append_data(scratch, make_blocks(30)));
  const InodeId mapped = require_value(get_node(2).create_file("/mapped"));
  ASSERT_OK(get_node(2).truncate_file(mapped, kMiB));
  Filesystem& filesystem = get_node(2).get_mount().get_filesystem();
  ASSERT_OK(get_node(2).run_task(filesystem.pin_file(mapped)));
  ASSERT_OK(get_node(2).run_task(filesystem.reserve_range(mapped, 0, 30 * kBlockSize)));

  set_limit({QuotaType::kGroup, 0}, {.block_count = 100});
  EXPECT_EQ(get_error_code(get_node(0).write_file("/file", make_blocks(41))), EDQUOT);
  ASSERT_OK(get_node(0).write_file("/file", make_blocks(40)));
  EXPECT_EQ(get_error_code(get_node(2).run_task(filesystem.reserve_range(mapped, 0, kMiB))),
            EDQUOT);
  EXPECT_OK(get_node(1).write_data(scratch, 0, make_blocks(20)));
  EXPECT_OK(get_node(1).synchronize_file(scratch));
  EXPECT_OK(get_node(2).write_data(mapped, 0, make_blocks(20)));
  filesystem.unpin_file(mapped);
  EXPECT_EQ(read_usage(kRootUser).block_count, 90);
}

TEST_P(QuotaTest, WritersStopExactlyAtTheLimitWhileNodesFailAndUpgrade) {
  constexpr size_t kNodeCount = 6;
  constexpr int64_t kLimit = 6000;
  start_with_limit({.block_count = kLimit}, kNodeCount);
  std::array<std::optional<PendingCall<void>>, kNodeCount> writers;
  for (size_t index = 0; index < kNodeCount; ++index) {
    SimulatedNode& node = get_node(index);
    const InodeId id = require_value(node.create_file(fmt::format("/show/{}", index)));
    writers.at(index).emplace(node, append_until_error(node, id, 1 + index));
  }
  cluster_->advance_clock(generate_delay(50ms));
  ASSERT_OK(get_node(1).upgrade());
  for (const size_t index : {kNodeCount - 1, kNodeCount - 2}) {
    cluster_->advance_clock(generate_delay(50ms));
    writers.at(index).reset();
    get_node(index).kill();
  }
  for (std::optional<PendingCall<void>>& writer : writers) {
    EXPECT_TRUE(!writer || get_error_code(writer->wait_for_result()) == EDQUOT);
  }
  uint64_t size = 0;
  for (size_t index = 0; index < kNodeCount; ++index) {
    size += require_value(get_node(0).get_attributes(fmt::format("/show/{}", index))).size;
  }
  EXPECT_EQ(size / kBlockSize, kLimit);
  EXPECT_EQ(read_usage(show_).block_count, kLimit);
  EXPECT_EQ(count_wrong_accounts(), 0);
}

TEST_P(QuotaTest, RecallWaitsForTheAdopterOfAGrant) {
  start_with_limit({.block_count = 200});
  ASSERT_OK(get_node(2).write_file("/show/first", "x"));
  SimulatedNode& writer = get_node(GetParam() % 2);
  const InodeId id = require_value(writer.create_file("/show/second"));
  get_node(1 - (GetParam() % 2))
      .set_write_delay({cluster_->get_superblock().get_group_offset(0), 500ms});
  get_node(2).kill();
  EXPECT_OK(writer.append_data(id, make_blocks(199)));
}

TEST_P(QuotaTest, PowerLossAtAnyTimeKeepsTheCountersExact) {
  constexpr int64_t kLimit = 600;
  start_with_limit({.block_count = kLimit}, 2);
  for (int round = 0; round < 12; ++round) {
    {
      std::deque<PendingCall<void>> writers;
      for (size_t index = 0; index < 2; ++index) {
        SimulatedNode& node = get_node(index);
        const InodeId id =
            require_value(node.create_file(fmt::format("/show/{}-{}", round, index)));
        writers.emplace_back(node, append_until_error(node, id, 5));
      }
      cluster_->advance_clock(generate_delay(15ms));
    }
    cluster_->kill_all_nodes();
    ASSERT_OK(cluster_->run_fsck());
    crash_and_restart_cluster();
  }
  const InodeId id = require_value(get_node(0).create_file("/show/last"));
  EXPECT_EQ(get_error_code(get_node(0).run_task(append_until_error(get_node(0), id, 1))), EDQUOT);
  EXPECT_EQ(read_usage(show_).block_count, kLimit);
}

TEST_P(QuotaTest, RestoredScratchDataIsChargedUnchecked) {
  start_with_limit({.block_count = 100});
  const InodeId scratch = require_value(get_node(1).create_file("/show/scratch"));
  ASSERT_OK(get_node(1).unlink_file("/show/scratch"));
  ASSERT_OK(get_node(1).append_data(scratch, make_blocks(30)));
  ASSERT_OK(cluster_->fence_node(1));
  ASSERT_OK(get_node(0).write_file("/show/file", make_blocks(100)));
  get_node(1).set_paused(false);
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_TRUE(has_content(get_node(1).read_data(scratch, 0, kMiB), make_blocks(30)));
  EXPECT_EQ(read_usage(show_).block_count, 130);
  EXPECT_EQ(get_error_code(get_node(1).append_data(scratch, "x")), EDQUOT);
}

TEST_P(QuotaTest, RestoredDataEndsTheGrantsThatHaveTakenItsShare) {
  start_with_limit({.block_count = 100});
  const InodeId scratch = require_value(get_node(1).create_file("/show/scratch"));
  ASSERT_OK(get_node(1).unlink_file("/show/scratch"));
  ASSERT_OK(get_node(1).append_data(scratch, make_blocks(95)));
  ASSERT_OK(cluster_->fence_node(1));
  ASSERT_OK(get_node(0).write_file("/show/first", make_blocks(1)));
  get_node(1).set_paused(false);
  ASSERT_OK(cluster_->wait_until_stable());
  cluster_->advance_clock(3s);
  EXPECT_EQ(get_error_code(get_node(0).write_file("/show/second", make_blocks(5))), EDQUOT);
  EXPECT_OK(get_node(0).write_file("/show/second", make_blocks(4)));
}

TEST_P(QuotaTest, CrossingOwnerChangesMoveTheirCharges) {
  start_cluster({.seed = GetParam()});
  std::array<InodeId, 2> files;
  for (uint32_t index = 0; index < 2; ++index) {
    set_limit({QuotaType::kUser, 1 + index}, {.block_count = 30});
    files.at(index) = require_value(get_node(index).create_file(fmt::format("/{}", index)));
    ASSERT_OK(get_node(index).append_data(files.at(index), make_blocks(index == 0 ? 10 : 20)));
    ASSERT_OK(change_user(index, files.at(index), 1 + index));
  }
  PendingCall first(get_node(0), get_node(0).get_mount().set_attributes(files[0], {.user_id = 2}),
                    generate_delay(1ms));
  ASSERT_OK(change_user(1, files[1], 1));
  ASSERT_OK(first.wait_for_result());
  EXPECT_EQ(read_usage({QuotaType::kUser, 1}), (QuotaAmount{20, 1}));
  EXPECT_EQ(read_usage({QuotaType::kUser, 2}), (QuotaAmount{10, 1}));
  ASSERT_OK(get_node(0).append_data(files[0], "x"));
  EXPECT_EQ(get_error_code(change_user(0, files[0], 1)), EDQUOT);
  EXPECT_EQ(require_value(get_node(2).get_attributes("/0")).user_id, 2);
}

TEST_P(QuotaTest, ScratchFilesUnderLimitsNeverTouchTheQuotaTable) {
  start_with_limit({.block_count = 100'000, .inode_count = 1000});
  set_limit(kRootUser, {.block_count = 100'000});
  SimulatedNode& node = get_node(1);
  const auto use_scratch_files = [&] {
    for (int index = 0; index < 500; ++index) {
      const InodeId id = require_value(node.create_file("/show/scratch"));
      require_value(node.unlink_file("/show/scratch"));
      require_value(node.append_data(id, make_blocks(4)));
      cluster_->advance_clock(10ms);
      node.close_file(id);
    }
  };
  use_scratch_files();
  const ProbeCounter probes;
  use_scratch_files();
  EXPECT_GT(probes_.get_count("fs.quota_table_updated"), 0);
  EXPECT_EQ(probes.get_count("fs.quota_table_updated"), 0);
  EXPECT_EQ(probes.get_count("fs.quota_recalled"), 0);
}

TEST_P(QuotaTest, StatfsReportsTheLimitOfItsTree) {
  start_with_limit({.block_count = 1000, .inode_count = 10});
  ASSERT_OK(get_node(1).write_file("/show/file", make_blocks(100)));
  cluster_->advance_clock(3s);
  const InodeId file = require_value(get_node(2).open_file("/show/file"));
  const SpaceUsage usage = require_value(get_node(2).run_task(get_quotas(2).get_space_usage(file)));
  EXPECT_EQ(std::tie(usage.total_blocks, usage.free_blocks, usage.total_inodes, usage.free_inodes),
            std::tuple(1000U, 900U, 10U, 8U));
  EXPECT_GT(
      require_value(get_node(2).run_task(get_quotas(2).get_space_usage(kRootInode))).free_blocks,
      1000);
}

TEST_P(QuotaTest, ThousandsOfOwnersDoNotFillTheSlotTable) {
  start_cluster({.seed = GetParam()});
  create_files_of_users(9000);
  EXPECT_GT(probes_.get_count("fs.quota_table_extended"), 0);
  EXPECT_EQ(count_wrong_accounts(), 0);
  EXPECT_EQ(read_usage({QuotaType::kUser, 8999}), (QuotaAmount{0, 1}));
}

TEST_P(QuotaTest, CheckRepairsADamagedTableOnline) {
  start_with_limit({.block_count = 100});
  create_files_of_users(40);
  ASSERT_EQ(count_wrong_accounts(), 0);
  const QuotaNode root = require_value(
      decode_quota_record(kSystemRecord, read_record(kSystemRecord), cluster_->get_superblock()));
  damage_record(root.children.at(GetParam() % root.children.size()));
  EXPECT_GT(count_wrong_accounts(), 0);
  EXPECT_GT(count_wrong_accounts(/*repairs=*/true), 0);
  EXPECT_EQ(count_wrong_accounts(), 0);
}

TEST_P(QuotaTest, CheckDoesNotCompareAnAccountThatIsInUse) {
  start_with_limit({.block_count = 100'000});
  const InodeId id = require_value(get_node(1).create_file("/show/file"));
  const PendingCall writer(get_node(1), append_until_error(get_node(1), id, 1));
  for (int round = 0; round < 5; ++round) {
    EXPECT_EQ(count_wrong_accounts(/*repairs=*/true), 0);
  }
  EXPECT_FALSE(writer.is_finished());
}

TEST_P(QuotaTest, LimitsSurviveADamagedBlock) {
  start_with_limit({.block_count = 1});
  ASSERT_OK(cluster_->stop_all_nodes());
  const SystemRecord record =
      require_value(decode_system_record(read_record(kSystemRecord), cluster_->get_superblock()));
  flip_bit(record.at(static_cast<size_t>(SystemFile::kQuotaLimits)).block * kBlockSize);
  ASSERT_OK(cluster_->start_all_nodes());
  EXPECT_EQ(get_error_code(get_node(1).write_file("/show/file", make_blocks(2))), EDQUOT);
  EXPECT_FALSE(repair_and_restart().before.is_clean());
  EXPECT_EQ(get_error_code(get_node(1).write_file("/show/file", make_blocks(2))), EDQUOT);
}

TEST_P(QuotaTest, FsckRecountsADamagedTableAndKeepsTheLimits) {
  start_with_limit({.block_count = 100});
  create_files_of_users(40);
  ASSERT_OK(get_node(1).write_file("/show/file", make_blocks(99)));
  ASSERT_OK(cluster_->stop_all_nodes());
  const QuotaNode root = require_value(
      decode_quota_record(kSystemRecord, read_record(kSystemRecord), cluster_->get_superblock()));
  damage_record(root.children.at(GetParam() % root.children.size()));
  const RepairReport report = repair_and_restart();
  EXPECT_THAT(report.before.to_string(), testing::HasSubstr("problem: quota of user"));
  EXPECT_TRUE(report.after.is_clean()) << report.to_string();
  EXPECT_EQ(get_error_code(get_node(2).write_file("/show/other", make_blocks(2))), EDQUOT);
  EXPECT_OK(get_node(2).write_file("/show/other", make_blocks(1)));
}

}  // namespace
}  // namespace rollfs
