#include "disk/aio_context.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <span>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "base/threads.h"

namespace rollfs {

struct AioContext::State {
  ~State() {
    if (context != 0) {
      ::syscall(SYS_io_destroy, context);  // Waits for the commands that refer to `resources`.
    }
  }

  // The body of the thread.
  void submit_until_closed() {
    std::vector<iocb> batch;
    while (wait_for_batch(batch)) {
      for (iocb& command : batch) {
        iocb* pointer = &command;
        if (!is_closed && ::syscall(SYS_io_submit, context, 1L, &pointer) != 1) {
          report_rejection({.tag = command.aio_data, .result = -errno});
        }
      }
    }
  }

  bool wait_for_batch(std::vector<iocb>& batch) {
    batch.clear();
    std::unique_lock lock(mutex);
    changed.wait(lock, [&] { return is_closed || !unsubmitted_commands.empty(); });
    batch.swap(unsubmitted_commands);
    return !is_closed;
  }

  void report_rejection(Completion completion) {
    const std::scoped_lock lock(mutex);
    rejections.push_back(completion);
    CHECK(::eventfd_write(event.get(), 1) == 0);
  }

  aio_context_t context = 0;
  FileDescriptor event;

  // Until `is_closed`, only the event loop uses these.
  std::vector<io_event> events;
  boost::unordered_flat_map<uint64_t, std::shared_ptr<const void>> resources;

  std::mutex mutex;  // For the changes of all that follows.
  std::condition_variable changed;
  std::vector<iocb> unsubmitted_commands;
  std::vector<Completion> rejections;
  std::atomic<bool> is_closed = false;
};

Result<std::unique_ptr<AioContext>> AioContext::create(size_t capacity) {
  auto state = std::make_unique<State>();
  state->events.resize(capacity);
  state->event = FileDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!state->event.is_valid()) {
    return make_system_error("eventfd");
  }
  if (::syscall(SYS_io_setup, capacity, &state->context) != 0) {
    return make_system_error("cannot set up AIO for {} commands (check fs.aio-max-nr)", capacity);
  }
  State& shared_state = *state;
  Result<std::jthread> thread = try_start_thread([state = std::move(state)] {
    sigset_t signals;  // The process may block its own only later, to read them from a signalfd.
    ::sigfillset(&signals);
    CHECK(::pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
    state->submit_until_closed();
  });
  TRY(std::move(thread)).detach();
  return std::unique_ptr<AioContext>(new AioContext(shared_state));
}

AioContext::~AioContext() {
  const std::scoped_lock lock(state_.mutex);
  state_.is_closed = true;
  state_.changed.notify_one();  // Under the lock, since the thread then destroys the state.
}

void AioContext::submit_command(const iocb& command, std::shared_ptr<const void> resources) {
  CHECK(state_.resources.size() < state_.events.size());
  CHECK(state_.resources.emplace(command.aio_data, std::move(resources)).second);
  {
    const std::scoped_lock lock(state_.mutex);
    iocb& copy = state_.unsubmitted_commands.emplace_back(command);
    copy.aio_flags |= IOCB_FLAG_RESFD;
    copy.aio_resfd = state_.event.get();
  }
  state_.changed.notify_one();
}

std::vector<AioContext::Completion> AioContext::take_completions() {
  std::vector<Completion> completions;
  {
    const std::scoped_lock lock(state_.mutex);
    completions.swap(state_.rejections);
  }
  timespec no_wait{};
  long event_count = 0;
  do {
    event_count = ::syscall(SYS_io_getevents, state_.context, 0L, state_.events.size(),
                            state_.events.data(), &no_wait);
  } while (event_count < 0 && errno == EINTR);
  CHECK(event_count >= 0);
  for (const io_event& event : std::span(state_.events).first(event_count)) {
    completions.push_back({.tag = event.data, .result = event.res});
  }
  for (const Completion& completion : completions) {
    state_.resources.erase(completion.tag);
  }
  return completions;
}

int AioContext::get_event_descriptor() const { return state_.event.get(); }

}  // namespace rollfs
