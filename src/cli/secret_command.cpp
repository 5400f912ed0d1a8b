#include "cli/secret_command.h"

#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"

namespace rollfs {
namespace {

// Exceeds the sum of the daemon's timeouts.
constexpr Duration kRotationTimeout = 5min;

struct SecretArguments {
  std::string mountpoint;
  bool prints_json = false;
};

Result<> run_rotate(const SecretArguments& arguments) {
  TRY(call_daemon(arguments.mountpoint, {{"command", kRotateSecretCommand}}, kRotationTimeout));
  fmt::print("{}\n", arguments.prints_json ? nlohmann::json{{"is_rotated", true}}.dump(2)
                                           : "rotated the secret; no member accepts the old one");
  return {};
}

}  // namespace

void add_secret_command(CLI::App& app, CommandAction& action) {
  CLI::App* parent = app.add_subcommand("secret", "Manage the secret that protects peer traffic");
  parent->require_subcommand(1);
  const auto arguments = std::make_shared<SecretArguments>();
  CLI::App* command =
      parent->add_subcommand("rotate", "Replace the secret while the volume is in use");
  command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
  command->add_flag("--json", arguments->prints_json, "Print JSON");
  command->footer(
      "After an interruption, run it again on any node.\n\nExample:\n  rollfs secret rotate "
      "/mnt/farm");
  bind_action(*command, action, run_rotate, arguments);
}

}  // namespace rollfs
