#include "fsck/snapshot_diff.h"

#include <sys/stat.h>

#include "fsck/snapshot_changes.h"
#include "membership/quarantine/redirecting_device.h"
#include "membership/read_superblock.h"
#include "membership/volume_state.h"

namespace rollfs {
namespace {

using PathTypes = std::map<std::string, uint32_t>;

std::string get_parent_path(const std::string& path) {
  const size_t separator = path.rfind('/');
  return separator == std::string::npos ? "." : path.substr(0, separator);
}

// Adds the names of `entries` to `tree`, and returns their directories.
std::set<RecordNumber> add_names(SnapshotTree& tree, const NamedEntries& entries) {
  std::set<RecordNumber> directories;
  for (const auto& [name, entry] : entries) {
    tree.add_name(name.directory, entry);
    directories.insert(name.directory);
  }
  return directories;
}

// Turns the changes of names and inodes into those of paths.
class PathResolver {
 public:
  PathResolver(EventLoop& loop, SnapshotTree& old_tree, SnapshotTree& new_tree,
               SnapshotChanges changes)
      : loop_(loop), old_tree_(old_tree), new_tree_(new_tree), changes_(std::move(changes)) {}

  Task<Result<std::vector<PathChange>>> list_changes() {
    CO_TRY(co_await old_tree_.find_names(add_names(old_tree_, changes_.removed_entries)));
    std::set<RecordNumber> inodes = add_names(new_tree_, changes_.added_entries);
    for (const auto& [number, file_type] : changes_.modified_inodes) {
      inodes.insert(number);
    }
    CO_TRY(co_await new_tree_.find_names(std::move(inodes)));

    std::multimap<InodeId, PathChange> removals;
    for (const auto& [name, entry] : changes_.removed_entries) {
      removals.emplace(entry.inode,
                       PathChange{old_tree_.get_path(name), ChangeKind::kRemoved, entry.file_type});
    }
    std::vector<PathChange> changes;
    for (const auto& [name, entry] : changes_.added_entries) {
      changes.push_back({new_tree_.get_path(name), ChangeKind::kAdded, entry.file_type});
      if (auto removal = removals.extract(entry.inode)) {
        changes.back().kind = ChangeKind::kRenamed;
        changes.back().old_path = std::move(removal.mapped().path);
        (S_ISDIR(entry.file_type) ? moved_directories_ : moved_files_).insert(entry.inode.number);
      }
    }
    for (auto& [id, removal] : removals) {
      changes.push_back(std::move(removal));
    }
    for (const auto& [number, file_type] : changes_.modified_inodes) {
      for (std::string& path : new_tree_.list_paths(number)) {
        changes.push_back({std::move(path), ChangeKind::kModified, file_type});
      }
    }
    std::ranges::sort(changes);
    co_return changes;
  }

  // Follows list_changes().
  Task<Result<BackupPlan>> plan_backup() {
    const PathTypes old_paths = CO_TRY(co_await list_old_paths());
    const auto inodes = CO_TRY(co_await list_copied_inodes());
    std::map<std::string, RecordNumber>
        childless_directories;  // Those without a copied path below.
    for (const auto& [number, file_type] : inodes) {
      for (const std::string& path : new_tree_.list_paths(number)) {
        plan_.copied_paths[path] = file_type;
        if (S_ISDIR(file_type)) {
          childless_directories[path] = number;
        } else {
          plan_.leaf_paths.insert(path);
        }
      }
    }
    for (const auto& [path, file_type] : old_paths) {
      const std::string parent = get_parent_path(path);
      if (!S_ISDIR(file_type) && is_copied_directory(path)) {
        plan_.replaced_files.insert(path);
      } else if (!plan_.copied_paths.contains(path) &&
                 (!old_paths.contains(parent) || is_copied_directory(parent))) {
        plan_.removed_paths.insert(path);
      }
    }
    for (const auto& [path, file_type] : plan_.copied_paths) {
      for (std::string ancestor = path; ancestor != ".";) {
        ancestor = get_parent_path(ancestor);
        childless_directories.erase(ancestor);
      }
    }
    std::set<RecordNumber> leaves;
    CO_TRY(co_await run_for_each(loop_, childless_directories, [&](const auto& directory) {
      return add_any_leaf(directory.second, leaves);
    }));
    CO_TRY(co_await new_tree_.find_names(leaves));
    for (const RecordNumber leaf : leaves) {
      std::ranges::move(new_tree_.list_paths(leaf),
                        std::inserter(plan_.leaf_paths, plan_.leaf_paths.end()));
    }
    co_return std::move(plan_);
  }

 private:
  [[nodiscard]] bool is_copied_directory(const std::string& path) const {
    const auto copied = plan_.copied_paths.find(path);
    return copied != plan_.copied_paths.end() && S_ISDIR(copied->second);
  }

  // Returns the paths of the old snapshot that include a removed name.
  Task<Result<PathTypes>> list_old_paths() {
    PathTypes paths;
    for (const auto& [name, entry] : changes_.removed_entries) {
      paths[old_tree_.get_path(name)] = entry.file_type;
    }
    CO_TRY(co_await old_tree_.walk_directories(
        moved_directories_, [&](RecordNumber directory, const BucketEntry& entry) {
          old_tree_.add_name(directory, entry);
          paths[old_tree_.get_path({directory, entry.name})] = entry.file_type;
          return true;
        }));
    co_return paths;
  }

  // Finds all their names, since a backup tool restores only the hard links within its list.
  Task<Result<std::map<RecordNumber, uint32_t>>> list_copied_inodes() {
    std::map<RecordNumber, uint32_t> inodes = changes_.modified_inodes;
    for (const auto& [name, entry] : changes_.added_entries) {
      inodes[entry.inode.number] = entry.file_type;
    }
    CO_TRY(co_await new_tree_.walk_directories(
        moved_directories_, [&](RecordNumber directory, const BucketEntry& entry) {
          new_tree_.add_name(directory, entry);
          inodes[entry.inode.number] = entry.file_type;
          moved_files_.insert(entry.inode.number);
          return true;
        }));
    CO_TRY(co_await new_tree_.find_names(std::move(moved_files_)));
    if (!inodes.empty()) {
      inodes[kRootInode.number] = S_IFDIR;  // The copy of any of its entries changes its times.
    }
    co_return inodes;
  }

  // Prefers a file with one link, whose names need no search.
  Task<Result<>> add_any_leaf(RecordNumber number, std::set<RecordNumber>& leaves) {
    const SnapshotDirectory directory = CO_TRY(co_await new_tree_.read_directory(number));
    std::vector<BucketEntry> entries;
    for (auto next = directory.buckets.begin();
         entries.empty() && next != directory.buckets.end();) {
      entries = CO_TRY(co_await new_tree_.read_entries({*next++}));
    }
    if (entries.empty()) {
      leaves.insert(number);
      co_return {};
    }
    for (; entries.size() > 1; entries.pop_back()) {
      const InodeFields fields = CO_TRY(co_await new_tree_.read_inode(entries.back().inode.number));
      if (!S_ISDIR(fields.mode) && fields.link_count == 1) {
        break;
      }
    }
    new_tree_.add_name(number, entries.back());
    if (S_ISDIR(entries.back().file_type)) {
      co_return co_await add_any_leaf(entries.back().inode.number, leaves);
    }
    leaves.insert(entries.back().inode.number);
    co_return {};
  }

  EventLoop& loop_;
  SnapshotTree& old_tree_;
  SnapshotTree& new_tree_;
  SnapshotChanges changes_;
  std::set<RecordNumber> moved_directories_;
  std::set<RecordNumber> moved_files_;
  BackupPlan plan_;
};

}  // namespace

Task<Result<SnapshotDiff>> compare_snapshots(EventLoop& loop, BlockDevice& disk, DiffQuery query) {
  const Superblock superblock = CO_TRY(co_await read_superblock(disk));
  const View view = CO_TRY(co_await read_current_view(disk, superblock));
  RedirectingDevice volume_disk(loop, disk, view.quarantine);
  const CheckContext context(loop, volume_disk, superblock, {});
  SnapshotTree old_tree(context, query.old_snapshot);
  SnapshotTree new_tree(context, query.new_snapshot);
  SnapshotChanges changes = CO_TRY(co_await find_changes(loop, superblock, old_tree, new_tree,
                                                         std::move(query.changed_records)));
  PathResolver resolver(loop, old_tree, new_tree, std::move(changes));
  SnapshotDiff diff;
  diff.changes = CO_TRY(co_await resolver.list_changes());
  if (query.plans_backup) {
    diff.backup = CO_TRY(co_await resolver.plan_backup());
  }
  co_return diff;
}

}  // namespace rollfs
