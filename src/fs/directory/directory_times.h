// The modification time of directories. That of a shared one is in its times record, which readers
// cache under the kDirectoryTimes lock, and which a persistent change updates before it returns.
// The changes of scratch files bypass the lock, and so do all changes during a term
// (DirectoryTerms). See journal/directory-times.md.
#pragma once

#include <set>

#include "fs/directory/directory_terms.h"

namespace rollfs {

class DirectoryTimes : private LockHooks {
 public:
  // How long the kernel may cache the times of a shared directory. With the delays of the exchange,
  // the change of a scratch file shows on every node within 1 s.
  static constexpr Duration kMaxCacheDuration = 900ms - (2 * ScratchTimeExchange::kBatchDelay);

  DirectoryTimes(Volume& volume, Transport& transport, InodeCache& inodes,
                 ReferenceTable& references, DirectoryCache& directories, SlotTable& table,
                 std::function<TimePoint()> get_lease_expiry);

  DirectoryTerms& get_terms() { return terms_; }

  // Makes the times current. Follows the kInode locks in the lock order.
  Task<Result<>> lock_for_reading(LockedDirectory& directory);
  // The same, but returns false instead of waiting.
  bool try_lock_for_reading(LockedDirectory& directory) const;
  // Returns the time of the last change under a bucket lock, or zero if the directory is not
  // shared. Requires lock_for_reading(). Omits the changes of a term.
  Timestamp report_shared_time(const Directory& directory);
  // The times record of a shared directory, merged with the changes of scratch files.
  DirectoryTimesRecord get_shared_times(const Directory& directory);

  // Call it under the locks of all buckets and inodes that the operation changes, so that a node
  // that sees the new time cannot see the old entries. Can fail with kErrorTermBusy.
  Task<Result<>> lock_for_persistent_change(LockedDirectory& directory);
  // Belongs to the step that changes an entry. A persistent change starts its commit. That of a
  // scratch file needs no lock_for_persistent_change(), and returns the time if other nodes may see
  // it late. A `subdirectory_delta` requires a term or the index lock in EX.
  std::optional<Timestamp> record_change(const LockedDirectory& directory, bool is_scratch_file,
                                         int subdirectory_delta = 0);
  // Follows the commit of a change, and precedes the release of its locks. Returns when every node
  // sees the time of a persistent change.
  static Task<Result<>> wait_until_visible(const LockedDirectory& directory) {
    return directory.announcement ? wait_for_announcement(directory.announcement) : Result<>();
  }
  // False if no node has recently used a scratch file in the shared `directory`.
  bool may_have_scratch_files(const Directory& directory);
  // False until this node can have heard of the scratch files in all directories.
  [[nodiscard]] bool knows_scratch_writers() const;

  // Returns when every node sees the change at `time`, which record_change() has returned.
  // The caller holds no lock.
  Task<Result<>> publish_time(InodeId id, Timestamp time);
  // Publishes the scratch changes that are the last in their directory, as far as this node knows.
  // Includes those of failed nodes that this one has reported.
  Task<Result<>> publish_own_changes();
  // Precedes publish_own_changes() at an unmount: any writer may have failed unnoticed.
  void adopt_reported_changes() { exchange_.adopt_reported_changes(0s); }
  // Sends the scratch changes to the other nodes without their delay, and publishes none of them.
  // For the pause of an upgrade, which publications would lengthen.
  void hand_over_scratch_changes();
  // Returns when the background work has finished.
  Task<> stop();

 private:
  Task<Result<>> prepare_downconversion(LockName name, LockMode granted_mode, LockMode target_mode,
                                        LockValue& value) override;

  Task<Result<>> lock_record(LockedDirectory& directory, LockMode mode);
  Task<Result<>> load_record(const LockedDirectory& directory);
  Task<Result<>> lock_record_unless_reached(LockedDirectory& directory, Timestamp time);
  Task<Result<>> convert_unless_overtaken(LockedDirectory& directory);
  Timestamp choose_change_time(const Directory& directory);
  void update_index(const LockedDirectory& directory, int subdirectory_delta);
  void update_record(const LockedDirectory& directory, Timestamp time);
  Task<Result<>> publish_time_under_lock(InodeId id, Timestamp time, LockMode index_mode);
  Task<Result<>> publish_time_in_term(const LockedDirectory& directory, Timestamp time);
  void start_publication(InodeId id, Timestamp time);
  Task<> run_publication(InodeId id, Timestamp time);
  Task<> run_idle_publisher();

  Volume& volume_;
  InodeCache& inodes_;
  ReferenceTable& references_;
  DirectoryCache& directories_;
  ScratchTimeExchange exchange_;
  DirectoryTerms terms_;
  TimePoint start_time_;
  std::set<RecordNumber> publishing_directories_;
  TaskScope publications_;
  TaskScope idle_publisher_;
};

}  // namespace rollfs
