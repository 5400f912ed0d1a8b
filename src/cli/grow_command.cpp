#include "cli/grow_command.h"

#include "base/parse.h"
#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"

namespace rollfs {
namespace {

struct GrowArguments {
  std::string mountpoint;
  bool prints_json = false;
};

Result<> run_grow(const GrowArguments& arguments) {
  const nlohmann::json result =
      TRY(call_daemon(arguments.mountpoint, {{"command", kGrowCommand}}, kNoControlTimeout));
  const auto format_field = [&](const char* name) {
    return format_size(result.at(name).get<uint64_t>());
  };
  if (arguments.prints_json) {
    fmt::print("{}\n", result.dump(2));
  } else if (result.at("size") == result.at("previous_size")) {
    fmt::print("nothing to add: the volume has {} on a device of {}\n", format_field("size"),
               format_field("device_size"));
  } else {
    fmt::print("grew the volume from {} to {} on a device of {}\n", format_field("previous_size"),
               format_field("size"), format_field("device_size"));
  }
  return {};
}

}  // namespace

void add_grow_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<GrowArguments>();
  CLI::App* command =
      app.add_subcommand("grow", "Extend a mounted volume to the size of its device");
  command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
  command->add_flag("--json", arguments->prints_json, "Print the sizes as JSON");
  command->footer(
      "Enlarge the device and rescan it on every node first. A volume cannot shrink.\n\n"
      "Example:\n  rollfs grow /mnt/farm");
  bind_action(*command, action, run_grow, arguments);
}

}  // namespace rollfs
