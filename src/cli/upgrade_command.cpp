#include "cli/upgrade_command.h"

#include <fmt/format.h>

#include <thread>

#include "cli/upgrade_cluster_command.h"
#include "cli/upgrade_convert_command.h"
#include "cli/upgrade_node_command.h"
#include "monitor/text_format.h"
#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr Duration kProgressInterval = 500ms;

struct UpgradeArguments {
  std::string mountpoint;
  std::optional<std::string> target;
  std::optional<uint32_t> format;
  bool prints_json = false;
};

std::string format_versions(const Json& versions) {
  return fmt::format("{}", fmt::join(versions.get<std::vector<std::string>>(), ","));
}

void print_step(std::string_view name, const Json& step, std::string_view missing_kind) {
  if (step.is_null()) {
    fmt::print("{}: no node supports {} protocol\n", name, missing_kind);
    return;
  }
  const Json& blockers = step.at("blocking_nodes");
  fmt::print("{} to {}: {}\n", name, format_cell(step.at("target")),
             blockers.empty() ? "ready" : "blocked by");
  for (const Json& node : blockers) {
    fmt::print("  {} ({})\n", format_cell(node.at("name")),
               node.at("is_member") ? "a member: change its binary or its max_protocol"
                                    : "absent: mount it with another binary, or forget it");
  }
}

// A daemon of an earlier release can serve format 1, and that of 1.2.1 reports no format.
std::string describe_disk_format(const Json& status) {
  if (status.value("disk_format", 1) == 1) {
    return "1 (release 1.4 needs `upgrade finalize --format 2` under 1.3.1 first)";
  }
  const Json& percent = status.at("conversion_percent");
  return percent.is_null() ? "2" : fmt::format("2 ({}% converted)", percent.get<int>());
}

Result<> run_status(const UpgradeArguments& arguments) {
  const Json status = TRY(call_daemon(arguments.mountpoint, {{"command", kUpgradeStatusCommand}}));
  if (arguments.prints_json) {
    fmt::print("{}\n", status.dump(2));
    return {};
  }
  fmt::print("active protocol: {}{}\n", format_cell(status.at("protocol_version")),
             status.at("is_changing_version") ? " (a change is in progress)" : "");
  fmt::print("disk format: {}\n\n", describe_disk_format(status));
  constexpr std::string_view kRowFormat = "{:<6}{:<13}{:<10}{:<14}{}{}\n";
  fmt::print(kRowFormat, "ID", "STATE", "SOFTWARE", "PROTOCOLS", "NAME", "");
  for (const Json& node : status.at("nodes")) {
    fmt::print(kRowFormat, format_cell(node.at("node_id")), format_cell(node.at("state")),
               format_cell(node.at("software_version")),
               format_versions(node.at("supported_protocol_versions")),
               format_cell(node.at("name")),
               node.at("has_duplicate_name") ? " (not unique: mount with -o name=)" : "");
  }
  fmt::print("\n");
  print_step("finalize", status.at("finalize"), "a newer");
  // A daemon of release 1.3.1 offers protocol 1.2, which cannot use format 2.
  const Json& rollback = status.at("rollback");
  const bool is_retired = !rollback.is_null() && rollback.at("target") == "1.2";
  print_step("rollback", is_retired && status.value("disk_format", 1) == 2 ? Json() : rollback,
             "an older");
  return {};
}

// The conversion continues without this process, and while its node rejoins or restarts.
Result<> convert_mounted_volume(const std::string& mountpoint) {
  TRY(call_daemon(mountpoint, {{"command", kEnableFormat2Command}}, kClusterCommandTimeout));
  std::string last_description;
  for (Duration absence{};; std::this_thread::sleep_for(kProgressInterval)) {
    const Result<Json> status = call_daemon(mountpoint, {{"command", kUpgradeStatusCommand}});
    absence = status ? 0s : absence + kProgressInterval;
    if (absence > kClusterCommandTimeout) {
      return add_context(status.error(), "cannot follow the conversion; run this again");
    }
    if (!status) {
      continue;
    }
    // Makes every member learn of the end now, instead of at its next poll.
    if (status->at("conversion_percent").is_null()) {
      std::ignore =
          call_daemon(mountpoint, {{"command", kEnableFormat2Command}}, kClusterCommandTimeout);
    }
    if (const std::string description = describe_disk_format(*status);
        description != std::exchange(last_description, description)) {
      fmt::print("disk format: {}\n", description);
      std::ignore = std::fflush(stdout);
    }
    if (status->at("conversion_percent").is_null()) {
      for (const Json& protection : status->at("missing_protections")) {
        fmt::print("missing protection: {}; run `{}`\n", format_cell(protection.at("name")),
                   protection.at("remedy").get<std::string>());
      }
      return {};
    }
  }
}

Result<> run_version_change(std::string_view command, const UpgradeArguments& arguments) {
  Json request{{"command", command}};
  if (arguments.target) {
    request["target"] = *arguments.target;
  }
  // A rollback can read all inodes, and fill every preallocated range.
  const Duration timeout = command == kRollbackCommand ? 24h : kClusterCommandTimeout;
  const Json result = TRY(call_daemon(arguments.mountpoint, request, timeout));
  const std::string previous = format_cell(result.at("previous_version"));
  const std::string active = format_cell(result.at("active_version"));
  if (previous == active) {
    fmt::print("protocol {} is already active\n", active);
  } else {
    fmt::print("changed the protocol from {} to {}\n", previous, active);
  }
  return arguments.format ? convert_mounted_volume(arguments.mountpoint) : Result<>();
}

void add_status_subcommand(CLI::App& parent, CommandAction& action) {
  const auto arguments = std::make_shared<UpgradeArguments>();
  CLI::App* command =
      parent.add_subcommand("status", "Show what each node runs, and which block the next step");
  command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
  command->add_flag("--json", arguments->prints_json, "Print JSON");
  command->footer("Example:\n  rollfs upgrade status /mnt/farm");
  bind_action(*command, action, run_status, arguments);
}

void add_version_change_options(CLI::App& command, CommandAction& action,
                                std::string_view control_command) {
  const auto arguments = std::make_shared<UpgradeArguments>();
  command.add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
  command.add_option("--to", arguments->target, "Default: the target in `rollfs upgrade status`")
      ->type_name("MAJOR.MINOR");
  if (control_command == kFinalizeCommand) {
    command
        .add_option(
            "--format", arguments->format,
            "While all nodes run release 1.3.1: also convert the volume to this disk format")
        ->check(CLI::IsMember({kNewestFormat}));
  }
  command.footer(fmt::format("Example:\n  rollfs upgrade {} /mnt/farm", command.get_name()));
  command.callback([arguments, control_command, &action] {
    action = [=] { return run_version_change(control_command, *arguments); };
  });
}

}  // namespace

void add_upgrade_command(CLI::App& app, CommandAction& action) {
  CLI::App* parent =
      app.add_subcommand("upgrade", "Upgrade a mounted cluster, or convert an unmounted volume");
  parent->require_subcommand(1);
  add_status_subcommand(*parent, action);
  add_upgrade_node_command(*parent, action);
  add_upgrade_cluster_command(*parent, action);
  add_upgrade_convert_command(*parent, action);
  add_version_change_options(
      *parent->add_subcommand("finalize",
                              "Raise the protocol version, once every node supports it"),
      action, kFinalizeCommand);
  add_version_change_options(
      *parent->add_subcommand("rollback",
                              "Lower the protocol version, so that older nodes can join"),
      action, kRollbackCommand);
}

}  // namespace rollfs
