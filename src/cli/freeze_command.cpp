#include "cli/freeze_command.h"

#include <unistd.h>

#include "base/parse.h"
#include "cli/parsed_option.h"
#include "monitor/cluster_freeze.h"
#include "node/mount_options.h"

namespace rollfs {
namespace {

constexpr const char* kExample =
    "Example:\n  rollfs freeze /mnt/farm &&\n"
    "    if take-snapshot; then rollfs thaw /mnt/farm; else rollfs thaw /mnt/farm; false; fi";

struct FreezeArguments {
  std::string mountpoint;
  Duration timeout = 30s;
  std::string job = make_default_node_name(std::to_string(::getppid()));
};

Result<> run_freeze(const FreezeArguments& arguments) {
  const size_t member_count =
      TRY(freeze_cluster(arguments.mountpoint, arguments.job, arguments.timeout));
  fmt::print("froze {} members\n", member_count);
  return {};
}

Result<> run_thaw(const FreezeArguments& arguments) {
  return thaw_cluster(arguments.mountpoint, arguments.job);
}

}  // namespace

void add_freeze_commands(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<FreezeArguments>();
  CLI::App* freeze =
      app.add_subcommand("freeze", "Make the changes of every node durable, and delay new ones");
  add_parsed_option(*freeze, "--timeout", arguments->timeout, parse_duration,
                    "Each node thaws by itself after this time; default 30s");
  bind_action(*freeze, action, run_freeze, arguments);
  CLI::App* thaw =
      app.add_subcommand("thaw", "End a freeze; fails unless every node was still frozen");
  bind_action(*thaw, action, run_thaw, arguments);
  for (CLI::App* command : {freeze, thaw}) {
    command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
    command->add_option("--job", arguments->job,
                        "Pairs a freeze with its thaw; default: the host and the parent process");
    command->footer(kExample);
  }
}

}  // namespace rollfs
