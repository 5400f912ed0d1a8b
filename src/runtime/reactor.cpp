#include "runtime/reactor.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "base/resource_limits.h"
#include "base/work_counters.h"
#include "runtime/combinators.h"
#include "runtime/poll_policy.h"
#include "runtime/secure_random.h"
#include "runtime/system_clock.h"
#include "runtime/tcp_network.h"

namespace rollfs {
namespace {

constexpr size_t kMaxEventsPerPoll = 256;

class EpollWatch final : public DescriptorWatch {
 public:
  EpollWatch(int epoll_descriptor, int descriptor)
      : epoll_descriptor_(epoll_descriptor), descriptor_(descriptor) {}
  ~EpollWatch() override { ::epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor_, nullptr); }

  // Resumes nothing inline, so no watch is destroyed while the result of a poll refers to it.
  void handle_events(uint32_t events) {
    has_hangup = has_hangup || (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    if (has_hangup || (events & EPOLLIN) != 0) {
      may_be_readable = true;
      readable.notify_all();
    }
    if (has_hangup || (events & EPOLLOUT) != 0) {
      writable.notify_all();
    }
  }

 private:
  int epoll_descriptor_;
  int descriptor_;
};

class EpollReactor final : public Reactor {
 public:
  EpollReactor(FileDescriptor epoll, FileDescriptor timer, FileDescriptor post_event)
      : epoll_(std::move(epoll)), timer_(std::move(timer)), post_event_(std::move(post_event)) {}

  Result<> start() {
    timer_watch_ = TRY(add_watch(timer_.get(), EPOLLIN));
    post_watch_ = TRY(add_watch(post_event_.get(), EPOLLIN));
    tasks_.spawn(run_posted_functions());
    return {};
  }

  Environment get_environment() override { return {loop_, network_, random_, this}; }

  Result<std::unique_ptr<DescriptorWatch>> watch_descriptor(int descriptor) override {
    return add_watch(descriptor, EPOLLIN | EPOLLRDHUP);
  }

  Result<std::unique_ptr<DescriptorWatch>> watch_socket(int descriptor) override {
    return add_watch(descriptor, EPOLLIN | EPOLLOUT | EPOLLRDHUP);
  }

  Result<std::unique_ptr<Connection>> adopt_socket(FileDescriptor socket) override {
    return network_.adopt_socket(std::move(socket));
  }

  void shut_down_connections() override { network_.shut_down_connections(); }

  void post(std::function<void()> function) override {
    const std::scoped_lock lock(post_mutex_);
    if (posted_functions_.empty()) {
      // Each write is an edge, so the counter is never read.
      CHECK(::eventfd_write(post_event_.get(), 1) == 0);
    }
    posted_functions_.push_back(std::move(function));
  }

  [[nodiscard]] int get_post_descriptor() const override { return post_event_.get(); }

  void enable_polling() override { poll_policy_.emplace(); }

  Result<> run(Task<Result<>> task) override {
    std::optional<Result<>> result;
    WaitQueue completed;
    TaskScope scope(loop_);
    scope.spawn(store_result(std::move(task), result, completed));
    while (!result) {
      const TimePoint now = TRY(wait_for_events());
      ++get_work_counters().loop_iterations;
      loop_.run_ready(now);
      network_.flush_connections();
    }
    return std::move(*result);
  }

 private:
  Result<std::unique_ptr<DescriptorWatch>> add_watch(int descriptor, uint32_t events) {
    auto watch = std::make_unique<EpollWatch>(epoll_.get(), descriptor);
    epoll_event event{.events = events | EPOLLET, .data = {.ptr = watch.get()}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
      return make_system_error("epoll_ctl on descriptor {}", descriptor);
    }
    return watch;
  }

  // Returns the time at which the wait ended.
  Result<TimePoint> wait_for_events() {
    const TimePoint start_time = clock_.get_time();
    const TimePoint deadline = loop_.get_next_deadline().value_or(TimePoint::max());
    if (loop_.has_ready_tasks() || deadline <= start_time) {
      TRY(poll_descriptors(/*may_block=*/false));
      return start_time;
    }
    const bool should_poll = poll_policy_ && poll_policy_->should_poll();
    const TimePoint sleep_time = start_time + (should_poll ? PollPolicy::kMaxPollDuration : 0s);
    TimePoint now = start_time;
    for (bool has_events = false; !has_events && now < deadline; now = clock_.get_time()) {
      const bool may_block = now >= sleep_time;
      if (may_block) {
        set_timer(deadline);
      }
      has_events = TRY(poll_descriptors(may_block));
    }
    if (poll_policy_) {
      poll_policy_->record_wait(now - start_time);
    }
    return now;
  }

  // Most sleeps end with an event and leave the deadline as it is. A timeout of epoll would start
  // and cancel a kernel timer for each of them. Each expiry is an edge, so nothing reads the timer.
  void set_timer(TimePoint deadline) {
    if (std::exchange(timer_deadline_, deadline) != deadline) {
      const Duration time = deadline.time_since_epoch();
      const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
      CHECK(::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
    }
  }

  // Returns true if any descriptor had an event.
  Result<bool> poll_descriptors(bool may_block) {
    std::array<epoll_event, kMaxEventsPerPoll> events;
    const int event_count =
        ::epoll_wait(epoll_.get(), events.data(), events.size(), may_block ? -1 : 0);
    if (event_count < 0 && errno != EINTR) {
      return make_system_error("epoll_wait");
    }
    for (int index = 0; index < event_count; ++index) {
      static_cast<EpollWatch*>(events[index].data.ptr)->handle_events(events[index].events);
    }
    return event_count > 0;
  }

  std::vector<std::function<void()>> take_posted_functions() {
    const std::scoped_lock lock(post_mutex_);
    return std::exchange(posted_functions_, {});
  }

  Task<> run_posted_functions() {
    while (true) {
      for (const std::function<void()>& function : take_posted_functions()) {
        function();
      }
      co_await post_watch_->readable.wait();
    }
  }

  FileDescriptor epoll_;
  FileDescriptor timer_;
  std::unique_ptr<DescriptorWatch> timer_watch_;
  TimePoint timer_deadline_;
  std::optional<PollPolicy> poll_policy_;
  SystemClock clock_;
  SecureRandom random_;
  EventLoop loop_{clock_};
  TcpNetwork network_{*this};

  FileDescriptor post_event_;
  std::unique_ptr<DescriptorWatch> post_watch_;
  std::mutex post_mutex_;
  std::vector<std::function<void()>> posted_functions_;
  TaskScope tasks_{loop_};
};

}  // namespace

Result<std::unique_ptr<Reactor>> Reactor::create() {
  // A lock master has a connection to every node, which exceeds the usual soft limit of 1,024.
  raise_soft_limit(RLIMIT_NOFILE);
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_valid()) {
    return make_system_error("epoll_create1");
  }
  FileDescriptor timer(::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC));
  if (!timer.is_valid()) {
    return make_system_error("timerfd_create");
  }
  FileDescriptor post_event(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!post_event.is_valid()) {
    return make_system_error("eventfd");
  }
  auto reactor =
      std::make_unique<EpollReactor>(std::move(epoll), std::move(timer), std::move(post_event));
  TRY(reactor->start());
  return reactor;
}

}  // namespace rollfs
