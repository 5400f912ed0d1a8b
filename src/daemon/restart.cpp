// The part of Daemon that prepares for its own crash, and continues after that of another.
#include <csignal>

#include "base/log.h"
#include "daemon/daemon.h"
#include "fuse/host/thread_status.h"
#include "node/control/control_socket.h"

namespace rollfs {
namespace {

constexpr Duration kExitPollInterval = 10ms;
// Exceeds a rejoin, which ends the wait of a blocked thread without any error.
constexpr Duration kExitTimeout = 10s;
constexpr Duration kListenerRetryDelay = 1s;
constexpr StateSection kStartPathSection{"daemon.start_path"};

// The control socket is in the same descriptor table as the port and the claim of the disk.
bool may_hold_descriptors(const std::filesystem::path& mountpoint) {
  const Result<FileDescriptor> connection = connect_to_control_listener(mountpoint);
  return connection || connection.error().code != ECONNREFUSED;
}

// False if the kernel's stacks show that no thread of the process waits within FUSE.
bool may_wait_for_request(pid_t process_id) {
  if (read_thread_file(::gettid(), "stack").find("+0x") == std::string::npos) {
    return true;  // This process may not read stacks, or they have no symbols.
  }
  std::error_code error;
  std::filesystem::directory_iterator threads(fmt::format("/proc/{}/task", process_id), error);
  for (; !error && threads != std::filesystem::directory_iterator(); threads.increment(error)) {
    const auto thread_id = static_cast<uint32_t>(std::stoul(threads->path().filename()));
    if (const std::string stack = read_thread_file(thread_id, "stack");
        stack.find("fuse") != std::string::npos && stack.find(" do_exit") == std::string::npos) {
      return true;
    }
  }
  return false;
}

}  // namespace

uint32_t Daemon::find_recovery_copy(const DaemonContext& context) {
  return RecoveryMemory::find_active_copy(context.shared_state_descriptor,
                                          context.shared_state.daemon.load().handover_count);
}

void Daemon::enable_restart() { publish_state(context_.shared_state.daemon.load().handover_count); }

// Only one copy is mapped at a time, because of RLIMIT_AS.
Result<> Daemon::map_spare_copy() {
  if (std::exchange(recovery_memory_, nullptr) == nullptr) {
    return {};
  }
  Result<RecoveryMemory::Pointer> spare_copy =
      RecoveryMemory::map_file(context_.shared_state_descriptor, 1 - find_recovery_copy(context_));
  if (!spare_copy) {
    return add_context(spare_copy.error(),
                       "the mount would not survive a crash during the upgrade; raise the limit of "
                       "the daemon and of its supervisor with prlimit(1)");
  }
  recovery_memory_ = std::move(*spare_copy);
  return {};
}

void Daemon::publish_spare_copy() {
  if (recovery_memory_) {
    recovery_memory_->last_request_id = RecoveryMemory::read_last_request_id(
        context_.shared_state_descriptor, find_recovery_copy(context_));
    publish_state(context_.shared_state.daemon.load().handover_count + 1);
  }
}

void Daemon::publish_state(uint32_t handover_count) {
  if (!recovery_memory_ || std::exchange(is_state_published_, true)) {
    return;
  }
  session_->publish_state(*recovery_memory_);
  record_rejoin_count(node_->get_status().rejoin_count);
  if (const Result<> result = store_description(configuration_)) {
    recovery_memory_->set_valid(handover_count);
  } else {
    log_warning("a crash of the daemon will end the mount: {}", result.error().to_string());
  }
}

void Daemon::record_rejoin_count(uint64_t rejoin_count) {
  if (is_state_published_) {
    recovery_memory_->rejoin_count = rejoin_count;
  }
}

Result<> Daemon::store_description(const DaemonConfiguration& configuration) {
  StateWriter writer(kFirstSectionedFormat);
  writer.write(configuration, node_->get_status().volume_id.value());
  const SnapshotIdentity identity = node_->get_snapshot_identity();
  writer.write(identity.epoch, identity.digest);
  writer.save_component(kStartPathSection, *remote_upgrade_);
  session_->describe_connection(writer);
  return recovery_memory_->store_description(writer.take_state().value().bytes);
}

Result<> Daemon::run_after_crash(const DaemonContext& context, const DaemonRestart& restart) {
  RecoveryMemory::Pointer memory =
      TRY(RecoveryMemory::map_file(context.shared_state_descriptor, find_recovery_copy(context)));
  StateReader reader(kFirstSectionedFormat, {.bytes = memory->load_description()});
  const uint64_t rejoin_count = memory->rejoin_count;
  if (!restart.may_be_caused_by_request) {
    memory->repeated_request_count = 0;
  }
  memory.reset();  // It would count against RLIMIT_MEMLOCK.
  auto configuration = reader.read<DaemonConfiguration>();
  const NodeRestart node_restart{reader.read<VolumeId>(),
                                 restart.join_time,
                                 rejoin_count,
                                 {reader.read<uint64_t>(), reader.read<uint64_t>()}};
  TRY(reader.get_status());
  // The session can start threads that block, so the daemon is never destroyed.
  Daemon* daemon = TRY(create(context, std::move(configuration), node_restart)).release();
  if (!daemon->recovery_memory_) {
    return make_error(ENOMEM, "cannot map the state of the crashed daemon");
  }
  daemon->crashed_process_ids_ = restart.crashed_process_ids;
  reader.restore_component(kStartPathSection, *daemon->remote_upgrade_);
  daemon->is_state_published_ = true;
  context.report_ready();
  daemon->session_->recover_state(*daemon->recovery_memory_, reader);
  TRY(reader.check_complete());
  return daemon->run();
}

// A crashed daemon keeps its sockets and its claim of the disk while a thread that shares them
// is blocked. That can wait for a call, which waits for a rejoin, which may need those.
Task<> Daemon::wait_for_crashed_daemons() {
  const TimePoint deadline = loop_.get_time() + kExitTimeout;
  bool is_overdue = false;
  for (const pid_t process_id : crashed_process_ids_) {
    while (::kill(process_id, 0) == 0) {
      if (loop_.get_time() >= deadline && node_->find_incarnation() == nullptr &&
          may_hold_descriptors(context_.mountpoint) && may_wait_for_request(process_id)) {
        if (!std::exchange(is_overdue, true)) {
          log_warning("failing the waiting calls, which block the exit of process {}", process_id);
        }
        session_->fail_waiting_requests();
      }
      co_await sleep_for(loop_, kExitPollInterval);
    }
  }
}

// Unlike the first daemon, this one has a mount to serve even without a control socket.
Task<> Daemon::reopen_control_socket() {
  co_await wait_for_crashed_daemons();
  for (bool has_warned = false;; has_warned = true) {
    Result<FileDescriptor> listener = co_await acquire_control_listener();
    const Result<> result =
        listener ? create_control_server(std::move(*listener)) : Failure(listener.error());
    if (result) {
      co_return;
    }
    if (!has_warned) {
      log_warning("the control socket is unavailable: {}", result.error().to_string());
    }
    co_await sleep_for(loop_, kListenerRetryDelay);
  }
}

}  // namespace rollfs
