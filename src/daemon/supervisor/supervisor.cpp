#include "daemon/supervisor/supervisor.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <fstream>
#include <set>
#include <sstream>

#include "base/log.h"
#include "base/resource_limits.h"
#include "base/system_log.h"
#include "base/threads.h"
#include "daemon/supervisor/cache_invalidator.h"
#include "daemon/supervisor/claimer_process.h"
#include "daemon/supervisor/restart_policy.h"
#include "daemon/upgrade/handover_protocol.h"
#include "fuse/data/size_inflater.h"
#include "fuse/host/fork_monitor.h"
#include "fuse/host/process_watcher.h"
#include "fuse/host/thread_status.h"
#include "fuse/state/recovery_memory.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

constexpr int kNiceValue = -10;
constexpr int kReadySignal = SIGUSR1;
constexpr Duration kPollInterval = 1s;
constexpr Duration kFinalInvalidationTimeout = 1s;
// The lease is not watched during execve(), which therefore starts only this long before its end.
constexpr Duration kMinLeaseForReplacement = 1500ms;
// For tests: if it is set, a restart proceeds as on a kernel before 6.9.
constexpr const char* kNoResendVariable = "ROLLFS_TEST_WITHOUT_RESEND";
constexpr StateSection kForkSocketSection{"supervisor.fork_socket"};

// Protects this process and the daemon from render jobs that exhaust the CPU or the memory. Each
// step needs a privilege, and is skipped without it.
void raise_priority() {
  ::setpriority(PRIO_PROCESS, 0, kNiceValue);
  std::ofstream("/proc/self/oom_score_adj") << "-1000";
}

// Runs `run_daemon` in a child process, which becomes the daemon of `state`.
Result<> fork_daemon(const KernelMount& mount, const SharedState::Pointer& state,
                     const std::function<Result<>(const DaemonContext&)>& run_daemon) {
  const DaemonContext context{mount.get_channel(state->get_node_ids()),
                              mount.get_mountpoint(),
                              *state,
                              SharedState::get_descriptor(state),
                              ::getpid(),
                              mount.get_device()};
  const uint32_t handover_count = state->daemon.load().handover_count;
  state->is_serving = false;  // The liveness mutex is unusable until the child has locked it.
  const pid_t daemon = ::fork();
  if (daemon < 0) {
    return make_system_error("cannot start the daemon");
  }
  if (daemon == 0) {
    state->lock_liveness_mutex(handover_count);
    context.exit_process(run_daemon(context));
  }
  state->daemon = DaemonIdentity{daemon, handover_count};
  return {};
}

class Supervisor {
 public:
  Supervisor(const KernelMount& mount, const SharedState::Pointer& state,
             const SupervisorCallbacks& callbacks, FileDescriptor fork_socket = {})
      : mount_(mount),
        state_pointer_(state),
        state_(*state),
        state_descriptor_(SharedState::get_descriptor(state)),
        callbacks_(callbacks),
        fork_socket_(fork_socket.is_valid() ? std::move(fork_socket)
                                            : create_fork_socket().value_or(FileDescriptor())),
        is_ready_(!callbacks.handle_ready),
        replaced_handover_count_(state_.supervisor_handover_count) {}

  Result<> run(const sigset_t& signals) {
    start_log_thread();
    watch_daemon(signals);
    while (has_daemon_crashed()) {
      if (const Result<> result = restart_daemon(signals); !result) {
        log_error("the daemon is not restarted: {}", result.error().to_string());
        break;
      }
      caches_.invalidate_pages();
      watch_daemon(signals);
    }
    caches_.invalidate_pages();
    caches_.wait_until_idle(kFinalInvalidationTimeout);
    if (state_.is_leaving || !is_ready_) {
      if (const Result<> result = mount_.unmount(); !result) {
        log_error("{}", result.error().to_string());
      }
    }
    mount_.abort_connection();
    return reap_daemon();
  }

 private:
  // Returns when the daemon has ended.
  void watch_daemon(const sigset_t& signals) {
    while (!has_daemon_ended()) {
      const Duration timeout = check_lease();
      if (is_ready_) {
        claimer_.start_if_needed();
        replace_outdated_binary();
      }
      if (wait_for_termination_signal(signals, timeout)) {
        ::kill(daemon_.process_id, SIGTERM);
      }
      if (state_.is_serving && !std::exchange(is_ready_, true)) {
        callbacks_.handle_ready();
      }
    }
  }

  // Returns false after `timeout`, or at another one of `signals`.
  bool wait_for_termination_signal(const sigset_t& signals, Duration timeout) {
    const timespec timeout_spec{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    const int signal = ::sigtimedwait(&signals, nullptr, &timeout_spec);
    if (signal <= 0 || signal == SIGCHLD || signal == kReadySignal) {
      return false;
    }
    state_.is_leaving = true;
    return true;
  }

  [[nodiscard]] bool has_daemon_crashed() const {
    return is_ready_ && !state_.is_leaving && state_.exit_message.front() == '\0' &&
           callbacks_.restart_daemon && mount_.get_channel().is_connected();
  }

  // True if SIGKILL has ended it. waitid() cannot tell while one of its threads is blocked.
  [[nodiscard]] bool was_daemon_killed() const {
    constexpr int kExitCodeIndex = 52 - 2;  // In proc_pid_stat(5), counted from the name.
    std::string text;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", daemon_.process_id)), text, '\0');
    std::istringstream fields(text.substr(text.rfind(')') + 1));
    std::string field;
    for (int index = 0; index < kExitCodeIndex; ++index) {
      fields >> field;
    }
    return fields && is_own_pid_namespace_mounted() && field == std::to_string(SIGKILL);
  }

  Result<> restart_daemon(const sigset_t& signals) {
    const uint64_t last_request_id = TRY(check_recovery_memory());
    const TimePoint now = SystemClock().get_time();
    const auto schedule = restart_policy_.record_crash(now, state_.lease_expiry);
    if (!schedule) {
      return make_error(EIO, "{} in a row have crashed at their start",
                        RestartPolicy::kMaxFailedStartCount);
    }
    log_error("the daemon (pid {}) has crashed; a new one joins in {} ms", daemon_.process_id,
              std::max<Duration>(schedule->join_time - now, 0s) / 1ms);
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
    if (std::getenv(kNoResendVariable) != nullptr || !mount_.get_channel().resend_requests()) {
      TRY(mount_.fail_unanswered_requests(last_request_id));
    }
    std::this_thread::sleep_for(schedule->start_time - now);
    crashed_process_ids_.insert(daemon_.process_id);
    // A request causes a SIGKILL only by exhausting the memory, which it would do again each time.
    const DaemonRestart restart{schedule->join_time,
                                {crashed_process_ids_.begin(), crashed_process_ids_.end()},
                                !was_daemon_killed() || restart_policy_.is_in_crash_loop()};
    for (bool has_warned = false;; has_warned = true) {
      // The other threads only write to /dev/fuse, so the child can use any library.
      Result<> result = fork_daemon(mount_, state_pointer_, [&](const DaemonContext& context) {
        return callbacks_.restart_daemon(context, restart);
      });
      if (result || !mount_.get_channel().is_connected()) {
        return result;
      }
      if (!has_warned) {
        log_warning("{}; retrying", result.error().to_string());
      }
      if (wait_for_termination_signal(signals, std::min(check_lease(), kTaskCreationRetryDelay))) {
        return result;
      }
    }
  }

  // Returns RecoveryMemory::last_request_id.
  [[nodiscard]] Result<uint64_t> check_recovery_memory() const {
    return TRY(map_recovery_memory())->last_request_id;
  }

  [[nodiscard]] Result<RecoveryMemory::Pointer> map_recovery_memory() const {
    RecoveryMemory::Pointer memory = TRY(RecoveryMemory::map_file(
        state_descriptor_,
        RecoveryMemory::find_active_copy(state_descriptor_, daemon_.handover_count)));
    if (!memory->is_valid(daemon_.handover_count)) {
      return make_error(EIO, "it has left no state that rollfs {} can continue", ROLLFS_VERSION);
    }
    return memory;
  }

  // A daemon names its successor before it exits, so its end counts only if it is still named.
  bool has_daemon_ended() {
    while (true) {
      const DaemonIdentity daemon = state_.daemon;
      if (std::exchange(daemon_, daemon) != daemon && state_.is_leaving) {
        ::kill(daemon.process_id, SIGTERM);
      }
      siginfo_t child{};
      ::waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT);
      const bool has_ended = child.si_pid == daemon.process_id || has_main_thread_ended();
      if (state_.daemon.load() != daemon) {
        continue;
      }
      if (has_ended || child.si_pid == 0) {
        return has_ended;
      }
      int status = 0;
      ::waitpid(child.si_pid, &status, 0);  // An earlier daemon, or an orphan of one.
      if (crashed_process_ids_.erase(child.si_pid) > 0) {
        log_error("the daemon (pid {}) {}", child.si_pid, describe_exit_status(status));
      }
    }
  }

  bool has_main_thread_ended() {
    pthread_mutex_t& mutex = state_.get_liveness_mutex(daemon_.handover_count);
    const int result = state_.is_serving ? ::pthread_mutex_trylock(&mutex) : EBUSY;
    if (result == 0 || result == EOWNERDEAD) {
      ::pthread_mutex_unlock(&mutex);
    }
    return result == EOWNERDEAD;
  }

  // execve() would wait for the threads of unfinished invalidations.
  void replace_outdated_binary() {
    if (daemon_.handover_count == replaced_handover_count_ || !caches_.wait_until_idle(0s) ||
        state_.lease_expiry.load() < SystemClock().get_time() + kMinLeaseForReplacement) {
      return;
    }
    replaced_handover_count_ = daemon_.handover_count;
    log_warning("the supervisor keeps its binary: {}", execute_daemon_binary().error().to_string());
  }

  // Returns only with an error.
  Result<> execute_daemon_binary() {
    if (!is_own_pid_namespace_mounted()) {
      return make_error(ESRCH, "/proc belongs to another PID namespace");
    }
    const std::string executable = fmt::format("/proc/{}/exe", daemon_.process_id);
    std::error_code error;
    const std::string path = std::filesystem::read_symlink(executable, error);
    if (error) {
      return make_error(error.value(), "cannot resolve {}: {}", executable, error.message());
    }
    const uint32_t format = TRY(choose_handover_format(std::array{state_.handover_format.load()}));
    StateWriter writer(format);
    writer.write(SupervisorHeader{format, daemon_.handover_count, is_logging_to_syslog()});
    writer.write_descriptor(state_descriptor_);
    mount_.save_state(writer);
    if (fork_socket_.is_valid()) {
      writer.write_section(kForkSocketSection,
                           [&] { writer.write_descriptor(fork_socket_.get()); });
    }
    auto [sender, receiver] = TRY(HandoverChannel::create_pair());
    const SavedState snapshot = TRY(writer.take_state());
    TRY(sender.send_message(HandoverMessageType::kSupervisorState, snapshot, 0s));
    HandoverCommandLine command(path, kSupervisorRole, receiver.get_descriptor(),
                                mount_.get_mountpoint());
    if (::fcntl(receiver.get_descriptor(), F_SETFD, 0) == 0) {
      ::execv(executable.c_str(), command.list_pointers().data());
    }
    return make_system_error("cannot execute {}", path);
  }

  // Returns the time until the next check.
  Duration check_lease() {
    const TimePoint expiry = state_.lease_expiry;
    const TimePoint now = SystemClock().get_time();
    if (now < expiry) {
      return std::min(expiry - now, kPollInterval);
    }
    if (std::exchange(handled_expiry_, expiry) != expiry) {
      caches_.invalidate_attributes();  // A late caller starts a timeout that outlasts the lease.
      caches_.invalidate_pages();
    }
    if (const TimePoint inflation_time = expiry + SizeInflater::kSupervisorDelay;
        now < inflation_time) {
      return std::max<Duration>(inflation_time - SystemClock().get_time(), 0s);
    }
    if (std::exchange(inflated_expiry_, expiry) != expiry) {
      inflate_sizes(expiry);
    }
    return kPollInterval;
  }

  // A running daemon has removed the entries by now. See SizeInflater.
  void inflate_sizes(TimePoint expiry) {
    const Result<RecoveryMemory::Pointer> memory = map_recovery_memory();
    if (!memory) {
      return;
    }
    const auto& entries = (*memory)->entries;
    for (const auto [entry, is_used] : std::span(entries.slots).first(entries.limit)) {
      if (is_used && entry.kind == EntryKind::kInflatableSize &&
          !(*memory)->inodes.at(entry.inode).is_immutable && state_.lease_expiry.load() == expiry) {
        mount_.get_channel(state_.get_node_ids())
            .raise_size(entry.inode, CachedSize::inflate_size(entry.value));
      }
    }
  }

  Result<> reap_daemon() {
    int status = 0;
    const pid_t daemon = daemon_.process_id;
    // A successor becomes a child of this process only when its predecessor has exited.
    for (pid_t child = 0; child != daemon;) {
      child = ::waitpid(-1, &status, 0);
      if (child < 0) {
        return make_system_error("cannot wait for the daemon (pid {})", daemon);
      }
    }
    if (!WIFSIGNALED(status) && state_.exit_message.front() != '\0') {
      return make_error(EIO, "{}", state_.exit_message.data());
    }
    if (status != 0) {
      return make_error(EIO, "the daemon (pid {}) {}", daemon, describe_exit_status(status));
    }
    return {};
  }

  const KernelMount& mount_;
  const SharedState::Pointer& state_pointer_;
  SharedState& state_;
  int state_descriptor_;
  const SupervisorCallbacks& callbacks_;
  FileDescriptor fork_socket_;  // The daemons duplicate it.
  bool is_ready_;
  RestartPolicy restart_policy_;
  std::set<pid_t> crashed_process_ids_;  // Those that have not been reaped.
  DaemonIdentity daemon_;
  uint32_t replaced_handover_count_;  // That of the last attempt to replace the binary.
  TimePoint handled_expiry_;
  TimePoint inflated_expiry_;
  ClaimerProcess claimer_{state_, state_descriptor_};
  CacheInvalidator caches_{mount_.get_channel(state_.get_node_ids()), state_.inodes_with_pages};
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

void DaemonContext::exit_process(const Result<>& result) const {
  if (auto& message = shared_state.exit_message; !result) {
    result.error().to_string().copy(message.data(), message.size() - 1);
  }
  ::_exit(result ? EXIT_SUCCESS : EXIT_FAILURE);
}

void raise_size_limits() {
  for (const auto resource : {RLIMIT_AS, RLIMIT_FSIZE}) {
    raise_soft_limit(resource);
  }
}

sigset_t block_process_signals() {
  sigset_t signals = get_termination_signals();
  ::sigaddset(&signals, SIGCHLD);
  ::sigaddset(&signals, kReadySignal);
  CHECK(::sigprocmask(SIG_BLOCK, &signals, nullptr) == 0);
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit status.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return signals;
}

Result<> run_supervisor(const KernelMountOptions& options, const SupervisorCallbacks& callbacks) {
  const sigset_t signals = block_process_signals();
  raise_priority();
  raise_size_limits();
  CHECK(::prctl(PR_SET_CHILD_SUBREAPER, 1UL) == 0);  // To inherit the successors of the daemon.

  const SharedState::Pointer state = TRY(SharedState::create(options.is_exported));
  if (const auto memory = RecoveryMemory::map_file(SharedState::get_descriptor(state)); !memory) {
    return add_context(
        memory.error(),
        "the mount would not survive a crash of its daemon; raise `ulimit -f` and `ulimit -v`");
  }
  const KernelMount mount = TRY(KernelMount::create(options));
  if (Result<> result = fork_daemon(mount, state, callbacks.run_daemon); !result) {
    TRY(mount.unmount());
    return result;
  }
  return Supervisor(mount, state, callbacks).run(signals);
}

Result<> resume_supervisor(FileDescriptor socket, const SupervisorCallbacks& callbacks) {
  const sigset_t signals = block_process_signals();
  raise_size_limits();
  HandoverChannel channel(std::move(socket));
  SavedState content = TRY(receive_content(channel, HandoverMessageType::kSupervisorState, 0s));
  channel = HandoverChannel({});
  const uint32_t format = TRY(read_leading_format(content));
  StateReader reader(format, std::move(content));
  const auto header = reader.read<SupervisorHeader>();
  if (header.is_logging_to_syslog) {
    send_log_to_syslog();
  }
  const SharedState::Pointer state = TRY(SharedState::map_file(reader.read_descriptor()));
  const KernelMount mount = TRY(KernelMount::restore_state(reader));
  FileDescriptor fork_socket;
  reader.read_section(kForkSocketSection, [&] { fork_socket = reader.read_descriptor(); });
  TRY(reader.check_complete());
  if (!fork_socket.is_valid()) {  // Under a supervisor of release 1.2.1, the daemon has its own.
    fork_socket = duplicate_fork_socket(state->daemon.load().process_id).value_or(FileDescriptor());
  }
  // The kernel has named the process after the link in /proc.
  ::prctl(PR_SET_NAME, program_invocation_short_name);
  state->supervisor_handover_count = header.handover_count;
  Result<> result = Supervisor(mount, state, callbacks, std::move(fork_socket)).run(signals);
  if (!result && header.is_logging_to_syslog) {
    log_error("{}", result.error().to_string());
  }
  return result;
}

}  // namespace rollfs
