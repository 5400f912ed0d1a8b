// The messages that cross /dev/fuse.
#pragma once

#include <linux/fuse.h>

#include <cstdint>
#include <string_view>
#include <type_traits>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "fuse/protocol/node_id.h"

namespace rollfs {

// FUSE_UNIQUE_RESEND, in the identifier of a request. The headers of Linux 6.1 lack it.
inline constexpr uint64_t kResentRequestFlag = uint64_t{1} << 63U;

// The bytes [begin, end) of a file.
struct FileRange {
  static constexpr uint64_t kEndOfFile = UINT64_MAX;

  uint64_t begin = 0;
  uint64_t end = kEndOfFile;

  auto operator<=>(const FileRange&) const = default;
};

// Returns the encoding of a struct of <linux/fuse.h>, which is in host byte order.
template <typename T>
  requires std::is_trivially_copyable_v<T>
ByteSpan as_message(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

// Returns `buffers` as one buffer, without a copy if there is only one.
Buffer concatenate_buffers(const BufferList& buffers);

// A view of a non-blocking /dev/fuse descriptor. Any thread may use a copy of it.
//
// A message to a closed connection, or about an inode that the kernel has dropped, is discarded.
class FuseChannel {
 public:
  // `node_ids` is null unless the mount is exported.
  explicit FuseChannel(int descriptor, const NodeIdArray* node_ids = nullptr)
      : descriptor_(descriptor), node_ids_(node_ids) {}

  // Returns the size of the next request, or 0 if none is queued. Fails with ENODEV after the
  // filesystem was unmounted or the connection aborted.
  Result<size_t> read_request(MutableByteSpan buffer) const;

  void send_reply(uint64_t request_id, ByteSpan body, const BufferList& data = {}) const;
  void send_error(uint64_t request_id, int error_code) const;

  // Never blocks. Returns false if the kernel does not have `inode`.
  bool invalidate_attributes(KernelInodeId inode) const;
  // Blocks until every page-cache READ within `range` has been answered.
  void invalidate_pages(KernelInodeId inode, FileRange range) const;
  // Blocks until every request that holds the kernel's lock on `parent` has been answered.
  // Returns false if the kernel has no dentry for `name`.
  bool invalidate_name(KernelInodeId parent, std::string_view name) const;
  // Ends the timeout of `name`, but keeps its dentry. Blocks like invalidate_name(), which it
  // equals unless supports_name_expiry().
  bool expire_name(KernelInodeId parent, std::string_view name) const;
  // As invalidate_name(). If the dentry has `inode`, also clears the cached link count of that,
  // which ends its inotify watches.
  void delete_name(KernelInodeId parent, std::string_view name, KernelInodeId inode) const;
  // Raises the cached size of the regular file `inode` to `size`, which is positive, and expires
  // its attributes if it was lower. Then blocks until a READ of the last page has been answered.
  void raise_size(KernelInodeId inode, uint64_t size) const;
  // Blocks until the calls that hold the kernel's lock on the regular file `inode` have released
  // it.
  void wait_for_inode_lock(KernelInodeId inode) const;
  // Makes the kernel queue a FUSE_NOTIFY_REPLY whose identifier is `marker`, behind its other
  // requests. Never blocks. Returns false if it does not have the regular file `inode`.
  [[nodiscard]] bool request_marker(KernelInodeId inode, uint64_t marker) const;
  // Makes the kernel drop those of `inodes` that nothing uses, as memory pressure would. Blocks on
  // their locked pages. Fails with EINVAL before Linux 6.18.
  Result<> prune_inodes(std::span<const KernelInodeId> inodes) const;
  // Makes the kernel queue the requests again that were read and not answered, with
  // kResentRequestFlag. Fails with EINVAL before Linux 6.9.
  [[nodiscard]] Result<> resend_requests() const;

  // False after the filesystem was unmounted or the connection aborted.
  [[nodiscard]] bool is_connected() const;
  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  [[nodiscard]] bool is_exported() const { return node_ids_ != nullptr; }

 private:
  [[nodiscard]] FuseNodeId get_node_id(KernelInodeId inode) const {
    return is_exported() ? node_ids_->load(inode) : inode;
  }
  bool send_name_invalidation(KernelInodeId parent, std::string_view name, uint32_t flags) const;
  Result<> write_message(fuse_out_header header, ByteSpan body, const BufferList& data) const;
  // Returns true if the kernel accepted the message.
  bool send_message(fuse_out_header header, ByteSpan body, const BufferList& data = {}) const;

  int descriptor_;
  const NodeIdArray* node_ids_;
};

// Applications know no errno for damage other than EIO. Returns any other `error_code` unchanged.
int translate_damage_code(int error_code);

}  // namespace rollfs
