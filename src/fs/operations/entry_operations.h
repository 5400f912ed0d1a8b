// The operations that add one name, or remove the name of a file.
#pragma once

#include "fs/directory/directory_watcher.h"
#include "fs/directory/name_resolver.h"
#include "fs/operations/data_loss_operations.h"
#include "fs/operations/deferred_creations.h"
#include "fs/policy/scratch_predictor.h"
#include "fs/space/orphan_reclaimer.h"

namespace rollfs {

// The parts of the filesystem that the namespace operations use.
struct NamespaceServices {
  Volume& volume;
  SpaceManager& space;
  InodeCache& inodes;
  ReferenceTable& references;
  FileData& files;
  BucketCache& buckets;
  DirectoryCache& directories;
  DirectoryTimes& times;
  DirectorySharing& sharing;
  ScratchPredictor& scratch;
  OrphanReclaimer& orphans;
  NameResolver& resolver;
  DirectoryWatcher& watcher;
  PendingNames& pending_names;
  DataLossOperations& losses;
  DeferredCreations& deferred_creations;
  QuotaManager& quotas;

  // Locks the inode that a locked bucket lists, so it must exist and have a link.
  [[nodiscard]] Task<Result<LockedInode>> lock_listed_inode(InodeId id) const;
};

// A change of the mode, the owners or the ACLs of a directory needs its index lock in EX, so the
// result stays current while `directory` is locked. The caller holds no kInode lock.
Task<Result<AccessRules>> read_directory_rules(const NamespaceServices& services,
                                               const LockedDirectory& directory);
// An empty `check` permits everything. `inode` is the file that loses the name, or null.
Result<uint32_t> run_name_check(const NameCheck& check, const AccessRules& directory,
                                const Inode* inode);

Task<Result<Entry>> create_file(const NamespaceServices& services, InodeId parent,
                                std::string_view name, NewFile file,
                                SpacePriority priority = SpacePriority::kGrowth);
Task<Result<Entry>> create_unnamed_file(const NamespaceServices& services, InodeId parent,
                                        NewFile file);
Task<Result<Entry>> link_file(const NamespaceServices& services, InodeId id, InodeId parent,
                              std::string_view name, NameCheck check,
                              ChangeReceipt* receipt = nullptr, AccessCheck check_source = {});
Task<Result<>> unlink_file(const NamespaceServices& services, InodeId parent, std::string_view name,
                           NameCheck check, ChangeReceipt* receipt = nullptr);

// The records and locks of a new inode.
struct NewInode {
  RecordClaim record;
  RecordClaim index_record;  // This and the next two are for a directory only.
  RecordClaim bucket_record;
  LockGuard index_guard;
  LockGuard open_guard;
  LockGuard inode_guard;
};

// A device file whose creation needs no further suspension.
struct PreparedWhiteout {
  InodeFields fields;
  QuotaReservation quota;
  NewInode inode;
};

// With `replaces_charge`, an inode leaves the project of `parent` in the same step.
Task<Result<PreparedWhiteout>> prepare_whiteout(const NamespaceServices& services,
                                                const AccessRules& parent, const NewFile& file,
                                                bool replaces_charge);

}  // namespace rollfs
