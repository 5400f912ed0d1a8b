#include "cli/upgrade_node_command.h"

#include "base/log.h"
#include "daemon/daemon.h"
#include "daemon/upgrade/successor.h"
#include "node/control/control_client.h"
#include "node/control/inspection_protocol.h"

namespace rollfs {
namespace {

struct UpgradeArguments {
  std::string mountpoint;
  std::string binary;
  bool is_json = false;
};

struct HandoverArguments {
  std::string role;
  int socket = -1;
  std::string mountpoint;  // Only identifies the process in the output of ps(1).
};

Result<> run_upgrade(const UpgradeArguments& arguments) {
  const nlohmann::json request = {{"command", kUpgradeNodeCommand},
                                  {"binary", std::filesystem::absolute(arguments.binary).string()}};
  const Result<nlohmann::json> result =
      call_daemon(arguments.mountpoint, request, kNodeUpgradeTimeout);
  if (!result && result.error().code == EOPNOTSUPP) {
    return make_error(EOPNOTSUPP,
                      "the daemon of {} predates live upgrades; unmount, and mount with the new "
                      "binary",
                      arguments.mountpoint);
  }
  if (!result && result.error().code == EPROTO) {
    return make_error(EIO, "the daemon of {} ended during the upgrade; its log says why",
                      arguments.mountpoint);
  }
  const nlohmann::json outcome = TRY(result);
  if (outcome.at("is_supervisor_replaced") == false) {
    log_warning("the supervisor of {} does not run the new binary yet", arguments.mountpoint);
  }
  if (arguments.is_json) {
    fmt::print("{}\n", outcome.dump(2));
  } else {
    fmt::print("rollfs {} (pid {}) took over from rollfs {} after a pause of {:.1f} ms\n",
               outcome.at("software_version").get<std::string>(), outcome.at("pid").get<int>(),
               outcome.at("previous_software_version").get<std::string>(),
               outcome.at("pause_us").get<double>() / 1000);
  }
  return {};
}

Result<> run_handover(const HandoverArguments& arguments) {
  if (arguments.role == kDaemonRole) {
    run_successor(FileDescriptor(arguments.socket));
  }
  return resume_supervisor(FileDescriptor(arguments.socket),
                           {.restart_daemon = Daemon::run_after_crash});
}

}  // namespace

void add_upgrade_node_command(CLI::App& upgrade_command, CommandAction& action) {
  const auto arguments = std::make_shared<UpgradeArguments>();
  CLI::App* command =
      upgrade_command.add_subcommand("node", "Replace the binary of one mount while it is in use");
  command->add_option("MOUNTPOINT", arguments->mountpoint, "The mount to upgrade")->required();
  command->add_option("--binary", arguments->binary, "The newer or older rollfs executable")
      ->required();
  command->add_flag("--json", arguments->is_json, "Print the outcome as JSON");
  command->footer(
      "Returns when the new binary serves the mount. If it cannot, the old one keeps serving.\n\n"
      "Example:\n  rollfs upgrade node /mnt/farm --binary /usr/bin/rollfs");
  bind_action(*command, action, run_upgrade, arguments);
}

void add_handover_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<HandoverArguments>();
  CLI::App* command = app.add_subcommand(std::string(kHandoverSubcommand),
                                         "Internal: continues a process of `rollfs upgrade node`");
  command->group("");  // Hides it from --help.
  command->add_option("ROLE", arguments->role)
      ->required()
      ->check(CLI::IsMember({std::string(kDaemonRole), std::string(kSupervisorRole)}));
  command->add_option("SOCKET", arguments->socket)->required();
  command->add_option("MOUNTPOINT", arguments->mountpoint)->required();
  bind_action(*command, action, run_handover, arguments);
}

}  // namespace rollfs
