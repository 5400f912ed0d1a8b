#include "fuse/host/process_watcher.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "fuse/host/process_status.h"
#include "fuse/host/thread_status.h"

namespace rollfs {
namespace {

// The kernel shows the system call only once the thread sleeps, and the daemon may have preempted
// it.
constexpr Duration kMinSleepCheckDelay = 20us;
constexpr Duration kMaxSleepCheckDelay = 1s;

// Leaves half of the descriptors to the connections.
size_t get_max_process_count() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur / 2;
}

}  // namespace

FileDescriptor open_process(pid_t process_id) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
}

FileDescriptor copy_descriptor(pid_t process_id, int descriptor) {
  return FileDescriptor(
      static_cast<int>(::syscall(SYS_pidfd_getfd, open_process(process_id).get(), descriptor, 0)));
}

std::string describe_exit_status(int status) {
  return WIFSIGNALED(status) ? fmt::format("was ended by signal {} ({})", WTERMSIG(status),
                                           ::strsignal(WTERMSIG(status)))
                             : fmt::format("exited with status {}", WEXITSTATUS(status));
}

Task<bool> is_setting_process_lock(EventLoop& loop, pid_t thread_id) {
  for (Duration delay = kMinSleepCheckDelay; delay <= kMaxSleepCheckDelay; delay *= 2) {
    const bool is_running = read_thread_file(thread_id, "syscall").starts_with("running");
    if (const bool is_in_call = read_lock_descriptor(thread_id).has_value();
        is_in_call || !is_running) {
      co_return is_in_call;
    }
    co_await sleep_for(loop, delay);
  }
  co_return false;
}

Result<ProcessWatcher> ProcessWatcher::create(Reactor& reactor) {
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_valid()) {
    return make_system_error("cannot create an epoll descriptor");
  }
  std::unique_ptr<DescriptorWatch> watch = TRY(reactor.watch_descriptor(epoll.get()));
  return ProcessWatcher(std::move(epoll), std::move(watch));
}

Result<> ProcessWatcher::watch_process(pid_t process_id) {
  if (processes_.contains(process_id)) {
    return {};
  }
  if (processes_.size() >= get_max_process_count()) {
    return make_error(EMFILE, "cannot watch process {}: {} are watched", process_id,
                      processes_.size());
  }
  return add_process(process_id, open_process(process_id));
}

Result<> ProcessWatcher::add_process(pid_t process_id, FileDescriptor process) {
  epoll_event event{.events = EPOLLIN, .data = {.u32 = static_cast<uint32_t>(process_id)}};
  if (!process.is_valid() || ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, process.get(), &event) != 0) {
    return make_system_error("cannot watch process {}", process_id);
  }
  processes_.emplace(process_id, std::move(process));
  return {};
}

std::optional<pid_t> ProcessWatcher::take_exited_process() {
  epoll_event event{};
  if (processes_.empty() || ::epoll_wait(epoll_.get(), &event, 1, 0) != 1) {
    return std::nullopt;
  }
  const auto process_id = static_cast<pid_t>(event.data.u32);
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, processes_.at(process_id).get(), nullptr);
  processes_.erase(process_id);
  return process_id;
}

void ProcessWatcher::save_state(StateWriter& writer) const {
  writer.write_count(processes_.size());
  for (const auto& [process_id, process] : processes_) {
    writer.write(process_id);
    writer.write_descriptor(process.get());
  }
}

Result<> ProcessWatcher::restore_state(StateReader& reader) {
  for (size_t count = reader.read_count(); count > 0; --count) {
    const auto process_id = reader.read<pid_t>();
    FileDescriptor process = reader.read_descriptor();
    TRY(reader.get_status());
    TRY(add_process(process_id, std::move(process)));
  }
  return {};
}

}  // namespace rollfs
