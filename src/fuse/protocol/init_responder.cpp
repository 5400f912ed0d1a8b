#include "fuse/protocol/init_responder.h"

#include <sys/mount.h>

#include "base/log.h"
#include "fs/filesystem.h"

namespace rollfs {

Result<> InitResponder::accept_request(const Request& request) {
  pending_init_ = {request.header.unique, request.get_argument<fuse_init_in>()};
  TRY(negotiate_protocol(pending_init_->offer, /*has_acls=*/false));
  return {};
}

void InitResponder::send_reply(const Filesystem& filesystem, uint64_t mount_flags) {
  if (!pending_init_) {
    return;
  }
  Result<fuse_init_out> reply =
      negotiate_protocol(pending_init_->offer, filesystem.has_acls(), channel_.is_exported());
  if (reply) {
    if (!supports_shared_mappings(pending_init_->offer)) {
      log_warning(
          "MAP_SHARED will fail with ENODEV: the kernel lacks FUSE_DIRECT_IO_ALLOW_MMAP (Linux "
          "6.6)");
    }
    reply->flags |=
        choose_cache_flags(pending_init_->offer,
                           /*updates_access_times=*/(mount_flags & (MS_NOATIME | MS_RDONLY)) == 0);
    protocol_ = {reply->minor, reply->flags, reply->flags2, reply->max_write};
    channel_.send_reply(pending_init_->request_id, as_message(*reply));
  } else {
    log_error("{}", reply.error().to_string());
    channel_.send_error(pending_init_->request_id, reply.error().code);
  }
  pending_init_.reset();
}

}  // namespace rollfs
