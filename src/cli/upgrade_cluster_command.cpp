#include "cli/upgrade_cluster_command.h"

#include "monitor/cluster_upgrade.h"
#include "monitor/text_format.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

struct ClusterUpgradeArguments {
  std::string mountpoint;
  bool prints_json = false;
};

void print_outcome(const Json& outcome, size_t finished_count, size_t member_count) {
  const std::string change =
      outcome.at("was_upgraded").get<bool>()
          ? fmt::format("upgraded from {} to", format_cell(outcome.at("previous_software_version")))
          : "already runs";
  fmt::print("[{}/{}] {}: {} {} ({})\n", finished_count, member_count,
             format_cell(outcome.at("name")), change, format_cell(outcome.at("software_version")),
             format_cell(outcome.at("binary")));
  std::ignore = std::fflush(stdout);
}

Result<> run_cluster_upgrade(const ClusterUpgradeArguments& arguments) {
  Json outcomes = Json::array();
  Result<> result =
      upgrade_cluster(arguments.mountpoint, [&](const Json& outcome, size_t member_count) {
        outcomes.push_back(outcome);
        if (!arguments.prints_json) {
          print_outcome(outcome, outcomes.size(), member_count);
        }
      });
  if (arguments.prints_json) {
    fmt::print("{}\n", Json{{"nodes", outcomes}, {"is_complete", result.has_value()}}.dump(2));
  }
  return result;
}

}  // namespace

void add_upgrade_cluster_command(CLI::App& upgrade_command, CommandAction& action) {
  const auto arguments = std::make_shared<ClusterUpgradeArguments>();
  CLI::App* command = upgrade_command.add_subcommand(
      "cluster", "Upgrade each member in turn to the binary that is installed on its machine");
  command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
  command->add_flag("--json", arguments->prints_json, "Print the outcomes as JSON");
  command->footer(
      "Stops at the first failure. Repeat it to resume.\n\n"
      "Example:\n  rollfs upgrade cluster /mnt/farm");
  bind_action(*command, action, run_cluster_upgrade, arguments);
}

}  // namespace rollfs
