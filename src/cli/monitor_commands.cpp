#include "cli/monitor_commands.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "base/parse.h"
#include "cli/parsed_option.h"
#include "monitor/activity_report.h"
#include "monitor/caller_report.h"
#include "monitor/lock_listing.h"
#include "monitor/metrics.h"
#include "monitor/orphan_listing.h"
#include "node/mount_table.h"
#include "tools/cluster/text_file.h"

namespace rollfs {
namespace {

using Json = nlohmann::json;

constexpr Duration kMinTopInterval = 100ms;
constexpr size_t kMaxCallerRowCount = 10;
constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

struct ListingArguments {
  std::string mountpoint;
  bool prints_json = false;
  bool is_blocked_only = false;
  Duration interval = 2s;
  uint64_t report_count = UINT64_MAX;
};

struct MetricsArguments {
  std::vector<std::filesystem::path> mountpoints;
  std::string output_path;
};

void print_activity(const Json& report, bool prints_json) {
  winsize terminal{};
  if (prints_json) {
    fmt::print("{}\n", report.dump());
  } else if (::ioctl(STDOUT_FILENO, TIOCGWINSZ, &terminal) == 0 && terminal.ws_row > 0) {
    const std::string callers =
        format_caller_tables(report, std::min<size_t>(kMaxCallerRowCount, terminal.ws_row / 6));
    const auto other_line_count =
        std::ssize(report.at("unanswered_nodes")) + std::ranges::count(callers, '\n') + 4;
    const auto node_count = std::max<ptrdiff_t>(terminal.ws_row - other_line_count, 1);
    fmt::print("{}{}{}", kClearScreen, format_activity_report(report, node_count), callers);
  } else {
    fmt::print("{}{}\n", format_activity_report(report, SIZE_MAX),
               format_caller_tables(report, kMaxCallerRowCount));
  }
  std::fflush(stdout);
}

Result<> run_top(const ListingArguments& arguments) {
  if (arguments.interval < kMinTopInterval) {
    return make_error(EINVAL, "--interval must be at least {}ms", kMinTopInterval / 1ms);
  }
  ActivitySampler sampler;
  ClusterQuery cluster = TRY(ClusterQuery::create(arguments.mountpoint));
  sampler.sample_activity(cluster);
  for (uint64_t index = 0; index < arguments.report_count; ++index) {
    std::this_thread::sleep_for(arguments.interval);
    Result<ClusterQuery> current_cluster = ClusterQuery::create(arguments.mountpoint);
    if (current_cluster) {
      print_activity(sampler.sample_activity(*current_cluster), arguments.prints_json);
    } else if (index + 1 == arguments.report_count ||
               list_mountpoints_of(arguments.mountpoint).empty()) {
      return Failure(current_cluster.error());
    } else {  // The local node is rejoining.
      fmt::print(stderr, "rollfs: {}\n", current_cluster.error().to_string());
    }
  }
  return {};
}

Result<> run_locks(const ListingArguments& arguments) {
  ClusterQuery cluster = TRY(ClusterQuery::create(arguments.mountpoint));
  const Json listing = TRY(list_locks(cluster, arguments.is_blocked_only));
  fmt::print("{}", arguments.prints_json ? listing.dump(2) + "\n" : format_lock_listing(listing));
  return {};
}

Result<> run_orphans(const ListingArguments& arguments) {
  ClusterQuery cluster = TRY(ClusterQuery::create(arguments.mountpoint));
  const Json listing = list_cluster_orphans(cluster);
  fmt::print("{}", arguments.prints_json ? listing.dump(2) + "\n" : format_orphan_listing(listing));
  return {};
}

Result<> run_metrics(const MetricsArguments& arguments) {
  std::set mountpoints(arguments.mountpoints.begin(), arguments.mountpoints.end());
  if (mountpoints.empty()) {
    const std::vector<MountEntry> mounts = TRY(list_rollfs_mounts());
    std::set<dev_t> devices;
    for (const MountEntry& mount : mounts) {
      // A bind mount follows its source in the table, and has no daemon of its own.
      if (devices.insert(get_device_number(mount.mountpoint)).second) {
        mountpoints.insert(mount.mountpoint);
      }
    }
  }
  const std::string text = collect_metrics({mountpoints.begin(), mountpoints.end()});
  if (arguments.output_path.empty()) {
    fmt::print("{}", text);
    return {};
  }
  return replace_text_file(arguments.output_path, text);
}

}  // namespace

void add_monitor_commands(CLI::App& app, CommandAction& action) {
  const auto listing = std::make_shared<ListingArguments>();
  const auto add_listing = [&](const std::string& name, const std::string& description,
                               Result<> (*run)(const ListingArguments&)) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("MOUNTPOINT", listing->mountpoint, "Any path within a rollfs mount")
        ->required();
    command->add_flag("--json", listing->prints_json, "Print JSON");
    bind_action(*command, action, run, listing);
    return command;
  };

  CLI::App* top = add_listing("top", "Show the load of every node, repeatedly", run_top);
  add_parsed_option(*top, "--interval", listing->interval, parse_duration,
                    "Time between reports; default 2s");
  top->add_option("--count", listing->report_count, "Exit after this many reports")
      ->check(CLI::PositiveNumber);
  top->footer("Example:\n  rollfs top /mnt/farm --count 1 --json");

  CLI::App* locks = add_listing(
      "locks", "List the locks that any node waits for, and those that this node holds", run_locks);
  locks->add_flag("--blocked", listing->is_blocked_only, "List only who waits for whom");
  locks->footer("Example:\n  rollfs locks /mnt/farm --blocked");

  add_listing("orphans", "List the unlinked files that are still open on any node", run_orphans)
      ->footer("Example:\n  rollfs orphans /mnt/farm");

  const auto arguments = std::make_shared<MetricsArguments>();
  CLI::App* metrics = app.add_subcommand("metrics", "Print the Prometheus metrics of local mounts");
  metrics->add_option("MOUNTPOINT", arguments->mountpoints, "Default: every rollfs mount");
  metrics->add_option("--output", arguments->output_path, "Replace this file atomically instead");
  metrics->footer(
      "Example:\n  rollfs metrics --output /var/lib/prometheus/node-exporter/rollfs.prom");
  bind_action(*metrics, action, run_metrics, arguments);
}

}  // namespace rollfs
