#include "cli/bench_command.h"

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <memory>
#include <random>

#include "base/heap.h"
#include "base/parse.h"
#include "bench/farm_report.h"
#include "bench/history_report.h"
#include "bench/history_run.h"
#include "bench/node_loss_report.h"
#include "bench/workload_report.h"
#include "bench/workloads.h"
#include "cli/parsed_option.h"
#include "floor/floor_server.h"
#include "node/control_client.h"

namespace rollfs {
namespace {

constexpr Duration kStatusTimeout = 2s;

std::atomic<bool> is_interrupted = false;

// The first SIGINT or SIGTERM sets the returned flag, so that the workload cleans up. The second
// ends the process.
const std::atomic<bool>* install_interrupt_handler() {
  struct sigaction action{};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  ::sigaction(SIGINT, &action, nullptr);
  ::sigaction(SIGTERM, &action, nullptr);
  return &is_interrupted;
}

void print_progress(std::string_view message) { fmt::print(stderr, "{}\n", message); }

// Returns 0 if the process does not exist.
uint64_t read_resident_size(pid_t process_id) {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> total_page_count >>
      resident_page_count;
  return resident_page_count * ::getpagesize();
}

Result<NodeCounterSample> read_node_counters(const std::string& mountpoint) {
  const nlohmann::json status = TRY(request_status(mountpoint, kStatusTimeout));
  return NodeCounterSample{.orphan_count = status.at("orphan_count"),
                           .lock_messages_sent = status.at("lock_messages_sent"),
                           .lock_resource_count = status.at("lock_resource_count"),
                           .resident_size = read_resident_size(status.at("pid"))};
}

CLI::Option* add_mounts_option(CLI::App& command, std::vector<std::string>& mountpoints) {
  return command
      .add_option("--mounts", mountpoints, "The same directory as seen by each node: A,B,...")
      ->delimiter(',');
}

void add_seed_option(CLI::App& command, uint64_t& seed) {
  seed = std::random_device()();
  command.add_option("--seed", seed, "Determines the data and the choices (default: random)");
}

struct FarmArguments {
  FarmOptions options{.read_node_counters = read_node_counters, .report_progress = print_progress};
  bool prints_json = false;
};

Result<> run_farm_command(FarmArguments arguments) {
  FarmOptions& options = arguments.options;
  options.is_interrupted = install_interrupt_handler();
  const FarmReport report = TRY(run_farm(options));
  fmt::print("{}", arguments.prints_json ? format_farm_json(options, report)
                                         : format_farm_text(options, report));
  return report.outcome;
}

void add_farm_command(CLI::App& bench, CommandAction& action) {
  const auto arguments = std::make_shared<FarmArguments>();
  FarmOptions& options = arguments->options;
  CLI::App& command = *bench.add_subcommand(
      "farm", "Run the render farm workload: scratch files, assets, logs and frames");
  add_mounts_option(command, options.mountpoints)->required();
  command.add_option("--rate", options.rate, "Scratch files per second over all mounts")
      ->capture_default_str();
  add_parsed_option(command, "--duration", options.duration, parse_duration,
                    "Length of the measurement (default: 300s)");
  command
      .add_option("--scale", options.scale,
                  "From 0 to 1: shrinks every part but the scratch files; 0 omits those parts")
      ->capture_default_str();
  add_seed_option(command, options.seed);
  command.add_flag("--fsync", options.syncs_scratch_files, "Call fsync on every scratch file");
  CLI::Option* const find_capacity =
      command.add_flag("--find-capacity", options.finds_capacity,
                       "Search from --rate for the highest rate with a p99 of at most 25 ms");
  add_parsed_option(command, "--trial-duration", options.short_trial_duration, parse_duration,
                    "Length of each step of the search (default: 15s)")
      ->needs(find_capacity);
  command
      .add_flag("--tolerate-node-failures", options.tolerates_node_failures,
                "Record failed calls and continue; wrong data still ends the run")
      ->excludes(find_capacity);
  command.add_option("--name", options.group.name, "The name of a run that spans processes");
  command.add_option("--process-count", options.group.size, "The number of its processes");
  command.add_option("--process-index", options.group.index, "The index of this one, from 0");
  command.add_flag("--json", arguments->prints_json, "Print the report as JSON");
  command.footer(R"(Examples:
  rollfs bench farm --mounts /mnt/0,/mnt/1 --scale 0.02 --rate 500 --duration 20s
  rollfs bench farm --mounts /mnt/0,/mnt/1 --find-capacity --json)");
  command.callback(
      [&action, arguments] { action = [arguments] { return run_farm_command(*arguments); }; });
}

struct HistoryArguments {
  HistoryOptions options{.report_progress = print_progress};
  HistoryCheckOptions check_options;
  std::vector<std::filesystem::path> checked_paths;
  bool prints_json = false;
};

Result<std::set<uint32_t>> parse_node_list(std::string_view text) {
  std::set<uint32_t> nodes;
  if (text == "none") {
    return nodes;
  }
  for (size_t begin = 0; begin <= text.size();) {
    const size_t end = std::min(text.find(',', begin), text.size());
    const std::optional<uint32_t> node = parse_integer<uint32_t>(text.substr(begin, end - begin));
    if (!node) {
      return make_error(EINVAL, "\"{}\" is neither \"none\" nor a list such as 1,4", text);
    }
    nodes.insert(*node);
    begin = end + 1;
  }
  return nodes;
}

Result<> run_history_command(HistoryArguments arguments) {
  HistoryOptions& options = arguments.options;
  History history;
  if (!arguments.checked_paths.empty()) {
    history = TRY(read_history_files(arguments.checked_paths));
  } else if (options.mountpoints.empty()) {
    return make_error(EINVAL, "either --mounts or --check is required");
  } else {
    options.is_interrupted = install_interrupt_handler();
    history = TRY(record_history(options));
    if (!options.has_all_nodes()) {
      print_progress("recorded; pass the records of all processes to --check");
      return {};
    }
  }
  const HistoryVerdict verdict = check_history(std::move(history.events), arguments.check_options);
  fmt::print("{}",
             arguments.prints_json ? format_history_json(verdict) : format_history_text(verdict));
  if (const uint64_t count = verdict.violations.get_total_count(); count > 0) {
    return make_error(EIO, "the history has {} violations", count);
  }
  return {};
}

void add_history_recording_options(CLI::App& group, HistoryOptions& options) {
  add_mounts_option(group, options.mountpoints);
  add_parsed_option(group, "--duration", options.duration, parse_duration,
                    "Length of the recording; SIGINT ends it early (default: 60s)");
  add_parsed_option(group, "--interval", options.step_interval, parse_duration,
                    "Mean pause of each of the six clients of a mount (default: 20ms)");
  add_parsed_option(group, "--space-tolerance", options.space_tolerance, parse_size,
                    "Space that may stay in use after the run (default: 16M)");
  add_seed_option(group, options.seed);
  group.add_option("--record", options.record_path, "Write every call to this file");
  group.add_option("--name", options.tree_name, "The name of a run that spans processes");
  group.add_option("--node-count", options.node_count, "The number of mounts in all processes");
  group.add_option("--first-node", options.first_node, "The node number of the first mount");
}

void add_history_command(CLI::App& bench, CommandAction& action) {
  const auto arguments = std::make_shared<HistoryArguments>();
  CLI::App& command = *bench.add_subcommand(
      "history", "Record concurrent calls during faults and check them against the promises");
  CLI::App& recording = *command.add_option_group("Recording");
  add_history_recording_options(recording, arguments->options);
  recording.excludes(
      command.add_option("--check", arguments->checked_paths,
                         "Check these record files of one run instead of recording"));
  add_parsed_option(command, "--clock-skew", arguments->check_options.clock_skew, parse_duration,
                    "Bound on the difference between the clocks of the records (default: 0)");
  add_parsed_option(command, "--faulty-nodes", arguments->check_options.faulty_nodes,
                    parse_node_list,
                    "Such as 1,4 or none: a failed call on any other node is a violation");
  command.add_flag("--json", arguments->prints_json, "Print the verdict as JSON");
  command.footer(R"(Examples:
  rollfs bench history --mounts /mnt/0,/mnt/1,/mnt/2 --duration 120s --record run.history
  rollfs bench history --check run.history --faulty-nodes 1)");
  command.callback(
      [&action, arguments] { action = [arguments] { return run_history_command(*arguments); }; });
}

struct NodeLossArguments {
  NodeLossOptions options{.read_node_counters = read_node_counters,
                          .report_progress = print_progress};
  bool prints_json = false;
};

Result<> run_node_loss_command(NodeLossArguments arguments) {
  NodeLossOptions& options = arguments.options;
  options.is_interrupted = install_interrupt_handler();
  const NodeLossReport report = TRY(run_node_loss(options));
  fmt::print("{}", arguments.prints_json ? format_node_loss_json(options, report)
                                         : format_node_loss_text(options, report));
  return report.outcome;
}

void add_node_loss_command(CLI::App& bench, CommandAction& action) {
  const auto arguments = std::make_shared<NodeLossArguments>();
  NodeLossOptions& options = arguments->options;
  CLI::App& command = *bench.add_subcommand(
      "node-loss", "Measure the stalls of the surviving nodes while other nodes fail");
  add_mounts_option(command, options.mountpoints)->required();
  command
      .add_option("--lock-resources", options.lock_resource_count,
                  "How many to cache before the measurement; each file costs two")
      ->check(CLI::Range(uint64_t{0}, uint64_t{1'000'000'000}))
      ->capture_default_str();
  add_parsed_option(command, "--duration", options.duration, parse_duration,
                    "Length of the measurement; SIGINT ends it early (default: 60s)");
  add_parsed_option(command, "--interval", options.step_interval, parse_duration,
                    "Pause of each of the two clients of a mount (default: 10ms)");
  add_parsed_option(command, "--faulty-nodes", options.faulty_nodes, parse_node_list,
                    "Such as 1,4: the mounts that may fail, which are not measured");
  add_seed_option(command, options.seed);
  command.add_flag("--keep-files", options.keeps_files, "Do not remove the tree at the end");
  command.add_flag("--json", arguments->prints_json, "Print the report and timelines as JSON");
  command.footer(R"(Example:
  rollfs bench node-loss --mounts /mnt/0,/mnt/1,/mnt/2 --faulty-nodes 2 --lock-resources 100000)");
  command.callback(
      [&action, arguments] { action = [arguments] { return run_node_loss_command(*arguments); }; });
}

struct WorkloadArguments {
  Workload workload;
  WorkloadOptions options{.parameters = workload.defaults,
                          .read_node_counters = read_node_counters,
                          .report_progress = print_progress};
  bool prints_json = false;
};

Result<> run_workload_command(WorkloadArguments arguments) {
  WorkloadOptions& options = arguments.options;
  options.is_interrupted = install_interrupt_handler();
  const WorkloadReport report = TRY(WorkloadRun::execute(arguments.workload, options));
  const auto format_report = arguments.prints_json ? format_workload_json : format_workload_text;
  fmt::print("{}", format_report(arguments.workload.name, options, report));
  return report.outcome;
}

// Adds an option for each parameter that has a default.
void add_workload_parameters(CLI::App& command, WorkloadParameters& parameters) {
  const auto add_count = [&](const std::string& name, std::optional<uint64_t>& count,
                             uint64_t maximum, const std::string& description) {
    if (count) {
      command.add_option(name, *count, description)
          ->check(CLI::Range(uint64_t{1}, maximum))
          ->capture_default_str();
    }
  };
  add_count("--threads", parameters.thread_count, 256, "Threads per mount");
  add_count("--files", parameters.file_count, 1'000'000'000, "Number of files");
  add_count("--large-directory-files", parameters.large_directory_file_count, 1'000'000'000,
            "How many of the files are in one directory");
  if (parameters.duration) {
    add_parsed_option(
        command, "--duration", parameters.duration, parse_duration,
        fmt::format("Time limit of each measured phase (default: {}s)", *parameters.duration / 1s));
  }
  if (parameters.size) {
    add_parsed_option(command, "--size", parameters.size, parse_size,
                      fmt::format("Size of a file (default: {}M)", *parameters.size / kMiB));
  }
  if (parameters.tree_name) {
    command.add_option("--tree", *parameters.tree_name,
                       "Keep the files in this directory; if it exists, measure its files again");
  }
}

void add_workload_command(CLI::App& bench, const Workload& workload, CommandAction& action) {
  const auto arguments = std::make_shared<WorkloadArguments>(WorkloadArguments{workload});
  CLI::App& command =
      *bench.add_subcommand(std::string(workload.name), std::string(workload.description));
  add_mounts_option(command, arguments->options.mountpoints)->required();
  add_workload_parameters(command, arguments->options.parameters);
  add_seed_option(command, arguments->options.seed);
  command.add_flag("--json", arguments->prints_json, "Print the report as JSON");
  command.footer(fmt::format("Example:\n  rollfs bench {} --mounts /mnt/0,/mnt/1", workload.name));
  command.callback(
      [&action, arguments] { action = [arguments] { return run_workload_command(*arguments); }; });
}

Result<> run_floor_command(const std::vector<std::string>& mountpoints) {
  retain_freed_memory();
  const BenchRun run(/*tolerates_failed_calls=*/false, install_interrupt_handler());
  FloorServer server;
  for (const std::string& mountpoint : mountpoints) {
    TRY(server.add_mount(mountpoint));
  }
  print_progress("mounted");
  run.sleep_until(TimePoint::max());
  return {};
}

void add_floor_command(CLI::App& bench, CommandAction& action) {
  const auto mountpoints = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *bench.add_subcommand(
      "floor", "Mount one in-memory FUSE filesystem, for comparison, until SIGINT or SIGTERM");
  add_mounts_option(command, *mountpoints)->required();
  command.footer(R"(Example:
  rollfs bench floor --mounts /mnt/0,/mnt/1 &
  rollfs bench farm --mounts /mnt/0,/mnt/1 --scale 0.02 --find-capacity)");
  command.callback([&action, mountpoints] {
    action = [mountpoints] { return run_floor_command(*mountpoints); };
  });
}

}  // namespace

void add_bench_command(CLI::App& app, CommandAction& action) {
  CLI::App& bench = *app.add_subcommand("bench", "Verify and measure a mounted filesystem");
  bench.require_subcommand(1);
  add_farm_command(bench, action);
  add_history_command(bench, action);
  add_node_loss_command(bench, action);
  add_floor_command(bench, action);
  for (const Workload& workload : get_workloads()) {
    add_workload_command(bench, workload, action);
  }
}

}  // namespace rollfs
