// Reads the directories of one snapshot from the disk of a volume that may be in use.
#pragma once

#include "fsck/check_context.h"
#include "runtime/combinators.h"

namespace rollfs {

// Runs `start_task` for each element of `items`, with bounded concurrency and memory.
template <typename Items, typename Function>
Task<Result<>> run_for_each(EventLoop& loop, const Items& items, Function start_task) {
  constexpr size_t kBatchSize = 4096;
  for (auto next = items.begin(); next != items.end();) {
    std::vector<Task<Result<>>> tasks;
    while (next != items.end() && tasks.size() < kBatchSize) {
      tasks.push_back(start_task(*next++));
    }
    CO_TRY(co_await run_all(loop, std::move(tasks)));
  }
  co_return {};
}

// A snapshot lacks a record once a repair has replaced it.
inline bool is_snapshot_damage(const Error& error) {
  return error.code == ESTALE || error.code == kErrorCorrupt || error.code == kErrorMedium;
}

struct SnapshotName {
  RecordNumber directory = 0;
  std::string text;

  auto operator<=>(const SnapshotName&) const = default;
};

struct SnapshotDirectory {
  Timestamp modification_time;
  std::set<RecordNumber> buckets;
};

// Each record argument must be in use in the snapshot.
class SnapshotTree {
 public:
  // Returns true if the walk is to enter the entry, provided that it is a directory.
  using EntryVisitor = std::function<bool(RecordNumber directory, const BucketEntry&)>;

  SnapshotTree(const CheckContext& context, Epoch snapshot)
      : context_(context), snapshot_(snapshot) {}

  [[nodiscard]] Epoch get_epoch() const { return snapshot_; }
  [[nodiscard]] Task<Result<Metadata>> read_record(RecordNumber number) const;
  [[nodiscard]] Task<Result<InodeRecord>> read_inode_record(RecordNumber number) const;
  [[nodiscard]] Task<Result<InodeFields>> read_inode(RecordNumber number) const;
  [[nodiscard]] Task<Result<Xattrs>> read_xattrs(RecordNumber number) const;
  // True for a linked directory. `number` need not be in use.
  [[nodiscard]] Task<Result<bool>> has_directory(RecordNumber number) const;
  [[nodiscard]] Task<Result<SnapshotDirectory>> read_directory(RecordNumber number) const;
  [[nodiscard]] Task<Result<std::vector<BucketEntry>>> read_entries(
      std::set<RecordNumber> buckets) const;
  // Breadth first. A directory is visited before its entries.
  [[nodiscard]] Task<Result<>> walk_directories(std::set<RecordNumber> directories,
                                                EntryVisitor visit_entry) const;

  // From now on, a walk records each damaged directory but the root, and treats it as empty.
  void tolerate_damage() { tolerates_damage_ = true; }
  // Records `error` of a read of inode `number` if that is tolerated, and otherwise returns it.
  [[nodiscard]] Result<> record_damage(RecordNumber number, const Error& error) const;
  [[nodiscard]] const std::set<RecordNumber>& get_damaged_inodes() const { return damaged_inodes_; }

  // Saves find_names() a search.
  void add_name(RecordNumber directory, const BucketEntry& entry) {
    names_[entry.inode.number].insert({directory, entry.name});
  }
  // Finds all names of `inodes` and of their ancestors. Walks the whole tree only for a file with a
  // link outside its last parent.
  Task<Result<>> find_names(std::set<RecordNumber> inodes);
  // These three require find_names() of `inode` and of the directory. The root has the path ".".
  [[nodiscard]] const std::set<SnapshotName>& get_names(RecordNumber inode) const {
    return names_.at(inode);
  }
  [[nodiscard]] std::vector<std::string> list_paths(RecordNumber inode) const;
  [[nodiscard]] std::string get_path(SnapshotName name) const;

 private:
  using LinkCounts = std::map<RecordNumber, uint32_t>;

  Task<Result<>> append_entries(RecordNumber bucket, std::vector<BucketEntry>& entries) const;
  Task<Result<>> visit_directory(RecordNumber number, const EntryVisitor& visit_entry,
                                 std::set<RecordNumber>& subdirectories) const;
  [[nodiscard]] Task<Result<std::optional<Metadata>>> find_record(RecordNumber number,
                                                                  Duration timeout) const;
  [[nodiscard]] bool is_linked_directory(const std::optional<Metadata>& content) const;
  Task<Result<>> plan_search(RecordNumber inode, LinkCounts& incomplete,
                             std::set<RecordNumber>& parents);
  Task<Result<>> search_names(const std::set<RecordNumber>& inodes);

  const CheckContext& context_;
  Epoch snapshot_;
  bool tolerates_damage_ = false;
  mutable std::set<RecordNumber> damaged_inodes_;
  std::map<RecordNumber, std::set<SnapshotName>> names_;
};

}  // namespace rollfs
