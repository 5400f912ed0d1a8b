#include "cli/snapshot_command.h"

#include <fmt/chrono.h>

#include "base/escape.h"
#include "base/parse.h"
#include "cli/snapshot_diff_command.h"
#include "cli/snapshot_receive_command.h"
#include "cli/snapshot_send_command.h"
#include "cli/tree_command.h"
#include "format/snapshot_table.h"
#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"
#include "node/control/control_protocol.h"
#include "node/control/snapshot_commands.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr std::array kPeriodNames{"hourly", "daily", "weekly"};

struct SnapshotArguments {
  std::string mountpoint;
  std::string name;
  std::map<std::string, std::optional<int>> retention_counts;  // By period.
  bool waits = false;
  bool prints_json = false;
};

Result<Json> request_snapshot_command(const SnapshotArguments& arguments, std::string_view command,
                                      Json request = Json::object()) {
  request["command"] = command;
  return call_daemon(arguments.mountpoint, request,
                     arguments.waits ? kNoControlTimeout : kClusterCommandTimeout);
}

void print_result(const SnapshotArguments& arguments, const Json& result, const std::string& text) {
  fmt::print("{}\n", arguments.prints_json ? result.dump(2) : text);
}

Result<> run_named_command(std::string_view command, std::string_view verb,
                           const SnapshotArguments& arguments) {
  TRY(check_snapshot_name(arguments.name));
  if (replace_invalid_utf8(arguments.name) != arguments.name) {
    return make_error(EINVAL, "a snapshot name must be valid UTF-8");
  }
  const Json result = TRY(request_snapshot_command(
      arguments, command, {{"name", arguments.name}, {"waits", arguments.waits}}));
  print_result(arguments, result,
               fmt::format("{} snapshot '{}'", verb, escape_control_characters(arguments.name)));
  return {};
}

std::string format_schedule(const Json& schedule) {
  std::string text;
  for (const char* period : kPeriodNames) {
    if (const int count = schedule.at(period); count > 0) {
      text += fmt::format("{} {} {}", text.empty() ? "keeps" : ",", count, period);
    }
  }
  return "schedule: " + (text.empty() ? "none" : text);
}

Result<> run_list(const SnapshotArguments& arguments) {
  const Json list = TRY(request_snapshot_command(arguments, kSnapshotListCommand));
  std::string text = fmt::format("{:<19}  {:>10}  NAME\n", "CREATED", "RETAINED");
  for (const Json& snapshot : list.at("snapshots")) {
    text += fmt::format("{:%F %T}  {:>10}  {}\n",
                        fmt::localtime(snapshot.at("creation_time").get<time_t>()),
                        format_size(snapshot.at("retained_bytes")),
                        escape_control_characters(snapshot.at("name").get<std::string>()));
  }
  text += fmt::format("retained: {}", format_size(list.at("retained_bytes")));
  if (const uint64_t size = list.at("freeing_bytes"); size > 0) {
    text += fmt::format(", of which {} is being freed", format_size(size));
  }
  print_result(arguments, list, text + "\n" + format_schedule(list.at("schedule")));
  return {};
}

Result<> run_schedule(const SnapshotArguments& arguments) {
  const Json list = TRY(request_snapshot_command(arguments, kSnapshotListCommand));
  Json schedule = list.at("schedule");
  for (const auto& [period, count] : arguments.retention_counts) {
    schedule[period] = count.value_or(schedule.at(period).get<int>());
  }
  if (schedule != list.at("schedule")) {
    TRY(request_snapshot_command(arguments, kSnapshotScheduleCommand, schedule));
  }
  print_result(arguments, schedule, format_schedule(schedule));
  return {};
}

}  // namespace

void add_snapshot_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<SnapshotArguments>();
  CLI::App* snapshot = app.add_subcommand("snapshot", "Manage read-only snapshots of the volume");
  snapshot->require_subcommand(1);
  const auto add_subcommand = [&](const char* name, const char* description, auto run_command,
                                  const char* example_options) {
    CLI::App* command = snapshot->add_subcommand(name, description);
    command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
    command->add_flag("--json", arguments->prints_json, "Print JSON");
    command->footer(
        fmt::format("Example:\n  rollfs snapshot {} /mnt/farm{}", name, example_options));
    bind_action(*command, action, run_command, arguments);
    return command;
  };
  CLI::App* create = add_subcommand(
      "create", "Create a snapshot, which appears at MOUNTPOINT/.snapshots/NAME",
      std::bind_front(run_named_command, kSnapshotCreateCommand, "created"), " before-cleanup");
  CLI::App* destroy = add_subcommand(
      "destroy", "Destroy a snapshot, and free its space in the background",
      std::bind_front(run_named_command, kSnapshotDestroyCommand, "destroyed"), " before-cleanup");
  for (CLI::App* command : {create, destroy}) {
    command->add_option("NAME", arguments->name, "The name of the snapshot")->required();
  }
  destroy->add_flag("--wait", arguments->waits, "Return only when the space is free");
  add_subcommand("list", "List the snapshots and the space that they retain", run_list, " --json");
  add_snapshot_diff_command(*snapshot, action);
  add_snapshot_restore_command(*snapshot, action);
  add_snapshot_send_command(*snapshot, action);
  add_snapshot_receive_command(*snapshot, action);
  CLI::App* schedule =
      add_subcommand("schedule", "Show or change the schedule of automatic snapshots", run_schedule,
                     " --hourly 24 --daily 14 --weekly 8");
  for (const char* period : kPeriodNames) {
    schedule
        ->add_option(
            fmt::format("--{}", period), arguments->retention_counts[period],
            fmt::format("How many {} snapshots to keep; 0 takes and destroys no more", period))
        ->check(CLI::Range(0, int{kMaxSnapshotCount} - 1));
  }
}

}  // namespace rollfs
