// Keeps a file from being executed or sealed on one node while another has it open for writing
// (ETXTBSY).
#pragma once

#include "fs/inode/reference_table.h"
#include "fs/open_files/watch_set.h"
#include "fs/open_files/watcher_client.h"

namespace rollfs {

// A node that starts a use takes the kExecution lock in the mode of that use, and asks its watchers
// whether they still have the other one. A writer omits that lock if nobody can be executing the
// file. If the file becomes executable afterward, the writer is a watcher of its kInode lock.
class UseExclusion : private LockHooks {
 public:
  UseExclusion(Volume& volume, InodeCache& inodes, ReferenceTable& references, WatchSet& watches,
               WatcherClient& client);

  Task<Result<>> check_use(InodeId id, ExclusiveUse use);
  // Takes the kExecution lock for the uses that began in an earlier incarnation or protocol
  // version.
  Task<Result<>> restore_uses(InodeId id);
  Task<bool> answer_query(UseQuery query);
  // True if this node writes an executable file or executes one that no longer is. It must then
  // watch the kInode lock before it lowers it to PR, since it may have changed the mode itself.
  // Either use counts if the inode is not cached, as after a live upgrade.
  [[nodiscard]] bool has_use_against_mode(InodeId id) const;
  // `inode` is locked in EX, which excludes new writers.
  Task<bool> has_remote_writer(const LockedInode& inode);
  // A candidate may have InodeFields::seals_on_close. The close of any other file takes no lock.
  void add_seal_candidate(InodeId id);
  bool take_seal_candidate(InodeId id) { return seal_candidates_.erase(id) > 0; }

 private:
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;
  [[nodiscard]] bool has_use(InodeId id, ExclusiveUse use) const;

  Volume& volume_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  WatchSet& watches_;
  WatcherClient& client_;
  std::set<InodeId> seal_candidates_;
};

}  // namespace rollfs
