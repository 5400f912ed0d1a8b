// A request of the kernel, and the reply to it.
#pragma once

#include <fcntl.h>

#include <cstring>
#include <memory>
#include <variant>

#include "base/units.h"
#include "fs/end_check.h"
#include "fuse/protocol/channel.h"
#include "fuse/protocol/worker_job.h"

namespace rollfs {

// Decodes the arguments that follow the header of a request. Missing bytes read as zeros, which is
// how the protocol extends its structs.
class ArgumentReader {
 public:
  explicit ArgumentReader(ByteSpan arguments) : remaining_(arguments) {}

  template <typename T>
  T read() {
    T value{};
    const size_t size = std::min(sizeof(T), remaining_.size());
    std::copy_n(remaining_.begin(), size, reinterpret_cast<std::byte*>(&value));
    remaining_ = remaining_.subspan(size);
    return value;
  }

  // Reads a null-terminated string.
  std::string_view read_string() {
    const std::string_view text = as_text(remaining_).substr(0, as_text(remaining_).find('\0'));
    remaining_ = remaining_.subspan(std::min(text.size() + 1, remaining_.size()));
    return text;
  }

  [[nodiscard]] ByteSpan get_remaining() const { return remaining_; }

 private:
  ByteSpan remaining_;
};

struct Request {
  fuse_in_header header{};
  ByteSpan arguments;
  Buffer large_storage;            // Holds `arguments` if they are large.
  bool is_storage_shared = false;  // `large_storage` must not be reused for another request.
  // The inode whose lookup count was raised for the reply, or 0. The increment must be undone if
  // the kernel does not get that reply.
  KernelInodeId entry_inode = 0;
  KernelInodeId opened_inode = 0;  // The same for a descriptor that OpenFileTracker counts.
  // The inodes that have lost a name through this UNLINK or RENAME, or 0.
  std::array<KernelInodeId, 2> unlinked_inodes{};
  // The call of this WRITE has RWF_APPEND or RWF_NOAPPEND, which reverses the descriptor's
  // O_APPEND.
  bool overrides_append_mode = false;
  EndCheck end_check = EndCheck::kNone;  // Applies while those flags are unknown.
  // These two are set by SplitCalls.
  std::weak_ptr<const void> call_lock;  // The RetainedLock of the call of this READ or WRITE.
  bool ends_call = false;               // False if that is unknown.
  // These three are for ReplySizeGuard. Each execution resets the first two.
  uint64_t truncation_count = 0;
  bool has_size_pin = false;
  bool has_waited_for_size = false;
  // An OPEN has found its file to be immutable, or KernelInode::is_immutable held at the arrival.
  bool has_immutable_file = false;
  // The job of the MountWorker that has caused the request, which can concern another inode.
  std::optional<WorkerJobKey> worker_job;

  // Returns the struct with which the arguments begin.
  template <typename T>
  [[nodiscard]] T get_argument() const {
    return ArgumentReader(arguments).read<T>();
  }

  // Returns `bytes`, which are the end of `arguments`, without a copy, and with zeros up to a
  // multiple of 4 KiB if there is room. The result keeps all of `large_storage` allocated, so it is
  // empty unless they fill nearly all of it.
  [[nodiscard]] Buffer share_arguments(ByteSpan bytes) {
    if (bytes.size() <= large_storage.size() / 16 * 15 || large_storage.empty()) {
      return {};
    }
    is_storage_shared = true;
    const size_t offset = bytes.data() - large_storage.get_span().data();
    const size_t padded_size = round_up(bytes.size(), 4 * kKiB);
    Buffer shared = large_storage.slice(
        offset, offset + padded_size <= large_storage.size() ? padded_size : bytes.size());
    std::ranges::fill(shared.get_mutable_span().subspan(bytes.size()), std::byte{0});
    return shared;
  }

  // True if a job of `kind` has sent the request for its own inode.
  [[nodiscard]] bool is_from_job(WorkerJobKind kind) const {
    return worker_job == WorkerJobKey{kind, header.nodeid};
  }

  [[nodiscard]] bool has_call_lock() const { return !call_lock.expired(); }

  // True if a daemon that has crashed had read the request.
  [[nodiscard]] bool is_resent() const { return (header.unique & kResentRequestFlag) != 0; }

  // True for a READ that fills the page cache, as opposed to the buffer of a read() call.
  [[nodiscard]] bool is_page_read() const {
    return header.opcode == FUSE_READ &&
           (get_argument<fuse_read_in>().read_flags & FUSE_READ_LOCKOWNER) == 0;
  }

  // True for a WRITE of dirty pages, whose file handle and open flags are arbitrary.
  [[nodiscard]] bool is_write_back() const {
    return header.opcode == FUSE_WRITE &&
           (get_argument<fuse_write_in>().write_flags & FUSE_WRITE_CACHE) != 0;
  }

  [[nodiscard]] bool is_append() const {
    return header.opcode == FUSE_WRITE &&
           ((get_argument<fuse_write_in>().flags & O_APPEND) != 0) != overrides_append_mode;
  }
  [[nodiscard]] bool may_append() const { return is_append() || end_check != EndCheck::kNone; }

  [[nodiscard]] bool is_truncation() const {
    return header.opcode == FUSE_SETATTR &&
           (get_argument<fuse_setattr_in>().valid & FATTR_SIZE) != 0;
  }

  // True for the GETATTR of an lseek(), as opposed to that of a stat() or a permission check.
  // A cached read() of an immutable file sends the same request, without the lock of the inode.
  [[nodiscard]] bool is_size_query() const {
    return header.opcode == FUSE_GETATTR && !has_immutable_file &&
           (get_argument<fuse_getattr_in>().getattr_flags & FUSE_GETATTR_FH) != 0;
  }
};

struct CreateReply {
  fuse_entry_out entry;
  fuse_open_out open;
};

// The timeouts in `body` are 0 until the reply is sent.
struct Reply {
  std::variant<std::monostate, fuse_entry_out, fuse_attr_out, fuse_open_out, fuse_write_out,
               fuse_statfs_out, fuse_lseek_out, fuse_getxattr_out, CreateReply>
      body;
  BufferList data;
  // How long the kernel may cache the name and the attributes in `body`, apart from the limit that
  // the lease sets.
  Duration max_name_duration{0};
  Duration max_attribute_duration{0};
  bool has_outdated_size = false;  // The kernel must not store the attributes.
  bool has_smaller_size = false;   // It should store them at once.
  bool has_new_file = false;       // This execution of a CREATE has created the file.
};

}  // namespace rollfs
