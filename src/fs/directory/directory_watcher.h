// The kDirectoryName locks, through which a node learns that another has renamed a directory.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "fs/directory/name_resolver.h"

namespace rollfs {

// A node that loses the lock of a directory that it references requests it again at once. It gets
// it after the rename, and keeps it until its kernel has moved the directory too. The renaming
// node takes the lock a second time to wait for that. See journal/remote-renames.md.
class DirectoryWatcher : private LockHooks, private DirectoryLocator {
 public:
  DirectoryWatcher(Volume& volume, InodeCache& inodes, ReferenceTable& references,
                   DirectoryCache& directories, PendingNames& pending_names,
                   NameResolver& resolver);

  using SubdirectoryGuards = std::vector<std::shared_ptr<LockGuard>>;

  // Each rename or removal of a subdirectory of `parents` holds these locks in PR, so EX excludes
  // them all. Shares the guards of a freeze of this node.
  Task<Result<SubdirectoryGuards>> lock_subdirectories(std::set<InodeId> parents, LockMode mode);
  // See Filesystem::lock_subdirectories().
  Task<Result<SubdirectoryFreeze>> lock_subdirectories(std::set<InodeId> parents);
  // Takes the name lock of a referenced directory, and keeps it until another node needs it.
  Task<> watch_name(InodeId id);
  // Locks the name of a directory for its rename or removal. The lock value tells its followers
  // `new_name_hash`, as a hint.
  Task<Result<LockGuard>> lock_name(RecordNumber number,
                                    std::optional<uint64_t> new_name_hash = {});
  // Call after a rename of the directories, without any lock. Ignores the number 0.
  Task<> wait_for_other_nodes(std::array<RecordNumber, 2> numbers);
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

  void spawn_follower(InodeId id, std::shared_ptr<void> pin);
  Task<> follow_queued_directories();
  void keep_name_guard(InodeId id, LockGuard guard);
  // Returns the name of `id` in the bucket of `hash`, which is empty if there is none.
  Task<Result<std::string>> find_name(InodeId parent, uint64_t hash, InodeId id);

  Volume& volume_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  DirectoryCache& directories_;
  PendingNames& pending_names_;
  NameResolver& resolver_;
  std::multiset<RecordNumber> requested_names_;   // By lock_name().
  std::multimap<InodeId, uint64_t> name_hashes_;  // From the lock values of running followers.
  std::map<InodeId, std::weak_ptr<LockGuard>> frozen_parents_;
  std::deque<std::pair<InodeId, std::shared_ptr<void>>> queued_directories_;  // With their pins.
  bool is_stopped_ = false;
  TaskScope followers_;
  TaskScope queue_followers_;
};

}  // namespace rollfs
