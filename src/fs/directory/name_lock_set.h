// Acquires, in lock order, everything that an operation on one or two existing names needs.
#pragma once

#include <map>
#include <set>
#include <span>

#include "fs/operations/entry_operations.h"

namespace rollfs {

// One name of the operation.
struct LockedName {
  InodeId parent;
  std::string_view name;
  // The operation removes the file of this name, so a directory there must be locked and empty.
  bool is_removed = false;
  // The operation can remove the name while it is pending on this node.
  bool may_stay_pending = false;
  // The operation can add the name as a pending one of the file that the first name refers to.
  bool may_become_pending = false;

  // Set by NameLockSet::lock(). The pointers are into the set.
  uint64_t hash = 0;
  std::optional<BucketEntry> entry;
  bool is_pending = false;  // `entry` was pending on this node, and `bucket` is null.
  // Set if the name is absent and is to become pending. `bucket` is then locked only in PR.
  std::optional<NameProposal> proposal;
  AccessRules directory_rules;
  LockedDirectory* directory = nullptr;
  LockedBucket* bucket = nullptr;
  LockedInode* inode = nullptr;                  // If there is an entry. See is_damaged().
  LockedDirectory* removed_directory = nullptr;  // If `is_removed` and the entry is a directory.

  [[nodiscard]] bool is_directory() const { return entry && S_ISDIR(entry->file_type); }
  // The inode of a removed file may be damaged, and is then not locked.
  [[nodiscard]] bool is_damaged() const { return entry && !inode->inode; }
};

// Which locks are needed depends on the entries, which are stable only under those locks. So the
// set reads the entries, takes the locks, and starts again if the entry of a directory has changed.
// If that happens twice, it first excludes all other renames and removals of subdirectories there.
class NameLockSet {
 public:
  explicit NameLockSet(const NamespaceServices& services) : services_(services) {}

  // Fails with EINVAL, or with ENOTEMPTY for a removed name, if a named directory contains the
  // parent of the other name.
  Task<Result<>> lock(std::span<LockedName> names);
  // Follows the last check of the operation: see DirectoryTimes::lock_for_persistent_change().
  Task<Result<>> lock_times();
  // Follows the last suspension before the change. Returns false if a name can no longer stay or
  // become pending. The operation then starts again without pending names.
  bool confirm_pending_names(std::span<const LockedName> names);
  void unlock() {
    guards_ = {};
    subdirectory_guards_.clear();
    exclusion_.release_locks();
  }

 private:
  struct Guards {
    std::vector<InodeReference> references;
    std::vector<LockGuard> name_guards;
    std::map<RecordNumber, LockedDirectory> directories;
    std::map<RecordNumber, LockedBucket> buckets;
    std::map<RecordNumber, LockedInode> inodes;
    PendingNameGuards pending_name;
  };

  Task<Result<bool>> try_lock(std::span<LockedName> names);
  Task<Result<>> lock_subdirectories(std::span<LockedName> names, LockMode mode);
  Task<Result<bool>> read_entry(LockedName& name, const LockedName& first);
  void propose_name(LockedName& name, const LockedName& first, const LockedDirectory& directory);
  [[nodiscard]] bool is_pending_entry_stale(const LockedName& name) const;
  void record_directory_change();
  Task<Result<>> lock_directories(std::span<LockedName> names, bool moves_directory);
  Task<Result<bool>> lock_buckets(std::span<LockedName> names);
  bool exclude_pending_names(std::span<LockedName> names);
  Task<Result<>> lock_inodes(std::span<LockedName> names);

  const NamespaceServices& services_;
  uint32_t retry_count_ = 0;
  uint32_t directory_change_count_ = 0;
  DirectoryWatcher::SubdirectoryGuards subdirectory_guards_;
  NameExclusion exclusion_{services_.pending_names};
  Guards guards_;
  std::set<InodeId> stale_ids_;  // An entry that is stale twice is damaged.
};

}  // namespace rollfs
