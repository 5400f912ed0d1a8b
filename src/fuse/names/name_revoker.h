// Ends the timeouts of cached names, without making another node wait for this kernel.
#pragma once

#include "fuse/names/absent_names.h"
#include "fuse/names/directory_state.h"
#include "fuse/state/reply_tracker.h"

namespace rollfs {

// Expiring a name waits for the calls that hold the kernel's lock on its directory, which may wait
// for the cluster lock that is being revoked, and for each thread that has yet to process a reply
// with that name. If that takes long, the directory is *blocked* instead: its attributes are
// invalidated, so each later path walk sends a GETATTR before it uses a name, and that GETATTR
// waits until the names have expired. See journal/late-callers.md.
//
// Names are expired, not removed, since a removal breaks getcwd() and detaches mounts.
class NameRevoker {
 public:
  using AttributeInvalidator = std::function<void(KernelInodeId)>;

  NameRevoker(EventLoop& loop, FuseChannel channel, WorkerThreads& workers, InodeTable& table,
              ReplyTracker& replies, AttributeInvalidator invalidate_attributes);

  // Without FUSE_EXPIRE_ONLY, each name keeps its timeout to the end.
  void enable_expiry() { can_expire_ = true; }
  void save_state(StateWriter& writer) const { writer.write(can_expire_); }
  void restore_state(StateReader& reader) { reader.read_into(can_expire_); }

  // Call before the reply that reports `name` as absent. True if it may get kAbsentNameTimeout.
  bool try_add_absent_name(NameView name);
  // Revokes the result of InodeTable::recover_state().
  void recover_absent_names(const std::map<RecoveryRecord::NameSlot, Name>& names);
  // Returns when no name has kAbsentNameTimeout. No reply may give it meanwhile.
  Task<> revoke_absent_names();
  // Call when the kernel has processed `reply`, which has a name timeout.
  void record_cached_name(const TrackedReply& reply);
  // Call before the reply to a rename, with which the kernel moves the timeout of a name of
  // `inode`, which is 0 if the table lacks that name.
  void record_rename(uint32_t thread_id, KernelInodeId inode, KernelInodeId source_parent,
                     NameView target);
  // Call before another node may change the entries of `directory`.
  void record_remote_change(KernelInodeId directory);
  // A call that started by this time can hold a cached file name that another node has removed.
  [[nodiscard]] TimePoint get_outdated_lookup_expiry() const { return outdated_lookup_expiry_; }
  // Call before another node may remove the names of the directory or new file `inode`.
  void record_remote_removal(KernelInodeId inode);
  // Returns those that a running call can hold without a LOOKUP, with the end of that possibility.
  const std::map<Name, TimePoint>& get_outdated_names();

  // True if the kernel may use a name that `backing` ties to `inode`.
  [[nodiscard]] bool has_cached_names(KernelInodeId inode, NameBacking backing);
  // Returns when no later call can use such a name. While `may_deadlock`, if set, returns false,
  // the local calls are known not to wait for the revoked lock, and get longer to finish.
  Task<> revoke_names(KernelInodeId inode, NameBacking backing,
                      std::function<bool()> may_deadlock = nullptr);
  // These two block at once.
  void revoke_names_now(KernelInodeId inode, NameBacking backing);
  void revoke_all_names();
  // The name timeouts of the processed replies, except kAbsentNameTimeout, end by this time.
  [[nodiscard]] TimePoint get_latest_expiry() const { return latest_expiry_; }
  void cancel_revocations() { revocations_.cancel_all(); }

  [[nodiscard]] bool is_revoking(KernelInodeId directory) const;
  [[nodiscard]] bool is_blocked(KernelInodeId directory) const;
  Task<> wait_until_unblocked(KernelInodeId directory);

 private:
  // The names of one directory that must expire.
  struct Revocation {
    std::vector<std::string> names;
    TimePoint expiry;                   // Of `names`.
    std::vector<TrackedReply> replies;  // Unprocessed, so their timeouts have no known end.
    std::vector<RecoveryRecord::NameSlot> absent_name_slots;
  };

  [[nodiscard]] std::vector<TrackedReply> list_replies(KernelInodeId inode, NameBacking backing);
  // Returns the directories of the names.
  std::vector<KernelInodeId> start_revocations(KernelInodeId inode, NameBacking backing);
  void start_revocation(KernelInodeId parent, Revocation revocation);
  void block_directory(KernelInodeId directory);
  Task<> expire_names(KernelInodeId parent, Revocation revocation);
  Task<> wait_for_caller(TrackedReply reply, TimePoint start_time);

  EventLoop& loop_;
  FuseChannel channel_;
  WorkerThreads& workers_;
  InodeTable& table_;
  ReplyTracker& replies_;
  AttributeInvalidator invalidate_attributes_;
  bool can_expire_;
  AbsentNames absent_names_{table_};
  TimePoint latest_expiry_;
  TimePoint outdated_lookup_expiry_ = TimePoint::min();
  std::map<Name, TimePoint> outdated_names_;
  TimePoint next_sweep_time_;
  TaskScope revocations_;
};

}  // namespace rollfs
