#include "fuse/protocol/read_reply_sender.h"

#include "base/probe.h"

namespace rollfs {
namespace {

// Bounds the memory of the replies, whose requests no longer count for it.
constexpr size_t kMaxUnsentCount = 32;

}  // namespace

bool ReadReplySender::try_send_reply(const Request& request, const Reply& reply) {
  const size_t size = get_total_size(reply.data);
  if (size < StreamDetector::kMinTransferSize || request.header.opcode != FUSE_READ ||
      request.is_page_read() ||
      !detector_.record_transfer(size, loop_.get_time(), request.header.pid) ||
      unsent_count_ >= kMaxUnsentCount) {
    return false;
  }
  count_probe("fuse.read_reply_sent_by_worker");
  ++unsent_count_;
  workers_.start_job([this, request_id = request.header.unique, data = reply.data] {
    channel_.send_reply(request_id, {}, data);
    --unsent_count_;
  });
  return true;
}

}  // namespace rollfs
