#include "disk/stream_connection.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <climits>

#include "runtime/socket_address.h"
#include "runtime/tcp_connection.h"

namespace rollfs {
namespace {

// A copy of this size costs less than the wakeup of a thread.
constexpr size_t kMaxInlineSize = 32 * kKiB;

// Sends `buffers` from the front, and removes what was sent. Stops early only with MSG_DONTWAIT.
// After a failure it shuts the socket down, so that the receiver reports it.
void send_buffers(int socket, std::deque<Buffer>& buffers, int flags) {
  while (!buffers.empty()) {
    std::vector<iovec> vectors(std::min<size_t>(buffers.size(), IOV_MAX));
    for (size_t index = 0; index < vectors.size(); ++index) {
      vectors[index] = {buffers[index].get_mutable_span().data(), buffers[index].size()};
    }
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t result = ::sendmsg(socket, &message, flags | MSG_NOSIGNAL);
    if (result < 0 && errno == EAGAIN) {
      return;
    }
    if (result < 0 && errno != EINTR) {
      ::shutdown(socket, SHUT_RDWR);
      buffers.clear();
    }
    size_t sent_size = std::max<ssize_t>(result, 0);
    for (; !buffers.empty() && buffers.front().size() <= sent_size; buffers.pop_front()) {
      sent_size -= buffers.front().size();
    }
    if (sent_size > 0) {
      buffers.front() = buffers.front().slice(sent_size, buffers.front().size() - sent_size);
    }
  }
}

// A buffer that is being filled from the socket.
struct Reception {
  explicit Reception(size_t size) : buffer(Buffer::allocate(size)) {}

  // Stops early only with MSG_DONTWAIT.
  void receive_bytes(int socket, int flags) {
    while (!is_finished()) {
      const ssize_t size = ::recv(socket, unfilled.data(), unfilled.size(), flags);
      if (size > 0) {
        unfilled = unfilled.subspan(size);
      } else if (size < 0 && errno == EAGAIN) {
        return;
      } else if (size == 0 || errno != EINTR) {
        error_code = size == 0 ? ECONNRESET : errno;
      }
    }
  }

  [[nodiscard]] bool is_finished() const { return unfilled.empty() || error_code != 0; }

  Buffer buffer;
  MutableByteSpan unfilled = buffer.get_mutable_span();
  int error_code = 0;
};

class StreamConnection final : public Connection {
 public:
  // `socket` is in blocking mode.
  StreamConnection(Reactor& reactor, FileDescriptor socket)
      : reactor_(reactor),
        socket_(std::move(socket)),
        workers_(reactor),
        sender_(reactor.get_environment().loop) {}
  // Ends the blocked jobs, for which the destructor of `workers_` waits.
  ~StreamConnection() override { ::shutdown(socket_.get(), SHUT_RDWR); }

  Result<> start_watching() {
    watch_ = TRY(reactor_.watch_descriptor(socket_.get()));
    return {};
  }

  void send(BufferList frame) override {
    const Le32 size = static_cast<uint32_t>(get_total_size(frame));
    unsent_.push_back(Buffer::copy_from(as_bytes(size)));
    std::ranges::move(frame, std::back_inserter(unsent_));
    queued_size_ += sizeof(size) + size;
    if (sender_.get_task_count() == 0) {
      sender_.spawn(send_frames());
    }
  }

  Task<Result<Buffer>> receive() override {
    if (!frame_) {
      co_await fill_buffer(prefix_);
      const uint32_t size = ByteReader(CO_TRY(get_result(prefix_)).get_span()).read<Le32>();
      if (size > frame_size_limit_) {
        co_return make_frame_size_error(size, frame_size_limit_);
      }
      prefix_.unfilled = prefix_.buffer.get_mutable_span();
      frame_ = std::make_unique<Reception>(size);
      if (size > kMaxInlineSize) {
        frame_job_ = workers_.start_job([frame = frame_.get(), socket = socket_.get()] {
          frame->receive_bytes(socket, MSG_WAITALL);
        });
      }
    }
    co_await (frame_job_ ? frame_job_->wait() : fill_buffer(*frame_));
    frame_job_.reset();
    co_return get_result(*std::exchange(frame_, nullptr));
  }

  void set_frame_handler(FrameHandler& /*handler*/) override {}
  void set_frame_size_limit(size_t size) override { frame_size_limit_ = size; }
  [[nodiscard]] size_t get_queued_size() const override { return queued_size_; }
  [[nodiscard]] Address get_local_address() const override {
    return get_socket_address(socket_.get());
  }

 private:
  static Result<Buffer> get_result(const Reception& reception) {
    if (reception.error_code != 0) {
      return make_error(reception.error_code);
    }
    return reception.buffer;
  }

  Task<> fill_buffer(Reception& reception) {
    for (reception.receive_bytes(socket_.get(), MSG_DONTWAIT); !reception.is_finished();
         reception.receive_bytes(socket_.get(), MSG_DONTWAIT)) {
      co_await watch_->readable.wait();
    }
  }

  Task<> send_frames() {
    while (!unsent_.empty()) {
      const size_t size = queued_size_;
      if (size <= kMaxInlineSize) {
        send_buffers(socket_.get(), unsent_, MSG_DONTWAIT);
      }
      if (!unsent_.empty()) {
        std::swap(unsent_, sending_);
        const auto job = workers_.start_job([this] { send_buffers(socket_.get(), sending_, 0); });
        co_await job->wait();
      }
      queued_size_ -= size;
    }
  }

  Reactor& reactor_;
  FileDescriptor socket_;
  std::unique_ptr<DescriptorWatch> watch_;

  std::deque<Buffer> unsent_;
  std::deque<Buffer> sending_;  // Belongs to the running job.
  size_t queued_size_ = 0;

  size_t frame_size_limit_ = kInitialFrameSizeLimit;
  Reception prefix_{sizeof(Le32)};
  std::unique_ptr<Reception> frame_;  // Belongs to `frame_job_` while that runs.
  std::shared_ptr<WorkerThreads::Job> frame_job_;

  WorkerThreads workers_;
  TaskScope sender_;
};

}  // namespace

Result<std::unique_ptr<Connection>> make_stream_connection(Reactor& reactor,
                                                           std::unique_ptr<Connection> connection) {
  FileDescriptor socket = dynamic_cast<TcpConnection&>(*connection).release_socket();
  if (::fcntl(socket.get(), F_SETFL, 0) != 0) {
    return make_system_error("cannot clear O_NONBLOCK of socket {}", socket.get());
  }
  auto stream = std::make_unique<StreamConnection>(reactor, std::move(socket));
  TRY(stream->start_watching());
  return stream;
}

}  // namespace rollfs
