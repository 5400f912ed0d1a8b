#include "fuse/open_files/caller_intent.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

namespace rollfs {
namespace {

constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND, which older headers lack.

}  // namespace

void CallerIntent::record_failed_write(const Request& request) {
  if (const auto write = request.get_argument<fuse_write_in>(); (write.flags & O_DIRECT) != 0) {
    const CachedSize& cached = sizes_.get_state(request.header.nodeid);
    failed_writes_[request.header.nodeid] = {request.header.pid, write.fh, cached.min_append_offset,
                                             cached.locked_request_count};
  }
}

Task<bool> CallerIntent::is_write_rollback(const Request& request) {
  const KernelInodeId inode = request.header.nodeid;
  const auto input = request.get_argument<fuse_setattr_in>();
  const auto found = failed_writes_.find(inode);
  const bool follows_failed_write =
      found != failed_writes_.end() && found->second.thread_id == request.header.pid &&
      found->second.file_handle == input.fh && input.size >= found->second.min_size &&
      input.size <= sizes_.get_state(inode).max_size &&
      sizes_.get_state(inode).locked_request_count == found->second.locked_request_count + 1;
  // A write that fails with EFAULT sends no request.
  const std::optional<BlockedSystemCall> call = co_await read_call(request);
  if (call && (call->number == SYS_io_submit || call->number == SYS_ftruncate)) {
    co_return call->number == SYS_io_submit;
  }
  co_return follows_failed_write;
}

Task<bool> CallerIntent::overrides_append_mode(const Request& request) {
  const bool has_append_mode = (request.get_argument<fuse_write_in>().flags & O_APPEND) != 0;
  const uint64_t flag = has_append_mode ? kNoAppendFlag : RWF_APPEND;
  const std::optional<BlockedSystemCall> call = co_await read_call(request);
  co_return call && call->number == SYS_pwritev2 && (call->arguments.back() & flag) != 0;
}

Task<std::optional<BlockedSystemCall>> CallerIntent::read_call(const Request& request) {
  const auto call = std::make_shared<std::optional<BlockedSystemCall>>();
  const std::shared_ptr<WorkerThreads::Job> job = workers_.start_job(
      [call, thread_id = request.header.pid] { *call = read_blocked_system_call(thread_id); });
  co_await job->wait();
  co_return *call;
}

}  // namespace rollfs
