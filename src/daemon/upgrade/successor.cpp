#include "daemon/upgrade/successor.h"

#include <sys/sysmacros.h>

#include <fstream>
#include <future>

#include "base/heap.h"
#include "base/log.h"
#include "base/system_log.h"
#include "base/threads.h"
#include "daemon/daemon.h"
#include "fuse/host/thread_status.h"
#include "membership/version_policy.h"
#include "node/handover_format.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

// The predecessor enforces the timeouts of the handover, and its death closes the channel.
constexpr Duration kPredecessorTimeout = 24h;
// The predecessor's timeout cannot end a check after the predecessor has died.
constexpr Duration kCheckTimeout = 8s;
// For the supervisor and the view to catch up with the new daemon.
constexpr Duration kCompletionTimeout = 5s;
constexpr Duration kCompletionPollInterval = 2ms;

// Measured, including the messages.
constexpr size_t kMemoryPerInode = 450;
constexpr size_t kMemoryPerLock = 280;
// Covers the rest of the state, and the first requests.
constexpr size_t kMinMemorySize = 16 * kMiB;

// After an unmount, bind mounts can keep the connection in use. Linux 6.16 and later name it.
Result<dev_t> find_mount_device(int fuse_descriptor, const std::filesystem::path& mountpoint) {
  std::ostringstream description;
  description << std::ifstream(fmt::format("/proc/self/fdinfo/{}", fuse_descriptor)).rdbuf();
  if (uint32_t minor_number = 0;
      find_status_field(description.str(), "fuse_connection") >> minor_number) {
    return makedev(0, minor_number);
  }
  const dev_t device_number = get_device_number(mountpoint);
  if (!list_rollfs_devices().contains(device_number)) {
    return make_error(ENODEV, "the volume is no longer mounted at {}; bind it there first",
                      mountpoint.string());
  }
  return device_number;
}

// A page fault in the executable would wait for the daemon itself.
Result<> check_executable_location(dev_t device_number, const std::filesystem::path& mountpoint) {
  if (get_device_number("/proc/self/exe") == device_number) {
    return make_error(EDEADLK, "the binary is stored in {}, which it is to serve",
                      mountpoint.string());
  }
  return {};
}

class Successor {
 public:
  explicit Successor(FileDescriptor socket) : channel_(std::move(socket)) {}

  [[noreturn]] void run() {
    if (const Result<> result = take_over_mount(); !result) {
      std::ignore =
          channel_.send_message(HandoverMessageType::kRefusal, encode_refusal(result.error()), 0s);
      ::_exit(EXIT_FAILURE);
    }
    channel_ = HandoverChannel({});
    context_->exit_process(daemon_->run());
  }

 private:
  Result<> take_over_mount() {
    block_process_signals();
    raise_size_limits();
    if (::setpgid(0, ::getpgid(::getppid())) != 0) {
      return make_system_error("cannot join the process group of the daemon");
    }
    StateWriter hello(kBaseHandoverFormat);
    hello.write(HandoverHello{
        ::getpid(), ROLLFS_VERSION, {kHandoverFormats.begin(), kHandoverFormats.end()}});
    TRY(send_message(HandoverMessageType::kHello, hello.take_state().value()));
    TRY(create_daemon());
    TRY(check_node());
    prefault_memory();
    TRY(send_message(HandoverMessageType::kAcceptance));
    TRY(daemon_->get_reactor().run(channel_.wait_until_readable(daemon_->get_reactor())));
    // The event loop must not run from here until the commit.
    TRY(restore_state());
    daemon_->publish_spare_copy();
    TRY(send_message(HandoverMessageType::kAcceptance));
    if (const Result<SavedState> commit = receive_message(HandoverMessageType::kCommit);
        !commit && shared_state_->daemon.load().process_id != ::getpid()) {
      return Failure(commit.error());
    }
    // Releases before 1.3.1 name the successor only after the message.
    shared_state_->record_handover(predecessor_, ::getpid(), description_.format);
    daemon_->enable_restart();
    return {};
  }

  Result<> create_daemon() {
    SavedState content = TRY(receive_message(HandoverMessageType::kMountDescription));
    const uint32_t format = TRY(read_leading_format(content));
    StateReader reader(format, std::move(content));
    reader.read_into(description_);
    device_ = reader.read_descriptor();
    FileDescriptor memory_file = reader.read_descriptor();
    TRY(reader.check_complete());
    TRY(check_release("this mount", description_.software_version));
    const dev_t device_number = TRY(find_mount_device(device_.get(), description_.mountpoint));
    TRY(check_executable_location(device_number, description_.mountpoint));
    TRY(check_inherited_protocol(description_.protocol));
    if (description_.is_logging_to_syslog) {
      send_log_to_syslog();
    }
    shared_state_ = TRY(SharedState::map_file(std::move(memory_file)));
    context_.emplace(DaemonContext{FuseChannel(device_.get(), shared_state_->get_node_ids()),
                                   description_.mountpoint, *shared_state_,
                                   SharedState::get_descriptor(shared_state_),
                                   description_.supervisor_id, device_number});
    daemon_ = TRY(Daemon::create(*context_, description_.configuration));
    return daemon_->map_spare_copy();
  }

  Result<> check_node() {
    SavedState description = TRY(receive_message(HandoverMessageType::kNodeDescription));
    return daemon_->get_reactor().run(run_with_timeout(
        get_loop(), kCheckTimeout, daemon_->get_node().check_handover(std::move(description))));
  }

  // The thread that decodes the table gets the heap of `table_thread`, which has ended by then.
  void prefault_memory() const {
    const Result<std::jthread> table_thread =
        try_start_thread([this] { prefault_heap(description_.inode_count * kMemoryPerInode); });
    prefault_heap(std::max(kMinMemorySize, description_.lock_count * kMemoryPerLock));
  }

  // The inode table is the bulk of the mount's state, and is decoded in parallel with the node.
  Result<> restore_state() {
    SavedState node_content = TRY(receive_message(HandoverMessageType::kNodeState));
    std::optional<StateReader> mount_reader;
    InodeTable table;
    std::future<Result<>> table_result =
        std::async(std::launch::async | std::launch::deferred, [&]() -> Result<> {
          SavedState content = TRY(receive_message(HandoverMessageType::kMountState));
          table.restore_state(mount_reader.emplace(description_.format, std::move(content)));
          return mount_reader->get_status();
        });
    StateReader node_reader(description_.format, std::move(node_content));
    TRY(daemon_->get_node().restore_state(node_reader));
    TRY(node_reader.check_complete());
    log_debug("handover: the node is restored");
    TRY(table_result.get());
    return restore_mount(std::move(table), *mount_reader);
  }

  Result<> restore_mount(InodeTable table, StateReader& reader) {
    TRY(daemon_->get_session().restore_state(std::move(table), reader));
    reader.read_into(pause_);
    FileDescriptor listener = reader.read_descriptor();
    FileDescriptor client = reader.read_descriptor();
    TRY(reader.check_complete());
    TRY(daemon_->create_control_server(std::move(listener)));
    daemon_->get_control_server().adopt_client(std::move(client), report_outcome());
    predecessor_ = shared_state_->daemon;
    shared_state_->lock_liveness_mutex(predecessor_.handover_count + 1);
    return {};
  }

  // Returns the response to the request that started the upgrade.
  Task<Result<Json>> report_outcome() {
    co_await daemon_->wait_until_serving();
    const Duration pause = get_loop().get_time() - pause_.start_time;
    log_info("rollfs {} took over from rollfs {} after a pause of {} ms", ROLLFS_VERSION,
             description_.software_version, pause / 1ms);
    for (const TimePoint deadline = get_loop().get_time() + kCompletionTimeout;
         !(is_supervisor_replaced() && is_version_declared()) &&
         get_loop().get_time() < deadline;) {
      co_await sleep_for(get_loop(), kCompletionPollInterval);
    }
    co_return Json{{"pid", ::getpid()},
                   {"software_version", ROLLFS_VERSION},
                   {"previous_software_version", description_.software_version},
                   {"handover_format", description_.format},
                   {"attempt_count", pause_.attempt_count},
                   {"pause_us", pause / 1us},
                   {"is_supervisor_replaced", is_supervisor_replaced()}};
  }

  [[nodiscard]] bool is_supervisor_replaced() const {
    return shared_state_->supervisor_handover_count > predecessor_.handover_count;
  }

  // Until the view lists this binary, the previous one can block `rollfs upgrade finalize`.
  [[nodiscard]] bool is_version_declared() const {
    const NodeStatus status = daemon_->get_node().get_status();
    const Member* member =
        status.id && status.view ? status.view->find_member(*status.id) : nullptr;
    return member != nullptr && member->software_version == ROLLFS_VERSION;
  }

  Result<> send_message(HandoverMessageType type, const SavedState& content = {}) {
    return channel_.send_message(type, content, kPredecessorTimeout);
  }

  Result<SavedState> receive_message(HandoverMessageType type) {
    return receive_content(channel_, type, kPredecessorTimeout);
  }

  EventLoop& get_loop() { return daemon_->get_reactor().get_environment().loop; }

  HandoverChannel channel_;
  MountDescription description_;
  FileDescriptor device_;
  SharedState::Pointer shared_state_;
  std::optional<DaemonContext> context_;
  std::unique_ptr<Daemon> daemon_;
  HandoverPause pause_;
  DaemonIdentity predecessor_;
};

}  // namespace

void run_successor(FileDescriptor socket) { Successor(std::move(socket)).run(); }

}  // namespace rollfs
