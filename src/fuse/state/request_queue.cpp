#include "fuse/state/request_queue.h"

#include "base/copy_bytes.h"
#include "fs/filesystem.h"

namespace rollfs {
namespace {

// The kernel demands room for the largest WRITE in every read. Untouched pages take no memory.
constexpr size_t kBufferSize = Filesystem::kMaxTransferSize + (4 * kKiB);
constexpr size_t kMaxSpareBufferCount = 8;
constexpr size_t kMaxSpareRequestCount = 64;

// Returns a buffer in which the data of a WRITE starts at a page, so that direct I/O needs no copy.
Buffer allocate_request_buffer() {
  constexpr size_t kAlignment = 4 * kKiB;
  const Buffer buffer = Buffer::allocate(kBufferSize + kAlignment);
  const auto address = reinterpret_cast<uintptr_t>(buffer.get_span().data()) +
                       sizeof(fuse_in_header) + sizeof(fuse_write_in);
  return buffer.slice(round_up(address, kAlignment) - address, kBufferSize);
}

}  // namespace

Result<RequestQueue::Iterator> RequestQueue::read_request(FuseChannel channel) {
  if (spare_buffers_.empty()) {
    spare_buffers_.push_back(allocate_request_buffer());
  }
  const size_t size = TRY(channel.read_request(spare_buffers_.back().get_mutable_span()));
  if (size == 0) {
    return end();
  }
  if (spare_requests_.empty()) {
    spare_requests_.emplace_back();
  }
  const auto request = spare_requests_.begin();
  requests_.splice(end(), spare_requests_, request);

  ArgumentReader message(spare_buffers_.back().get_span().first(size));
  // Resets every field that the previous request in this element has set.
  static_cast<Request&>(*request) = {.header = message.read<fuse_in_header>(),
                                     .arguments = message.get_remaining()};
  request->is_interrupted = false;
  request->has_refreshed_permissions = false;
  request->position = request;
  request->state = RequestState::kWaiting;
  if (request->arguments.size() <= request->inline_storage.size()) {
    copy_bytes(request->arguments, request->inline_storage.begin());
    request->arguments = std::span(request->inline_storage).first(request->arguments.size());
  } else if (size < kBufferSize / 2 && memory_size_ >= kMaxSpareBufferCount * kBufferSize) {
    // Otherwise many small writes would each occupy a whole buffer.
    request->large_storage = Buffer::copy_from(request->arguments);
    request->arguments = request->large_storage.get_span();
  } else {
    request->large_storage = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  set_memory_size(*request, request->large_storage.size());
  return request;
}

void RequestQueue::set_memory_size(PendingRequest& request, size_t size) {
  if (size < request.memory_size) {
    memory_released_.notify_all();
  }
  memory_size_ += size - std::exchange(request.memory_size, size);
  peak_memory_size_ = std::max(peak_memory_size_, memory_size_);
}

void RequestQueue::discard_write_data(PendingRequest& request) {
  const auto input = request.get_argument<fuse_write_in>();
  copy_bytes(as_message(input), request.inline_storage.begin());
  request.arguments = std::span(request.inline_storage).first(sizeof(input));
  release_memory(request);
}

void RequestQueue::release_memory(PendingRequest& request) {
  set_memory_size(request, 0);
  Buffer buffer = std::exchange(request.large_storage, {});
  if (!std::exchange(request.is_storage_shared, false) && buffer.size() == kBufferSize &&
      spare_buffers_.size() < kMaxSpareBufferCount) {
    spare_buffers_.push_back(std::move(buffer));
  }
}

void RequestQueue::erase(Iterator request) {
  release_memory(*request);
  request->transfer.reset();
  if (spare_requests_.size() < kMaxSpareRequestCount) {
    spare_requests_.splice(spare_requests_.begin(), requests_, request);
  } else {
    requests_.erase(request);
  }
}

void RequestQueue::save_state(StateWriter& writer) const {
  writer.write_count(requests_.size());
  for (const PendingRequest& request : requests_) {
    CHECK(request.state == RequestState::kWaiting);
    writer.write(request.arrival_time, as_message(request.header), request.arguments);
  }
}

void RequestQueue::restore_state(StateReader& reader) {
  for (size_t count = reader.read_count(); count > 0 && reader.get_status(); --count) {
    PendingRequest& request = requests_.emplace_back();
    reader.read_into(request.arrival_time);
    request.header = ArgumentReader(reader.read<Bytes>()).read<fuse_in_header>();
    reader.read_into(request.large_storage);
    request.arguments = request.large_storage.get_span();
    request.state = RequestState::kWaiting;
    request.is_interrupted = true;  // The predecessor may have read the INTERRUPT.
    request.position = std::prev(end());
    set_memory_size(request, request.large_storage.size());
  }
}

}  // namespace rollfs
