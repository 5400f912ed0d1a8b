// Makes the kernel store the current permissions of an inode before it checks a call against them.
#pragma once

#include "fs/filesystem.h"
#include "fuse/names/metadata_cache.h"
#include "fuse/state/mount_worker.h"
#include "fuse/state/request_queue.h"

namespace rollfs {

enum class StoreOutcome : uint8_t {
  kStored,
  kDiscarded,
  kBlocked,      // The job waits for something that can be waiting for its result.
  kUnreachable,  // The worker cannot open the inode, or may not change it.
};

// A permission check sends one GETATTR, and uses the stored mode if the kernel discards the reply.
// A check of the owner sends none. So the worker stores new permissions and reads them back, while
// that GETATTR or the remote change waits.
//
// A caller can have made its check earlier, under the kernel's lock on the inode. The daemon
// repeats such checks, which it cannot for an uninspectable caller. If there can be any, the worker
// passes that lock, after which the kernel's checks count. See journal/pushed-permissions.md.
class PermissionSynchronizer {
 public:
  struct Dependencies {
    EventLoop& loop;
    MountWorker& worker;
    InodeTable& table;
    RequestQueue& requests;
    KernelMetadataCache& metadata_cache;
    std::function<bool()> is_paused;  // For a handover or a stop.
  };

  explicit PermissionSynchronizer(const Dependencies& dependencies);

  // True if prepare_reply() must precede `reply`.
  [[nodiscard]] bool needs_preparation(const PendingRequest& request,
                                       const Result<Reply>& reply) const;
  // Returns false if `request` must be executed again. Can replace `reply` with an error.
  Task<bool> prepare_reply(PendingRequest& request, Result<Reply>& reply);

  // Returns kStored when the kernel has permissions, and a link count, from after this call.
  Task<StoreOutcome> store_permissions(KernelInodeId inode, bool may_walk_path = true);
  // True if the kernel's checks of uninspectable callers do not count until its lock is passed.
  [[nodiscard]] bool needs_lock_pass(KernelInodeId inode) const;
  // Returns true if that was needed and has succeeded, which also stores the permissions.
  Task<bool> try_pass_lock(KernelInodeId inode);

  // See KernelCache::update_permissions().
  Task<> accept_update(Attributes attributes, uint64_t version);
  Task<> refresh_open_file(KernelInodeId inode);
  // Returns the attributes with which `request` must be answered, or null.
  [[nodiscard]] const Attributes* find_pushed_attributes(const Request& request) const;

  // Starts to store the changes that this node has missed. `filesystem` must outlive that.
  void refresh_all_inodes(Filesystem& filesystem);
  // Does that if the predecessor in a handover had not stored all changes.
  void resume_refresh(Filesystem& filesystem);
  // Returns when that has no call of the filesystem running. None starts while `is_paused`.
  Task<> wait_for_read();
  void detach_filesystem();

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  [[nodiscard]] AttributeTracker& get_tracker(KernelInodeId inode) const {
    return dependencies_.table.get_inode(inode).metadata.attributes;
  }
  [[nodiscard]] bool has_request(const std::function<bool(const Request&)>& predicate) const;
  Task<bool> verify_ownership(KernelInodeId inode);
  Task<> read_inherited_ownership(KernelInodeId inode, bool may_walk_path);
  Task<bool> try_store_update(KernelInodeId inode);
  // Gives up when the job has been blocked for `max_blocked_duration`.
  Task<StoreOutcome> run_job(WorkerJobKey key, bool may_walk_path, Duration max_blocked_duration);
  // Returns the queue that is notified after the next refresh of `inode` that starts.
  std::shared_ptr<WaitQueue> request_refresh(KernelInodeId inode);
  Task<> run_requested_refreshes(KernelInodeId inode);
  Task<> run_refresh(KernelInodeId inode);
  Task<> run_sweeps(Filesystem& filesystem);
  Task<> run_sweep(Filesystem& filesystem);

  Dependencies dependencies_;
  bool can_inspect_all_callers_;
  bool is_reading_ = false;
  bool needs_sweep_ = false;  // In addition to a running one.
  // Of the running calls of accept_update().
  std::map<KernelInodeId, const Attributes*> pushed_attributes_;
  // An entry for each task of `refreshes_`. It is null if no further refresh has been requested.
  std::map<KernelInodeId, std::shared_ptr<WaitQueue>> next_refreshes_;
  TaskScope refreshes_{dependencies_.loop};
  TaskScope sweep_{dependencies_.loop};
};

}  // namespace rollfs
