// An open() that creates a file unlocks the directory, and then checks the permissions of the file
// in may_open(). Unless the CREATE reply had an attribute timeout, that sends a GETATTR, whose
// error fails the call. So that GETATTR can wait for the commit. See journal/name-path.md.
#include <sys/stat.h>

#include "base/probe.h"
#include "fuse/operations/operations.h"

namespace rollfs {
namespace {

// Twice the longest stall between two requests of one call.
constexpr Duration kRetryTimeout = 60s;

}  // namespace

// All callers outside the PID namespace share the identifier 0.
bool Operations::can_keep_creation(const Request& request) const {
  return get_receipt(request) != nullptr && request.header.pid != 0 &&
         table_.get_record().get_creation_count() < RecoveryMemory::kChangeCapacity / 4;
}

// nfsd can create a file without may_open(). A lost creation needs the only retry of the kernel.
bool Operations::may_defer_commit(const Request& request) {
  return get_lock_queue(request).predict_waiter() && !table_.is_exported() &&
         can_keep_creation(request) && !request.is_resent() &&
         !retries_.is_retrying(request.header.pid) && loop_.get_time() >= deferral_suspension_end_;
}

Task<Result<Reply>> Operations::confirm_creation(Request& request, ChangeReceipt receipt) {
  Result<Reply> reply = co_await read_attributes(request);
  if (reply || reply.error().code != ESTALE) {
    co_return reply;
  }
  CO_TRY(co_await filesystem_.resolve_receipt(receipt));
  if (!is_applied(&receipt)) {
    count_probe("fuse.lost_creation_retried_by_kernel");
    deferral_suspension_end_ = loop_.get_time() + kRetryTimeout;
    co_return reply;
  }
  // Another node has removed the file. After ESTALE, the kernel would create it a second time.
  // It discards this reply, for which no size or permissions are prepared.
  count_probe("fuse.freed_creation_confirmed");
  const Attributes file{.id = receipt.inode,
                        .mode = S_IFREG,
                        .user_id = request.header.uid,
                        .group_id = request.header.gid};
  co_return Reply{.body = fuse_attr_out{.attr = encode_attributes(file)},
                  .has_outdated_size = true};
}

}  // namespace rollfs
