// What a program can do with a file that has lost deferred data. See docs/durability.md.
#include <fcntl.h>
#include <unistd.h>

#include "base/log.h"
#include "fs/snapshot/snapshot_id.h"
#include "fuse/host/caller_permissions.h"
#include "fuse/operations/operations.h"
#include "runtime/continuation.h"

namespace rollfs {

Task<Result<std::optional<uint64_t>>> Operations::find_loss_at_open(const Request& request,
                                                                    InodeId id) {
  const KernelInode& inode = table_.get_inode(request.header.nodeid);
  const uint32_t flags = request.get_argument<fuse_open_in>().flags;
  const bool is_sealed = inode.is_immutable && !is_read_only_ && !is_snapshot_inode(id);
  if (inode.is_directory || is_sealed ||
      ((flags & O_ACCMODE) != O_RDONLY && (flags & O_APPEND) != 0)) {
    return std::optional<uint64_t>();
  }
  return filesystem_.read_lost_offset(id, 0);
}

Task<Result<Reply>> Operations::open_lost_file(Request& request, InodeId id) {
  const uint32_t flags = request.get_argument<fuse_open_in>().flags;
  // Release 1.3.0 leaves such files. The kernel would end a sendfile() without a request.
  if ((flags & O_ACCMODE) == O_RDONLY &&
      CO_TRY(co_await filesystem_.get_attributes(id)).size == 0) {
    CO_TRY(co_await filesystem_.read(id, 0, 1));
  }
  request.has_immutable_file = false;  // The page cache cannot end a read inside a page.
  const fuse_open_out reply = make_open_reply(request.header.nodeid);
  loss_reports_.add_descriptor(request.header.nodeid, reply.fh, flags);
  co_return Reply{.body = reply};
}

// As at a bad sector, the call is short and the next one fails.
Task<Result<BufferList>> Operations::read_until_loss(InodeId id, uint64_t offset, size_t size) {
  return then(filesystem_.read(id, offset, size),
              [=, this](Result<BufferList>&& data) -> Task<Result<BufferList>> {
                if (data || data.error().code != EIO) {
                  return std::move(data);
                }
                return read_before_loss(id, offset, size, std::move(data.error()));
              });
}

Task<Result<BufferList>> Operations::read_before_loss(InodeId id, uint64_t offset, size_t size,
                                                      Error error) {
  const uint64_t end = CO_TRY(co_await filesystem_.read_lost_offset(id, offset)).value_or(0);
  if (offset < end && end - offset < size) {
    co_return co_await filesystem_.read(id, offset, end - offset);
  }
  co_return Failure(std::move(error));
}

Task<Result<>> Operations::accept_lost_data(const Request& request, InodeId id) {
  if (is_read_only_ || is_snapshot_inode(id) || !loss_reports_.may_accept_loss(request)) {
    co_return {};
  }
  const std::optional<uint64_t> offset = CO_TRY(co_await filesystem_.read_lost_offset(id, 0));
  const AccessRules rules = CO_TRY(co_await filesystem_.read_access_rules(id));
  const auto may_write = [&](const fuse_in_header& header) {
    return CallerPermissions(header).may_access(rules, W_OK).value_or(header.uid == 0);
  };
  if (offset && may_write(request.header) &&
      may_write(apply_thread_credentials(request.header).value_or(request.header)) &&
      !is_frozen_()) {
    loss_reports_.begin_report(request);
    CO_TRY(co_await filesystem_.accept_lost_data(id));
    log_info("user {} has accepted the loss of data in inode {} from offset {}", request.header.uid,
             id.number, *offset);
  }
  co_return {};
}

}  // namespace rollfs
