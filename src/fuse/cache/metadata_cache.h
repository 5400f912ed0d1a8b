// The names and attributes that the kernel caches: their timeouts and their revocation.
#pragma once

#include <memory>

#include "fuse/cache/attribute_tracker.h"
#include "fuse/cache/entry_cache_policy.h"
#include "fuse/cache/inode_table.h"
#include "fuse/cache/name_invalidator.h"
#include "fuse/cache/pause_guard.h"
#include "fuse/cache/reply_tracker.h"
#include "fuse/cache/size_updater.h"
#include "fuse/protocol/request_queue.h"

namespace rollfs {

class KernelMetadataCache {
 public:
  KernelMetadataCache(EventLoop& loop, FuseChannel channel, InodeTable& table,
                      NameInvalidator& names, SizeUpdater& sizes,
                      std::unique_ptr<PauseGuard> pause_guard);

  EntryCachePolicy& get_policy() { return policy_; }

  // Call for each request that arrives.
  void observe_request(const Request& request) { replies_.observe_request(request.header.pid); }
  // Call before the reply to `request` is sent, whatever its result.
  void invalidate_changed_attributes(const Request& request);
  // True if update_size() must precede `reply`. `requests` includes `request`.
  bool needs_size_update(const Request& request, const Reply& reply, RequestQueue& requests);
  // Returns false if `request`, then a GETATTR, must be executed again.
  Task<bool> update_size(const Request& request, Reply& reply);
  // Returns the time until which the reply to `request` must be delayed, if any.
  std::optional<TimePoint> get_earliest_reply_time(const Request& request);
  // Call before each successful `reply`, which describes `inode`, is sent.
  void record_reply(const PendingRequest& request, Reply& reply, KernelInodeId inode);
  // Sends `reply`, which describes `inode`, with timeouts that end before `lease_expiry`.
  void send_cacheable_reply(const Request& request, Reply& reply, KernelInodeId inode,
                            TimePoint lease_expiry);

  // Call when the kernel has forgotten `inode`.
  void erase_inode(KernelInodeId inode);

  // Returns false if the kernel does not have `inode`, but may yet cache its attributes.
  bool invalidate_attributes(KernelInodeId inode);
  // See KernelCache.
  Task<> revoke_attributes(InodeId id);
  Task<> revoke_name(InodeId id);
  Task<> revoke_entries(InodeId directory);

  // See FuseSession.
  [[nodiscard]] TimePoint get_cache_expiry() const { return cache_expiry_; }
  Task<> restrict_caching();
  void lift_caching_restriction() { is_restricted_ = false; }
  // Call when this daemon takes over, since the kernel may not have processed the last replies of
  // the previous one.
  void inherit_replies();

 private:
  void defer_storing(const Request& request, const fuse_attr& attributes, KernelInodeId inode);
  void record_cached_name(const Request& request, const fuse_entry_out& entry, TimePoint expiry);

  EventLoop& loop_;
  FuseChannel channel_;
  InodeTable& table_;
  NameInvalidator& names_;
  SizeUpdater& sizes_;
  std::unique_ptr<PauseGuard> pause_guard_;
  AttributeTracker attributes_;
  EntryCachePolicy policy_;
  ReplyTracker replies_;
  // The completion of a write makes the kernel discard the attributes of each concurrent request,
  // so a stream of writes would hide new permissions. Their replies wait until this time.
  boost::unordered_flat_map<KernelInodeId, TimePoint> write_resume_times_;
  bool is_restricted_ = false;
  TimePoint cache_expiry_;
  TimePoint unsaved_cache_expiry_;  // Of the timeouts that the saved state does not describe.
};

}  // namespace rollfs
