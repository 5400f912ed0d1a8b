// Moves the dentry of a directory that another node has renamed.
#pragma once

#include <filesystem>
#include <set>

#include "fs/filesystem.h"
#include "fuse/host/covered_paths.h"
#include "fuse/names/name_pins.h"
#include "fuse/state/mount_worker.h"
#include "fuse/state/request_queue.h"

namespace rollfs {

// getcwd(), /proc and the mounts below a directory follow its dentry, without a request. No
// notification moves a dentry, but a lookup of the new name does, so a thread of the daemon makes
// one. See journal/remote-renames.md.
class DirectoryMover {
 public:
  struct Dependencies {
    EventLoop& loop;
    FuseChannel channel;
    WorkerThreads& workers;
    InodeTable& table;
    RequestQueue& requests;
    NamePins& pins;
    MountWorker& worker;
  };

  explicit DirectoryMover(const Dependencies& dependencies)
      : dependencies_(dependencies), moves_(dependencies_.loop) {}

  // A filesystem without a locator has no remote renames to follow.
  void set_locator(DirectoryLocator& locator) { locator_ = &locator; }
  // Call after a lookup whose name is not cacheable, since a rename can be in progress.
  void watch_directory(InodeId id);
  // Call when the lookup of a rename has found the directory `id` under a new `name`. That lookup
  // cannot move the dentry, although a revalidation may have given the table this name.
  void start_missed_move(InodeId id, NameView name);
  // Call after a rejoin or a handover, before any request is served.
  void watch_all_directories();
  // Call when the abandoned `request` has ended. The kernel has unhashed the dentries of a rename.
  void restore_dentries(const Request& request);
  // See KernelCache::follow_directory().
  Task<> move_directory(InodeId id);
  // Call before the LOOKUP `request` finds the directory `id`. If its reply must move the dentry,
  // the kernel only tries the locks for that, and otherwise gives ESTALE. Returns true after a wait
  // for the earlier requests that hold those locks.
  Task<bool> wait_for_lock_holders(const PendingRequest& request, InodeId id);
  // False if no mount covers the dentry of `name`.
  Task<bool> may_be_mountpoint(NameView name);
  // Call when a LOOKUP has found `actual_inode`, or nothing. True if that reply could make the
  // kernel invalidate the dentry of a directory whose move has outlasted its pin, and detach the
  // mounts below it.
  Task<bool> may_detach_mounts(const Request& request, NameView name,
                               std::optional<InodeId> actual_inode);
  // True if a local call that holds the kernel's lock on a directory may wait for a name lock.
  [[nodiscard]] bool is_changing_directories() const { return !list_changes().empty(); }
  // Registers such a call in both parents while the result exists.
  [[nodiscard]] std::shared_ptr<const void> begin_directory_change(KernelInodeId parent,
                                                                   KernelInodeId other_parent);
  void stop() { moves_.cancel_all(); }

 private:
  struct Move {
    std::shared_ptr<NamePin> pin;
    TimePoint start_time;
    TimePoint deadline;                   // The pin is lifted then.
    std::set<KernelInodeId> old_parents;  // The dentry is in one of these.
    std::set<Name> names;                 // The same, also after the pin is lifted.
    int lookup_count = 0;
  };

  // Returns null if the kernel has no name for `id`.
  [[nodiscard]] const Name* find_name(InodeId id) const;
  [[nodiscard]] bool has_outdated_name(InodeId id) const;
  // As build_inode_path(), but only the last component while an ancestor may have another name.
  [[nodiscard]] std::string build_dentry_path(NameView name) const;
  // Returns `path`, an earlier result of that, or only the last component if it has changed.
  [[nodiscard]] std::string confirm_dentry_path(NameView name, const std::string& path) const;
  Task<bool> may_have_mounts_below(std::set<Name> names);
  [[nodiscard]] Task<CoveredPaths> read_covered_paths() const;
  void set_outdated_name(InodeId id, bool is_outdated) const;
  Task<Result<DirectoryLocation>> locate_directory(InodeId id);
  Task<Result<>> start_move(std::shared_ptr<NamePin> pin);
  Task<> run_move(Move move);
  // A rename of an ancestor can make the lookup of `target` fail, or find another directory.
  void finish_move(const std::shared_ptr<NamePin>& pin, const Name& target, bool was_found);
  // `path` leads from the root to an entry in the parent of `name`.
  Task<bool> move_dentry(Move& move, Name name, std::vector<DirectoryLocation> path);
  // The job ends when it has passed the kernel's lock of each of `parents`.
  [[nodiscard]] std::shared_ptr<WorkerThreads::Job> start_lock_barrier(
      std::set<KernelInodeId> parents) const;
  Task<int> run_lookup(Move& move, Name name, std::vector<DirectoryLocation> path);
  // Lifts the pin of an overdue move. Returns the time of the next check.
  TimePoint check_deadline(Move& move) const;
  // Postpones `deadline` while a call from around `start_time` may hold a lock that the move needs.
  void extend_deadline(const NamePin& pin, TimePoint start_time, TimePoint& deadline) const;
  [[nodiscard]] bool has_pending_lookup(const NamePin& pin, NameView ignored_name) const;
  // Returns both parents and then the named inodes, if `request` renames or removes a directory.
  [[nodiscard]] std::vector<KernelInodeId> list_changed_directories(const Request& request) const;
  // Returns such a list for each call that is_changing_directories() describes. Omits each RMDIR
  // that has run for less than `min_removal_age`.
  [[nodiscard]] std::vector<std::vector<KernelInodeId>> list_changes(
      Duration min_removal_age = 0s) const;
  // True if one of those calls holds a kernel lock that the move of `pin` needs.
  [[nodiscard]] bool may_block_move(const NamePin& pin) const;

  Dependencies dependencies_;
  DirectoryLocator* locator_ = nullptr;
  std::vector<std::weak_ptr<std::vector<KernelInodeId>>> changes_;  // Registered ones.
  std::vector<const Move*> running_moves_;
  std::set<uint64_t> waiting_request_ids_;  // In wait_for_lock_holders().
  TaskScope moves_;
};

}  // namespace rollfs
