#include "daemon/daemon.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/sysmacros.h>

#include "base/heap.h"
#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "daemon/platform_check.h"
#include "daemon/upgrade/predecessor.h"
#include "node/control/control_protocol.h"
#include "node/control/control_socket.h"
#include "node/control/node_commands.h"
#include "node/incarnation.h"
#include "node/mount_table.h"
#include "runtime/combinators.h"
#include "runtime/cpu_binder.h"

namespace rollfs {
namespace {

constexpr Duration kDrainTimeout = 30s;
// The daemon of a mount that was just removed may still own the control socket.
constexpr Duration kControlSocketTimeout = 2s;
constexpr Duration kControlSocketRetryDelay = 20ms;
constexpr Duration kSuperblockPollInterval = 1ms;

// The kernel lists the superblock of a FUSE mount here until its last user is gone. True without
// sysfs.
bool may_superblock_exist(dev_t device_number) {
  const std::string path =
      fmt::format("/sys/class/bdi/{}:{}", major(device_number), minor(device_number));
  return device_number == 0 || ::access("/sys/class/bdi", F_OK) != 0 ||
         ::access(path.c_str(), F_OK) == 0;
}

// Render jobs make the machine swap, and a daemon that misses its heartbeats is evicted. This needs
// a privilege, and is skipped without it.
void lock_memory() {
  // Under a finite limit, MCL_FUTURE would make allocations fail.
  const rlimit unlimited{RLIM_INFINITY, RLIM_INFINITY};
  const bool is_unlimited = ::setrlimit(RLIMIT_MEMLOCK, &unlimited) == 0;
  ::mlockall(MCL_CURRENT | MCL_ONFAULT | (is_unlimited ? MCL_FUTURE : 0));
}

// The daemons of one machine get consecutive indexes. The first is arbitrary instead of 0, because
// CPU 0 often handles the most interrupts.
size_t choose_cpu_index(dev_t device_number) {
  std::set<dev_t> devices = list_rollfs_devices();
  const auto own_entry = devices.insert(device_number).first;
  return minor(*devices.begin()) + std::distance(devices.begin(), own_entry);
}

std::optional<Duration> get_request_timeout(const MountOptions& options) {
  return options.is_hard ? std::nullopt : SessionOptions().request_timeout;
}

// The socket is named after a path, at which another mount namespace can have another volume.
Task<Result<nlohmann::json>> run_command_on_device(dev_t device_number,
                                                   const ControlHandler& handler,
                                                   ControlRequest request) {
  if (const auto argument = request.message.find(kDeviceNumberArgument);
      argument != request.message.end() && *argument != device_number) {
    return Result<nlohmann::json>(make_error(
        kWrongMountError,
        "the path has device number {}, but the daemon that was mounted at it serves device {}; "
        "use the original mountpoint of the volume",
        argument->dump(), device_number));
  }
  return handler(std::move(request));
}

// `node` is set before the first call of a result.
LockMarkers::Dependencies make_marker_dependencies(const std::unique_ptr<Node>& node) {
  return {.get_volume_id = [&node] { return node->get_status().volume_id.value_or(0); },
          .get_node_id =
              [&node] {
                Incarnation* const incarnation = node->find_incarnation();
                return incarnation != nullptr ? incarnation->get_membership().get_node_id()
                                              : NodeId{};
              },
          .is_evicted =
              [&node](NodeId id) {
                Incarnation* const incarnation = node->find_incarnation();
                const auto view =
                    incarnation != nullptr ? incarnation->get_membership().get_view() : nullptr;
                return view && id != NodeId{} && id.incarnation <= view->epoch &&
                       view->find_member(id) == nullptr;
              }};
}

}  // namespace

Result<std::unique_ptr<Daemon>> Daemon::create(const DaemonContext& context,
                                               DaemonConfiguration configuration,
                                               std::optional<NodeRestart> restart) {
  MountOptions options = TRY(parse_mount_options(configuration.mount_options));
  options.name = configuration.node_name;
  if (options.failure_domain.empty()) {
    options.failure_domain = get_host_name();
  }
  start_log_thread();
  lock_memory();
  retain_freed_memory();
  enable_heap_huge_pages();
  disable_probes();
  std::unique_ptr<Reactor> reactor = TRY(Reactor::create());
  reactor->enable_polling();
  std::unique_ptr<Daemon> daemon(new Daemon(context, std::move(configuration), std::move(reactor)));
  if (auto memory =
          RecoveryMemory::map_file(context.shared_state_descriptor, find_recovery_copy(context))) {
    daemon->recovery_memory_ = std::move(*memory);
  } else {
    log_warning("a crash of the daemon will end the mount: {}", memory.error().to_string());
  }
  const Result<MutableByteSpan> scratch_memory =
      map_scratch_memory(context.shared_state_descriptor);
  if (!scratch_memory) {
    log_warning("writes to unlinked files will not be cached: {}",
                scratch_memory.error().to_string());
  }
  SessionOptions session_options{.device_number = daemon->device_number_,
                                 .mountpoint = context.mountpoint};
  session_options.mount_flags = options.mount_flags;
  session_options.request_timeout = get_request_timeout(options);
  session_options.supervisor_id = context.supervisor_id;
  session_options.lock_markers = daemon->lock_markers_ =
      std::make_shared<LockMarkers>("/run/rollfs-locks", context.mountpoint, daemon->device_number_,
                                    make_marker_dependencies(daemon->node_));
  session_options.isolates_workers = true;
  daemon->session_ = TRY(FuseSession::create(*daemon->reactor_, context.channel,
                                             context.shared_state, session_options));
  const Environment environment = daemon->reactor_->get_environment();
  const std::string& disk_location = daemon->configuration_.disk_location;
  daemon->node_ = Node::create(
      environment,
      {.open_disk = make_disk_opener(environment, disk_location, options.name),
       .mount = options,
       .restart = restart,
       .record_rejoin_count = std::bind_front(&Daemon::record_rejoin_count, daemon.get()),
       .scratch_memory = scratch_memory.value_or(MutableByteSpan()),
       .reference_protection =
           map_reference_protection(context.shared_state_descriptor).value_or(nullptr)},
      *daemon->session_);
  daemon->inspection_.emplace(*daemon->reactor_, *daemon->node_, *daemon->session_,
                              context.device_number);
  daemon->freezer_.emplace(
      environment.loop, *daemon->node_, *daemon->session_, *daemon->inspection_,
      options.is_snapshot ? ChangePolicy::kFail : ChangePolicy::kStart, daemon->is_upgrading_);
  daemon->remote_upgrade_.emplace(daemon->workers_, *daemon->inspection_, daemon->control_server_,
                                  std::bind_front(&Daemon::upgrade_node, daemon.get()));
  return daemon;
}

Daemon::Daemon(const DaemonContext& context, DaemonConfiguration configuration,
               std::unique_ptr<Reactor> reactor)
    : context_(context),
      device_number_(context.device_number),
      configuration_(std::move(configuration)),
      reactor_(std::move(reactor)),
      loop_(reactor_->get_environment().loop),
      workers_(*reactor_) {}

void Daemon::enable_cpu_binding() {
  cpu_binder_ = start_cpu_binder(std::bind_front(choose_cpu_index, device_number_));
}

Result<> Daemon::run() {
  enable_cpu_binding();
  Result<> result = reactor_->run(serve_and_leave());
  inspection_.reset();
  freezer_.reset();
  node_.reset();
  return result;
}

Task<> Daemon::wait_until_serving() {
  while (!is_serving_) {
    co_await state_changed_.wait();
  }
}

Result<> Daemon::create_control_server(FileDescriptor listener) {
  ControlCommandTable commands = make_node_commands(*node_);
  commands.emplace(kUpgradeNodeCommand, std::bind_front(&Daemon::upgrade_node, this));
  commands.emplace(kTuneCommand, std::bind_front(&Daemon::tune_mount, this));
  ControlHandler& handle_status = commands.at(std::string(kStatusCommand));
  handle_status = std::bind_front(&Daemon::report_status, this, handle_status);
  inspection_->add_commands(commands);
  for (auto& [name, handler] : commands) {
    handler = std::bind_front(&Freezer::run_command, &*freezer_, handler);
    handler = std::bind_front(run_command_on_device, device_number_, handler);
  }
  control_server_ = TRY(ControlServer::create(*reactor_, std::move(listener), std::move(commands)));
  Result<FileDescriptor> device_listener = open_device_listener(device_number_);
  if (const Result<> result = device_listener
                                  ? control_server_->add_listener(std::move(*device_listener))
                                  : Failure(device_listener.error());
      !result) {
    log_warning("commands in containers cannot reach this daemon: {}", result.error().to_string());
  }
  return {};
}

Task<Result<>> Daemon::serve_and_leave() {
  TaskScope tasks(loop_);
  tasks.spawn_inline(exit_after(session_->serve_requests(*node_)));
  tasks.spawn(exit_after(wait_for_termination_signal()));
  {
    TaskScope service(loop_);
    service.spawn(exit_after(start_and_serve()));
    while (!exit_cause_) {
      co_await state_changed_.wait();
    }
  }
  control_server_.reset();
  if (!context_.shared_state.is_serving) {
    CO_TRY(*exit_cause_);
    co_return make_error(ECANCELED, "the mount was cancelled before the node was admitted");
  }
  log_info("leaving the cluster");
  if (!co_await run_with_timeout(loop_, kDrainTimeout, stop_session())) {
    co_return make_error(ETIMEDOUT, "cannot leave cleanly: requests are still running after {} s",
                         kDrainTimeout / 1s);
  }
  CO_TRY(co_await node_->stop());
  co_return *exit_cause_;
}

Task<> Daemon::exit_after(Task<Result<>> task) {
  Result<> result = co_await task;
  if (!exit_cause_) {
    exit_cause_ = std::move(result);
    context_.shared_state.is_leaving = true;
    state_changed_.notify_all();
  }
}

// Returns only with an error.
Task<Result<>> Daemon::start_and_serve() {
  TaskScope tasks(loop_);
  if (!crashed_process_ids_.empty()) {
    tasks.spawn(reopen_control_socket());
  } else if (!control_server_) {
    FileDescriptor listener = CO_TRY(co_await acquire_control_listener());
    CO_TRY(create_control_server(std::move(listener)));
  }
  CO_TRY(co_await node_->start());
  enable_restart();
  log_info("serving {}", context_.mountpoint.string());
  context_.report_ready();
  is_serving_ = true;
  state_changed_.notify_all();
  co_await sleep_until(TimePoint::max());
  co_return {};
}

Task<Result<FileDescriptor>> Daemon::acquire_control_listener() {
  const TimePoint deadline = loop_.get_time() + kControlSocketTimeout;
  while (true) {
    Result<FileDescriptor> listener = open_control_listener(context_.mountpoint);
    if (listener || listener.error().code != EADDRINUSE || loop_.get_time() >= deadline) {
      co_return listener;
    }
    co_await sleep_for(loop_, kControlSocketRetryDelay);
  }
}

// The server admits only root and the user of this process, so the binary gains no privilege.
Task<Result<nlohmann::json>> Daemon::upgrade_node(ControlRequest request) {
  const auto binary = CO_TRY(get_control_argument<std::string>(request.message, "binary"));
  if (!binary.starts_with('/')) {
    co_return make_error(EINVAL, "the path of the binary, '{}', is not absolute", binary);
  }
  if (!is_serving_ || is_upgrading_) {
    co_return make_error(EBUSY, "cannot upgrade to {}: {}", binary,
                         is_upgrading_ ? "another upgrade is in progress" : "the node is joining");
  }
  if (freezer_->is_active()) {
    co_return make_error(EBUSY, "cannot upgrade to {}: the volume is frozen", binary);
  }
  is_upgrading_ = true;
  cpu_binder_ = {};
  const ScopeExit end_upgrade([this] {
    is_upgrading_ = false;
    enable_cpu_binding();
  });
  co_return Failure(co_await hand_over_mount(*this, binary, request.connection));
}

Task<Result<nlohmann::json>> Daemon::tune_mount(ControlRequest request) {
  const auto changes = CO_TRY(get_control_argument<std::string>(request.message, "options"));
  if (is_upgrading_) {  // The successor has the previous options.
    co_return make_error(EBUSY, "cannot change the options during a live upgrade");
  }
  DaemonConfiguration configuration = configuration_;
  configuration.mount_options = CO_TRY(change_mount_options(configuration_.mount_options, changes));
  const MountOptions options = CO_TRY(parse_mount_options(configuration.mount_options));
  if (is_state_published_) {
    CO_TRY(store_description(configuration));
  }
  configuration_ = std::move(configuration);
  log_info("the mount options are now {}", configuration_.mount_options);
  session_->set_request_timeout(get_request_timeout(options));
  node_->set_filesystem_options(options.filesystem);
  // The data of an unlinked file can leave the cache only once it is written.
  if (node_->get_status().filesystem.cached_data_size > options.filesystem.cache_size) {
    CO_TRY(co_await node_->flush_data());
  }
  trim_heap();
  co_return nlohmann::json();
}

Task<Result<nlohmann::json>> Daemon::report_status(ControlHandler handle_node_status,
                                                   ControlRequest request) {
  nlohmann::json status = CO_TRY(co_await handle_node_status(std::move(request)));
  const MountOptions options = CO_TRY(parse_mount_options(configuration_.mount_options));
  status["cache_size"] = options.filesystem.cache_size;
  if (const std::optional<std::string> warning = describe_unsupported_platform()) {
    status["warning"] = *warning;
  }
  if (context_.channel.is_connected()) {
    status["connection"] = {{"disk", configuration_.disk_location},
                            {"options", configuration_.mount_options},
                            {"descriptor", context_.channel.get_descriptor()},
                            {"supervisor_pid", context_.supervisor_id}};
  }
  status["is_hard"] = options.is_hard;
  status["is_writeback"] = options.is_writeback;
  status["durability"] = format_durability(
      options.filesystem.allows_deferral ? options.filesystem.durability : DurabilityMode::kWrite);
  status["is_snapshot"] = options.is_snapshot;
  status["remaining_freeze_ms"] = freezer_->get_remaining_time() / 1ms;
  co_return status;
}

Task<Result<>> Daemon::wait_for_termination_signal() {
  const sigset_t signals = get_termination_signals();
  const FileDescriptor descriptor(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!descriptor.is_valid()) {
    co_return make_system_error("cannot create a signal descriptor");
  }
  const auto watch = CO_TRY(reactor_->watch_descriptor(descriptor.get()));
  signalfd_siginfo signal{};
  while (::read(descriptor.get(), &signal, sizeof(signal)) < 0) {
    co_await watch->readable.wait();
  }
  co_return {};
}

Task<Result<>> Daemon::stop_session() {
  co_await session_->stop();
  if (!context_.channel.is_connected()) {
    co_await wait_for_kernel_cache_expiry();
  }
  co_return {};
}

// After `umount -f` or another abort, the kernel accepts no invalidation, but still answers the
// remaining users of the mount from its cache. The node must keep its locks for that long.
Task<> Daemon::wait_for_kernel_cache_expiry() {
  while (may_superblock_exist(device_number_) && loop_.get_time() < session_->get_cache_expiry()) {
    co_await sleep_for(loop_, kSuperblockPollInterval);
  }
}

Result<> run_daemon(const DaemonContext& context, DaemonConfiguration configuration) {
  std::unique_ptr<Daemon> daemon = TRY(Daemon::create(context, std::move(configuration)));
  return daemon.release()->run();
}

}  // namespace rollfs
