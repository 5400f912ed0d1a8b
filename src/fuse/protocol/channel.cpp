#include "fuse/protocol/channel.h"

#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "base/copy_bytes.h"
#include "base/log.h"
#include "base/work_counters.h"
#include "disk/block_device.h"

namespace rollfs {
namespace {

constexpr size_t kMaxJoinedBodySize = 256;

// Protocols 7.40 and 7.45, which are newer than <linux/fuse.h>.
constexpr int32_t kNotifyResend = 7;
constexpr int32_t kNotifyPrune = 9;
struct PruneNotification {
  uint32_t inode_count = 0;
  std::array<uint32_t, 3> reserved{};
};

iovec make_iovec(ByteSpan bytes) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): writev() only reads the bytes.
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};
}

Buffer terminate_name(std::string_view name) {
  return Buffer::copy_from(as_bytes(name), name.size() + 1);
}

}  // namespace

Buffer concatenate_buffers(const BufferList& buffers) {
  if (buffers.size() == 1) {
    return buffers.front();
  }
  Buffer result = Buffer::allocate(get_total_size(buffers));
  auto output = result.get_mutable_span().begin();
  for (const Buffer& buffer : buffers) {
    output = copy_bytes(buffer.get_span(), output);
  }
  return result;
}

Result<size_t> FuseChannel::read_request(MutableByteSpan buffer) const {
  const ssize_t size = ::read(descriptor_, buffer.data(), buffer.size());
  if (size >= 0) {
    ++get_work_counters().fuse_requests;
    return static_cast<size_t>(size);
  }
  if (errno == EAGAIN) {
    return 0;
  }
  // The connection ended after this read had dequeued a request. The kernel then returns
  // ECONNABORTED instead of ENODEV, also for an unmount and without FUSE_ABORT_ERROR.
  if (errno == ECONNABORTED) {
    errno = ENODEV;
  }
  return make_system_error("cannot read a request from /dev/fuse");
}

void FuseChannel::send_reply(uint64_t request_id, ByteSpan body, const BufferList& data) const {
  if (data.size() + 2 > IOV_MAX) {
    send_message({.unique = request_id}, body, {concatenate_buffers(data)});
  } else {
    send_message({.unique = request_id}, body, data);
  }
}

int translate_damage_code(int error_code) {
  return error_code == kErrorCorrupt || error_code == kErrorMedium ? EIO : error_code;
}

void FuseChannel::send_error(uint64_t request_id, int error_code) const {
  send_message({.error = -translate_damage_code(error_code), .unique = request_id}, {});
}

bool FuseChannel::invalidate_attributes(KernelInodeId inode) const {
  const fuse_notify_inval_inode_out body{.ino = get_node_id(inode), .off = -1};
  return send_message({.error = FUSE_NOTIFY_INVAL_INODE}, as_message(body));
}

void FuseChannel::invalidate_pages(KernelInodeId inode, FileRange range) const {
  const uint64_t size = range.end == FileRange::kEndOfFile ? 0 : range.end - range.begin;
  const fuse_notify_inval_inode_out body{.ino = get_node_id(inode),
                                         .off = static_cast<int64_t>(range.begin),
                                         .len = static_cast<int64_t>(size)};
  send_message({.error = FUSE_NOTIFY_INVAL_INODE}, as_message(body));
}

bool FuseChannel::invalidate_name(KernelInodeId parent, std::string_view name) const {
  return send_name_invalidation(parent, name, /*flags=*/0);
}

bool FuseChannel::expire_name(KernelInodeId parent, std::string_view name) const {
  return send_name_invalidation(parent, name, FUSE_EXPIRE_ONLY);
}

void FuseChannel::delete_name(KernelInodeId parent, std::string_view name,
                              KernelInodeId inode) const {
  const fuse_notify_delete_out body{.parent = get_node_id(parent),
                                    .child = get_node_id(inode),
                                    .namelen = static_cast<uint32_t>(name.size())};
  // It fails if the dentry has another inode or entries in use, but only after the invalidation.
  std::ignore =
      write_message({.error = FUSE_NOTIFY_DELETE}, as_message(body), {terminate_name(name)});
}

bool FuseChannel::send_name_invalidation(KernelInodeId parent, std::string_view name,
                                         uint32_t flags) const {
  const fuse_notify_inval_entry_out body{
      .parent = get_node_id(parent), .namelen = static_cast<uint32_t>(name.size()), .flags = flags};
  return send_message({.error = FUSE_NOTIFY_INVAL_ENTRY}, as_message(body), {terminate_name(name)});
}

// The kernel extends the file before it copies the data of a FUSE_NOTIFY_STORE. The null address
// makes that copy fail with EFAULT, so that it cannot overwrite a newer byte in a cached page.
void FuseChannel::raise_size(KernelInodeId inode, uint64_t size) const {
  const fuse_notify_store_out body{.nodeid = get_node_id(inode), .offset = size - 1, .size = 1};
  const fuse_out_header header{.len = sizeof(header) + sizeof(body) + 1,
                               .error = FUSE_NOTIFY_STORE};
  const std::array parts{make_iovec(as_message(header)), make_iovec(as_message(body)),
                         iovec{.iov_base = nullptr, .iov_len = 1}};
  std::ignore = ::writev(descriptor_, parts.data(), parts.size());
}

// The kernel locks the parent of a name before it finds that it is not a directory.
void FuseChannel::wait_for_inode_lock(KernelInodeId inode) const { invalidate_name(inode, "."); }

bool FuseChannel::request_marker(KernelInodeId inode, uint64_t marker) const {
  const fuse_notify_retrieve_out body{.notify_unique = marker, .nodeid = get_node_id(inode)};
  return send_message({.error = FUSE_NOTIFY_RETRIEVE}, as_message(body));
}

Result<> FuseChannel::prune_inodes(std::span<const KernelInodeId> inodes) const {
  const PruneNotification body{.inode_count = static_cast<uint32_t>(inodes.size())};
  std::vector<FuseNodeId> node_ids;
  for (const KernelInodeId inode : inodes) {
    node_ids.push_back(get_node_id(inode));
  }
  return write_message({.error = kNotifyPrune}, as_message(body),
                       {Buffer::copy_from(std::as_bytes(std::span(node_ids)))});
}

Result<> FuseChannel::resend_requests() const {
  return write_message({.error = kNotifyResend}, {}, {});
}

Result<> FuseChannel::write_message(fuse_out_header header, ByteSpan body,
                                    const BufferList& data) const {
  header.len = static_cast<uint32_t>(sizeof(header) + body.size() + get_total_size(data));
  // The kernel pins the pages of each part separately, so a small body joins the header.
  std::array<std::byte, sizeof(header) + kMaxJoinedBodySize> head;
  const size_t joined_size = body.size() <= kMaxJoinedBodySize ? body.size() : 0;
  copy_bytes(body.first(joined_size), copy_bytes(as_message(header), head.begin()));
  boost::container::small_vector<iovec, 32> parts = {
      make_iovec(std::span(head).first(sizeof(header) + joined_size))};
  if (joined_size < body.size()) {
    parts.push_back(make_iovec(body));
  }
  for (const Buffer& buffer : data) {
    parts.push_back(make_iovec(buffer.get_span()));
  }
  if (::writev(descriptor_, parts.data(), static_cast<int>(parts.size())) < 0) {
    return make_error(errno);
  }
  return {};
}

bool FuseChannel::send_message(fuse_out_header header, ByteSpan body,
                               const BufferList& data) const {
  const Result<> result = write_message(header, body, data);
  if (result) {
    return true;
  }
  if (const Error& error = result.error();
      error.code != ENOENT && error.code != ENOTDIR && is_connected()) {
    log_warning("the kernel rejected a FUSE message (request {}, code {}): {}", header.unique,
                header.error, error.to_string());
  }
  return false;
}

bool FuseChannel::is_connected() const {
  pollfd connection{.fd = descriptor_};
  ::poll(&connection, 1, 0);
  return (connection.revents & POLLERR) == 0;
}

}  // namespace rollfs
