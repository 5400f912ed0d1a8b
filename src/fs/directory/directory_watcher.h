// The kDirectoryName locks, through which a node learns that another has renamed a directory.
#pragma once

#include <set>

#include "fs/directory/directory_cache.h"

namespace rollfs {

// A node that loses the lock of a directory that it references requests it again at once. It gets
// it after the rename, and keeps it until its kernel has moved the directory too. The renaming
// node takes the lock a second time to wait for that. See journal/remote-renames.md.
class DirectoryWatcher : private LockHooks, private DirectoryLocator {
 public:
  DirectoryWatcher(Volume& volume, InodeCache& inodes, ReferenceTable& references,
                   DirectoryCache& directories);

  // Locks the name of a directory for its rename or removal.
  Task<Result<LockGuard>> lock_name(RecordNumber number);
  // Call after a rename of the directory, without any lock.
  Task<> wait_for_other_nodes(RecordNumber number);
  // As DirectoryLocator::start_following(), but returns when the kernel has looked the directory
  // up.
  Task<> follow_directory(InodeId id, std::shared_ptr<void> pin);
  // Ends the background work.
  void stop();

 private:
  void handle_conflict(LockName name, LockMode requested_mode) override;
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;
  Task<Result<DirectoryLocation>> locate_directory(InodeId id, std::string likely_name) override;
  void start_following(InodeId id, std::shared_ptr<void> pin) override;

  Task<Result<bool>> has_entry(const LockedDirectory& parent, std::string_view name, InodeId id);

  Volume& volume_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  DirectoryCache& directories_;
  std::multiset<RecordNumber> requested_names_;  // By lock_name().
  bool is_stopped_ = false;
  TaskScope followers_;
};

}  // namespace rollfs
