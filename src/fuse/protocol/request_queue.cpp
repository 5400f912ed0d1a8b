#include "fuse/protocol/request_queue.h"

#include "fs/filesystem.h"

namespace rollfs {
namespace {

// The kernel demands room for the largest WRITE in every read. Untouched pages take no memory.
constexpr size_t kBufferSize = Filesystem::kMaxTransferSize + (4 * kKiB);
constexpr size_t kMaxSpareBufferCount = 8;
constexpr size_t kMaxSpareRequestCount = 64;

}  // namespace

Result<RequestQueue::Iterator> RequestQueue::read_request(FuseChannel channel) {
  if (spare_buffers_.empty()) {
    spare_buffers_.push_back(Buffer::allocate(kBufferSize));
  }
  const MutableByteSpan buffer = spare_buffers_.back().get_mutable_span();
  const size_t size = TRY(channel.read_request(buffer));
  if (size == 0) {
    return end();
  }
  if (spare_requests_.empty()) {
    spare_requests_.emplace_back();
  }
  const auto request = spare_requests_.begin();
  requests_.splice(end(), spare_requests_, request);

  ArgumentReader message(buffer.first(size));
  request->header = message.read<fuse_in_header>();
  request->arguments = message.get_remaining();
  request->entry_inode = 0;
  request->state = RequestState::kWaiting;
  if (request->arguments.size() <= request->inline_storage.size()) {
    std::ranges::copy(request->arguments, request->inline_storage.begin());
    request->arguments = std::span(request->inline_storage).first(request->arguments.size());
  } else {
    request->large_storage = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  return request;
}

void RequestQueue::erase(Iterator request) {
  Buffer buffer = std::exchange(request->large_storage, {});
  if (!std::exchange(request->is_storage_shared, false) && buffer.size() == kBufferSize &&
      spare_buffers_.size() < kMaxSpareBufferCount) {
    spare_buffers_.push_back(std::move(buffer));
  }
  if (spare_requests_.size() < kMaxSpareRequestCount) {
    spare_requests_.splice(spare_requests_.begin(), requests_, request);
  } else {
    requests_.erase(request);
  }
}

void RequestQueue::save_state(SnapshotWriter& writer) const {
  writer.write_count(requests_.size());
  for (const PendingRequest& request : requests_) {
    CHECK(request.state == RequestState::kWaiting || request.state == RequestState::kDeferred);
    writer.write(request.arrival_time, as_message(request.header), request.arguments);
  }
}

void RequestQueue::restore_state(SnapshotReader& reader) {
  for (size_t count = reader.read_count(); count > 0 && reader.get_status(); --count) {
    PendingRequest& request = requests_.emplace_back();
    reader.read_into(request.arrival_time);
    request.header = ArgumentReader(reader.read<Bytes>()).read<fuse_in_header>();
    reader.read_into(request.large_storage);
    request.arguments = request.large_storage.get_span();
    request.state = request.is_write_back() ? RequestState::kDeferred : RequestState::kWaiting;
  }
}

}  // namespace rollfs
