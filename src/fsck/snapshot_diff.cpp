#include "fsck/snapshot_diff.h"

#include <sys/stat.h>

#include "fsck/snapshot_changes.h"
#include "fsck/stale_attributes.h"

namespace rollfs {
namespace {

using PathTypes = std::map<std::string, uint32_t>;
using InodeTypes = std::map<RecordNumber, uint32_t>;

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
      const bool is_damaged = old_tree_.get_damaged_inodes().contains(entry.inode.number);
      if (is_damaged) {
        damaged_paths_.insert(old_tree_.get_path(name));
      }
      removals.emplace(is_damaged ? InodeId() : entry.inode,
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

  // These two follow list_changes().
  [[nodiscard]] const std::set<std::string>& get_damaged_paths() const { return damaged_paths_; }
  Task<Result<BackupPlan>> plan_backup(BackupTool tool) {
    while (true) {
      CO_TRY(co_await plan_copies(tool));
      if (tool == BackupTool::kRsync) {
        co_return std::move(plan_);
      }
      const size_t old_count = recreated_directories_.size();
      recreated_directories_.merge(CO_TRY(
          co_await find_stale_directories(loop_, old_tree_, new_tree_, list_restored_inodes())));
      if (recreated_directories_.size() == old_count) {
        co_return std::move(plan_);
      }
    }
  }

 private:
  Task<Result<>> plan_copies(BackupTool tool) {
    plan_ = {};
    const PathTypes old_paths = CO_TRY(co_await list_old_paths());
    const auto inodes = CO_TRY(co_await list_copied_inodes(tool));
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
    for (const RecordNumber number : recreated_directories_) {
      plan_.replaced_paths.insert(new_tree_.list_paths(number).front());
    }
    for (const auto& [path, file_type] : old_paths) {
      const std::string parent = get_parent_path(path);
      if (is_copied_directory(path)) {
        plan_.replaced_paths.insert(path);
      } else if (plan_.copied_paths.contains(path)) {
        if (!S_ISREG(file_type)) {
          plan_.replaced_special_paths.insert(path);
        }
      } else if (!old_paths.contains(parent) || is_copied_directory(parent)) {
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
    created_inodes_.merge(leaves);
    co_return {};
  }

  [[nodiscard]] RestoredInodes list_restored_inodes() const {
    RestoredInodes inodes{.created = created_inodes_};
    for (const auto& [number, file_type] : changes_.modified_inodes) {
      const bool is_kept = S_ISDIR(file_type) && !created_inodes_.contains(number);
      (is_kept ? inodes.updated_directories : inodes.created).insert(number);
    }
    return inodes;
  }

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
  Task<Result<InodeTypes>> list_copied_inodes(BackupTool tool) {
    InodeTypes inodes;
    for (const auto& [name, entry] : changes_.added_entries) {
      inodes[entry.inode.number] = entry.file_type;
    }
    for (const RecordNumber number : recreated_directories_) {
      inodes[number] = S_IFDIR;
    }
    std::set<RecordNumber> unnamed_inodes = moved_files_;
    if (!damaged_paths_.empty()) {  // An added name can have been in a damaged directory.
      for (const auto& [number, file_type] : inodes) {
        unnamed_inodes.insert(number);
      }
    }
    const auto add_entry = [&](RecordNumber directory, const BucketEntry& entry) {
      new_tree_.add_name(directory, entry);
      inodes[entry.inode.number] = entry.file_type;
      unnamed_inodes.insert(entry.inode.number);
    };
    std::set<RecordNumber> trees = recreated_directories_;
    trees.insert(moved_directories_.begin(), moved_directories_.end());
    CO_TRY(co_await new_tree_.walk_directories(
        std::move(trees), [&](RecordNumber directory, const BucketEntry& entry) {
          add_entry(directory, entry);
          return true;
        }));
    created_inodes_.clear();
    for (const auto& [number, file_type] : inodes) {
      created_inodes_.insert(number);
    }
    inodes.insert(changes_.modified_inodes.begin(), changes_.modified_inodes.end());
    if (inodes.empty()) {
      co_return inodes;
    }
    inodes[kRootInode.number] = S_IFDIR;  // The copy of any of its entries changes its times.
    if (tool == BackupTool::kRsync) {     // It takes "." for all entries of the root.
      CO_TRY(co_await new_tree_.walk_directories(
          {kRootInode.number}, [&](RecordNumber directory, const BucketEntry& entry) {
            if (!S_ISDIR(entry.file_type)) {
              add_entry(directory, entry);
            }
            return false;
          }));
    }
    CO_TRY(co_await new_tree_.find_names(std::move(unnamed_inodes)));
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
  std::set<std::string> damaged_paths_;
  std::set<RecordNumber>
      recreated_directories_;              // Unmoved, but with stale attributes in a restore.
  std::set<RecordNumber> created_inodes_;  // By a restore of `plan_`, except the modified files.
  BackupPlan plan_;
};

Task<Result<>> store_diff(std::optional<BackupTool> backup_tool, SnapshotDiff& diff,
                          const CheckContext& context, SnapshotTree& old_tree,
                          SnapshotTree& new_tree, SnapshotChanges changes) {
  PathResolver resolver(context.loop, old_tree, new_tree, std::move(changes));
  diff.changes = CO_TRY(co_await resolver.list_changes());
  diff.damaged_paths = resolver.get_damaged_paths();
  if (backup_tool) {
    diff.backup = CO_TRY(co_await resolver.plan_backup(*backup_tool));
  }
  co_return {};
}

}  // namespace

Task<Result<SnapshotDiff>> compare_snapshots(EventLoop& loop, BlockDevice& disk, DiffQuery query) {
  SnapshotDiff diff;
  const ChangeVisitor visitor = std::bind_front(store_diff, query.backup_tool, std::ref(diff));
  diff.inconsistency = CO_TRY(co_await visit_changes(loop, disk, std::move(query), visitor));
  co_return diff;
}

}  // namespace rollfs
