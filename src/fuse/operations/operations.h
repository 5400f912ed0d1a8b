// Translates FUSE requests into calls of the filesystem.
#pragma once

#include "fs/filesystem.h"
#include "fuse/cache/inode_table.h"
#include "fuse/cache/metadata_cache.h"
#include "fuse/cache/page_invalidator.h"
#include "fuse/protocol/request.h"

namespace rollfs {

// Knows nothing about the lease. The kernel keeps the inodes that a request names until the reply.
class Operations {
 public:
  struct Handler {
    Task<Result<Reply>> (Operations::*execute)(Request& request) = nullptr;
    // The request may be executed again if its outcome is unknown.
    bool is_repeatable = false;
  };

  Operations(EventLoop& loop, Filesystem& filesystem, InodeTable& table, PageInvalidator& pages,
             KernelMetadataCache& metadata_cache, bool has_acls)
      : loop_(loop),
        filesystem_(filesystem),
        table_(table),
        pages_(pages),
        metadata_cache_(metadata_cache),
        has_acls_(has_acls) {}

  // `execute` is null if `opcode` is not an operation of the filesystem.
  static Handler find_handler(uint32_t opcode);
  // True for a change that is not durable when its handler returns, even without `-o writeback`.
  static bool returns_before_commit(const Request& request);
  Task<Result<Reply>> execute_and_commit(Request& request);

 private:
  // export_operations.cpp
  Task<Result<Reply>> lookup_handle(Request& request);
  Task<Result<Reply>> lookup_parent(Request& request);
  Task<Result<Reply>> lookup_inode(Request& request, InodeId id);

  // name_operations.cpp
  Task<Result<Reply>> lookup(Request& request);
  Task<Result<Reply>> lookup_name(Request& request, std::string_view name);
  Task<Result<Reply>> create_and_open(Request& request);
  Task<Result<Reply>> create_temporary_file(Request& request);
  Task<Result<Reply>> create_special_file(Request& request);
  Task<Result<Reply>> create_directory(Request& request);
  Task<Result<Reply>> create_symlink(Request& request);
  // For the close of a file with Filesystem::has_unconfirmed_name().
  Task<Result<Reply>> confirm_name(Request& request);
  Task<Result<Reply>> link(Request& request);
  Task<Result<Reply>> remove_name(Request& request);
  Task<Result<Reply>> rename(Request& request);
  Task<Result<Reply>> read_directory(Request& request);
  Task<Result<Reply>> create_entry(Request& request, std::string_view name, NewFile file);
  // Moves the reference that `entry` carries into the table. `name` is empty if it has none.
  Result<Reply> add_entry(Request& request, std::string_view name, const Entry& entry);

  // inode_operations.cpp
  Task<Result<Reply>> get_attributes(Request& request);
  Task<Result<Reply>> set_attributes(Request& request);
  Task<Result<Reply>> read_symlink(Request& request);
  Task<Result<Reply>> open(Request& request);
  Task<Result<Reply>> read(Request& request);
  Task<Result<Reply>> write(Request& request);
  Task<Result<Reply>> copy_range(Request& request);
  Task<Result<Reply>> synchronize(Request& request);
  Task<Result<Reply>> get_space_usage(Request& request);

  // permission_checks.cpp
  // True if check_permissions() must precede `request`, an OPEN, OPENDIR or SETATTR.
  [[nodiscard]] bool needs_permission_check(const Request& request) const;
  Task<Result<>> check_permissions(const Request& request);
  // For a CREATE that has found `file`.
  Task<Result<>> check_existing_file(const Request& request, const Attributes& file);
  // See CallerPermissions.
  Task<Result<std::optional<bool>>> may_access(const Request& request, InodeId id, Permissions file,
                                               uint32_t access_mask);
  // The sticky bit of `parent` limits the caller to the files of this owner.
  [[nodiscard]] RequiredOwner get_required_owner(const Request& request,
                                                 KernelInodeId parent) const;
  [[nodiscard]] bool may_ignore_sticky_bit(const Request& request, NameView name) const;

  // range_operations.cpp
  Task<Result<Reply>> seek(Request& request);
  Task<Result<Reply>> change_range(Request& request);

  // xattr_operations.cpp
  Task<Result<Reply>> get_xattr(Request& request);
  Task<Result<Reply>> list_xattrs(Request& request);
  Task<Result<Reply>> set_xattr(Request& request);
  Task<Result<Reply>> remove_xattr(Request& request);

  // operations.cpp
  // Fails with ESTALE if the file did not survive a rejoin.
  Result<InodeId> resolve_inode(KernelInodeId inode);
  // Also fails with EIO if writes were lost since `file_handle` was opened.
  Result<InodeId> resolve_open_file(KernelInodeId inode, uint64_t file_handle);
  // Returns the directory of the only name that the kernel has for `inode`, or InodeId{}.
  [[nodiscard]] InodeId find_directory(KernelInodeId inode) const;
  fuse_open_out make_open_reply(KernelInodeId inode);
  static fuse_attr encode_attributes(const Attributes& attributes);
  static Duration get_attribute_duration(const Attributes& attributes);

  EventLoop& loop_;
  Filesystem& filesystem_;
  InodeTable& table_;
  PageInvalidator& pages_;
  KernelMetadataCache& metadata_cache_;
  bool has_acls_;  // The volume may have ACLs, and the kernel enforces them on this mount.
  // A LOOKUP reply does not always make the kernel drop the ACLs that it has cached.
  bool caches_lookup_attributes_ = EntryCachePolicy::supports_lookup_attributes() && !has_acls_;
};

}  // namespace rollfs
