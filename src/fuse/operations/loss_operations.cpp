// What a program can do with a file that has lost deferred data. See docs/durability.md.
#include <unistd.h>

#include "base/log.h"
#include "fuse/caller/caller_permissions.h"
#include "fuse/operations/operations.h"

namespace rollfs {

// As at a bad sector, the call is short and the next one fails. A short page READ would mean the
// end of the file instead.
Task<Result<Reply>> Operations::read_before_loss(const Request& request, InodeId id, Error error) {
  const auto input = request.get_argument<fuse_read_in>();
  if (error.code == EIO && !request.is_page_read()) {
    const uint64_t end = CO_TRY(co_await filesystem_.read_lost_offset(id)).value_or(0);
    if (input.offset < end && end - input.offset < input.size) {
      BufferList data = CO_TRY(co_await filesystem_.read(id, input.offset, end - input.offset));
      co_return Reply{.data = std::move(data)};
    }
  }
  co_return Failure(std::move(error));
}

Task<Result<>> Operations::accept_lost_data(const Request& request, InodeId id) {
  const std::optional<uint64_t> offset = CO_TRY(co_await filesystem_.read_lost_offset(id));
  if (!offset || is_read_only_) {
    co_return {};
  }
  const AccessRules rules = CO_TRY(co_await filesystem_.read_access_rules(id));
  if (CallerPermissions(request.header).may_access(rules, W_OK).value_or(request.header.uid == 0) &&
      !is_frozen_()) {
    CO_TRY(co_await filesystem_.accept_lost_data(id));
    log_info("user {} has accepted the loss of data in inode {} from offset {}", request.header.uid,
             id.number, *offset);
  }
  co_return {};
}

}  // namespace rollfs
