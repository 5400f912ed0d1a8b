#include "fuse/operations/operations.h"

#include <sys/stat.h>

#include "fs/snapshot/snapshot_id.h"
#include "fuse/host/file_identity.h"
#include "fuse/protocol/file_handle.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

// The st_blksize of every file. Each read() and write() is a request, so stdio should batch them.
constexpr uint32_t kPreferredTransferSize = 64 * kKiB;
static_assert(kPreferredTransferSize >= kMinReportedBlockSize);
constexpr uint64_t kStatBlockSize = 512;

}  // namespace

template <auto Execute>
Task<Result<Reply>> Operations::access_file(Request& request) {
  const KernelInode& inode = table_.get_inode(request.header.nodeid);
  if (!access_times_.is_access(request, inode, page_invalidator_) || is_frozen_() ||
      is_snapshot_inode(inode.id) || request.has_call_lock()) {
    return (this->*Execute)(request);
  }
  const InodeId id = TRY(resolve_inode(request.header.nodeid));
  return and_then(access_times_.record_access(request, id),
                  [this, &request] { return (this->*Execute)(request); });
}

Operations::Handler Operations::find_handler(uint32_t opcode) {
  switch (opcode) {
    case FUSE_LOOKUP:
      return {.execute = &Operations::lookup, .is_repeatable = true};
    case FUSE_GETATTR:
      return {.execute = &Operations::get_attributes, .is_repeatable = true};
    case FUSE_GETXATTR:
      return {.execute = &Operations::get_xattr, .is_repeatable = true};
    case FUSE_LISTXATTR:
      return {.execute = &Operations::list_xattrs, .is_repeatable = true};
    case FUSE_READLINK:
      return {.execute = &Operations::access_file<&Operations::read_symlink>,
              .is_repeatable = true};
    case FUSE_OPEN:
      return {.execute = &Operations::access_file<&Operations::open>, .is_repeatable = true};
    case FUSE_OPENDIR:
      return {.execute = &Operations::open, .is_repeatable = true};
    case FUSE_READ:
      return {.execute = &Operations::access_file<&Operations::read>, .is_repeatable = true};
    case FUSE_LSEEK:
      return {.execute = &Operations::seek, .is_repeatable = true};
    case FUSE_READDIR:
    case FUSE_READDIRPLUS:
      return {.execute = &Operations::access_file<&Operations::read_directory>,
              .is_repeatable = true};
    case FUSE_STATFS:
      return {.execute = &Operations::get_space_usage, .is_repeatable = true};
    case FUSE_FLUSH:
      return {.execute = &Operations::finish_close, .is_repeatable = true};
    case FUSE_CREATE:
      return {&Operations::create_and_open};
    case FUSE_TMPFILE:
      return {&Operations::create_temporary_file};
    case FUSE_MKNOD:
      return {&Operations::create_special_file};
    case FUSE_MKDIR:
      return {&Operations::create_directory};
    case FUSE_SYMLINK:
      return {&Operations::create_symlink};
    case FUSE_LINK:
      return {&Operations::link};
    case FUSE_UNLINK:
    case FUSE_RMDIR:
      return {&Operations::remove_name};
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return {&Operations::rename};
    case FUSE_SETATTR:
      return {&Operations::set_attributes};
    case FUSE_SETXATTR:
      return {&Operations::set_xattr};
    case FUSE_REMOVEXATTR:
      return {&Operations::remove_xattr};
    case FUSE_WRITE:
      return {&Operations::write};
    case FUSE_FALLOCATE:
      return {&Operations::change_range};
    case FUSE_COPY_FILE_RANGE:
      return {&Operations::access_file<&Operations::copy_range>};
    // StoreErrors reports what an earlier incarnation has lost.
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
      return {.execute = &Operations::synchronize, .is_repeatable = true};
    default:
      return {};
  }
}

Result<InodeId> Operations::resolve_inode(KernelInodeId inode) {
  const KernelInode& state = table_.get_inode(inode);
  if (!state.has_reference && inode != FUSE_ROOT_ID) {
    // Unless it was freed, its inode has been unreadable since the rejoin.
    return make_error(table_.find_inode(state.id) == inode ? EIO : ESTALE);
  }
  return state.id;
}

Result<InodeId> Operations::resolve_open_file(KernelInodeId inode, uint64_t file_handle) {
  if (file_handle != kWorkerFileHandle &&
      decode_file_handle(file_handle).loss_count != table_.get_inode(inode).loss_count) {
    return make_error(EIO);
  }
  return resolve_inode(inode);
}

fuse_open_out Operations::make_open_reply(KernelInodeId inode) {
  // FOPEN_KEEP_CACHE is safe because PageInvalidator drops the pages on every change.
  // FOPEN_NOFLUSH is not: only FLUSH reports a close(), which ends the POSIX locks of its process.
  // With FOPEN_PARALLEL_DIRECT_WRITES, mmap() would wait for a write with the address space locked,
  // and deadlock if the buffer of that write needs a page fault.
  constexpr uint32_t kFileFlags = FOPEN_DIRECT_IO | FOPEN_KEEP_CACHE;
  KernelInode& state = table_.get_inode(inode);
  const FileHandle handle{state.loss_count, state.next_handle_number++, /*reports_closes=*/1};
  return {.fh = encode_file_handle(handle), .open_flags = state.is_directory ? 0 : kFileFlags};
}

Duration Operations::get_attribute_duration(const Attributes& attributes) {
  // The kernel would not notice that a write cleared these bits.
  const bool has_privileges =
      S_ISREG(attributes.mode) && (attributes.mode & (S_ISUID | S_ISGID)) != 0;
  return has_privileges ? 0s : attributes.max_cache_duration;
}

fuse_attr Operations::encode_attributes(const Attributes& attributes) {
  return {.ino = attributes.id.number,
          .size = attributes.size,
          .blocks = divide_rounding_up(attributes.allocated_size, kStatBlockSize),
          .atime = static_cast<uint64_t>(attributes.access_time.seconds),
          .mtime = static_cast<uint64_t>(attributes.modification_time.seconds),
          .ctime = static_cast<uint64_t>(attributes.change_time.seconds),
          .atimensec = attributes.access_time.nanoseconds,
          .mtimensec = attributes.modification_time.nanoseconds,
          .ctimensec = attributes.change_time.nanoseconds,
          .mode = attributes.mode,
          .nlink = attributes.link_count,
          .uid = attributes.user_id,
          .gid = attributes.group_id,
          .rdev = attributes.device_number,
          .blksize = kPreferredTransferSize};
}

}  // namespace rollfs
