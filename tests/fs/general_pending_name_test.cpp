// Pending names of files that are no scratch files, and their insertion in the background.
#include "fs/filesystem_fixture.h"
#include "fs/volume.h"
#include "sim_cluster/snapshot_calls.h"

namespace rollfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class GeneralPendingNameTest : public SeededFilesystemTest {
 protected:
  static constexpr size_t kNodeCount = 4;

  void SetUp() override {
    start_cluster({.node_count = kNodeCount, .seed = GetParam()});
    ASSERT_OK(get_node(0).create_directory("/shared"));
    for (size_t index = 0; index < kNodeCount; ++index) {
      directory_ = require_value(get_node(index).open_file("/shared"));
    }
    share_directory("/shared");
    cluster_->advance_clock(100ms);
  }

  // Node 1 adds one name in each way. Returns how many of them are pending.
  uint64_t add_names() {
    SimulatedNode& node = get_node(1);
    require_value(node.write_file("/linked", "linked"));
    require_value(node.write_file("/renamed", "renamed"));
    const ProbeCounter probes;
    require_value(node.write_file("/shared/file", "file"));
    require_value(node.link_file("/linked", "/shared/link"));
    require_value(node.rename_file("/renamed", "/shared/renamed"));
    require_value(node.create_symlink("/shared/symlink", "target"));
    return probes.get_count("fs.pending_name_added");
  }

  void expect_names(size_t index, const std::string& path = "/shared") {
    SimulatedNode& node = get_node(index);
    EXPECT_TRUE(has_content(node.read_file(path + "/file"), "file"));
    EXPECT_TRUE(has_content(node.read_file(path + "/link"), "linked"));
    EXPECT_TRUE(has_content(node.read_file(path + "/renamed"), "renamed"));
    EXPECT_TRUE(S_ISLNK(require_value(node.get_attributes(path + "/symlink")).mode));
    EXPECT_THAT(require_value(node.list_directory(path)),
                ElementsAre("file", "link", "renamed", "symlink"));
  }

  uint64_t get_insertion_count() const {
    return probes_.get_count("fs.pending_name_inserted") - initial_insertion_count_;
  }
  void reset_insertion_count() { initial_insertion_count_ += get_insertion_count(); }

  InodeId directory_;
  uint64_t initial_insertion_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, GeneralPendingNameTest, testing::Range<uint64_t>(1, 5));

TEST_P(GeneralPendingNameTest, AnotherNodeFindsEachKindOfName) {
  ASSERT_EQ(add_names(), 4);
  expect_names(2);
}

TEST_P(GeneralPendingNameTest, EachKindOfNameSurvivesACrashOfAllNodes) {
  reset_insertion_count();
  ASSERT_EQ(add_names(), 4);
  ASSERT_EQ(get_insertion_count(), 0);
  cluster_->kill_all_nodes();
  const FsckReport report = require_value(cluster_->check_volume());
  EXPECT_TRUE(report.is_clean()) << report.to_string();
  ASSERT_OK(cluster_->start_all_nodes());
  expect_names(2);
}

TEST_P(GeneralPendingNameTest, AdopterTakesOverEachKindOfName) {
  ASSERT_EQ(add_names(), 4);
  kill_node(1);
  expect_names(2);
  EXPECT_EQ(probes_.get_count("fs.pending_name_adopted"), 4);
}

TEST_P(GeneralPendingNameTest, SnapshotContainsEachKindOfName) {
  ASSERT_EQ(add_names(), 4);
  ASSERT_OK(get_node(0).run_task(create_snapshot(get_node(0), "first")));
  ASSERT_OK(get_node(1).unlink_file("/shared/link"));
  expect_names(2, "/.snapshots/first/shared");
}

TEST_P(GeneralPendingNameTest, RollbackInsertsAllNamesAndLeavesOnlyNewFilesPending) {
  reset_insertion_count();
  ASSERT_OK(get_node(1).create_symlink("/shared/early", "target"));
  ASSERT_OK(get_node(0).change_version(kProtocol13));
  EXPECT_EQ(get_insertion_count(), 1);
  ASSERT_OK(cluster_->wait_until_stable());
  ASSERT_OK(get_node(1).unlink_file("/shared/early"));
  EXPECT_EQ(add_names(), 1);
  expect_names(2);
}

TEST_P(GeneralPendingNameTest, FreezeInsertsAllNames) {
  reset_insertion_count();
  ASSERT_EQ(add_names(), 4);
  ASSERT_OK(get_node(1).run_task(get_node(1).run_command(
      [](ClusterFilesystem& filesystem) { return filesystem.suspend_background_changes(); })));
  EXPECT_EQ(get_insertion_count(), 4);
}

TEST_P(GeneralPendingNameTest, CreatorRenamesAndRemovesANameWithoutChangingABucket) {
  reset_insertion_count();
  SimulatedNode& node = get_node(1);
  ASSERT_OK(node.write_file("/shared/first", "data"));
  ASSERT_OK(node.rename_file("/shared/first", "/shared/second"));
  EXPECT_EQ(get_error_code(get_node(3).get_attributes("/shared/first")), ENOENT);
  EXPECT_TRUE(has_content(get_node(2).read_file("/shared/second"), "data"));
  ASSERT_OK(node.rename_file("/shared/second", "/shared/third"));
  EXPECT_EQ(get_error_code(get_node(2).get_attributes("/shared/second")), ENOENT);
  ASSERT_OK(node.unlink_file("/shared/third"));
  cluster_->advance_clock(2s);
  EXPECT_EQ(get_insertion_count(), 0);
  EXPECT_THAT(require_value(get_node(2).list_directory("/shared")), IsEmpty());
}

TEST_P(GeneralPendingNameTest, NameEntersItsBucketAfterOneSecondUnlessItsFileIsOpen) {
  reset_insertion_count();
  SimulatedNode& node = get_node(1);
  ASSERT_OK(node.write_file("/shared/closed", "data"));
  const InodeId file = require_value(node.create_file("/shared/open"));
  ASSERT_OK(node.run_task(node.get_mount().open_descriptor(file, DescriptorMode::kRead)));
  cluster_->advance_clock(900ms);
  EXPECT_EQ(get_insertion_count(), 0);
  cluster_->advance_clock(30s);
  EXPECT_EQ(get_insertion_count(), 1);
  cluster_->advance_clock(10s);
  EXPECT_EQ(get_insertion_count(), 2);
}

TEST_P(GeneralPendingNameTest, InsertionKeepsTheTableFromFilling) {
  constexpr size_t kNameCount = 200;  // Several times the capacity of the table.
  const ProbeCounter probes;
  for (size_t index = 0; index < kNameCount; ++index) {
    ASSERT_OK(get_node(1).write_file(fmt::format("/shared/{:0250}", index), ""));
  }
  EXPECT_GT(probes.get_count("fs.pending_name_added"), kNameCount * 9 / 10);
  EXPECT_EQ(require_value(get_node(2).list_directory("/shared")).size(), kNameCount);
}

TEST_P(GeneralPendingNameTest, NoLocalCallSeesARenameBeforeItsCommit) {
  SimulatedNode& node = get_node(1);
  SimulatedMount& mount = node.get_mount();
  for (const bool has_reader : {false, true}) {
    ASSERT_OK(node.write_file("/shared/old", "data"));
    if (has_reader) {  // Makes node 1 the owner of the name lock.
      ASSERT_OK(get_node(2).get_attributes("/shared/old"));
    }
    cluster_->advance_clock(10ms);
    cluster_->get_disk().pause_commands(500ms, node.get_host());
    const ProbeCounter probes;
    PendingCall rename(node,
                       mount.rename(directory_, "old", directory_, "new", RenameMode::kReplace));
    cluster_->advance_clock(50ms);
    ASSERT_EQ(probes.get_count("fs.pending_name_added"), 1);
    PendingCall source(node, mount.lookup(directory_, "old"));
    PendingCall target(node, mount.lookup(directory_, "new"));
    PendingCall listing(node, mount.read_directory(directory_, 0, 10));
    cluster_->advance_clock(100ms);
    EXPECT_FALSE(source.is_finished() || target.is_finished() || listing.is_finished());
    EXPECT_OK(rename.wait_for_result());
    EXPECT_EQ(get_error_code(source.wait_for_result()), ENOENT);
    EXPECT_OK(target.wait_for_result());
    EXPECT_EQ(require_value(listing.wait_for_result()).back().name, "new");
    ASSERT_OK(node.unlink_file("/shared/new"));
  }
}

TEST_P(GeneralPendingNameTest, RenameRacesWithTheInsertionOfItsSource) {
  SimulatedNode& node = get_node(1);
  for (Duration delay = 0us; delay < 4ms; delay += 50us) {
    ASSERT_OK(node.write_file("/shared/old", "data"));
    ASSERT_OK(get_node(3).get_attributes("/shared/old"));  // The rename then waits for the inode.
    PendingCall removal(get_node(2), get_node(2).get_mount().remove_directory(directory_, "old"));
    cluster_->advance_clock(delay);
    ASSERT_OK(node.rename_file("/shared/old", "/shared/new"));
    ASSERT_THAT(get_error_code(removal.wait_for_result()), testing::AnyOf(ENOTDIR, ENOENT));
    ASSERT_THAT(require_value(get_node(2).list_directory("/shared")), ElementsAre("new"));
    ASSERT_OK(node.unlink_file("/shared/new"));
  }
  EXPECT_GT(probes_.get_count("fs.pending_name_abandoned") +
                probes_.get_count("fs.name_changed_while_locking"),
            0);
}

TEST_P(GeneralPendingNameTest, ExactlyOneOfConcurrentRenamesAndLinksGetsAName) {
  for (int round = 0; round < 20; ++round) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      ASSERT_OK(get_node(index).write_file(fmt::format("/shared/{}", index), ""));
    }
    const InodeId file = require_value(get_node(0).open_file("/shared/0"));
    PendingCall link(get_node(0), get_node(0).get_mount().link(file, directory_, "name", {}),
                     generate_delay(500us));
    const std::array<std::string, kNodeCount> names = {"0", "1", "2", "3"};
    std::deque<PendingCall<void>> renames;
    for (size_t index = 1; index < kNodeCount; ++index) {
      renames.emplace_back(
          get_node(index),
          get_node(index).get_mount().rename(directory_, names.at(index), directory_, "name",
                                             RenameMode::kNoReplace),
          generate_delay(500us));
    }
    std::multiset codes{get_error_code(link.wait_for_result())};
    for (PendingCall<void>& rename : renames) {
      codes.insert(get_error_code(rename.wait_for_result()));
    }
    ASSERT_THAT(codes, ElementsAre(0, EEXIST, EEXIST, EEXIST));
    ASSERT_OK(get_node(0).unlink_file("/shared/name"));
  }
}

// The simulation's inverted hints make names pending also under the index lock in EX.
class PendingDirectoryTest : public GeneralPendingNameTest {
 protected:
  void SetUp() override {
    GeneralPendingNameTest::SetUp();
    ASSERT_OK(get_node(1).stop());
    get_node(1).get_options().mount.filesystem.hint_inversion_percent = 20;
    ASSERT_OK(get_node(1).start());
    ASSERT_OK(cluster_->wait_until_stable());
    ASSERT_OK(get_node(1).open_file("/shared"));
  }

  InodeId create_pending_directory() {
    for (int count = 0; count < 200; ++count) {
      for (const size_t index : {2, 3, 2, 3}) {  // Keeps the directory shared.
        require_value(get_node(index).write_file("/shared/turn", ""));
        require_value(get_node(index).unlink_file("/shared/turn"));
      }
      const ProbeCounter probes;
      require_value(get_node(1).create_directory("/shared/name"));
      const InodeId id = require_value(get_node(1).open_file("/shared/name"));
      if (probes.get_count("fs.pending_name_added") >
          probes.get_count("fs.pending_name_inserted")) {
        return id;
      }
      require_value(get_node(1).remove_directory("/shared/name"));
    }
    ADD_FAILURE() << "no directory has become pending";
    return {};
  }

  Result<DirectoryLocation> locate_directory(size_t index, InodeId id) {
    SimulatedNode& node = get_node(index);
    return node.run_task(node.get_mount().get_directory_locator().locate_directory(id, ""));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, PendingDirectoryTest, testing::Range<uint64_t>(1, 5));

TEST_P(PendingDirectoryTest, EveryNodeLocatesIt) {
  const InodeId id = create_pending_directory();
  const ProbeCounter probes;
  EXPECT_EQ(require_value(locate_directory(1, id)).name, "name");
  EXPECT_EQ(probes.get_count("fs.parent_scanned"), 0);
  EXPECT_EQ(require_value(locate_directory(2, id)).name, "name");
}

TEST_P(PendingDirectoryTest, EveryNodeRenamesAndRemovesItButDoesNotUnlinkIt) {
  for (const size_t index : {1, 2}) {
    SimulatedNode& node = get_node(index);
    create_pending_directory();
    EXPECT_EQ(get_error_code(node.unlink_file("/shared/name")), EISDIR);
    ASSERT_OK(node.remove_directory("/shared/name"));
    create_pending_directory();
    ASSERT_OK(node.remove_directory("/shared/name"));
    create_pending_directory();
    ASSERT_OK(node.rename_file("/shared/name", "/shared/other"));
    EXPECT_EQ(require_value(get_node(3).get_attributes(directory_)).link_count, 3);
    EXPECT_THAT(require_value(get_node(3).list_directory("/shared")), ElementsAre("other"));
    ASSERT_OK(node.remove_directory("/shared/other"));
  }
}

TEST_P(PendingDirectoryTest, SurvivesACrashWithItsContent) {
  create_pending_directory();
  ASSERT_OK(get_node(1).write_file("/shared/name/file", "data"));
  cluster_->kill_all_nodes();
  const FsckReport report = require_value(cluster_->check_volume());
  EXPECT_TRUE(report.is_clean()) << report.to_string();
  ASSERT_OK(cluster_->start_all_nodes());
  EXPECT_TRUE(has_content(get_node(2).read_file("/shared/name/file"), "data"));
}

}  // namespace
}  // namespace rollfs
