// The names of scratch files, which stay with their creator instead of entering a bucket.
#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>

#include "format/slot.h"
#include "fs/directory/name_value.h"
#include "fs/filesystem_fixture.h"
#include "fsck/repair.h"
#include "rpc/protocol_version.h"

namespace rollfs {
namespace {

constexpr size_t kNodeCount = 5;
NewFile make_scratch_file() { return {.mode = S_IFREG, .is_opened_for_update = true}; }

// The seeds vary the masters and the delays.
class PendingNameTest : public SeededFilesystemTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = kNodeCount, .seed = GetParam()});
    prepare_directory();
  }

  void prepare_directory() {
    ASSERT_OK(get_node(0).create_directory("/shared"));
    share_directory("/shared");
    for (size_t index = 0; index < 2 * kNodeCount; ++index) {
      directory_ = require_value(get_node(index % kNodeCount).open_file("/shared"));
      use_scratch_file(index % kNodeCount);
      cluster_->advance_clock(100ms);
    }
    cluster_->advance_clock(3s);
  }

  void use_scratch_file(size_t index) {
    const std::string path = fmt::format("/shared/scratch{}", scratch_file_count_++);
    const InodeId file = require_value(get_node(index).create_file(path));
    require_value(get_node(index).unlink_file(path));
    get_node(index).close_file(file);
  }

  InodeId create_pending_name(const std::string& name = "file") {
    const ProbeCounter probes;
    const InodeId file = require_value(get_node(1).create_file("/shared/" + name));
    EXPECT_EQ(probes.get_count("fs.pending_name_added"), 1);
    // Keeps the name from the background insertion.
    require_value(
        get_node(1).run_task(get_node(1).get_mount().open_descriptor(file, DescriptorMode::kRead)));
    return file;
  }

  // The commit is that of an unrelated call.
  InodeId create_committed_name() {
    const InodeId file = create_pending_name();
    require_value(get_node(1).synchronize_file(kRootInode));
    return file;
  }

  // Returns the offsets of the table, the header and the record that lead to the names of node 1.
  std::vector<uint64_t> kill_name_owner() {
    const ProbeCounter probes;
    cluster_->advance_clock(10s);  // Ends with a checkpoint.
    EXPECT_EQ(probes.get_count("fs.pending_name_inserted"), 0);
    const SlotIndex slot = get_node(1).get_status().id->slot;
    get_node(1).kill();
    const Superblock& superblock = cluster_->get_superblock();
    std::vector offsets{superblock.get_slot_table_offset(slot),
                        superblock.get_slot_header_offset(slot)};
    const Metadata table = require_value(
        decode_metadata(cluster_->get_disk().read_image(offsets.front(), superblock.sector_size),
                        superblock.volume_id, offsets.front()));
    for (const SlotEntry& entry : require_value(decode_slot_sector(table, superblock))) {
      if (entry.kind == SlotEntryKind::kPendingNames) {
        offsets.push_back(superblock.get_record_offset(entry.number));
      }
    }
    return offsets;
  }

  void run_offline_repair() {
    ASSERT_OK(cluster_->stop_all_nodes());
    SimulatedProcess& process = cluster_->get_tool_process();
    const auto device = cluster_->get_disk().open_device(process);
    ASSERT_OK(cluster_->get_simulator().run_task(
        process, repair_volume(process.get_environment(), *device)));
    ASSERT_OK(cluster_->start_all_nodes());
  }

  Result<InodeId> find_file(size_t index, const std::string& name = "file") {
    return TRY(get_node(index).get_attributes("/shared/" + name)).id;
  }

  Task<Result<Entry>> start_creation(size_t index, const NewFile& file) {
    return get_node(index).get_mount().create(directory_, "file", file);
  }

  Duration get_elapsed_time() { return cluster_->get_simulator().get_elapsed_time(); }

  InodeId directory_;
  size_t scratch_file_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, PendingNameTest, testing::Range<uint64_t>(1, 6));

TEST_P(PendingNameTest, OverlappingScratchFilesDoNotWaitForEachOther) {
  const Duration start_time = get_elapsed_time();
  const InodeId file = create_pending_name();
  for (const size_t index : {0, 2, 3, 4}) {
    use_scratch_file(index);
  }
  ASSERT_OK(get_node(1).unlink_file("/shared/file"));
  get_node(1).close_file(file);
  EXPECT_LT(get_elapsed_time() - start_time, 20ms);
}

TEST_P(PendingNameTest, LookupOnAnotherNodeLeavesTheNamePending) {
  const ProbeCounter probes;
  const std::string name(kMaxNameLength, 'x');
  const InodeId file = create_pending_name(name);
  EXPECT_EQ(require_value(find_file(2, name)), file);
  ASSERT_OK(get_node(1).unlink_file("/shared/" + name));
  EXPECT_EQ(get_error_code(find_file(3, name)), ENOENT);
  EXPECT_EQ(probes.get_count("fs.name_value_used"), 1);
  EXPECT_EQ(probes.get_count("fs.pending_name_inserted"), 0);
}

TEST_P(PendingNameTest, EveryOperationSeesAPendingName) {
  ASSERT_OK(get_node(0).write_file("/other", ""));
  const std::vector<std::pair<std::function<int(SimulatedNode&)>, int>> calls = {
      {[](auto& node) { return get_error_code(node.create_file("/shared/file")); }, EEXIST},
      {[](auto& node) { return get_error_code(node.create_directory("/shared/file")); }, EEXIST},
      {[](auto& node) { return get_error_code(node.link_file("/other", "/shared/file")); }, EEXIST},
      {[](auto& node) {
         return get_error_code(node.rename_file("/other", "/shared/file", RenameMode::kNoReplace));
       },
       EEXIST},
      {[](auto& node) { return get_error_code(node.rename_file("/shared/file", "/shared/file")); },
       0},
      {[](auto& node) { return get_error_code(node.remove_directory("/shared/file")); }, ENOTDIR},
      {[](auto& node) { return get_error_code(node.remove_directory("/shared")); }, ENOTEMPTY},
      {[](auto& node) { return node.list_directory("/shared")->empty() ? ENOENT : 0; }, 0},
      {[](auto& /*node*/) { return 0; }, 0}};
  for (const size_t index : {1, 2}) {
    for (const auto& [call, expected_code] : calls) {
      create_pending_name();
      EXPECT_EQ(call(get_node(index)), expected_code);
      ASSERT_OK(get_node(index).unlink_file("/shared/file"));
    }
  }
}

TEST_P(PendingNameTest, ExactlyOneOfConcurrentPendingAndPersistentCreatesSucceeds) {
  for (int round = 0; round < 10; ++round) {
    std::deque<PendingCall<Entry>> calls;
    for (size_t index = 0; index < kNodeCount; ++index) {
      const NewFile file{.mode = S_IFREG, .is_opened_for_update = generate_below(2) == 0};
      calls.emplace_back(get_node(index), start_creation(index, file), generate_delay(500us));
    }
    EXPECT_EQ(std::ranges::count(calls, EEXIST,
                                 [](auto& call) { return get_error_code(call.wait_for_result()); }),
              kNodeCount - 1);
    ASSERT_OK(get_node(0).unlink_file("/shared/file"));
  }
}

TEST_P(PendingNameTest, UnlinkRacesWithTheInsertionOfItsName) {
  for (Duration delay = 0us; delay < 4ms; delay += 50us) {
    create_pending_name();
    ASSERT_OK(get_node(3).open_file("/shared/file"));  // The unlink then waits for the inode.
    PendingCall listing(get_node(2), get_node(2).get_mount().read_directory(directory_, 0, 10));
    cluster_->advance_clock(delay);
    ASSERT_OK(get_node(1).unlink_file("/shared/file"));
    ASSERT_OK(listing.wait_for_result());
    ASSERT_THAT(require_value(get_node(2).list_directory("/shared")), testing::IsEmpty());
  }
  EXPECT_GT(probes_.get_count("fs.pending_name_moved_during_unlink"), 0);
}

TEST_P(PendingNameTest, NameOutlastsTheSharingOfItsDirectory) {
  const InodeId file = create_pending_name();
  ASSERT_OK(get_node(2).run_task(
      get_node(2).get_mount().set_attributes(directory_, {.modification_time = Timestamp{1, 0}})));
  ASSERT_EQ(probes_.get_count("fs.directory_unshared"), 1);
  EXPECT_EQ(require_value(find_file(2)), file);
  EXPECT_THAT(require_value(get_node(3).list_directory("/shared")), testing::ElementsAre("file"));
}

TEST_P(PendingNameTest, InsertionSplitsAFullBucket) {
  std::vector<std::string> names;
  while (names.size() < 100) {  // More than the table holds.
    names.push_back(fmt::format("{:0250}", names.size()));
    ASSERT_OK(get_node(1).create_file("/shared/" + names.back()));
  }
  EXPECT_EQ(require_value(get_node(2).list_directory("/shared")), names);
}

// The calls get their locks at the end of the recovery, before any node has adopted the name.
TEST_P(PendingNameTest, CallsThatWaitForADeadCreatorSeeItsCommittedName) {
  const InodeId file = create_committed_name();
  get_node(1).kill();
  PendingCall lookup(get_node(2), get_node(2).get_mount().lookup(directory_, "file"));
  PendingCall creation(get_node(3), start_creation(3, make_scratch_file()));
  PendingCall listing(get_node(4), get_node(4).get_mount().read_directory(directory_, 0, 10));
  EXPECT_EQ(require_value(lookup.wait_for_result()).attributes.id, file);
  EXPECT_EQ(get_error_code(creation.wait_for_result()), EEXIST);
  EXPECT_EQ(require_value(listing.wait_for_result()).back().name, "file");
  EXPECT_GT(probes_.get_count("fs.adoption_awaited"), 0);
}

TEST_P(PendingNameTest, DeadCreatorBlocksNoOtherName) {
  create_committed_name();
  get_node(1).kill();
  cluster_->advance_clock(1s);  // Its shards move.
  for (size_t round = 0; round < 20; ++round) {
    use_scratch_file(2 + (round % 3));
  }
  const InodeId file = require_value(get_node(2).create_file("/shared/opened"));
  EXPECT_EQ(require_value(find_file(3, "opened")), file);
  EXPECT_FALSE(cluster_->is_stable());
  ASSERT_OK(cluster_->wait_until_stable());
}

TEST_P(PendingNameTest, NameSurvivesACrashAtAnyStepOfItsAdoption) {
  for (Duration delay = 0us; delay < 4ms; delay += 500us) {
    use_scratch_file(0);
    cluster_->advance_clock(1s);
    const InodeId file = create_committed_name();
    get_node(1).kill();
    for (const ProbeCounter probes; probes.get_count("fs.pending_name_adopted") == 0;) {
      ASSERT_LT(get_elapsed_time(), 600s);
      cluster_->advance_clock(200us);
    }
    cluster_->advance_clock(delay);
    crash_and_restart_cluster();
    ASSERT_EQ(require_value(find_file(2)), file);
    ASSERT_OK(get_node(3).unlink_file("/shared/file"));
    ASSERT_THAT(require_value(get_node(2).list_directory("/shared")), testing::IsEmpty());
  }
}

TEST_P(PendingNameTest, FsckAndTheFirstMountFindTheNameAfterACrash) {
  const InodeId file = create_committed_name();
  cluster_->kill_all_nodes();
  const FsckReport report = require_value(cluster_->check_volume());
  EXPECT_TRUE(report.is_clean()) << report.to_string();
  EXPECT_EQ(report.file_count, 1);
  ASSERT_OK(get_node(0).start());
  EXPECT_EQ(require_value(find_file(0)), file);
}

TEST_P(PendingNameTest, RepairMovesTheNameToItsBucket) {
  const InodeId file = create_pending_name();
  create_pending_name("orphan");
  ASSERT_OK(get_node(1).unlink_file("/shared/orphan"));  // Gives the repair a reason.
  ASSERT_OK(get_node(1).synchronize_file(kRootInode));
  cluster_->kill_all_nodes();
  SimulatedProcess& process = cluster_->get_tool_process();
  const auto device = cluster_->get_disk().open_device(process);
  const RepairReport report = require_value(cluster_->get_simulator().run_task(
      process, repair_volume(process.get_environment(), *device)));
  EXPECT_THAT(report.to_string(), testing::HasSubstr("it has pending names"));
  ASSERT_OK(get_node(0).start());
  EXPECT_EQ(require_value(find_file(0)), file);
}

TEST_P(PendingNameTest, RemovalThatAnotherNodeHasSeenSurvivesACrash) {
  for (const bool uses_listing : {false, true}) {
    use_scratch_file(0);
    cluster_->advance_clock(1s);
    create_committed_name();
    ASSERT_OK(get_node(1).unlink_file("/shared/file"));
    ASSERT_TRUE(uses_listing ? get_node(2).list_directory("/shared")->empty() : !find_file(2));
    crash_and_restart_cluster();
    EXPECT_EQ(get_error_code(find_file(2)), ENOENT);
  }
}

// The owner has yet to release the lock, and the file still has a link.
TEST_P(PendingNameTest, LookupIgnoresTheValueOfARemovedName) {
  for (int index = 0; index < 10; ++index) {
    const std::string name = fmt::format("file{}", index);
    use_scratch_file(1);
    create_pending_name(name);
    ASSERT_OK(get_node(1).link_file("/shared/" + name, "/" + name));
    ASSERT_OK(find_file(2, name));
    cluster_->get_disk().pause_commands(20ms);
    PendingCall unlink(get_node(1), get_node(1).get_mount().unlink(directory_, name));
    cluster_->advance_clock(5ms);
    EXPECT_EQ(get_error_code(find_file(3, name)), ENOENT);
    EXPECT_OK(unlink.wait_for_result());
  }
  EXPECT_GT(probes_.get_count("fs.name_value_outdated"), 0);
}

TEST_P(PendingNameTest, RollbackUpgradeAndUnmountInsertTheName) {
  const std::vector<std::function<Result<>()>> events = {
      [this] { return get_node(1).upgrade(); },
      [this]() -> Result<> {
        TRY(get_node(1).stop());
        return get_node(1).start();
      },
      [this] { return get_node(0).change_version(kProtocol13); }};
  for (const auto& run_event : events) {
    use_scratch_file(1);
    cluster_->advance_clock(1s);
    const ProbeCounter probes;
    const InodeId file = create_committed_name();
    ASSERT_OK(run_event());
    EXPECT_EQ(probes.get_count("fs.pending_name_inserted"), 1);
    EXPECT_EQ(require_value(find_file(2)), file);
    ASSERT_OK(get_node(2).unlink_file("/shared/file"));
  }
  const Superblock& superblock = cluster_->get_superblock();
  for (SlotIndex slot = 0; slot < kNodeCount; ++slot) {
    const uint64_t offset = superblock.get_slot_header_offset(slot);
    const Metadata header = require_value(
        decode_metadata(cluster_->get_disk().read_image(offset, superblock.sector_size),
                        superblock.volume_id, offset));
    EXPECT_EQ(require_value(decode_slot_header(header, superblock)).pending_name_incarnation, 0)
        << "pending names remain in slot " << slot;
  }
}

class SmallVolumePendingNameTest : public PendingNameTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = kNodeCount, .seed = GetParam(), .disk = {.size = 64 * kMiB}});
    prepare_directory();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, SmallVolumePendingNameTest, testing::Range<uint64_t>(1, 3));

// The names overflow their buckets. With seed 2, the adopter inserts them.
TEST_P(SmallVolumePendingNameTest, ListingSplitsBucketsOnAFullVolume) {
  constexpr size_t kNameCount = 30;
  const InodeId filler = require_value(get_node(0).create_file("/filler"));
  for (size_t index = 0; index < kNameCount; ++index) {
    create_pending_name(fmt::format("{:0{}}", index, kMaxNameLength));
  }
  for (const size_t size : {kMiB, kBlockSize}) {
    while (get_node(0).append_data(filler, std::string(size, 'f'))) {
    }
  }
  Result<InodeId> file = filler;
  for (size_t index = 0; file; ++index) {
    file = get_node(0).create_file(fmt::format("/{:0{}}", index, kMaxNameLength));
  }
  ASSERT_EQ(get_error_code(file), ENOSPC);
  const ProbeCounter probes;
  if (GetParam() == 2) {
    get_node(1).kill();
  }
  PendingCall listing(get_node(2), get_node(2).get_mount().read_directory(directory_, 0, 100));
  EXPECT_EQ(require_value(listing.wait_for_result()).size(), kNameCount + 2);
  EXPECT_GT(probes.get_count("fs.bucket_split"), 0);
  EXPECT_OK(get_node(2).unlink_file("/filler"));
}

// With seed 2, the adopter inserts the names.
TEST_P(SmallVolumePendingNameTest, ListingSplitsBucketsWithoutAFreeInode) {
  constexpr size_t kNameCount = 30;
  for (size_t index = 0; index < kNameCount; ++index) {
    create_pending_name(fmt::format("{:0{}}", index, kMaxNameLength));
  }
  Filesystem& mount = get_node(0).get_mount();
  while (get_node(0).run_task(mount.create_temporary_file(kRootInode, make_scratch_file()))) {
  }
  const ProbeCounter probes;
  if (GetParam() == 2) {
    get_node(1).kill();
  }
  PendingCall listing(get_node(2), get_node(2).get_mount().read_directory(directory_, 0, 100));
  ASSERT_TRUE(cluster_->wait_until([&] { return listing.is_finished(); }, 30s));
  EXPECT_EQ(require_value(listing.wait_for_result()).size(), kNameCount + 2);
  EXPECT_GT(probes.get_count("fs.bucket_split"), 0);
}

class RecordReservePendingNameTest : public PendingNameTest {};

INSTANTIATE_TEST_SUITE_P(Seeds, RecordReservePendingNameTest, testing::Values(1));

// The hashes of the names are so close that one split does not separate them.
TEST_P(RecordReservePendingNameTest, ListingSplitsABucketRepeatedlyWithoutAFreeInode) {
  const size_t stored_count = kMaxBucketSize / get_encoded_entry_size(std::string(255, 'n'));
  std::vector<std::string> names;
  for (size_t index = 0; names.size() <= stored_count; ++index) {
    const std::string name = fmt::format("{:0{}}", index, kMaxNameLength);
    if (get_hash_key(hash_name(name, cluster_->get_superblock())) < kHashKeyCount >> 14) {
      names.push_back(name);
    }
  }
  ASSERT_OK(get_node(0).create_directory("/files"));
  size_t file_count = 0;
  const auto create_file = [&] {
    return get_node(0).write_file(fmt::format("/files/{}", file_count++), "");
  };
  for (uint64_t count = get_free_space(0).record_count * 9 / 10; count > 0; --count) {
    ASSERT_OK(create_file());
  }
  create_pending_name(names.back());
  for (const std::string& name : std::span(names).first(stored_count)) {
    ASSERT_OK(get_node(0).create_symlink("/shared/" + name, "target"));
  }
  cluster_->advance_clock(2s);  // Inserts those names.
  const ProbeCounter probes;
  Filesystem& mount = get_node(0).get_mount();
  while (get_node(0).run_task(mount.create_temporary_file(kRootInode, make_scratch_file()))) {
  }
  ASSERT_EQ(probes.get_count("fs.pending_name_inserted"), 0);
  PendingCall listing(get_node(2), get_node(2).get_mount().read_directory(directory_, 0, 100));
  ASSERT_TRUE(cluster_->wait_until([&] { return listing.is_finished(); }, 30s));
  EXPECT_EQ(require_value(listing.wait_for_result()).size(), names.size() + 2);
}

// Odd seeds damage the header of the slot, and even ones its table.
TEST_P(PendingNameTest, ReplayRestoresEachDamagedSectorThatLeadsToTheName) {
  const InodeId file = create_committed_name();
  const std::vector<uint64_t> offsets = kill_name_owner();
  cluster_->get_disk().write_image(offsets.at(GetParam() % 3) + 40, as_bytes("damaged!"));
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_EQ(require_value(find_file(2)), file);
  EXPECT_THAT(require_value(get_node(3).list_directory("/shared")), testing::ElementsAre("file"));
}

// Expected failure: a known issue. Only an offline repair ends the error.
TEST_P(PendingNameTest, NameSurvivesDamageBetweenTheReplayAndTheAdoption) {
  create_committed_name();
  const uint64_t offset = kill_name_owner().back() + 40;
  for (const size_t recovery_count : {1, 0}) {
    ASSERT_TRUE(cluster_->get_simulator().run_until(
        [&] { return get_node(0).get_status().view->recoveries.size() == recovery_count; }, 30s));
  }
  cluster_->get_disk().write_image(offset, as_bytes("damaged!"));
  ASSERT_OK(cluster_->wait_until_stable());
  EXPECT_NE(get_error_code(find_file(2)), ENOENT);
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(get_node(3).list_directory("/shared")), "list_directory");

  run_offline_repair();
}

TEST(PendingNameCodecTest, MatchesGoldenBytes) {
  const PendingName name{{0x11, 0x12},
                         {.name = "abc", .inode = {0x21, 0x22}, .file_type = S_IFREG}};
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode_pending_names({name}), "")),
            "110000000000000012000000"
            "21000000000000002200000003616263");
  EXPECT_EQ(
      fmt::format("{:02x}", fmt::join(encode_slot_header({.pending_name_incarnation = 7}), "")),
      std::string(64, '0') + "0700000000000000");

  const LockValue value = encode_name_value(name, 0x31);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(value, "")),
            "0121000000000000002200000031000000000000001100000000000000"
            "bddd813c634239723171ef3fee98579b94964e3bb1cb3e427262c8c068d52319000000");
  EXPECT_EQ(decode_name_value(value, name.parent, "abc"), (NameValue{name.entry.inode, 0x31}));
  EXPECT_EQ(decode_name_value(value, name.parent, "abd"), std::nullopt);
  EXPECT_EQ(decode_name_value(value, kRootInode, "abc"), std::nullopt);
  EXPECT_EQ(decode_name_value({}, name.parent, "abc"), std::nullopt);

  const PendingName link{{0x11, 0x12},
                         {.name = "abc", .inode = {0x21, 0x22}, .file_type = S_IFLNK}};
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode_pending_names({link}), "")),
            "110000000000000012000000"
            "210000000000000022000000000a03616263");
}

}  // namespace
}  // namespace rollfs
