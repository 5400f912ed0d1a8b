#include "daemon/mount_reuse.h"

#include <poll.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>

#include "daemon/daemon.h"
#include "daemon/supervisor/supervisor.h"
#include "fuse/host/process_watcher.h"
#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"
#include "node/control/control_protocol.h"
#include "node/mount_options.h"

namespace rollfs {

Result<std::optional<FileDescriptor>> reuse_running_mount(const KernelMountOptions& options,
                                                          const std::string& option_list) {
  TRY(check_not_mounted(options.mountpoint));
  const Result<nlohmann::json> status = call_original_daemon(
      options.mountpoint, {{"command", kStatusCommand}, {kOmitViewArgument, true}});
  if (!status || !status->contains("connection")) {
    return std::nullopt;
  }
  const nlohmann::json& connection = status->at("connection");
  const std::string current_list = connection.at("options");
  const std::optional<std::string> changes = TRY(find_option_changes(current_list, option_list));
  if (connection.at("disk") != options.source || !changes) {
    return make_error(
        EBUSY,
        "the previous mount at {} is still in use, as by a container, and has disk {} "
        "and options {}; pass the same ones, or end its users first",
        options.mountpoint.string(), connection.at("disk").dump(), connection.at("options").dump());
  }
  const FileDescriptor device = copy_descriptor(status->at("pid"), connection.at("descriptor"));
  if (!device.is_valid()) {
    return make_system_error("cannot reuse the previous mount at {}, which is still in use",
                             options.mountpoint.string());
  }
  if (current_list != option_list) {  // The effect of `rollfs tune` ends with the unmount.
    TRY(call_original_daemon(options.mountpoint, {{"command", kTuneCommand}, {"options", *changes}},
                             kClusterCommandTimeout));
  }
  TRY(mount_connection(device.get(), options));
  return open_process(connection.at("supervisor_pid"));
}

void follow_supervisor(const FileDescriptor& supervisor) {
  block_process_signals();
  const sigset_t signals = get_termination_signals();
  const FileDescriptor signal_queue(::signalfd(-1, &signals, SFD_CLOEXEC));
  std::array events{pollfd{supervisor.get(), POLLIN}, pollfd{signal_queue.get(), POLLIN}};
  while (events[0].revents == 0) {
    if (::poll(events.data(), events.size(), -1) > 0 && events[1].revents != 0) {
      ::syscall(SYS_pidfd_send_signal, supervisor.get(), SIGTERM, nullptr, 0);
      events[1].fd = -1;
    }
  }
}

}  // namespace rollfs
