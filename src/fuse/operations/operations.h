// Translates FUSE requests into calls of the filesystem.
#pragma once

#include <sys/mount.h>

#include "fs/filesystem.h"
#include "fuse/data/loss_reports.h"
#include "fuse/data/open_file_tracker.h"
#include "fuse/data/page_invalidator.h"
#include "fuse/data/split_calls.h"
#include "fuse/host/lookup_caller.h"
#include "fuse/names/directory_mover.h"
#include "fuse/names/metadata_cache.h"
#include "fuse/names/name_invalidator.h"
#include "fuse/names/permission_synchronizer.h"
#include "fuse/operations/access_time_updater.h"
#include "fuse/operations/directory_listing.h"
#include "fuse/operations/kernel_retries.h"
#include "fuse/operations/link_retries.h"
#include "fuse/operations/parent_lock_probe.h"
#include "fuse/operations/resolved_names.h"
#include "fuse/protocol/request.h"
#include "fuse/state/request_throttle.h"

namespace rollfs {

// Knows nothing about the lease. The kernel keeps the inodes that a request names until the reply.
class Operations {
 public:
  struct Handler {
    Task<Result<Reply>> (Operations::*execute)(Request& request) = nullptr;
    // The request may be executed again if its outcome is unknown.
    bool is_repeatable = false;
  };

  // True if the kernel has that size of the regular file, and no mapping can change the file.
  using StoredSizeTest = std::function<bool(KernelInodeId, uint64_t size)>;

  Operations(EventLoop& loop, WorkerThreads& workers, MountWorker& worker, Filesystem& filesystem,
             InodeTable& table, NameInvalidator& names, DirectoryMover& directory_mover,
             PageInvalidator& pages, KernelMetadataCache& metadata_cache,
             PermissionSynchronizer& permissions, RequestThrottle& throttle,
             LossReports& loss_reports, OpenFileTracker& open_files, SplitCalls& split_calls,
             bool has_acls, std::function<bool()> is_frozen, uint64_t mount_flags)
      : loop_(loop),
        workers_(workers),
        worker_(worker),
        filesystem_(filesystem),
        table_(table),
        name_invalidator_(names),
        directory_mover_(directory_mover),
        page_invalidator_(pages),
        metadata_cache_(metadata_cache),
        permissions_(permissions),
        throttle_(throttle),
        loss_reports_(loss_reports),
        open_files_(open_files),
        split_calls_(split_calls),
        access_times_(loop, filesystem, metadata_cache, mount_flags),
        is_frozen_(std::move(is_frozen)),
        is_read_only_((mount_flags & MS_RDONLY) != 0),
        has_acls_(has_acls) {}

  // `execute` is null if `opcode` is not an operation of the filesystem.
  static Handler find_handler(uint32_t opcode);
  // Gives the files in `reply`, which is to a READDIRPLUS and is sent next, their inodes.
  std::vector<ListingEntry> add_listed_files(const Request& request, Reply& reply,
                                             const StoredSizeTest& has_stored_size);
  // Drops the references that a successor would not know of, and the names that would mislead it.
  void prepare_handover() {
    retries_.end_all_retries();
    resolved_names_.displace_unmoved_names();
  }
  [[nodiscard]] bool has_unfinished_renames() const {
    return retries_.has_unfinished_renames() || link_retries_.has_recent_retry();
  }
  [[nodiscard]] ResolvedNames::State get_resolved_names() const {
    return resolved_names_.get_state();
  }
  void inherit_resolved_names(ResolvedNames::State state) {
    resolved_names_.inherit_state(std::move(state));
  }

 private:
  // creation_confirmation.cpp
  [[nodiscard]] bool can_keep_creation(const Request& request) const;
  // True if the GETATTR that follows the CREATE `request` may wait for its commit instead.
  bool may_defer_commit(const Request& request);
  // Executes that GETATTR. `receipt` is that of the CREATE.
  Task<Result<Reply>> confirm_creation(Request& request, ChangeReceipt receipt);
  LockQueueDetector& get_lock_queue(const Request& request) {
    return get_directory_state(table_.get_inode(request.header.nodeid)).lock_queue;
  }

  // export_operations.cpp
  Task<Result<Reply>> lookup_handle(Request& request);
  Task<Result<Reply>> lookup_parent(Request& request);
  Task<Result<Reply>> lookup_inode(Request& request, InodeId id);
  // For an OPEN or OPENDIR. Fails with ESTALE if it uses the handle of a file without a link.
  Task<Result<>> check_handle(const Request& request);

  // link_operations.cpp
  Task<Result<Reply>> link(Request& request);
  Task<Result<Entry>> add_link(const Request& request, InodeId id, std::string_view name,
                               AccessCheck check_source);
  // Links the file that has taken the name of `source`.
  Task<Result<Entry>> link_replacement(const Request& request, LinkRetries::Source source,
                                       std::string_view name);

  // listing_operations.cpp
  Task<Result<Reply>> read_directory(Request& request);
  bool can_list_file(NameView name, const Attributes& attributes,
                     const StoredSizeTest& has_stored_size);

  // lookup_operations.cpp
  // Returns how long the entries of `directory` have been unchanged. That is 0 if they may have
  // changed since `start_time`, or may change without a revocation.
  Duration get_entries_age(InodeId directory, TimePoint start_time);
  Task<Result<Reply>> lookup(Request& request);
  Task<Result<Reply>> lookup_for_job(Request& request, std::string_view name, WorkerJobKey job);
  // `checked_inode` has passed check_moved_inode().
  Task<Result<Reply>> lookup_name(Request& request, std::string_view name, bool ignores_pin = false,
                                  InodeId checked_inode = {});
  // Both answer with a file that the name has had earlier in the call of `request`.
  Task<Result<Reply>> lookup_pinned_name(Request& request, std::string_view name, NamePin& pin,
                                         TimePoint start_time, std::optional<InodeId> actual_inode);
  Task<Result<Reply>> lookup_found_file(Request& request, std::string_view name, InodeId id);

  // loss_operations.cpp
  // Yields the lost offset of the file, unless that has no effect on the OPEN `request`.
  Task<Result<std::optional<uint64_t>>> find_loss_at_open(const Request& request, InodeId id);
  Task<Result<Reply>> open_lost_file(Request& request, InodeId id);
  // As Filesystem::read(), but is short if the range contains the lost offset.
  Task<Result<BufferList>> read_until_loss(InodeId id, uint64_t offset, size_t size);
  // For such a read that has failed with `error`.
  Task<Result<BufferList>> read_before_loss(InodeId id, uint64_t offset, size_t size, Error error);
  // For an FSYNC that reports a loss. Has no effect unless it is that of `sync FILE`, and its
  // caller may write the file.
  Task<Result<>> accept_lost_data(const Request& request, InodeId id);

  // moved_inode_checks.cpp
  // See ResolvedNames::list_other_names().
  [[nodiscard]] std::vector<Name> list_other_names(const Request& request, NameView name,
                                                   InodeId id) const;
  // True if an uninspectable rename can have found the directory `id` under another name since the
  // last check of `request`.
  [[nodiscard]] bool is_check_overtaken(const Request& request, NameView name, InodeId id) const;
  // True if a LOOKUP of `name` by an unknown caller counts as a revalidation.
  [[nodiscard]] bool has_dentry(NameView name) const;
  // For a request that shows the earlier lookups of its thread to be those of no rename.
  void end_lookups(const Request& request);
  Task<LookupCaller> inspect_caller(const Request& request);
  Task<ParentLockState> probe_uninspectable_locks(const Request& request, InodeId id,
                                                  std::vector<Name> names);
  // For a LOOKUP that has found `file`, which its thread may hold under `other_names`. Returns
  // nothing if the kernel may get that file.
  Task<Result<std::optional<Reply>>> check_moved_inode(Request& request, NameView name,
                                                       Attributes file,
                                                       std::vector<Name> other_names);
  // Returns a name that the caller may have found before `name` referred to `id`. Its parent is 0
  // if it can be any cached name.
  std::optional<Name> find_possible_source(const Request& request, NameView name, InodeId id,
                                           bool has_waited);
  // True if `request` can be the last LOOKUP of a RENAME_NOREPLACE whose `source` is gone. The
  // kernel would return EEXIST, although the target may have appeared only later.
  Task<bool> has_lost_source(const Request& request, Name source);
  // True if `name` and `names` have referred to `file` at the same time.
  Task<bool> has_all_links(Attributes file, NameView name, std::vector<Name> names);
  // Returns an entry with a new inode that looks like `file`. Requests on it fail with ESTALE.
  Result<Reply> add_substitute(Request& request, Attributes file);
  // Erases the directories without a link, and returns true if there were any. What the kernel
  // does to such a directory harms nothing.
  Task<bool> erase_removed_directories(RenameExpectations& expected);
  // `result` is that of a rename, or of a removal if both names are equal. Returns ESTALE if the
  // kernel must resolve them again. `is_retry` is from the start of the change, which can outlast
  // the record of a retry.
  Task<Result<>> end_name_change(const Request& request, NameView source, NameView target,
                                 bool is_retry, Result<> result);
  Task<Result<>> lock_parents(uint32_t thread_id, KernelInodeId parent,
                              std::set<KernelInodeId> other_parents);

  // name_operations.cpp
  // Returns null unless the kernel has a directory under `name`.
  std::shared_ptr<NamePin> pin_directory(NameView name);
  Task<Result<Reply>> create_and_open(Request& request);
  Task<Result<Reply>> create_temporary_file(Request& request);
  Task<Result<Reply>> create_special_file(Request& request);
  Task<Result<Reply>> create_directory(Request& request);
  Task<Result<Reply>> create_symlink(Request& request);
  Task<Result<Reply>> remove_name(Request& request);
  Task<Result<Reply>> rename(Request& request);
  Task<Result<Reply>> create_entry(Request& request, std::string_view name, NewFile file);
  // Moves the reference that `entry` carries into the table. `name` is empty if it has none.
  Result<Reply> add_entry(Request& request, std::string_view name, const Entry& entry);
  [[nodiscard]] fuse_entry_out encode_entry(KernelInodeId inode,
                                            const Attributes& attributes) const;

  // inode_operations.cpp
  Task<Result<Reply>> get_attributes(Request& request);
  Task<Result<Attributes>> fetch_attributes(const Request& request, InodeId id);
  Task<Result<Reply>> read_attributes(Request& request);
  Task<Result<Reply>> set_attributes(Request& request);
  Task<Result<>> correct_privilege_removal(const Request& request, InodeId id,
                                           AttributeChanges& changes);
  // For a SETATTR without flags.
  Task<Result<bool>> is_from_chown(const Request& request, InodeId id);
  Task<Result<Reply>> read_symlink(Request& request);
  Task<Result<Reply>> open(Request& request);
  Task<Result<Reply>> open_permitted_file(Request& request);
  Task<Result<Reply>> read(Request& request);
  Task<Result<Reply>> read_part(Request& request, InodeId id);
  Task<Result<Reply>> write(Request& request);
  Task<Result<Reply>> copy_range(Request& request);
  Task<Result<Reply>> finish_close(Request& request);
  Task<Result<Reply>> synchronize(Request& request);
  Task<Result<Reply>> get_space_usage(Request& request);

  // permission_checks.cpp
  // True if check_access() must precede `request`, an OPEN, OPENDIR or SETATTR.
  // The kernel ignores the ACLs of a volume that has got them since the mount.
  [[nodiscard]] bool may_ignore_acls() const { return !has_acls_ && filesystem_.has_acls(); }
  // For the GETATTR of a directory on such a mount. Fails with EIO if that has an ACL.
  Task<Result<Reply>> read_attributes_without_acl(Request& request);
  [[nodiscard]] bool needs_permission_check(const Request& request) const;
  Task<Result<>> check_open(const Request& request);
  // `had_stored_permissions` is the state of the AttributeTracker when `request` started.
  [[nodiscard]] Result<> check_access(const Request& request, bool had_stored_permissions,
                                      const AccessRules& rules) const;
  // For a SETATTR that needs_permission_check(). `earlier` is the tracker when `request` started.
  [[nodiscard]] Result<> check_attribute_access(const Request& request,
                                                const AttributeTracker& earlier,
                                                const AccessRules& rules) const;
  [[nodiscard]] Result<> check_link_source(const Request& request, KernelInodeId inode,
                                           const AccessRules& rules) const;
  // For a CREATE that has found `file`.
  Task<Result<>> check_existing_file(const Request& request, const Attributes& file);
  [[nodiscard]] const AttributeTracker& get_tracker(KernelInodeId inode) const {
    return table_.get_inode(inode).metadata.attributes;
  }

  // range_operations.cpp
  Task<Result<Reply>> seek(Request& request);
  Task<Result<Reply>> change_range(Request& request);

  // xattr_operations.cpp
  Task<Result<Reply>> get_xattr(Request& request);
  Task<Result<std::string>> read_access_acl(const Request& request);
  // Returns the current rules once the kernel has their owner and group.
  Task<Result<AccessRules>> read_stored_rules(const Request& request);
  Task<Result<Reply>> list_xattrs(Request& request);
  Task<Result<Reply>> set_xattr(Request& request);
  Task<Result<Reply>> remove_xattr(Request& request);
  Task<Result<Reply>> change_xattr(const Request& request, XattrChange change);
  Task<Result<>> store_changed_mode(KernelInodeId inode, InodeId id);

  // operations.cpp
  // Executes the operation `Execute` after any update of the access time.
  template <auto Execute>
  Task<Result<Reply>> access_file(Request& request);
  // Fails with ESTALE if the file did not survive a rejoin.
  Result<InodeId> resolve_inode(KernelInodeId inode);
  // Also fails with EIO if writes were lost since `file_handle` was opened.
  Result<InodeId> resolve_open_file(KernelInodeId inode, uint64_t file_handle);
  fuse_open_out make_open_reply(KernelInodeId inode);
  static fuse_attr encode_attributes(const Attributes& attributes);
  static Duration get_attribute_duration(const Attributes& attributes);

  EventLoop& loop_;
  WorkerThreads& workers_;
  MountWorker& worker_;
  Filesystem& filesystem_;
  InodeTable& table_;
  NameInvalidator& name_invalidator_;
  DirectoryMover& directory_mover_;
  PageInvalidator& page_invalidator_;
  KernelMetadataCache& metadata_cache_;
  PermissionSynchronizer& permissions_;
  RequestThrottle& throttle_;
  LossReports& loss_reports_;
  OpenFileTracker& open_files_;
  SplitCalls& split_calls_;
  KernelRetries retries_{loop_, filesystem_};
  LinkRetries link_retries_{loop_};
  ResolvedNames resolved_names_{loop_, table_};
  NarrowCookieTable narrow_cookies_;
  AccessTimeUpdater access_times_;
  uint32_t substitute_count_ = 0;
  TimePoint deferral_suspension_end_;
  std::function<bool()> is_frozen_;  // A new change would wait for the thaw of the volume.
  bool is_read_only_;
  bool has_acls_;  // The volume may have ACLs, and the kernel enforces them on this mount.
  bool caches_lookup_attributes_ = EntryCachePolicy::supports_lookup_attributes();
};

}  // namespace rollfs
