#include "cli/mount_command.h"

#include <fmt/format.h>

#include "daemon/daemon.h"
#include "daemon/mount_reuse.h"
#include "daemon/platform_check.h"
#include "daemon/supervisor/background_process.h"
#include "disk/open_device.h"

namespace rollfs {
namespace {

constexpr std::string_view kDefaultOptions = "nosuid,nodev,noatime";

struct MountArguments {
  std::string disk_location;
  std::string mountpoint;
  std::vector<std::string> option_lists;
  std::string log_path;
  bool is_foreground = false;
  bool is_sloppy = false;
};

void print_mounted() {
  fmt::print("mounted\n");
  std::fflush(stdout);
}

Result<> run_mount(const MountArguments& arguments) {
  std::string option_list =
      fmt::format("{},{}", kDefaultOptions, fmt::join(arguments.option_lists, ","));
  if (arguments.is_sloppy) {
    option_list = remove_unknown_options(option_list);
  }
  MountOptions options = TRY(parse_mount_options(option_list));
  // A background process changes its working directory.
  const std::string disk_location =
      is_disk_url(arguments.disk_location)
          ? arguments.disk_location
          : std::filesystem::absolute(arguments.disk_location).string();
  // The node's name must not depend on how the path is spelled, since the volume registers it.
  const std::string mountpoint = TRY(resolve_mountpoint(arguments.mountpoint));
  const KernelMountOptions kernel_options{.source = disk_location,
                                          .mountpoint = mountpoint,
                                          .mount_flags = options.mount_flags,
                                          .allows_other_users = options.allows_other_users,
                                          .is_exported = options.is_exported};
  if (const std::optional<std::string> warning = describe_unsupported_platform()) {
    fmt::print(stderr, "warning: {}\n", *warning);
  }
  if (options.is_writeback) {
    fmt::print(stderr, "warning: {}\n", kWritebackWarning);
  }
  const std::optional<FileDescriptor> supervisor =
      TRY(reuse_running_mount(kernel_options, option_list));
  if (supervisor) {
    if (arguments.is_foreground) {
      print_mounted();
      follow_supervisor(*supervisor);
    }
    return {};
  }
  if (options.name.empty()) {
    options.name = make_default_node_name(mountpoint);
  }

  const auto run_node = [&](const DaemonContext& context) {
    return run_daemon(context, {disk_location, option_list, options.name});
  };
  const auto supervise_mount = [&](const std::function<void()>& report_ready) {
    return run_supervisor(kernel_options, {.run_daemon = run_node,
                                           .handle_ready = report_ready,
                                           .restart_daemon = Daemon::run_after_crash});
  };
  return arguments.is_foreground ? supervise_mount(print_mounted)
                                 : start_background_process(arguments.log_path, supervise_mount);
}

}  // namespace

void add_mount_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App* command = app.add_subcommand("mount", "Join the cluster and mount the volume");
  command->add_option("DISK", arguments->disk_location, kDiskArgumentDescription)->required();
  command->add_option("MOUNTPOINT", arguments->mountpoint, "An existing directory")->required();
  command
      ->add_option(
          "-o,--options", arguments->option_lists,
          "Comma-separated: listen=HOST:PORT, cache_size=SIZE|auto, durability=write|close, "
          "hard, snapshot, "
          "adopt_device, end_quarantine, max_protocol=MAJOR.MINOR, master=prefer|never, "
          "mirror=mastered|recent|all, name=LABEL, allow_other, export, ro, suid, dev, "
          "noexec, sync, relatime")
      ->allow_extra_args(false);
  command->add_flag("--sloppy", arguments->is_sloppy, "Ignore unknown options, as `mount -s` does");
  CLI::Option* foreground = command->add_flag(
      "--foreground", arguments->is_foreground,
      "Print `mounted` when ready, log to standard error and run until unmounted");
  command->add_option("--log-file", arguments->log_path, "Append the log here instead of to syslog")
      ->excludes(foreground);
  command->footer(
      "Returns once the node is admitted. `umount MOUNTPOINT` leaves the cluster.\n"
      "/usr/share/doc/rollfs/docs/mount.md describes each option.\n\n"
      "Example:\n  rollfs mount tcp://127.0.0.1:7600 /mnt/farm -o cache_size=4G");
  bind_action(*command, action, run_mount, arguments);
}

}  // namespace rollfs
