#include "fuse/attributes/ownership_verifier.h"

#include <sys/stat.h>

#include "base/probe.h"
#include "fuse/names/inode_paths.h"
#include "fuse/worker/internal_call.h"

namespace rollfs {
namespace {

// The worker can wait for a lock of the kernel whose holder waits for the reply.
constexpr Duration kTimeout = 1s;

// Returns the inode of which `request` may need the owner, and whose lock its caller holds, or 0.
KernelInodeId find_owned_inode(const Request& request) {
  switch (request.header.opcode) {
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      return request.is_truncation() ? 0 : request.header.nodeid;
    case FUSE_LINK:
      return request.get_argument<fuse_link_in>().oldnodeid;
    default:
      return 0;
  }
}

std::optional<Permissions> read_stored_permissions(const MountedFile& file) {
  const InternalCall call;
  struct statx status{};
  if (::statx(open_mounted_file(file).get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
              STATX_BASIC_STATS, &status) != 0) {
    return std::nullopt;
  }
  return Permissions{status.stx_mode, status.stx_uid, status.stx_gid};
}

bool is_in_initial_pid_namespace() {
  constexpr ino_t kInitialNamespace = 0xEFFFFFFC;  // PROC_PID_INIT_INO
  struct stat status{};
  return ::stat("/proc/self/ns/pid", &status) == 0 && status.st_ino == kInitialNamespace;
}

}  // namespace

bool OwnershipVerifier::is_inherited(KernelInodeId inode) const {
  const AttributeTracker& tracker = table_.get_inode(inode).metadata.attributes;
  return tracker.get_permissions().mode == 0 && !tracker.get_locked_ownership();
}

Task<Result<>> OwnershipVerifier::prepare_request(const Request& request) {
  static const bool sees_all_callers = is_in_initial_pid_namespace();
  const fuse_in_header& header = request.header;
  if (const KernelInodeId inode = find_owned_inode(request);
      !sees_all_callers && inode != 0 && header.pid == 0 && is_inherited(inode)) {
    return read_inherited_ownership(inode, /*path=*/"");
  }
  if (sees_all_callers || (header.opcode != FUSE_GETATTR && header.opcode != FUSE_LOOKUP)) {
    return Result<>();
  }
  const KernelInodeId inode =
      header.opcode == FUSE_GETATTR
          ? header.nodeid
          : table_.find_name({header.nodeid, ArgumentReader(request.arguments).read_string()});
  // The worker sends a GETATTR for the root. The caller can hold a lock on the path of `inode`.
  const KernelInode& state = table_.get_inode(inode);
  if (inode == 0 || !is_inherited(inode) ||
      (state.is_directory ? is_internal_caller(header.pid) : state.open_count == 0)) {
    return Result<>();
  }
  return read_inherited_ownership(inode, /*path=*/"");
}

Task<Result<>> OwnershipVerifier::read_inherited_ownership(KernelInodeId inode, std::string path) {
  const MountedFile file{device_number_, table_.get_node_id(inode), table_.get_inode(inode).id,
                         std::move(path)};
  const auto stored = std::make_shared<std::optional<Permissions>>();
  const auto job = workers_.start_job([file, stored] { *stored = read_stored_permissions(file); });
  if (co_await job->wait_until(loop_.get_time() + kTimeout) && *stored &&
      table_.get_inode(inode).id == file.id && is_inherited(inode)) {
    table_.get_inode(inode).metadata.attributes.record_locked_ownership(
        stored->value_or(Permissions()));
  }
  co_return {};
}

bool OwnershipVerifier::needs_verification(const Request& request,
                                           const Result<Reply>& reply) const {
  const fuse_in_header& header = request.header;
  if (!reply) {
    return header.uid == 0 && reply.error().code == ESTALE && find_owned_inode(request) != 0 &&
           !is_internal_caller(header.pid);
  }
  return header.uid == 0 && header.pid == 0 &&
         (header.opcode == FUSE_OPEN || header.opcode == FUSE_OPENDIR) &&
         !table_.get_inode(header.nodeid).metadata.attributes.get_locked_ownership();
}

Task<bool> OwnershipVerifier::verify_ownership(const Request& request) {
  count_probe("fuse.ownership_verified");
  const bool is_open = find_owned_inode(request) == 0;
  const KernelInodeId inode = is_open ? request.header.nodeid : find_owned_inode(request);
  const MountedFile file{device_number_, table_.get_node_id(inode), table_.get_inode(inode).id,
                         build_inode_path(table_, inode)};
  if (!is_open && is_inherited(inode)) {  // The kernel still has the owner that it has checked.
    std::ignore = co_await read_inherited_ownership(inode, file.path);
    co_return !is_inherited(inode);
  }
  const auto stored = std::make_shared<std::optional<Permissions>>();
  const auto job = workers_.start_job([file, stored, is_open] {
    if (is_open) {
      force_attributes(file);
    } else if (refetch_permissions(file) == RefetchOutcome::kStored) {
      *stored = read_stored_permissions(file);
    }
  });
  if (co_await job->wait_until(loop_.get_time() + kTimeout) && *stored) {
    table_.get_inode(inode).metadata.attributes.record_locked_ownership(
        stored->value_or(Permissions()));
  }
  co_return false;
}

}  // namespace rollfs
