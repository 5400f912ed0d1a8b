// The conversion to disk format 2 of the crashed volumes that ReleasedVolumeTest has archived.
#include "node/admin/format_conversion.h"

#include "format/group.h"
#include "fs/damage/scrubber.h"
#include "fs/damage_fixture.h"
#include "fsck/repair.h"
#include "node/incarnation.h"
#include "sim_cluster/released_image.h"

namespace rollfs {
namespace {

using testing::HasSubstr;

constexpr auto kReleases =
    std::to_array<const char*>({"0.1.0", "1.0.0", "1.0.1", "1.1.0", "1.1.1", "1.2.0", "1.2.1"});
constexpr size_t kEntryCount = 300;

std::string get_entry_path(size_t index) { return fmt::format("/shots/frame-{:040}", index); }

class FormatConversionTest : public DamagedVolumeTest {
 protected:
  void load_volume(const std::string& release = "1.2.1", uint64_t seed = 1) {
    const Bytes& image = read_released_image(release);
    cluster_.emplace(SimulatedClusterOptions{
        .seed = seed, .disk = {.size = image.size()}, .mount = {.adopts_device = true}});
    get_disk().write_image(0, image);
  }

  Task<Result<ConversionOutcome>> start_conversion(size_t index = 0) {
    return convert_volume(get_node(index).get_process().get_environment(),
                          get_node(index).get_options());
  }

  Result<ConversionOutcome> run_conversion() { return get_node(0).run_task(start_conversion()); }

  Superblock read_superblock() {
    return require_value(decode_superblock(get_disk().read_image(0, kSuperblockSize)));
  }

  bool is_converted() { return check_disk_format(read_superblock(), {}).has_value(); }

  Metadata read_home(uint64_t offset) {
    return require_value(
        decode_metadata(get_disk().read_image(offset, read_superblock().sector_size),
                        read_superblock().volume_id, offset));
  }

  InodeRecord read_home_inode(InodeId id) {
    const Superblock layout = read_superblock();
    return require_value(decode_inode(read_home(layout.get_record_offset(id.number)), layout));
  }

  void damage_home_record(RecordNumber number) {
    flip_bit(read_superblock().get_record_offset(number) + kEnvelopeSize);
  }

  InodeId find_inode(const std::string& path) {
    return require_value(get_node(1).get_attributes(path)).id;
  }

  // Leaves the volume of format 1 with empty logs.
  void repair_offline() {
    SimulatedProcess& tool = cluster_->get_tool_process();
    const auto device = get_disk().open_device(tool);
    require_value(
        cluster_->get_simulator().run_task(tool, repair_volume(tool.get_environment(), *device)));
  }

  // Runs the conversion until `condition` holds, and cancels it as a kill does.
  void interrupt_conversion(const std::function<bool()>& condition) {
    const PendingCall call(get_node(0), start_conversion());
    ASSERT_TRUE(cluster_->get_simulator().run_until(
        [&] { return condition() || call.is_finished(); }, 120s));
  }

  // Returns the inodes of `paths`, which a conversion does not change.
  std::vector<InodeId> find_inodes_and_reload(const std::vector<std::string>& paths) {
    load_volume();
    require_value(run_conversion());
    require_value(get_node(1).start());
    std::vector<InodeId> ids(paths.size());
    std::ranges::transform(paths, ids.begin(), [&](const auto& path) { return find_inode(path); });
    load_volume();
    repair_offline();
    return ids;
  }

  // Returns the number of files of "/shots" that can be looked up.
  size_t check_converted_files() {
    SimulatedNode& node = get_node(1);
    require_value(node.start());
    EXPECT_TRUE(is_converted());  // The mount has updated the superblock if only its backup was.
    EXPECT_EQ(node.read_file("/last"), "only in the log");
    EXPECT_TRUE(read_home_inode(kRootInode).fields.has_format_2);
    const InodeId directory = find_inode("/shots");
    EXPECT_TRUE(read_home_inode(directory).fields.has_format_2);
    const Superblock layout = read_superblock();
    size_t file_count = 0;
    for (size_t index = 0; index < kEntryCount; ++index) {
      if (const Result<Attributes> attributes = node.get_attributes(get_entry_path(index))) {
        ++file_count;
        EXPECT_EQ(read_home_inode(attributes->id).fields.last_parent, directory.number);
        EXPECT_EQ(node.read_file(get_entry_path(index)), index % 50 == 0 ? "frame" : "");
        const GroupIndex group = layout.get_group_of(UnitKind::kRecord, attributes->id.number);
        EXPECT_OK(decode_group_header(read_home(get_header_copy_offset(layout, group)), layout));
      }
    }
    return file_count;
  }
};

class ReleaseConversionTest : public FormatConversionTest,
                              public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Releases, ReleaseConversionTest, testing::ValuesIn(kReleases));

TEST_P(ReleaseConversionTest, MountIsRefusedWithoutAWriteUntilTheConversion) {
  load_volume(GetParam());
  const uint64_t digest = get_disk().compute_digest();
  const std::vector<ReservationKey> keys = get_disk().get_registered_keys();
  const Result<> refusal = get_node(1).start();
  ASSERT_EQ(get_error_code(refusal), EMEDIUMTYPE);
  EXPECT_THAT(refusal.error().message, HasSubstr("`rollfs upgrade convert DISK`"));
  EXPECT_EQ(get_disk().compute_digest(), digest);
  EXPECT_EQ(get_disk().get_registered_keys(), keys);

  ASSERT_EQ(run_conversion(), ConversionOutcome::kConverted);
  EXPECT_TRUE(require_value(cluster_->check_volume()).was_shut_down_cleanly);
  EXPECT_EQ(check_converted_files(), kEntryCount);
  EXPECT_EQ(get_node(1).get_status().view->registered_nodes.size(), 3);  // Two are of the release.
  EXPECT_EQ(run_conversion(), ConversionOutcome::kAlreadyConverted);
}

// Each release takes every seventh write, and fewer of those that convert single inodes.
TEST_P(ReleaseConversionTest, SurvivesAKillOrAPowerLossAtAnyStep) {
  std::set<bool> format_flags;
  bool is_last = false;
  for (uint64_t write_count = 1 + (std::ranges::find(kReleases, GetParam()) - kReleases.begin()),
                step = 0;
       !is_last; ++step) {
    SCOPED_TRACE(write_count);
    load_volume(GetParam(), /*seed=*/write_count);
    const ProbeCounter probes;
    const uint64_t final_count = get_disk().get_statistics().write_count + write_count;
    interrupt_conversion([&] { return get_disk().get_statistics().write_count >= final_count; });
    is_last = get_disk().get_statistics().write_count < final_count;
    write_count += probes.get_count("fs.inode_converted") > 2 && !is_converted() ? 23 : 7;
    if (step % 2 == 0) {
      get_disk().inject_power_loss();
    }
    cluster_->advance_clock(1s);
    format_flags.insert(read_superblock().has_format_2);
    ASSERT_OK(run_conversion());
    ASSERT_EQ(check_converted_files(), kEntryCount);
    ASSERT_OK(cluster_->run_fsck());
  }
  EXPECT_EQ(format_flags.size(), 2);
}

TEST_F(FormatConversionTest, KeepsTheFieldsAndExtentsOfAFileAndChargesItOnce) {
  const InodeId id = find_inodes_and_reload({"/sparse"}).front();
  InodeRecord expected = read_home_inode(id);
  interrupt_conversion([&, count = probes_.get_count("fs.inode_converted")] {
    return probes_.get_count("fs.inode_converted") > count + (kEntryCount / 2);
  });
  const Result<> refusal = get_node(1).start();
  ASSERT_EQ(get_error_code(refusal), EMEDIUMTYPE);
  EXPECT_THAT(refusal.error().message, HasSubstr("unfinished conversion"));
  ASSERT_OK(run_conversion());
  expected.fields.has_format_2 = expected.fields.is_converted = true;
  expected.fields.last_parent = kRootInode.number;
  EXPECT_EQ(read_home_inode(id), expected);
  EXPECT_OK(cluster_->run_fsck());  // Also compares the usage of each quota with the inodes.
}

TEST_F(FormatConversionTest, ResumesWithTheFeatureInOnlyTheBackupSuperblock) {
  load_volume();
  Superblock backup = read_superblock();
  backup.has_format_2 = backup.is_converting = backup.has_unverified_data = true;
  get_disk().write_image(backup.get_backup_offset().value_or(0), encode_superblock(backup));
  ASSERT_OK(run_conversion());
  EXPECT_EQ(check_converted_files(), kEntryCount);
}

TEST_F(FormatConversionTest, RefusesAVolumeThatIsInUse) {
  load_volume();
  get_disk().set_latency(20ms, 1ms);
  PendingCall first(get_node(0), start_conversion());
  ASSERT_TRUE(cluster_->wait_until([&] { return read_superblock().has_format_2; }, 60s));
  EXPECT_EQ(get_error_code(get_node(2).run_task(start_conversion(2))), EBUSY);
  ASSERT_OK(first.wait_for_result());
  EXPECT_EQ(check_converted_files(), kEntryCount);
}

TEST_F(FormatConversionTest, ContinuesAfterARepairOfAPartialConversion) {
  load_volume();
  interrupt_conversion([&] { return probes_.get_count("fs.inode_converted") > kEntryCount / 2; });
  repair_offline();
  ASSERT_FALSE(is_converted());
  ASSERT_OK(run_conversion());
  EXPECT_EQ(check_converted_files(), kEntryCount);
}

TEST_F(FormatConversionTest, SkipsADamagedInodeAndBucket) {
  const std::vector<InodeId> ids = find_inodes_and_reload({"/shots", "/sparse"});
  const Superblock layout = read_superblock();
  const Metadata index =
      read_home(layout.get_record_offset(read_home_inode(ids[0]).fields.index_record));
  const std::vector<Extent> buckets =
      require_value(decode_directory_index(index, layout)).root.extents;
  ASSERT_GT(buckets.size(), 2);
  damage_home_record(buckets.front().value);
  damage_home_record(ids[1].number);
  ASSERT_OK(run_conversion());
  EXPECT_THAT(check_converted_files(),
              testing::AllOf(testing::Gt(kEntryCount / 2), testing::Lt(kEntryCount)));
  EXPECT_FALSE(stop_and_check_volume().is_clean());
}

TEST_F(FormatConversionTest, ScrubAddsChecksumsBesideWritesAndKeepsTheContentVersion) {
  load_volume();
  ASSERT_OK(run_conversion());
  ASSERT_OK(cluster_->start_all_nodes());
  ASSERT_TRUE(get_node(0).get_status().has_unverified_data);
  const InodeId changing = require_value(get_node(2).open_file("/sparse"));
  const InodeId program = require_value(get_node(1).open_file("/last"));
  std::string model = require_value(get_node(2).read_file("/sparse"));
  ClusterFilesystem& filesystem = get_node(1).get_daemon().find_incarnation()->get_filesystem();
  const auto read_layout_hash = [&] {
    return require_value(get_node(1).run_task(filesystem.read_content_version(program)))
        .layout_hash;
  };
  const uint64_t layout_hash = read_layout_hash();
  Scrubber& scrubber = filesystem.get_scrubber();
  ASSERT_OK(get_node(1).run_task(scrubber.start_scrub({.adds_checksums = true})));
  for (uint64_t step = 0;
       require_value(get_node(1).run_task(scrubber.read_state())).phase == ScrubPhase::kRunning;
       ++step) {
    const std::string data = generate_data(100, step);
    const uint64_t offset = step % 39 * 64 * kKiB;
    ASSERT_OK(get_node(2).write_data(changing, offset, data));
    model.replace(offset, data.size(), data);
  }
  EXPECT_EQ(read_layout_hash(), layout_hash);
  EXPECT_TRUE(has_content(get_node(0).read_file("/sparse"), model));
  for (size_t index = 0; index < cluster_->get_node_count(); ++index) {
    EXPECT_TRUE(cluster_->wait_until(
        [&] { return !get_node(index).get_status().has_unverified_data; }, 60s));
  }
  ASSERT_OK(cluster_->stop_all_nodes());
  flip_bit(read_home_inode(program).root.extents.front().value * kBlockSize);
  ASSERT_OK(get_node(0).start());
  EXPECT_EQ(get_error_code(get_node(0).read_file("/last")), kErrorCorrupt);
  expects_clean_volume_ = false;
}

}  // namespace
}  // namespace rollfs
