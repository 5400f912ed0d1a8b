#include "cli/status_command.h"

#include "base/escape.h"
#include "monitor/health.h"

namespace rollfs {
namespace {

struct StatusArguments {
  std::string mountpoint;
  bool prints_json = false;
};

std::string format_value(const nlohmann::json& value) {
  return value.is_string() ? escape_control_characters(value.get<std::string>()) : value.dump();
}

// Prints the verdict, one line per value, and one line per element of each list. Omits the counters
// and the quotas.
void print_text(const nlohmann::json& status) {
  fmt::print("{}", format_health(status.at("health")));
  for (const auto& [key, value] : status.items()) {
    if (!value.is_structured()) {
      fmt::print("{:<23} {}\n", key + ":", format_value(value));
    }
  }
  for (const auto& [key, list] : status.items()) {
    if (!list.is_array() || key == "quotas") {
      continue;
    }
    fmt::print("{:<23} {}\n", key + ":", list.size());
    for (const nlohmann::json& element : list) {
      for (const auto& [field, value] : element.items()) {
        fmt::print("  {}={}", field, format_value(value));
      }
      fmt::print("\n");
    }
  }
}

Result<> run_status(const StatusArguments& arguments) {
  const nlohmann::json status = TRY(request_status_with_health(arguments.mountpoint));
  if (arguments.prints_json) {
    fmt::print("{}\n", status.dump(2));
  } else {
    print_text(status);
  }
  return {};
}

}  // namespace

void add_status_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App* command =
      app.add_subcommand("status", "Show the health and the state of a node and its cluster");
  command->add_option("MOUNTPOINT", arguments->mountpoint, "Any path within a rollfs mount")
      ->required();
  command->add_flag("--json", arguments->prints_json, "Print JSON");
  command->footer("Example:\n  rollfs status /mnt/farm --json");
  bind_action(*command, action, run_status, arguments);
}

}  // namespace rollfs
