// Online growth of a volume, also when nodes fail or join during it.
#include "fs/filesystem_fixture.h"
#include "node/admin/growth_message.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr uint64_t kInitialSize = 64 * kMiB;
constexpr uint64_t kGrownSize = 512 * kMiB;
constexpr size_t kLargeFileSize = 56 * kMiB;  // Exceeds the initial groups.

class GrowthTest : public SeededFilesystemTest {
 protected:
  void start_small_cluster() {
    start_cluster({.seed = GetParam(), .disk = {.size = kInitialSize}});
    initial_space_ = get_free_space(0);
  }

  Result<GrowthResult> grow_volume(size_t index) {
    return get_node(index).run_task(get_node(index).get_daemon().grow_volume());
  }

  // Returns when `node_index` has written a file that reaches into the new groups.
  void expect_new_space_usable(size_t node_index) {
    const std::string data = generate_data(kLargeFileSize, GetParam());
    ASSERT_OK(get_node(node_index).write_file("/large", data));
    ASSERT_OK(get_node(node_index).write_file("/last", "last"));
    for (size_t index = 0; index < cluster_->get_node_count(); ++index) {
      EXPECT_GT(get_free_space(index).block_count, 7 * initial_space_.block_count);
      EXPECT_TRUE(has_content(get_node(index).read_file("/last"), "last"));
    }
    EXPECT_TRUE(has_content(get_node((node_index + 1) % 3).read_file("/large"), data));
  }

  [[nodiscard]] Superblock get_grown_layout() {
    return plan_growth(cluster_->get_superblock(), kGrownSize);
  }

  // Writes a sector as the restore of a copy from before a growth leaves it.
  void write_stale_sector(uint64_t offset, MetadataType type) {
    const Superblock layout = get_grown_layout();
    Bytes sector(layout.sector_size);
    encode_metadata({type, 1000, Bytes(layout.get_payload_capacity())}, layout.volume_id, offset,
                    sector);
    cluster_->get_disk().write_image(offset, sector);
  }

  FreeSpace initial_space_;
};

class GrowthFaultTest : public GrowthTest {
 protected:
  // Runs a growth on node 0 for as many disk writes as the seed, then calls `inject_fault`. It
  // takes 78: a header for each of 38 groups, both superblocks, and the headers again.
  void interrupt_growth(const std::function<void()>& inject_fault) {
    SimulatedDisk& disk = cluster_->get_disk();
    disk.grow_disk(kGrownSize);
    cluster_->advance_clock(1s);
    {
      const PendingCall<GrowthResult> call(get_node(0), get_node(0).get_daemon().grow_volume());
      const uint64_t last_count = disk.get_statistics().write_count + GetParam();
      ASSERT_TRUE(cluster_->get_simulator().run_until(
          [&] { return disk.get_statistics().write_count >= last_count; }, 100ms));
    }
    inject_fault();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, GrowthTest, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, GrowthFaultTest,
                         testing::Values(1, 20, 37, 38, 39, 40, 41, 42, 60, 77, 78));

TEST_P(GrowthTest, FullVolumeGetsSpaceOnEveryNode) {
  start_small_cluster();
  EXPECT_EQ(get_error_code(get_node(1).write_file("/large", std::string(kLargeFileSize, 'x'))),
            ENOSPC);
  cluster_->get_disk().grow_disk(kGrownSize);
  const GrowthResult result = require_value(grow_volume(0));
  EXPECT_LE(result.previous_size, kInitialSize);
  EXPECT_GT(result.size, kGrownSize - (kInitialSize / 4));
  EXPECT_LE(result.size, kGrownSize);
  expect_new_space_usable(1);

  const GrowthResult repeated = require_value(grow_volume(2));
  EXPECT_EQ(repeated.previous_size, result.size);
  EXPECT_EQ(repeated.size, result.size);
}

TEST_P(GrowthTest, LogWithNewGroupsIsReplayed) {
  start_small_cluster();
  cluster_->get_disk().grow_disk(kGrownSize);
  require_value(grow_volume(0));
  const std::string data = generate_data(kLargeFileSize, 1);
  require_value(get_node(1).write_file("/large", data));
  kill_node(1);
  EXPECT_TRUE(has_content(get_node(2).read_file("/large"), data));
}

TEST_P(GrowthTest, ErasesStaleMetadataOfAddedGroups) {
  start_small_cluster();
  cluster_->get_disk().grow_disk(kGrownSize);
  const Superblock layout = get_grown_layout();
  const GroupIndex first_group = cluster_->get_superblock().group_count;
  // The restore has overwritten the headers of the first two groups.
  write_stale_sector(layout.get_group_offset(first_group + 2), MetadataType::kGroupHeader);
  std::vector<uint64_t> offsets;
  for (GroupIndex group = first_group; group <= first_group + 2; ++group) {
    offsets.push_back(layout.get_bitmap_offset(group, UnitKind::kRecord, 0));
    write_stale_sector(offsets.back(), MetadataType::kBitmap);
    offsets.push_back(
        layout.get_record_offset(layout.get_first_unit(group + 1, UnitKind::kRecord) - 1));
    write_stale_sector(offsets.back(), MetadataType::kInode);
  }
  require_value(grow_volume(0));
  for (const uint64_t offset : offsets) {
    EXPECT_EQ(cluster_->get_disk().read_image(offset, layout.sector_size),
              Bytes(layout.sector_size))
        << "offset " << offset;
  }
}

TEST_P(GrowthTest, ReplayReplacesStaleBitmapsThatAnEarlierReleaseKept) {
  start_small_cluster();
  cluster_->get_disk().grow_disk(kGrownSize);
  const Superblock layout = get_grown_layout();
  const GroupIndex first_group = cluster_->get_superblock().group_count;
  require_value(grow_volume(0));
  for (GroupIndex group = first_group; group < layout.group_count; ++group) {
    write_stale_sector(layout.get_bitmap_offset(group, UnitKind::kBlock, 0), MetadataType::kBitmap);
  }
  const std::string data = generate_data(kLargeFileSize, 1);
  require_value(get_node(1).write_file("/large", data));
  kill_node(1);
  require_value(get_node(2).write_file("/later", generate_data(kLargeFileSize, 2)));
  EXPECT_TRUE(has_content(get_node(0).read_file("/large"), data));
}

TEST_P(GrowthTest, SuccessorOfLiveUpgradeKeepsNewGroupsAndAnswers) {
  start_small_cluster();
  cluster_->get_disk().grow_disk(kGrownSize / 2);
  require_value(grow_volume(0));
  require_value(get_node(1).upgrade());
  require_value(get_node(1).write_file("/first", std::string(kLargeFileSize, 'x')));
  require_value(get_node(1).unlink_file("/first"));
  cluster_->get_disk().grow_disk(2 * kGrownSize);
  require_value(grow_volume(1));
  expect_new_space_usable(0);
}

TEST_P(GrowthTest, ContinuesAcrossARollback) {
  start_small_cluster();
  cluster_->get_disk().grow_disk(kGrownSize);
  get_node(2).set_device_size_limit(kInitialSize);
  PendingCall<GrowthResult> call(get_node(0), get_node(0).get_daemon().grow_volume());
  require_value(get_node(1).change_version(kProtocol13));
  ASSERT_FALSE(call.is_finished());
  get_node(2).set_device_size_limit(UINT64_MAX);
  require_value(call.wait_for_result());
  expect_new_space_usable(2);
}

TEST_P(GrowthTest, ChangesNothingUntilEveryMemberSeesTheLargerDevice) {
  start_small_cluster();
  get_node(2).set_device_size_limit(kInitialSize);
  cluster_->get_disk().grow_disk(kGrownSize);
  const Result<GrowthResult> result = grow_volume(0);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().to_string(), testing::HasSubstr("node 'node2' sees 67108864 bytes"));
  EXPECT_EQ(decode_superblock(cluster_->get_disk().read_image(0, kSuperblockSize)),
            cluster_->get_superblock());

  get_node(2).set_device_size_limit(UINT64_MAX);
  require_value(grow_volume(0));
  expect_new_space_usable(0);
}

TEST_P(GrowthTest, ConcurrentGrowthsAddEachGroupOnce) {
  start_small_cluster();
  cluster_->get_disk().grow_disk(kGrownSize);
  PendingCall<GrowthResult> call(get_node(1), get_node(1).get_daemon().grow_volume());
  const GrowthResult first = require_value(grow_volume(0));
  const GrowthResult second = require_value(call.wait_for_result());
  EXPECT_NE(first.previous_size == first.size, second.previous_size == second.size);
  expect_new_space_usable(2);
}

TEST_P(GrowthTest, WaitsForPausedMemberAndIncludesJoiningOne) {
  start_small_cluster();
  require_value(get_node(2).stop());
  cluster_->get_disk().grow_disk(kGrownSize);
  // Node 2 reads the old superblock, and is admitted only after the growth.
  cluster_->set_node_isolated(2, true);
  PendingCall<void> start(get_node(2), get_node(2).run_start());
  cluster_->advance_clock(100ms);
  get_node(1).set_paused(true);
  PendingCall<GrowthResult> call(get_node(0), get_node(0).get_daemon().grow_volume());
  cluster_->advance_clock(400ms);
  EXPECT_FALSE(call.is_finished());
  get_node(1).set_paused(false);
  require_value(call.wait_for_result());
  ASSERT_FALSE(start.is_finished());
  cluster_->set_node_isolated(2, false);
  require_value(start.wait_for_result());
  expect_new_space_usable(1);
}

TEST_P(GrowthFaultTest, CanBeRepeatedAfterLossOfItsNode) {
  start_small_cluster();
  interrupt_growth([this] { kill_node(0); });
  require_value(get_node(0).start());
  require_value(grow_volume(GetParam() % 3));
  expect_new_space_usable(0);
}

TEST_P(GrowthFaultTest, SpaceThatStatfsCountsBecomesUsableWithoutARepetition) {
  start_small_cluster();
  interrupt_growth([&] { kill_node(0); });
  cluster_->advance_clock(15s);
  const bool is_counted = get_free_space(1).block_count > initial_space_.block_count;
  EXPECT_EQ(get_node(2).write_file("/large", std::string(kLargeFileSize, 'x')).has_value(),
            is_counted);
  EXPECT_TRUE(is_counted || GetParam() <= 42);
}

TEST_P(GrowthFaultTest, LeavesCleanVolumeAfterPowerLoss) {
  start_small_cluster();
  require_value(get_node(1).write_file("/file", "data"));
  interrupt_growth([this] { crash_and_restart_cluster(); });
  EXPECT_TRUE(has_content(get_node(0).read_file("/file"), "data"));
  ASSERT_OK(cluster_->run_fsck());
  require_value(cluster_->start_all_nodes());
  const GrowthResult result = require_value(grow_volume(1));
  EXPECT_GT(result.size, kGrownSize - (kInitialSize / 4));
}

TEST(GrowthMessageTest, HasGoldenBytesAndRejectsOthers) {
  const GrowthMessage message{kProtocol13, GrowthMessageType::kAnswer, 0x0807'0605'0403'0201, 9};
  const std::string golden("\1\0\3\0\2\1\2\3\4\5\6\7\10\11\0\0\0", 17);
  EXPECT_EQ(as_text(encode_growth_message(message)), golden);
  EXPECT_EQ(decode_growth_message(as_bytes(golden)), message);
  EXPECT_EQ(get_error_code(decode_growth_message(as_bytes(golden + "x"))), EPROTO);
  EXPECT_EQ(get_error_code(decode_growth_message(as_bytes(std::string(17, '\5')))), EPROTO);
  EXPECT_EQ(encode_growth_message({.type = GrowthMessageType::kFormatQuery}).at(4), std::byte{3});
  EXPECT_EQ(encode_growth_message({.type = GrowthMessageType::kFormatAnswer}).at(4), std::byte{4});
}

}  // namespace
}  // namespace rollfs
