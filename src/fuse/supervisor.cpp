#include "fuse/supervisor.h"

#include <sys/resource.h>
#include <sys/wait.h>

#include <cstring>
#include <fstream>
#include <future>
#include <thread>

#include "base/log.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

constexpr int kNiceValue = -10;
constexpr int kReadySignal = SIGUSR1;
constexpr Duration kPollInterval = 1s;
// An invalidation that takes longer is presumably blocked by a READ that the daemon has not served.
constexpr Duration kInvalidationTimeout = 20ms;
constexpr Duration kFinalInvalidationTimeout = 1s;

// Protects this process and the daemon from render jobs that exhaust the CPU or the memory. Each
// step needs a privilege, and is skipped without it.
void raise_priority() {
  ::setpriority(PRIO_PROCESS, 0, kNiceValue);
  std::ofstream("/proc/self/oom_score_adj") << "-1000";
}

[[noreturn]] void run_daemon_process(const DaemonContext& context,
                                     const SupervisorCallbacks& callbacks) {
  SharedState& state = context.shared_state;
  CHECK(::pthread_mutex_lock(&state.liveness_mutex) == 0);
  const Result<> result = callbacks.run_daemon(context);
  if (!result) {
    result.error().to_string().copy(state.exit_message.data(), state.exit_message.size() - 1);
  }
  ::_exit(result ? EXIT_SUCCESS : EXIT_FAILURE);
}

class Supervisor {
 public:
  Supervisor(const KernelMount& mount, SharedState& state, pid_t daemon)
      : mount_(mount), state_(state), daemon_(daemon) {}

  Result<> run(const sigset_t& signals, const std::function<void()>& handle_ready) {
    bool is_ready = false;
    while (!has_daemon_ended()) {
      const Duration timeout = check_lease();
      const timespec timeout_spec{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
      const int signal = ::sigtimedwait(&signals, nullptr, &timeout_spec);
      if (signal > 0 && signal != SIGCHLD && signal != kReadySignal) {
        state_.is_leaving = true;
        ::kill(daemon_, SIGTERM);
      }
      if (state_.is_serving && !std::exchange(is_ready, true)) {
        handle_ready();
      }
    }
    invalidate_pages();
    const auto deadline = std::chrono::steady_clock::now() + kFinalInvalidationTimeout;
    for (const std::future<void>& invalidation : invalidations_) {
      invalidation.wait_until(deadline);
    }
    if (state_.is_leaving || !is_ready) {
      if (const Result<> result = mount_.unmount(); !result) {
        log_error("{}", result.error().to_string());
      }
    }
    mount_.abort_connection();
    return reap_daemon();
  }

 private:
  bool has_daemon_ended() {
    siginfo_t child{};
    ::waitid(P_PID, daemon_, &child, WEXITED | WNOHANG | WNOWAIT);
    if (child.si_pid != 0 || !state_.is_serving) {
      return child.si_pid != 0;
    }
    const int result = ::pthread_mutex_trylock(&state_.liveness_mutex);
    if (result == EOWNERDEAD) {
      ::pthread_mutex_unlock(&state_.liveness_mutex);
    }
    return result == EOWNERDEAD;
  }

  // Returns the time until the next check.
  Duration check_lease() {
    const TimePoint expiry = state_.lease_expiry;
    const TimePoint now = SystemClock().get_time();
    if (now < expiry) {
      return std::min(expiry - now, kPollInterval);
    }
    if (std::exchange(handled_expiry_, expiry) != expiry) {
      invalidate_pages();
    }
    return kPollInterval;
  }

  // One thread per inode, so that a blocked invalidation does not hold up the others.
  void invalidate_pages() {
    for (const KernelInodeId inode : state_.inodes_with_pages.list_inodes()) {
      std::packaged_task<void()> task(
          [channel = mount_.get_channel(), inode] { channel.invalidate_pages(inode, {}); });
      invalidations_.push_back(task.get_future());
      std::thread(std::move(task)).detach();
      invalidations_.back().wait_for(kInvalidationTimeout);
      std::erase_if(invalidations_, [](const std::future<void>& invalidation) {
        return invalidation.wait_for(0s) == std::future_status::ready;
      });
    }
  }

  Result<> reap_daemon() {
    int status = 0;
    if (::waitpid(daemon_, &status, 0) != daemon_) {
      return make_system_error("cannot wait for the daemon (pid {})", daemon_);
    }
    if (WIFSIGNALED(status)) {
      return make_error(EIO, "the daemon (pid {}) was ended by signal {} ({})", daemon_,
                        WTERMSIG(status), ::strsignal(WTERMSIG(status)));
    }
    if (state_.exit_message.front() != '\0') {
      return make_error(EIO, "{}", state_.exit_message.data());
    }
    if (status != 0) {
      return make_error(EIO, "the daemon (pid {}) exited with status {}", daemon_,
                        WEXITSTATUS(status));
    }
    return {};
  }

  const KernelMount& mount_;
  SharedState& state_;
  pid_t daemon_;
  TimePoint handled_expiry_;
  std::vector<std::future<void>> invalidations_;  // Those that have not finished.
};

}  // namespace

sigset_t get_termination_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) {
    ::sigaddset(&signals, signal);
  }
  return signals;
}

void DaemonContext::report_ready() const {
  shared_state.is_serving = true;
  if (::getppid() == supervisor_id) {
    ::kill(supervisor_id, kReadySignal);
  }
}

Result<> run_supervisor(const KernelMountOptions& options, const SupervisorCallbacks& callbacks) {
  sigset_t signals = get_termination_signals();
  ::sigaddset(&signals, SIGCHLD);
  ::sigaddset(&signals, kReadySignal);
  CHECK(::sigprocmask(SIG_BLOCK, &signals, nullptr) == 0);
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit status.
  std::signal(SIGPIPE, SIG_IGN);
  raise_priority();

  const SharedState::Pointer state = TRY(SharedState::create());
  const KernelMount mount = TRY(KernelMount::create(options));
  const DaemonContext context{mount.get_channel(), mount.get_mountpoint(), *state, ::getpid()};
  const pid_t daemon = ::fork();
  if (daemon < 0) {
    const Failure failure = make_system_error("cannot start the daemon");
    TRY(mount.unmount());
    return failure;
  }
  if (daemon == 0) {
    run_daemon_process(context, callbacks);
  }
  return Supervisor(mount, *state, daemon).run(signals, callbacks.handle_ready);
}

}  // namespace rollfs
