#include "cli/scrub_command.h"

#include <fmt/chrono.h>

#include <thread>

#include "base/escape.h"
#include "base/parse.h"
#include "cli/parsed_option.h"
#include "format/scrub_state.h"
#include "node/control/cluster_commands.h"
#include "node/control/control_client.h"
#include "node/control/scrub_commands.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;
using SteadyClock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kProgressInterval = 10s;

struct ScrubArguments {
  std::string mountpoint;
  ScrubOptions options;
  bool waits = false;
  bool prints_json = false;
};

Result<Json> request_scrub_command(const ScrubArguments& arguments, std::string_view command,
                                   Json request = Json::object()) {
  request["command"] = command;
  return call_daemon(arguments.mountpoint, request, kClusterCommandTimeout);
}

std::string format_progress(const Json& status) {
  return fmt::format(
      "{}, {}%: checked {} inodes and {} of data", status.at("state").get<std::string>(),
      status.at("progress_percent").get<int>(), status.at("checked_inode_count").get<uint64_t>(),
      format_size(status.at("checked_bytes")));
}

void print_summary(const Json& status) {
  if (status.at("state") == "never_started") {
    fmt::print("the volume has had no scrub\n");
    return;
  }
  fmt::print("{}\nstarted {:%F %T}, last updated {:%F %T}\n", format_progress(status),
             fmt::localtime(status.at("start_time").get<time_t>()),
             fmt::localtime(status.at("update_time").get<time_t>()));
  if (const uint64_t size = status.at("checksummed_bytes"); size > 0) {
    fmt::print("added checksums to {}\n", format_size(size));
  }
  if (const uint64_t size = status.at("unverified_bytes"); size > 0) {
    fmt::print("{} have no checksums; --add-checksums adds them if the volume has space\n",
               format_size(size));
  }
  if (const uint64_t count = status.at("repair_count"); count > 0) {
    fmt::print("made {} repairs, which the log of its node describes\n", count);
  }
}

void print_status(const ScrubArguments& arguments, const Json& status) {
  if (arguments.prints_json) {
    fmt::print("{}\n", status.dump(2));
    return;
  }
  print_summary(status);
  const std::vector<std::filesystem::path> roots = list_mountpoints_of(arguments.mountpoint);
  for (const Json& file : status.value("damaged_files", Json::array())) {
    std::string name = file.at("inode").is_null() ? "volume" : "inode " + file.at("inode").dump();
    if (file.at("path").is_string()) {
      name = (roots.empty() ? "" : roots.front().native()) + file.at("path").get<std::string>();
    }
    fmt::print("damaged: {}: {}\n", escape_control_characters(name),
               file.at("cause").get<std::string>());
  }
}

// Outlasts a rejoin and a restart of the daemon.
Result<Json> wait_for_scrub(const ScrubArguments& arguments) {
  auto answer_time = SteadyClock::now();
  for (auto print_time = answer_time;;) {
    std::this_thread::sleep_for(kPollInterval);
    Result<Json> status = request_scrub_command(arguments, kScrubStatusCommand);
    if (!status) {
      if (SteadyClock::now() - answer_time > kClusterCommandTimeout ||
          list_mountpoints_of(arguments.mountpoint).empty()) {
        return status;
      }
      continue;
    }
    if (status->at("state") != "running" && status->contains("damaged_files")) {
      return status;
    }
    answer_time = SteadyClock::now();
    if (answer_time - print_time >= kProgressInterval) {
      print_time = answer_time;
      fmt::print(stderr, "{}\n", format_progress(*status));
    }
  }
}

Result<> run_start(const ScrubArguments& arguments) {
  const ScrubOptions& options = arguments.options;
  Json status = TRY(request_scrub_command(arguments, kScrubStartCommand,
                                          {{"repairs", options.repairs},
                                           {"adds_checksums", options.adds_checksums},
                                           {"rate", options.rate}}));
  if (arguments.waits) {
    status = TRY(wait_for_scrub(arguments));
  }
  print_status(arguments, status);
  if (arguments.waits && status.at("state") != "finished") {
    return make_error(ECANCELED, "the scrub was stopped");
  }
  if (arguments.waits && !status.at("damaged_files").empty()) {
    return make_error(kErrorCorrupt, "the scrub has found {} damaged files",
                      status.at("damaged_files").size());
  }
  return {};
}

Result<> run_status(const ScrubArguments& arguments) {
  print_status(arguments, TRY(request_scrub_command(arguments, kScrubStatusCommand)));
  return {};
}

Result<> run_stop(const ScrubArguments& arguments) {
  print_status(arguments, TRY(request_scrub_command(arguments, kScrubStopCommand)));
  return {};
}

}  // namespace

void add_scrub_command(CLI::App& app, CommandAction& action) {
  const auto arguments = std::make_shared<ScrubArguments>();
  CLI::App* scrub = app.add_subcommand("scrub", "Verify the metadata and data of a mounted volume");
  scrub->require_subcommand(1);
  const auto add_subcommand = [&](const char* name, const char* description,
                                  Result<> (*run_command)(const ScrubArguments&),
                                  const char* example_options) {
    CLI::App* command = scrub->add_subcommand(name, description);
    command->add_option("MOUNTPOINT", arguments->mountpoint, "Any mount of the volume")->required();
    command->add_flag("--json", arguments->prints_json, "Print JSON");
    command->footer(fmt::format("Example:\n  rollfs scrub {} /mnt/farm{}", name, example_options));
    bind_action(*command, action, run_command, arguments);
    return command;
  };
  CLI::App* start =
      add_subcommand("start", "Start a scrub in the background", run_start, " --rate 1G --wait");
  start->add_flag("--repair", arguments->options.repairs,
                  "Rebuild damaged directories, and remove damaged extended attributes");
  start->add_flag("--add-checksums", arguments->options.adds_checksums,
                  "Give data from disk format 1 checksums of its present content");
  add_parsed_option(*start, "--rate", arguments->options.rate, parse_size,
                    "Bytes to read per second (default 256M)")
      ->type_name("SIZE");
  start->add_flag("--wait", arguments->waits,
                  "Wait for the end, print the damaged paths, and fail if there are any");
  add_subcommand("status", "Show the progress of the scrub, and the damaged files", run_status,
                 " --json");
  add_subcommand("stop", "End the running scrub", run_stop, "");
}

}  // namespace rollfs
