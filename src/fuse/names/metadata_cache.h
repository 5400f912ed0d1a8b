// The names and attributes that the kernel caches: their timeouts and their revocation.
#pragma once

#include <memory>

#include "fuse/names/name_pins.h"
#include "fuse/names/pause_guard.h"
#include "fuse/state/request_queue.h"

namespace rollfs {

struct ListingEntry {
  KernelInodeId inode = 0;
  fuse_direntplus* encoding = nullptr;  // Within the reply.
  bool may_cache_attributes = false;
};

// Keeps its state per inode in KernelInode::metadata.
class KernelMetadataCache {
 public:
  KernelMetadataCache(EventLoop& loop, FuseChannel channel, WorkerThreads& workers,
                      InodeTable& table, std::unique_ptr<PauseGuard> pause_guard);

  NameRevoker& get_name_revoker() { return name_revoker_; }
  [[nodiscard]] const NameRevoker& get_name_revoker() const { return name_revoker_; }
  NamePins& get_name_pins() { return pins_; }
  void enable_name_expiry() { name_revoker_.enable_expiry(); }

  // See EntryCachePolicy. `age` is the result of Operations::get_entries_age().
  void record_scratch_file(KernelInodeId parent, bool was_looked_up);
  void record_listing(KernelInodeId directory);
  bool may_cache_subdirectory(KernelInodeId parent, KernelInodeId subdirectory, Duration age);
  Duration choose_new_file_duration(KernelInodeId parent);
  Duration choose_lookup_duration(KernelInodeId parent, Duration age);
  // For a READDIRPLUS.
  bool may_cache_listing(const Request& request, Duration age);

  // Call for each request that arrives.
  void observe_request(const Request& request) { replies_.observe_request(request); }
  ReplyTracker& get_reply_tracker() { return replies_; }
  // True if `request` may let a path walk use a revoked name, and must wait before its execution.
  [[nodiscard]] bool is_blocked(const Request& request) const {
    return request.header.opcode == FUSE_GETATTR && is_blocked(request.header.nodeid);
  }
  Task<> wait_until_unblocked(const Request& request);
  // Call before the worker makes the kernel store the current `permissions`.
  void expect_permissions(KernelInodeId inode, const Permissions& permissions) {
    get_state(inode).attributes.expect_permissions(permissions, replies_.get_next_event());
  }
  // Returns when the inspectable callers have processed the earlier replies about `inode` to
  // `opcode`: FUSE_SETATTR, or FUSE_GETXATTR for the access ACL.
  Task<> wait_for_replies(KernelInodeId inode, uint32_t opcode);
  // Call before the reply to `request` is sent, whatever its result.
  void invalidate_changed_attributes(const Request& request);
  // Sends the successful `reply`, which describes `inode`, with timeouts that end before
  // `lease_expiry`.
  void send_reply(const Request& request, Reply& reply, KernelInodeId inode,
                  TimePoint lease_expiry);
  // The same for a READDIRPLUS. `entries` are those of `reply` that have an inode.
  void send_listing(const Request& request, const Reply& reply,
                    std::span<const ListingEntry> entries, TimePoint lease_expiry);
  // Call before an error is sent for `request`, whose change may still take effect.
  void revoke_changed_names(const Request& request);

  // Call when the kernel has forgotten `inode`.
  void erase_inode(KernelInodeId inode);

  // Returns false if the kernel does not have `inode`, but may yet cache its attributes.
  bool invalidate_attributes(KernelInodeId inode);
  // See KernelCache.
  Task<> revoke_attributes(InodeId id);
  // `is_changing_directories` is that of DirectoryMover.
  Task<> revoke_name(InodeId id, std::function<bool()> is_changing_directories);
  Task<> revoke_entries(InodeId directory);
  // Call when the node has lost its locks.
  void revoke_all();
  // Ends the revocations. The kernel must get no further successful reply.
  void stop();

  // See FuseSession.
  [[nodiscard]] TimePoint get_cache_expiry() const;
  Task<> restrict_caching();
  void lift_caching_restriction() { is_restricted_ = false; }
  [[nodiscard]] bool is_handover_pending() const { return is_restricted_; }
  // Call when this daemon takes over, since the last replies of the previous one have timeouts.
  void inherit_replies();

 private:
  MetadataState& get_state(KernelInodeId inode) { return table_.get_inode(inode).metadata; }
  [[nodiscard]] bool is_blocked(KernelInodeId directory) const {
    return name_revoker_.is_blocked(directory) || pins_.is_blocked(directory);
  }
  DirectoryUsage& get_usage(KernelInodeId directory);

  void record_attributes(const Request& request, Reply& reply, KernelInodeId inode);
  // True if the kernel would resume the timeout of an earlier reply while it stores the next one.
  bool may_resume_timeout(KernelInodeId inode);
  void discard_attributes(KernelInodeId inode);
  void defer_storing(const Request& request, const Reply& reply, KernelInodeId inode);
  Duration compute_max_timeout(TimePoint lease_expiry);
  // Returns the invalidation count for record_attribute_timeout(), which follows the processing.
  uint32_t begin_attribute_timeout(KernelInodeId inode, Duration timeout);
  void record_attribute_timeout(KernelInodeId inode, uint32_t invalidation_count, Duration timeout);
  void choose_timeouts(const Request& request, Reply& reply, TimePoint lease_expiry,
                       TrackedReply& tracked);
  void record_processed_reply(const TrackedReply& reply);
  void record_invalidation(MetadataState& state);
  // Returns the replies with an attribute timeout from which the kernel may yet create `inode`.
  [[nodiscard]] std::vector<TrackedReply> list_entry_replies(KernelInodeId inode) const;

  EventLoop& loop_;
  FuseChannel channel_;
  InodeTable& table_;
  std::unique_ptr<PauseGuard> pause_guard_;
  EntryCachePolicy policy_;
  ReplyTracker replies_;
  NameRevoker name_revoker_;
  NamePins pins_;
  bool is_restricted_ = false;
  TimePoint latest_timeout_start_;  // Of the reply that is being sent.
  TimePoint cache_expiry_;          // Does not cover the replies in `replies_`.
  TaskScope late_revocations_;
};

}  // namespace rollfs
