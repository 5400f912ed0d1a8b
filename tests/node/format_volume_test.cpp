#include "node/admin/format_volume.h"

#include "rpc/protocol_version.h"
#include "sim_cluster/simulated_cluster.h"
#include "support/result_matchers.h"

namespace rollfs {
namespace {

Task<> run_forced_format(Environment environment, BlockDevice& disk) {
  EXPECT_OK(co_await format_volume(environment, disk, {.is_forced = true}));
}

class FormatVolumeTest : public testing::Test {
 protected:
  Result<Superblock> format_disk(FormatOptions options) {
    SimulatedProcess& process = cluster_.get_tool_process();
    const auto device = cluster_.get_disk().open_device(process);
    return cluster_.get_simulator().run_task(
        process, format_volume(process.get_environment(), *device, options));
  }

  void expect_refusal_without_change(FormatOptions options, int error_code) {
    const SimulatedDisk& disk = cluster_.get_disk();
    const uint64_t digest = disk.compute_digest();
    const std::vector<ReservationKey> keys = disk.get_registered_keys();
    EXPECT_EQ(get_error_code(format_disk(options)), error_code);
    EXPECT_EQ(disk.compute_digest(), digest);
    EXPECT_EQ(disk.get_registered_keys(), keys);
  }

  SimulatedCluster cluster_{{.node_count = 1}};
  SimulatedNode& node_ = cluster_.get_node(0);
};

TEST_F(FormatVolumeTest, RefusesFormattedDisk) { expect_refusal_without_change({}, EEXIST); }

TEST_F(FormatVolumeTest, CreatesFormat2AndRefusesARetiredProtocol) {
  EXPECT_EQ(cluster_.get_superblock().get_format(), 2);
  EXPECT_EQ(format_disk({.is_forced = true, .format = 1}).value().get_format(), 1);
  expect_refusal_without_change({.is_forced = true, .max_protocol = kRetiredVersions.back()},
                                EINVAL);
}

TEST_F(FormatVolumeTest, RefusesDiskWithDamagedSuperblockUnlessForced) {
  cluster_.get_disk().write_image(100, as_bytes("damage"));
  expect_refusal_without_change({}, EEXIST);
  EXPECT_OK(format_disk({.is_forced = true}));
}

TEST_F(FormatVolumeTest, RefusesVolumeInUseWithoutItsViewRecordsOrSuperblock) {
  ASSERT_OK(node_.start());
  const Superblock& superblock = cluster_.get_superblock();
  const uint64_t epoch = node_.get_status().view->epoch;
  for (const uint64_t offset : {superblock.get_view_offset(epoch % 2),
                                superblock.get_view_offset((epoch + 1) % 2), uint64_t{0}}) {
    cluster_.get_disk().write_image(offset, Bytes(superblock.sector_size));
    ASSERT_EQ(get_error_code(format_disk({.is_forced = true})), EBUSY) << "offset " << offset;
  }
  EXPECT_OK(node_.write_file("/file", "data"));
}

TEST_F(FormatVolumeTest, RefusesVolumeInUseEvenIfForced) {
  ASSERT_OK(node_.start());
  ASSERT_OK(node_.write_file("/file", "data"));
  EXPECT_EQ(get_error_code(format_disk({})), EBUSY);
  EXPECT_EQ(get_error_code(format_disk({.is_forced = true})), EBUSY);
  EXPECT_EQ(node_.read_file("/file"), "data");
  EXPECT_EQ(node_.get_status().rejoin_count, 0);
  EXPECT_OK(cluster_.run_fsck());
}

TEST_F(FormatVolumeTest, ReplacesCrashedVolumeIfForced) {
  ASSERT_OK(node_.start());
  ASSERT_OK(node_.write_file("/file", "data"));
  node_.kill();
  ASSERT_OK(format_disk({.is_forced = true, .root_user_id = 1234}));
  ASSERT_OK(node_.start());
  EXPECT_EQ(node_.list_directory("/"), std::vector<std::string>());
  EXPECT_EQ(node_.get_attributes("/").value().user_id, 1234);
  EXPECT_OK(cluster_.run_fsck());
}

TEST_F(FormatVolumeTest, LeavesNoPartialVolumeWhenInterrupted) {
  SimulatedProcess& process = cluster_.get_tool_process();
  SimulatedDisk& disk = cluster_.get_disk();
  const uint64_t write_count_of_mkfs = disk.get_statistics().write_count;
  size_t unformatted_count = 0;
  for (uint64_t write_count = 1; write_count <= write_count_of_mkfs; ++write_count) {
    {
      const auto device = disk.open_device(process);
      const uint64_t final_count = disk.get_statistics().write_count + write_count;
      TaskScope tasks(process.get_environment().loop);
      tasks.spawn(run_forced_format(process.get_environment(), *device));
      ASSERT_TRUE(cluster_.get_simulator().run_until(
          [&] { return disk.get_statistics().write_count >= final_count; }, 60s));
    }
    disk.inject_power_loss();
    cluster_.advance_clock(1s);
    const Result<> result = cluster_.run_fsck();
    unformatted_count += result ? 0 : 1;
    ASSERT_TRUE(result || result.error().code == EMEDIUMTYPE) << result.error().to_string();
  }
  EXPECT_GT(unformatted_count, 0);
}

TEST_F(FormatVolumeTest, KeepsPausedNodeOffNewVolume) {
  ASSERT_OK(node_.start());
  node_.set_paused(true);
  ASSERT_OK(format_disk({.is_forced = true}));
  const uint64_t digest = cluster_.get_disk().compute_digest();
  node_.set_paused(false);
  cluster_.advance_clock(60s);
  EXPECT_EQ(node_.get_status().state, NodeState::kJoining);
  EXPECT_THAT(node_.get_status().last_error, testing::HasSubstr("now holds volume"));
  EXPECT_EQ(cluster_.get_disk().compute_digest(), digest);
}

}  // namespace
}  // namespace rollfs
