#include "fuse/daemon.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include "base/heap.h"
#include "base/log.h"
#include "fuse/session.h"
#include "node/control_socket.h"
#include "node/node_commands.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

constexpr Duration kDrainTimeout = 30s;
// The daemon of a mount that was just removed may still own the control socket.
constexpr Duration kControlSocketTimeout = 2s;
constexpr Duration kControlSocketRetryDelay = 20ms;

// Render jobs make the machine swap, and a daemon that misses its heartbeats is evicted. This needs
// a privilege, and is skipped without it.
void lock_memory() {
  // Under a finite limit, MCL_FUTURE would make allocations fail.
  const rlimit unlimited{RLIM_INFINITY, RLIM_INFINITY};
  const bool is_unlimited = ::setrlimit(RLIMIT_MEMLOCK, &unlimited) == 0;
  ::mlockall(MCL_CURRENT | MCL_ONFAULT | (is_unlimited ? MCL_FUTURE : 0));
}

class Daemon {
 public:
  Daemon(Reactor& reactor, const DaemonContext& context, FuseSession& session, Node& node)
      : reactor_(reactor),
        loop_(reactor.get_environment().loop),
        context_(context),
        session_(session),
        node_(node) {}

  Task<Result<>> run() {
    TaskScope tasks(loop_);
    tasks.spawn_inline(exit_after(session_.serve_requests(node_)));
    tasks.spawn(exit_after(wait_for_termination_signal()));
    {
      TaskScope service(loop_);
      service.spawn(exit_after(start_and_serve()));
      while (!exit_cause_) {
        co_await exit_requested_.wait();
      }
    }
    if (!context_.shared_state.is_serving) {
      CO_TRY(*exit_cause_);
      co_return make_error(ECANCELED, "the mount was cancelled before the node was admitted");
    }
    context_.shared_state.is_leaving = true;
    log_info("leaving the cluster");
    if (!co_await run_with_timeout(loop_, kDrainTimeout, stop_session())) {
      co_return make_error(ETIMEDOUT, "cannot leave cleanly: requests are still running after {} s",
                           kDrainTimeout / 1s);
    }
    CO_TRY(co_await node_.stop());
    co_return *exit_cause_;
  }

 private:
  Task<> exit_after(Task<Result<>> task) {
    Result<> result = co_await task;
    if (!exit_cause_) {
      exit_cause_ = std::move(result);
      exit_requested_.notify_all();
    }
  }

  // Returns only with an error.
  Task<Result<>> start_and_serve() {
    FileDescriptor listener = CO_TRY(co_await acquire_control_listener());
    const std::unique_ptr<ControlServer> server =
        CO_TRY(ControlServer::create(reactor_, std::move(listener), make_node_commands(node_)));
    CO_TRY(co_await node_.start());
    log_info("serving {}", context_.mountpoint.string());
    context_.report_ready();
    co_await sleep_until(TimePoint::max());
    co_return {};
  }

  Task<Result<FileDescriptor>> acquire_control_listener() {
    const TimePoint deadline = loop_.get_time() + kControlSocketTimeout;
    while (true) {
      Result<FileDescriptor> listener = open_control_listener(context_.mountpoint);
      if (listener || listener.error().code != EADDRINUSE || loop_.get_time() >= deadline) {
        co_return listener;
      }
      co_await sleep_for(loop_, kControlSocketRetryDelay);
    }
  }

  Task<Result<>> wait_for_termination_signal() {
    const sigset_t signals = get_termination_signals();
    const FileDescriptor descriptor(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
    if (!descriptor.is_valid()) {
      co_return make_system_error("cannot create a signal descriptor");
    }
    const auto watch = CO_TRY(reactor_.watch_descriptor(descriptor.get()));
    signalfd_siginfo signal{};
    while (::read(descriptor.get(), &signal, sizeof(signal)) < 0) {
      co_await watch->readable.wait();
    }
    co_return {};
  }

  Task<Result<>> stop_session() {
    co_await session_.stop();
    co_return {};
  }

  Reactor& reactor_;
  EventLoop& loop_;
  const DaemonContext& context_;
  FuseSession& session_;
  Node& node_;
  std::optional<Result<>> exit_cause_;
  WaitQueue exit_requested_;
};

}  // namespace

Result<> run_daemon(const DaemonContext& context, const std::string& disk_location,
                    const MountOptions& options) {
  lock_memory();
  retain_freed_memory();
  std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  SessionOptions session_options{.is_close_strict = options.is_close_strict};
  if (options.is_hard) {
    session_options.request_timeout.reset();
  }
  std::unique_ptr<FuseSession> session =
      TRY(FuseSession::create(*reactor, context.channel, context.shared_state, session_options));
  const Environment environment = reactor->get_environment();
  const std::unique_ptr<Node> node = Node::create(
      environment,
      {.open_disk = make_disk_opener(environment, disk_location, options.name), .mount = options},
      *session);
  Daemon daemon(*reactor, context, *session, *node);
  Result<> result = reactor->run(daemon.run());
  // After a failure, threads of the session can stay blocked until the supervisor aborts the
  // connection, which it does only when this process ends. So nothing may wait for them.
  std::ignore = session.release();
  std::ignore = reactor.release();
  return result;
}

}  // namespace rollfs
