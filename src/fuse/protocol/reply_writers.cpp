#include "fuse/protocol/reply_writers.h"

#include <boost/lockfree/spsc_queue.hpp>
#include <condition_variable>
#include <csignal>
#include <mutex>

#include "base/threads.h"
#include "base/work_counters.h"

namespace rollfs {
namespace {

// A thread that loses its CPU delays only this many replies. That includes the one being written.
constexpr size_t kMaxQueuedReplyCount = 2;
constexpr Duration kPollDuration = 100us;

}  // namespace

class ReplyWriters::Writer {
 public:
  static Result<std::unique_ptr<Writer>> start(FuseChannel channel) {
    auto writer = std::make_unique<Writer>();
    writer->thread_ = TRY(try_start_thread(std::bind_front(&Writer::run, writer.get(), channel)));
    return writer;
  }

  bool try_push(uint64_t request_id, const BufferList& data) {
    if (!is_awake_ || queue_.write_available() == 0) {
      return false;
    }
    queue_.push({request_id, data});
    // Either the thread sees this count after it has cleared `is_awake_`, or this sees that.
    ++submitted_count_;
    try_wake();
    return true;
  }

  // Returns false if the thread is awake.
  bool try_wake() {
    if (is_awake_) {
      return false;
    }
    const std::scoped_lock lock(mutex_);
    is_awake_ = true;
    woken_.notify_one();
    return true;
  }

  [[nodiscard]] bool is_idle() const { return written_count_ == submitted_count_; }

 private:
  struct QueuedReply {
    uint64_t request_id = 0;
    BufferList data;
  };

  void run(FuseChannel channel, const std::stop_token& stop_token) {
    sigset_t signals;
    ::sigfillset(&signals);
    CHECK(::pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
    while (!stop_token.stop_requested() || !is_idle()) {
      write_replies(channel);
      std::unique_lock lock(mutex_);
      is_awake_ = false;
      woken_.wait(lock, stop_token, [this] { return is_awake_ || !is_idle(); });
      is_awake_ = true;
    }
  }

  // Returns when the queue has been empty for kPollDuration.
  void write_replies(FuseChannel channel) {
    using SteadyClock = std::chrono::steady_clock;
    const auto write_reply = [&](const QueuedReply& reply) {
      channel.send_reply(reply.request_id, {}, reply.data);
      ++written_count_;
    };
    for (auto deadline = SteadyClock::now() + kPollDuration; SteadyClock::now() < deadline;) {
      if (queue_.consume_one(write_reply)) {
        deadline = SteadyClock::now() + kPollDuration;
      }
    }
  }

  boost::lockfree::spsc_queue<QueuedReply, boost::lockfree::capacity<kMaxQueuedReplyCount>> queue_;
  alignas(64) std::atomic<uint64_t> submitted_count_ = 0;
  std::atomic<bool> is_awake_ = true;
  alignas(64) std::atomic<uint64_t> written_count_ = 0;
  std::mutex mutex_;
  std::condition_variable_any woken_;
  std::jthread thread_;
};

size_t ReplyWriters::choose_thread_count() {
  return std::min<size_t>(std::thread::hardware_concurrency() / 4, 4);
}

ReplyWriters::ReplyWriters(FuseChannel channel, size_t thread_count)
    : channel_(channel), thread_count_(thread_count) {}

ReplyWriters::~ReplyWriters() = default;

bool ReplyWriters::try_submit(uint64_t request_id, const BufferList& data) {
  const auto try_push = [&](const auto& writer) { return writer->try_push(request_id, data); };
  if (std::ranges::any_of(writers_, try_push)) {
    ++get_work_counters().offloaded_replies;
    return true;
  }
  if (std::ranges::none_of(writers_, &Writer::try_wake) && writers_.size() < thread_count_) {
    if (Result<std::unique_ptr<Writer>> writer = Writer::start(channel_)) {
      writers_.push_back(std::move(*writer));
    } else {
      thread_count_ = writers_.size();  // The process is at its task limit.
    }
  }
  return false;
}

bool ReplyWriters::is_idle() const { return std::ranges::all_of(writers_, &Writer::is_idle); }

}  // namespace rollfs
