#include "fuse/protocol/request_reader.h"

#include "base/probe.h"
#include "base/work_counters.h"
#include "fuse/protocol/request.h"

namespace rollfs {

Result<size_t> RequestReader::read_request(Buffer& buffer) {
  return threads_ ? read_from_threads(buffer) : read_on_loop(buffer);
}

bool RequestReader::record_request(const Buffer& buffer, size_t size) {
  return size >= StreamDetector::kMinTransferSize &&
         detector_.record_transfer(size, loop_.get_time(),
                                   ArgumentReader(buffer.get_span()).read<fuse_in_header>().pid);
}

Result<size_t> RequestReader::read_on_loop(Buffer& buffer) {
  const size_t size = TRY(channel_.read_request(buffer.get_mutable_span()));
  if (!record_request(buffer, size)) {
    return size;
  }
  // Without a free descriptor, the event loop continues to read.
  if (Result<std::unique_ptr<ReaderThreads>> threads = ReaderThreads::create(channel_)) {
    if (auto watch = reactor_.watch_descriptor((*threads)->get_event_descriptor())) {
      count_probe("fuse.reader_threads_started");
      watch_ = std::move(*watch);
      threads_ = std::move(*threads);
      threads_->start_reading(buffer.size());
    }
  }
  return size;
}

Result<size_t> RequestReader::read_from_threads(Buffer& buffer) {
  const size_t size = TRY(threads_->take_request(buffer));
  get_work_counters().fuse_requests += size > 0 ? 1 : 0;
  record_request(buffer, size);
  if (loop_.get_time() >= detector_.get_end_time()) {
    threads_->request_stop();
  }
  if (size > 0 || !threads_->is_drained()) {
    return size;
  }
  watch_ = TRY(reactor_.watch_descriptor(channel_.get_descriptor()));
  threads_.reset();
  detector_ = {};
  count_probe("fuse.reader_threads_stopped");
  threads_stopped_.notify_all();
  return read_on_loop(buffer);
}

Suspension RequestReader::wait_for_request() {
  return threads_ && !threads_->is_stopping()
             ? watch_->readable.wait_until(detector_.get_end_time())
             : watch_->readable.wait();
}

bool RequestReader::try_stop_threads() {
  if (threads_) {
    threads_->request_stop();
  }
  return !threads_;
}

Task<> RequestReader::stop_threads() {
  while (!try_stop_threads()) {
    co_await threads_stopped_.wait();
  }
}

}  // namespace rollfs
