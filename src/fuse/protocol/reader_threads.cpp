#include "fuse/protocol/reader_threads.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>

#include "base/stream_detector.h"

namespace rollfs {
namespace {

constexpr size_t kThreadCount = 4;
constexpr size_t kBufferCount = 12;

struct WriteHeader {
  fuse_in_header header;
  fuse_write_in write;
};

// The kernel may be filling `buffer`, whose header was zeroed. A field that is partly copied is
// therefore at most its final value.
const volatile WriteHeader& get_header(const Buffer& buffer) {
  return *reinterpret_cast<const volatile WriteHeader*>(buffer.get_span().data());
}

// A write-back lacks FUSE_WRITE_LOCKOWNER.
bool is_large_direct_write(const Buffer& buffer) {
  const volatile WriteHeader& request = get_header(buffer);
  return request.header.opcode == FUSE_WRITE &&
         request.header.len >= StreamDetector::kMinTransferSize &&
         (request.write.write_flags & FUSE_WRITE_LOCKOWNER) != 0;
}

// These refer to the requests before them.
bool may_overtake(const Buffer& buffer) {
  const uint32_t opcode = get_header(buffer).header.opcode;
  return opcode != FUSE_INTERRUPT && opcode != FUSE_NOTIFY_REPLY;
}

// Each write is an edge, so the counter is never read.
void signal_event(const FileDescriptor& event) { CHECK(::eventfd_write(event.get(), 1) == 0); }

}  // namespace

Buffer allocate_request_buffer(size_t size) {
  constexpr size_t kAlignment = 4 * kKiB;
  const Buffer buffer = Buffer::allocate(size + kAlignment);
  const auto address = reinterpret_cast<uintptr_t>(buffer.get_span().data()) + sizeof(WriteHeader);
  return buffer.slice(round_up(address, kAlignment) - address, size);
}

Result<std::unique_ptr<ReaderThreads>> ReaderThreads::create(FuseChannel channel) {
  std::unique_ptr<ReaderThreads> threads(new ReaderThreads(channel));
  for (FileDescriptor* event : {&threads->progress_event_, &threads->stop_event_}) {
    *event = FileDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    if (!event->is_valid()) {
      return make_system_error("eventfd");
    }
  }
  return threads;
}

void ReaderThreads::start_reading(size_t buffer_size) {
  while (free_buffers_.size() < kBufferCount) {
    free_buffers_.push_back(allocate_request_buffer(buffer_size));
  }
  while (threads_.size() < kThreadCount) {
    threads_.emplace_back([this] { read_requests(); });
  }
}

void ReaderThreads::read_requests() {
  while (const auto read = begin_read()) {
    Result<size_t> size = channel_.read_request((*read)->buffer.get_mutable_span());
    const bool has_failed = !size;
    {
      const std::scoped_lock lock(mutex_);
      if (size && *size == 0) {
        free_buffers_.push_back(std::move((*read)->buffer));
        reads_.erase(*read);
        buffer_returned_.notify_one();
      } else {
        (*read)->size = std::move(size);
      }
    }
    signal_event(progress_event_);
    if (has_failed) {
      return;
    }
  }
}

std::optional<std::list<ReaderThreads::Read>::iterator> ReaderThreads::begin_read() {
  const std::scoped_lock begin_lock(begin_mutex_);
  std::unique_lock lock(mutex_);
  while (!reads_.empty() && !reads_.back().size && !is_large_direct_write(reads_.back().buffer)) {
    lock.unlock();
    std::this_thread::yield();
    lock.lock();
  }
  lock.unlock();
  std::array descriptors{pollfd{.fd = channel_.get_descriptor(), .events = POLLIN},
                         pollfd{.fd = stop_event_.get(), .events = POLLIN}};
  ::poll(descriptors.data(), descriptors.size(), -1);  // After a failure, the read finds nothing.
  lock.lock();
  buffer_returned_.wait(lock, [this] { return !free_buffers_.empty() || is_stopping_; });
  if (is_stopping_) {
    return std::nullopt;
  }
  const auto read = reads_.insert(reads_.end(), {.buffer = std::move(free_buffers_.back())});
  free_buffers_.pop_back();
  std::ranges::fill(read->buffer.get_mutable_span().first(sizeof(WriteHeader)), std::byte{0});
  return read;
}

Result<size_t> ReaderThreads::take_request(Buffer& buffer) {
  const std::scoped_lock lock(mutex_);
  const auto read =
      std::ranges::find_if(reads_, [](const Read& other) { return other.size.has_value(); });
  if (read == reads_.end() || (read != reads_.begin() && !may_overtake(read->buffer))) {
    return 0;
  }
  Result<size_t> size = std::move(read->size).value_or(0);
  free_buffers_.push_back(std::exchange(buffer, std::move(read->buffer)));
  reads_.erase(read);
  buffer_returned_.notify_one();
  return size;
}

void ReaderThreads::request_stop() {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(is_stopping_, true)) {
    buffer_returned_.notify_one();
    signal_event(stop_event_);
    signal_event(progress_event_);
  }
}

bool ReaderThreads::is_drained() {
  const std::scoped_lock lock(mutex_);
  return is_stopping_ && reads_.empty();
}

}  // namespace rollfs
