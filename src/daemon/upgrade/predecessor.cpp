#include "daemon/upgrade/predecessor.h"

#include <future>

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "base/system_log.h"
#include "daemon/upgrade/successor_process.h"
#include "fuse/names/inode_pruning.h"
#include "membership/version_policy.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// For each step of the successor before the pause.
constexpr Duration kPreflightTimeout = 10s;
// For each transfer while the event loop is blocked. Below the lease.
constexpr Duration kTransferTimeout = 2s;
// Extends that, so that a state of any size can be passed.
constexpr Duration kTransferTimeoutPerMiB = 20ms;
// For all attempts to pause. A request can wait for an eviction, which takes up to 30 s.
constexpr Duration kRetryTimeout = 60s;
// For the other control clients, whose connections end with this process.
constexpr Duration kClientTimeout = 1s;
constexpr Duration kClientPollInterval = 1ms;

// An attempt is abandoned if the running requests do not finish in this time. After the short
// attempts it doubles each time, so that a node with slow requests is upgraded too.
constexpr Duration kMinDrainTimeout = 75ms;
// The node serves its locks meanwhile. Below the time after which it counts as stuck.
constexpr Duration kMaxDrainTimeout = 10s;
constexpr uint32_t kShortAttemptCount = 16;
// For the suspension of the node, which follows the drain.
constexpr Duration kMaxSuspensionTimeout = 1200ms;
// The node serves for this many drain timeouts between two attempts.
constexpr int kRetryDelayFactor = 3;
constexpr Duration kMaxRetryDelay = 2s;

// Estimates, with a margin for growth.
constexpr size_t kEncodedSizePerInode = 128;
constexpr size_t kEncodedSizePerLock = 64;

bool is_termination_pending() {
  sigset_t pending;
  ::sigpending(&pending);
  const sigset_t termination_signals = get_termination_signals();
  ::sigandset(&pending, &pending, &termination_signals);
  return ::sigisemptyset(&pending) == 0;
}

class Predecessor {
 public:
  Predecessor(Daemon& daemon, int client)
      : daemon_(daemon),
        context_(daemon.get_context()),
        loop_(daemon.get_reactor().get_environment().loop),
        client_(client) {}

  // Returns only with an error.
  Task<Result<>> run(std::string binary) {
    CO_TRY(RecoveryMemory::invalidate_spare_copy(
        context_.shared_state_descriptor, context_.shared_state.daemon.load().handover_count));
    successor_ = CO_TRY(co_await run_with_timeout(
        loop_, kPreflightTimeout,
        SuccessorProcess::start(daemon_.get_workers(), std::move(binary), context_.mountpoint)));
    CO_TRY(explain_result(co_await negotiate_format(), "its greeting"));
    CO_TRY(explain_result(co_await run_preflight(), "the end of its checks"));
    co_await create_writers();
    const ScopeExit lift_restriction([&] { daemon_.get_session().lift_caching_restriction(); });
    if (!co_await run_with_timeout(loop_, kRetryTimeout, restrict_caching())) {
      co_return make_error(ETIMEDOUT,
                           "a caller has not run, or a mapping was not written back, within {} s",
                           kRetryTimeout / 1s);
    }
    co_await prune_idle_inodes(loop_, daemon_.get_workers(), context_.channel,
                               daemon_.get_session().get_inode_table());
    const TimePoint deadline = loop_.get_time() + kRetryTimeout;
    for (Duration drain_timeout = kMinDrainTimeout;;) {
      const Result<> result = co_await attempt_handover(drain_timeout);
      if (!successor_ || result.error().code != ETIMEDOUT) {
        co_return result;
      }
      if (loop_.get_time() >= deadline) {
        co_return make_error(ETIMEDOUT, "{} attempts to pause the mount failed; in the last, {}",
                             pause_.attempt_count, result.error().to_string());
      }
      count_probe("fuse.handover_retried");
      log_info("the upgrade is postponed: {}", result.error().to_string());
      co_await sleep_for(loop_, std::min(kRetryDelayFactor * drain_timeout, kMaxRetryDelay));
      if (pause_.attempt_count == kShortAttemptCount / 2 ||
          pause_.attempt_count >= kShortAttemptCount) {
        drain_timeout = std::min(2 * drain_timeout, kMaxDrainTimeout);
      }
    }
  }

 private:
  struct StateWriters {
    StateWriter mount;
    StateWriter node;
  };

  Task<Result<>> restrict_caching() {
    co_await daemon_.get_session().restrict_caching();
    co_return {};
  }

  [[nodiscard]] uint64_t count_inodes() const {
    return daemon_.get_session().get_inode_table().get_id_limit();
  }

  [[nodiscard]] uint64_t count_locks() const {
    const LockStatistics locks = daemon_.get_node().get_status().locks;
    return locks.cached_lock_count + locks.mastered_resource_count;
  }

  // Takes their page faults before the pause, and on another thread.
  Task<> create_writers() {
    writers_ =
        std::make_shared<StateWriters>(StateWriters{StateWriter(format_), StateWriter(format_)});
    const std::shared_ptr<WorkerThreads::Job> job = daemon_.get_workers().start_job(
        [writers = writers_, inode_count = count_inodes(), lock_count = count_locks()] {
          writers->mount.reserve(inode_count * kEncodedSizePerInode);
          writers->node.reserve(lock_count * kEncodedSizePerLock);
        });
    co_await job->wait();
  }

  Task<Result<>> negotiate_format() {
    SavedState content = CO_TRY(co_await await_content(HandoverMessageType::kHello));
    StateReader reader(kBaseHandoverFormat, std::move(content));
    const auto hello = reader.read<HandoverHello>();
    CO_TRY(reader.get_status());
    if (hello.process_id != successor_->get_process_id()) {
      co_return make_error(EINVAL,
                           "process {} greets instead of process {}; a script must use exec",
                           hello.process_id, successor_->get_process_id());
    }
    CO_TRY(check_release("that binary", hello.software_version));
    const Result<uint32_t> format = choose_handover_format(hello.formats);
    if (!format) {
      co_return add_context(format.error(),
                            "rollfs " + hello.software_version + " is incompatible");
    }
    format_ = *format;
    co_return {};
  }

  Task<Result<>> run_preflight() {
    const SavedState node = CO_TRY(co_await daemon_.get_node().describe_handover());
    const std::optional<KernelProtocol> protocol = daemon_.get_session().get_protocol();
    if (!protocol) {
      co_return make_error(EBUSY, "the mount is not initialized yet");
    }
    StateWriter writer(format_);
    writer.write(MountDescription{.format = format_,
                                  .software_version = ROLLFS_VERSION,
                                  .mountpoint = context_.mountpoint,
                                  .configuration = daemon_.get_configuration(),
                                  .protocol = *protocol,
                                  .supervisor_id = context_.supervisor_id,
                                  .is_logging_to_syslog = is_logging_to_syslog(),
                                  .inode_count = count_inodes(),
                                  .lock_count = count_locks()});
    writer.write_descriptor(context_.channel.get_descriptor());
    writer.write_descriptor(context_.shared_state_descriptor);
    CO_TRY(send_content(HandoverMessageType::kMountDescription, writer));
    CO_TRY(send_content(HandoverMessageType::kNodeDescription, node));
    CO_TRY(co_await await_content(HandoverMessageType::kAcceptance));
    co_return {};
  }

  // Returns only with an error.
  Task<Result<>> attempt_handover(Duration drain_timeout) {
    ++pause_.attempt_count;
    // An old request makes a short pause futile. A long one can end the contention that delays it.
    if (const Duration age = daemon_.get_session().get_oldest_request_age();
        age > drain_timeout && drain_timeout < kMaxDrainTimeout) {
      co_return make_error(ETIMEDOUT, "a request has been running for {} ms", age / 1ms);
    }
    CO_TRY(co_await run_step(daemon_.get_node().prepare_handover(), kRetryTimeout,
                             "the node did not write its cached data"));
    ControlServer& control_server = daemon_.get_control_server();
    control_server.set_accepting(false);
    const ScopeExit accept_clients([&] { control_server.set_accepting(true); });
    for (const TimePoint deadline = loop_.get_time() + kClientTimeout;
         control_server.get_client_count() > 1 && loop_.get_time() < deadline;) {
      co_await sleep_for(loop_, kClientPollInterval);
    }

    pause_.start_time = loop_.get_time();
    const ScopeExit resume_service([&] {
      daemon_.get_node().resume();
      daemon_.get_session().resume();
    });
    CO_TRY(co_await run_step(daemon_.get_session().suspend(), drain_timeout,
                             "the running requests did not finish"));
    log_step("the requests have finished");
    CO_TRY(co_await run_step(daemon_.get_node().suspend(),
                             std::min(drain_timeout, kMaxSuspensionTimeout),
                             "the disk commands did not finish"));
    log_step("the node is suspended");

    // Nothing suspends from here on, because the saved state must stay current.
    co_return explain_result(transfer_state(), "it had restored the state");
  }

  // Returns only with an error.
  Result<> transfer_state() {
    StateWriter& mount_writer = writers_->mount;
    std::future<Result<>> mount_result =
        std::async(std::launch::async | std::launch::deferred,
                   [&] { return daemon_.get_session().save_state(mount_writer); });
    StateWriter& node_writer = writers_->node;
    TRY(daemon_.get_node().save_state(node_writer));
    TRY(send_content(HandoverMessageType::kNodeState, node_writer));
    TRY(mount_result.get());
    mount_writer.write(pause_);
    mount_writer.write_descriptor(daemon_.get_control_server().get_listener());
    mount_writer.write_descriptor(client_);
    TRY(send_content(HandoverMessageType::kMountState, mount_writer));
    TRY(receive_content(get_channel(), HandoverMessageType::kAcceptance, transfer_timeout_));
    log_step("the state is restored");
    return commit_handover();
  }

  // Returns only with an error.
  Result<> commit_handover() {
    SharedState& state = context_.shared_state;
    if (state.is_leaving || is_termination_pending()) {
      return make_error(ECANCELED, "the daemon was told to leave the cluster");
    }
    // The successor sends nothing more, so only its end can make this call return early.
    if (const Result<HandoverMessage> message = get_channel().receive_message(0s);
        !message && message.error().code != ETIMEDOUT) {
      return Failure(message.error());
    }
    // This is the commit. The supervisor restarts the named daemon from its own recovery memory.
    state.record_handover(state.daemon, successor_->get_process_id(), format_);
    std::ignore = get_channel().send_message(HandoverMessageType::kCommit, {}, 0s);
    // An exit closes the connections to the peers only after it has freed the memory. No
    // descriptor may be closed before, because the worker threads run until then.
    daemon_.get_reactor().shut_down_connections();
    daemon_.get_lock_markers().record_handover();
    ::_exit(EXIT_SUCCESS);
  }

  // After an error, terminates the successor and says what it did before `milestone`.
  Result<> explain_result(const Result<>& result, std::string_view milestone) {
    if (result) {
      return {};
    }
    const std::string ending = std::exchange(successor_, nullptr)->terminate_process();
    switch (result.error().code) {
      case EPIPE:
        return make_error(EPIPE, "it {} before {}", ending, milestone);
      case ETIMEDOUT:
        return make_error(ETIMEDOUT, "it stopped responding before {}, and was killed", milestone);
      case ECONNREFUSED:
        return make_error(EPERM, "it refused: {}", result.error().to_string());
      default:
        return result;
    }
  }

  Task<Result<>> run_step(Task<Result<>> step, Duration timeout, std::string_view timeout_cause) {
    const Result<> result = co_await run_with_timeout(loop_, timeout, std::move(step));
    if (!result && result.error().code == ETIMEDOUT) {
      co_return make_error(ETIMEDOUT, "{} in time", timeout_cause);
    }
    co_return result;
  }

  // The daemon serves meanwhile.
  Task<Result<SavedState>> await_content(HandoverMessageType type) {
    CO_TRY(co_await run_with_timeout(loop_, kPreflightTimeout,
                                     get_channel().wait_until_readable(daemon_.get_reactor())));
    co_return receive_content(get_channel(), type, kTransferTimeout);
  }

  Result<> send_content(HandoverMessageType type, StateWriter& writer) {
    const SavedState content = TRY(writer.take_state());
    return send_content(type, content);
  }

  Result<> send_content(HandoverMessageType type, const SavedState& content) {
    log_debug("handover: sending message {} of {} bytes", static_cast<uint32_t>(type),
              content.bytes.size());
    transfer_timeout_ += kTransferTimeoutPerMiB * (content.bytes.size() / kMiB);
    Result<> result = get_channel().send_message(type, content, transfer_timeout_);
    if (!result && result.error().code == EPIPE) {
      // Returns the refusal that the successor may have sent before it exited.
      TRY(receive_content(get_channel(), HandoverMessageType::kAcceptance, 0s));
    }
    return result;
  }

  void log_step(std::string_view step) const {
    log_debug("handover: {}, {} us into the pause", step,
              (loop_.get_time() - pause_.start_time) / 1us);
  }

  HandoverChannel& get_channel() { return successor_->get_channel(); }

  Daemon& daemon_;
  const DaemonContext& context_;
  EventLoop& loop_;
  int client_;
  std::shared_ptr<SuccessorProcess> successor_;  // Null once it has been terminated.
  uint32_t format_ = 0;
  Duration transfer_timeout_ = kTransferTimeout;
  std::shared_ptr<StateWriters> writers_;
  HandoverPause pause_;
};

}  // namespace

Task<Error> hand_over_mount(Daemon& daemon, std::string binary, int client) {
  log_info("upgrading to {}", binary);
  Predecessor predecessor(daemon, client);
  const Result<> result = co_await predecessor.run(binary);
  // The errors of the control connection itself stay distinguishable.
  const Error error{ECANCELED, fmt::format("cannot upgrade to {}: {}; rollfs {} keeps serving",
                                           binary, result.error().to_string(), ROLLFS_VERSION)};
  log_warning("{}", error.message);
  co_return error;
}

}  // namespace rollfs
