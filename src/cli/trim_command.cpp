#include "cli/trim_command.h"

#include <unistd.h>

#include <thread>

#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

// A rejoin takes less than this many seconds.
constexpr int kMaxAttemptCount = 60;

struct TrimArguments {
  std::string mountpoint;
  bool prints_json = false;
};

// Repeats a step that a rejoin or a live upgrade has interrupted.
Result<Json> run_step(const std::string& mountpoint, uint64_t position) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<Json> step = call_daemon(mountpoint, {{"command", kTrimCommand}, {"position", position}},
                                    kClusterCommandTimeout);
    const int code = step ? 0 : step.error().code;
    if ((code != EAGAIN && code != EBUSY && code != EPROTO) || attempt_count == kMaxAttemptCount) {
      return step;
    }
    std::this_thread::sleep_for(1s);
  }
}

Result<> run_trim(const TrimArguments& arguments) {
  uint64_t discarded_size = 0;
  for (uint64_t position = 0, end_position = 1; position < end_position;) {
    const Json step = TRY(run_step(arguments.mountpoint, position));
    position = step.at("position");
    end_position = step.at("end_position");
    discarded_size += step.at("discarded_size").get<uint64_t>();
    if (::isatty(STDERR_FILENO) != 0) {
      fmt::print(stderr, "\r{}%{}", 100 * position / end_position,
                 position < end_position ? "" : "\n");
    }
  }
  if (arguments.prints_json) {
    fmt::print("{}\n", Json{{"discarded_bytes", discarded_size}}.dump(2));
  } else {
    fmt::print("discarded {} MiB\n", discarded_size / kMiB);
  }
  return {};
}

}  // namespace

void add_trim_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<TrimArguments>();
  CLI::App* command = app.add_subcommand("trim", "Return free blocks to a thin-provisioned disk");
  command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
  command->add_flag("--json", arguments->prints_json, "Print JSON");
  command->footer("The volume stays in use.\n\nExample:\n  rollfs trim /mnt/farm");
  bind_action(*command, action, run_trim, arguments);
}

}  // namespace rollfs
