#include "fsck/snapshot_delta.h"

#include <sys/stat.h>

#include "fsck/changed_ranges.h"
#include "fsck/snapshot_changes.h"

namespace rollfs {
namespace {

// One of the two snapshots.
struct TreeSide {
  SnapshotTree& tree;
  RecordNumber root = 0;
  NamedEntries entries;  // The names that the other one lacks.
  std::string root_prefix;

  // Requires find_names() of the directory of `name`. Returns nothing outside the root.
  [[nodiscard]] std::optional<std::string> find_path(const SnapshotName& name) const {
    const std::string path = tree.get_path(name);
    return path.starts_with(root_prefix) ? std::optional(path.substr(root_prefix.size()))
                                         : std::nullopt;
  }

  // Requires find_names() of `inode`.
  [[nodiscard]] std::vector<SnapshotName> list_inner_names(RecordNumber inode) const {
    std::vector<SnapshotName> names;
    if (inode != kRootInode.number) {
      std::ranges::copy_if(
          tree.get_names(inode), std::back_inserter(names),
          [this](const SnapshotName& name) { return find_path(name).has_value(); });
    }
    return names;
  }

  [[nodiscard]] std::set<RecordNumber> list_directories() const {
    std::set<RecordNumber> directories;
    for (const auto& [name, entry] : entries) {
      if (S_ISDIR(entry.file_type)) {
        directories.insert(entry.inode.number);
      }
    }
    return directories;
  }

  Task<Result<>> drop_outer_entries() {
    if (!CO_TRY(co_await tree.has_directory(root))) {
      co_return make_error(ENOENT, "snapshot {} lacks directory {}", tree.get_epoch(), root);
    }
    std::set<RecordNumber> directories{root};
    for (const auto& [name, entry] : entries) {
      tree.add_name(name.directory, entry);
      directories.insert(name.directory);
    }
    CO_TRY(co_await tree.find_names(std::move(directories)));
    root_prefix = root == kRootInode.number ? "" : tree.list_paths(root).front() + "/";
    std::erase_if(entries, [this](const auto& entry) { return !find_path(entry.first); });
    co_return {};
  }

  // The entries of a directory that has crossed the root are unchanged, but only one side has them.
  Task<Result<>> add_crossing_entries(const std::set<RecordNumber>& moved_directories) {
    std::set<RecordNumber> directories = list_directories();
    std::erase_if(directories,
                  [&](RecordNumber number) { return moved_directories.contains(number); });
    co_return co_await tree.walk_directories(
        std::move(directories), [&](RecordNumber directory, const BucketEntry& entry) {
          tree.add_name(directory, entry);
          entries[{directory, entry.name}] = entry;
          return !moved_directories.contains(entry.inode.number);
        });
  }
};

class DeltaPlanner {
 public:
  DeltaPlanner(const CheckContext& context, const DeltaQuery& query, TreeSide base, TreeSide target,
               std::map<RecordNumber, uint32_t> modified_inodes)
      : context_(context),
        query_(query),
        base_(std::move(base)),
        target_(std::move(target)),
        modified_inodes_(std::move(modified_inodes)) {}

  Task<Result<SnapshotDelta>> run() {
    CO_TRY(co_await base_.drop_outer_entries());
    CO_TRY(co_await target_.drop_outer_entries());
    std::ranges::set_intersection(base_.list_directories(), target_.list_directories(),
                                  std::inserter(moved_directories_, moved_directories_.end()));
    std::erase_if(moved_directories_, std::bind_front(&DeltaPlanner::is_damaged, this));
    CO_TRY(co_await base_.add_crossing_entries(moved_directories_));
    CO_TRY(co_await target_.add_crossing_entries(moved_directories_));
    for (const auto& [name, entry] : base_.entries) {
      inodes_[entry.inode.number].old_names.push_back(name);
    }
    for (const auto& [name, entry] : target_.entries) {
      inodes_[entry.inode.number].new_names.push_back(name);
      inodes_[entry.inode.number].is_directory = S_ISDIR(entry.file_type);
    }
    for (const RecordNumber number : query_.resent_files) {
      modified_inodes_.emplace(number, S_IFREG);
    }
    CO_TRY(co_await find_kept_names());
    CO_TRY(co_await run_for_each(context_.loop, modified_inodes_,
                                 [this](const auto& inode) { return compare_file(inode.first); }));
    removed_directories_ = base_.list_directories();
    std::erase_if(removed_directories_,
                  [this](RecordNumber number) { return moved_directories_.contains(number); });
    CO_TRY(co_await replace_kept_names());
    for (auto& [number, inode] : inodes_) {
      plan_inode(number, inode);
    }
    if (modified_inodes_.contains(query_.root) || !delta_.changed_directories.empty() ||
        !delta_.detached_paths.empty() || !delta_.files.empty()) {
      delta_.changed_directories.insert("");
    }
    delta_.root_path = target_.root_prefix;
    co_return std::move(delta_);
  }

 private:
  // Its names within the root.
  struct InodePlan {
    std::vector<SnapshotName> old_names;   // Only in the base.
    std::vector<SnapshotName> new_names;   // Only in the target.
    std::vector<SnapshotName> kept_names;  // In both.
    bool is_directory = false;             // Only known with a name in the target.
    bool is_replaced = false;              // The copy of the base is of no use.
    std::optional<SnapshotDelta::FileChange> change;

    [[nodiscard]] bool is_in_both() const {
      return !kept_names.empty() || (!old_names.empty() && !new_names.empty());
    }
  };

  [[nodiscard]] bool is_damaged(RecordNumber number) const {
    return base_.tree.get_damaged_inodes().contains(number);
  }

  Task<Result<>> find_kept_names() {
    std::set<RecordNumber> numbers;
    for (const auto& [number, file_type] : modified_inodes_) {
      numbers.insert(number);
      inodes_[number].is_directory = S_ISDIR(file_type);
    }
    for (const auto& [name, entry] : target_.entries) {
      numbers.insert(entry.inode.number);
    }
    CO_TRY(co_await target_.tree.find_names(numbers));
    for (const RecordNumber number : numbers) {
      std::ranges::copy_if(target_.list_inner_names(number),
                           std::back_inserter(inodes_[number].kept_names),
                           [this](const auto& name) { return !target_.entries.contains(name); });
    }
    co_return {};
  }

  Task<Result<>> compare_file(RecordNumber number) {
    InodePlan& inode = inodes_.at(number);
    if (inode.is_directory || !inode.is_in_both()) {
      co_return {};
    }
    inode.change = SnapshotDelta::FileChange();
    const InodeRecord base = CO_TRY(co_await base_.tree.read_inode_record(number));
    const InodeRecord target = CO_TRY(co_await target_.tree.read_inode_record(number));
    // A seal cannot be removed, and a copy of lost data is incomplete.
    inode.is_replaced =
        query_.resent_files.contains(number) || (base.fields.is_sealed && !target.fields.is_sealed);
    inode.change->is_resized = base.fields.size != target.fields.size;
    if (inode.is_replaced || !S_ISREG(target.fields.mode) ||
        (!inode.change->is_resized && base.root == target.root &&
         base.fields.data_version == target.fields.data_version)) {
      co_return {};
    }
    Result<ChangedRanges> changes = co_await find_changed_ranges(context_, base, target);
    if (!changes && !is_snapshot_damage(changes.error())) {
      co_return Failure(changes.error());
    }
    inode.is_replaced = !changes || !changes->has_shared_data || base.fields.is_sealed ||
                        base.fields.first_deferred_offset.has_value();
    if (changes) {
      inode.change->ranges = std::move(changes->ranges);
    }
    co_return {};
  }

  // Each name of a replaced file is removed and added, which changes the times of its directory.
  Task<Result<>> replace_kept_names() {
    std::set<RecordNumber> directories;
    for (auto& [number, inode] : inodes_) {
      inode.is_replaced |= is_damaged(number);
      if (inode.is_replaced) {
        for (const SnapshotName& name : std::exchange(inode.kept_names, {})) {
          inode.old_names.push_back(name);
          inode.new_names.push_back(name);
          directories.insert(name.directory);
        }
      }
    }
    CO_TRY(co_await base_.tree.find_names(directories));
    for (const RecordNumber number : directories) {
      for (const SnapshotName& name : target_.list_inner_names(number)) {
        delta_.changed_directories.insert(get_target_path(name));
      }
    }
    co_return {};
  }

  [[nodiscard]] std::string get_target_path(const SnapshotName& name) const {
    return target_.find_path(name).value_or("");
  }

  void plan_inode(RecordNumber number, InodePlan& inode) {
    const bool is_new = inode.is_replaced || !inode.is_in_both();
    // The first name of a kept inode is a kept one, or else the result of a rename.
    std::optional<size_t> move_index;
    if (!is_new && inode.kept_names.empty()) {
      move_index = delta_.attached_paths.size();
    }
    for (const SnapshotName& name : inode.old_names) {
      const bool is_moved = move_index && &name == &inode.old_names.front();
      if (const std::optional<std::string> path = base_.find_path(name);
          path && (is_moved || !removed_directories_.contains(name.directory))) {
        delta_.detached_paths[*path] = is_moved ? move_index : std::nullopt;
      }
    }
    if (!inode.kept_names.empty()) {
      inode.new_names.insert(inode.new_names.begin(), inode.kept_names.front());
    }
    if (inode.new_names.empty() || number == query_.root) {
      return;
    }
    const std::string path = get_target_path(inode.new_names.front());
    if (move_index || (is_new && inode.is_directory)) {
      delta_.attached_paths[path] = move_index;
    }
    if (inode.is_directory) {
      delta_.changed_directories.insert(path);
      return;
    }
    SnapshotDelta::File file{path, is_new, is_new ? std::nullopt : std::move(inode.change)};
    for (const SnapshotName& name : std::span(inode.new_names).subspan(1)) {
      file.new_links.push_back(get_target_path(name));
    }
    delta_.files.push_back(std::move(file));
  }

  const CheckContext& context_;
  const DeltaQuery& query_;
  TreeSide base_;
  TreeSide target_;
  std::map<RecordNumber, uint32_t> modified_inodes_;  // With their file types.
  std::set<RecordNumber> moved_directories_;          // Within the root.
  std::set<RecordNumber> removed_directories_;
  std::map<RecordNumber, InodePlan> inodes_;
  SnapshotDelta delta_;
};

Task<Result<>> store_delta(const DeltaQuery& query, SnapshotDelta& delta,
                           const CheckContext& context, SnapshotTree& old_tree,
                           SnapshotTree& new_tree, SnapshotChanges changes) {
  const auto make_side = [&](bool is_new) {
    return TreeSide{is_new ? new_tree : old_tree, query.root,
                    std::move(is_new ? changes.added_entries : changes.removed_entries)};
  };
  changes.modified_inodes.merge(changes.sealed_inodes);
  DeltaPlanner planner(context, query, make_side(query.is_reversed), make_side(!query.is_reversed),
                       std::move(changes.modified_inodes));
  delta = CO_TRY(co_await planner.run());
  co_return {};
}

}  // namespace

Task<Result<SnapshotDelta>> compute_snapshot_delta(EventLoop& loop, BlockDevice& disk,
                                                   DiffQuery snapshots, DeltaQuery query) {
  SnapshotDelta delta;
  CO_TRY(co_await visit_changes(loop, disk, std::move(snapshots),
                                std::bind_front(store_delta, std::cref(query), std::ref(delta))));
  co_return delta;
}

}  // namespace rollfs
