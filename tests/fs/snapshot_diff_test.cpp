// The differences of two snapshots, against those of their complete trees.
#include "fsck/snapshot_diff.h"

#include "fs/snapshot/snapshot_service.h"
#include "fs/snapshot_tree_fixture.h"

namespace rollfs {
namespace {

// Keeps what a backup restores. The identity of a file becomes its first path.
std::map<std::string, std::pair<FileImage, std::string>> to_restorable_state(
    const TreeImage& tree) {
  std::map<InodeId, std::string> first_paths;
  std::map<std::string, std::pair<FileImage, std::string>> state;
  for (auto [path, file] : tree) {
    const std::string& first_path = first_paths.emplace(file.attributes.id, path).first->second;
    file.attributes.id = {};
    file.attributes.change_time = {};
    state[path] = {std::move(file), first_path};
  }
  return state;
}

void remove_subtree(TreeImage& tree, const std::string& path) {
  std::erase_if(tree, [&](const auto& file) {
    return file.first == path || file.first.starts_with(path + "/");
  });
}

// As rsync does, gives each copied file a new inode, which only the copied links share. As restic
// does, removes no extended attribute from a directory below the top one.
TreeImage apply_plan(const BackupPlan& plan, TreeImage copy, const TreeImage& source,
                     BackupTool tool, bool uses_obsolete_list = false) {
  for (const std::string& path : plan.removed_paths) {
    EXPECT_TRUE(copy.contains(path) && !source.contains(path)) << path;
    remove_subtree(copy, path);
  }
  for (const std::string& path : plan.replaced_paths) {
    EXPECT_TRUE(S_ISDIR(plan.copied_paths.at(path))) << path;
    if (tool == BackupTool::kRestic || uses_obsolete_list ||
        !S_ISDIR(copy.at(path).attributes.mode)) {
      remove_subtree(copy, path);  // rsync replaces only a file.
    }
  }
  for (const auto& [path, file_type] : plan.copied_paths) {
    EXPECT_FALSE(S_ISDIR(file_type) && copy.contains(path) && !S_ISDIR(copy[path].attributes.mode))
        << path;
    EXPECT_TRUE(path == "." || std::ranges::any_of(plan.leaf_paths,
                                                   [&](const std::string& leaf) {
                                                     return leaf == path ||
                                                            leaf.starts_with(path + "/");
                                                   }))
        << path;
    if (!S_ISDIR(file_type)) {
      remove_subtree(copy, path);
    }
    Xattrs old_xattrs = std::move(copy[path].xattrs);
    (copy[path] = source.at(path)).attributes.id.number += UINT32_MAX;
    if (tool == BackupTool::kRestic && path != ".") {
      copy[path].xattrs.merge(old_xattrs);
    }
  }
  return copy;
}

class SnapshotDiffTest : public SnapshotTreeFixture {
 protected:
  SnapshotDiff run_diff(Epoch old_snapshot, Epoch new_snapshot, bool uses_dead_lists = true,
                        BackupTool tool = BackupTool::kRsync) {
    DiffQuery query{old_snapshot, new_snapshot, std::nullopt, tool};
    if (uses_dead_lists) {
      query.changed_records = require_value(get_node(1).run_task(
          get_filesystem(1).get_snapshots().list_changed_records(old_snapshot, new_snapshot)));
    }
    return run_query(query);
  }

  SnapshotDiff run_query(const DiffQuery& query) {
    SimulatedProcess& process = cluster_->get_tool_process();
    return require_value(cluster_->get_simulator().run_task(
        process, compare_snapshots(process.get_environment().loop, *open_disk(), query)));
  }
};

TEST_F(SnapshotDiffTest, ListsEachKindOfChange) {
  start_cluster();
  SimulatedNode& node = get_node(0);
  for (const char* directory : {"/kept", "/moved", "/removed", "/links"}) {
    create_files(directory, 2, "old");
  }
  ASSERT_OK(node.link_file("/kept/0", "/links/link"));
  const Epoch first = create_snapshot("first");
  ASSERT_OK(get_node(1).write_file("/kept/0", "new"));
  ASSERT_OK(get_node(2).rename_file("/moved", "/renamed"));
  ASSERT_OK(node.write_file("/transient", ""));
  create_snapshot("between");
  ASSERT_OK(node.unlink_file("/transient"));
  create_files("/added", 1);
  ASSERT_OK(node.rename_file("/removed/1", "/added/1"));
  ASSERT_OK(node.unlink_file("/removed/0"));
  ASSERT_OK(node.remove_directory("/removed"));
  const Epoch second = create_snapshot("second");
  ASSERT_OK(node.write_file("/kept/1", "later"));

  using enum ChangeKind;
  EXPECT_EQ(run_diff(first, second).changes,
            (std::vector<PathChange>{{".", kModified, S_IFDIR},
                                     {"added", kAdded, S_IFDIR},
                                     {"added/0", kAdded, S_IFREG},
                                     {"added/1", kRenamed, S_IFREG, "removed/1"},
                                     {"kept/0", kModified, S_IFREG},
                                     {"links/link", kModified, S_IFREG},
                                     {"removed", kRemoved, S_IFDIR},
                                     {"removed/0", kRemoved, S_IFREG},
                                     {"renamed", kRenamed, S_IFDIR, "moved"}}));
  EXPECT_THAT(run_diff(first, first).changes, testing::IsEmpty());
}

TEST_F(SnapshotDiffTest, ReadsNoUnchangedDirectory) {
  start_cluster();
  create_files("/changed", 3);
  create_files("/unchanged", 1000);
  const Epoch first = create_snapshot("first");
  ASSERT_OK(get_node(0).write_file("/changed/1", "new"));
  const Epoch second = create_snapshot("second");
  const uint64_t read_count = get_disk().get_statistics().read_count;
  EXPECT_EQ(run_diff(first, second).changes.size(), 1);
  EXPECT_LT(get_disk().get_statistics().read_count - read_count, 50);
}

TEST_F(SnapshotDiffTest, ComparesAllRecordsIfAListedOneIsNotInTheOldSnapshot) {
  start_cluster();
  const Epoch first = create_snapshot("first");
  ASSERT_OK(get_node(0).write_file("/added", "new"));
  const Epoch second = create_snapshot("second");
  const RecordNumber added = require_value(get_node(0).open_file("/added")).number;
  const SnapshotDiff diff = run_query({first, second, std::vector{added}});
  EXPECT_TRUE(diff.inconsistency);
  EXPECT_EQ(diff.changes, (std::vector<PathChange>{{".", ChangeKind::kModified, S_IFDIR},
                                                   {"added", ChangeKind::kAdded, S_IFREG}}));
}

class RandomSnapshotDiffTest : public SnapshotDiffTest,
                               public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomSnapshotDiffTest, testing::ValuesIn(list_seeds()));

TEST_P(RandomSnapshotDiffTest, PlanTurnsTheOldTreeIntoTheNewOne) {
  start_cluster({.seed = GetParam()});
  change_tree(60);
  std::map<std::string, Epoch> epochs;
  for (size_t index = 0; index < 5; ++index) {
    epochs[std::to_string(index)] = record_snapshot(std::to_string(index));
    change_tree(1 + generate_below(15));
  }
  destroy_snapshot(std::to_string(generate_below(5)));
  for (const auto& [old_name, old_tree] : images_) {
    for (auto next = images_.upper_bound(old_name); next != images_.end(); ++next) {
      const auto& [new_name, new_tree] = *next;
      for (const BackupTool tool : {BackupTool::kRsync, BackupTool::kRestic}) {
        const SnapshotDiff diff = run_diff(epochs[old_name], epochs[new_name], true, tool);
        EXPECT_TRUE(to_restorable_state(apply_plan(diff.backup, old_tree, new_tree, tool)) ==
                    to_restorable_state(new_tree))
            << old_name << " to " << new_name;
        EXPECT_TRUE(to_restorable_state(apply_plan(diff.backup, old_tree, new_tree, tool, true)) ==
                    to_restorable_state(new_tree));
        EXPECT_FALSE(diff.inconsistency);
        EXPECT_EQ(diff.changes, run_diff(epochs[old_name], epochs[new_name], false).changes);
      }
    }
  }
}

// Records of files and of shared and other directories are damaged after the first backup.
TEST_P(RandomSnapshotDiffTest, PlanIncludesTheEffectsOfDamageAndItsRepair) {
  start_cluster({.seed = GetParam(), .disk = {.size = 256 * kMiB}});
  create_files("/shared", 3, "data");
  share_directory("/shared");
  change_tree(80);
  const Epoch old_snapshot = record_snapshot("old");
  change_tree(generate_below(15));
  const bool is_online = GetParam() % 2 == 0;
  std::vector<RecordNumber> records;
  for (const auto& [path, file] : require_value(read_tree(0, "/"))) {
    const InodeId id = file.attributes.id;
    if (path != "." && S_ISDIR(file.attributes.mode)) {
      records.insert(records.end(), {id.number, read_inode_record(id).fields.index_record});
      std::ranges::transform(read_leaf_extents(read_directory_index(id).root, TreeKind::kDirectory),
                             std::back_inserter(records), &Extent::value);
    } else if (path != "." && !is_online) {  // A scrub leaves the name of a lost file.
      records.push_back(id.number);
    }
  }
  ASSERT_OK(cluster_->stop_all_nodes());
  expects_clean_volume_ = false;
  for (uint64_t count = 1 + generate_below(3); count > 0; --count) {
    const RecordNumber number = records.at(generate_below(records.size()));
    flip_bit(cluster_->get_superblock().get_record_offset(number) + kEnvelopeSize + count);
  }
  if (!is_online) {
    run_repair();
  }
  ASSERT_OK(cluster_->start_all_nodes());
  if (is_online) {
    run_repairing_scrub();
  }
  change_tree(generate_below(15));
  const Epoch new_snapshot = record_snapshot("new");
  // The command compares all records if it gets no list.
  const Result<std::vector<RecordNumber>> listed = get_node(1).run_task(
      get_filesystem(1).get_snapshots().list_changed_records(old_snapshot, new_snapshot));
  for (const BackupTool tool : {BackupTool::kRsync, BackupTool::kRestic}) {
    for (const auto& list : std::array<decltype(DiffQuery::changed_records), 2>{
             listed ? std::optional(*listed) : std::nullopt}) {
      const SnapshotDiff diff = run_query({old_snapshot, new_snapshot, list, tool});
      const TreeImage copy = apply_plan(diff.backup, images_["old"], images_["new"], tool, true);
      EXPECT_TRUE(to_restorable_state(copy) == to_restorable_state(images_["new"]))
          << "has_list=" << list.has_value();
    }
  }
}

}  // namespace
}  // namespace rollfs
