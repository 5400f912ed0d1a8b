#include "cli/bench_command.h"

#include "base/heap.h"
#include "base/parse.h"
#include "cli/bench_history_command.h"
#include "cli/bench_support.h"
#include "cli/parsed_option.h"
#include "tools/bench/farm_report.h"
#include "tools/bench/floor/floor_report.h"
#include "tools/bench/node_loss_report.h"
#include "tools/bench/workload_report.h"
#include "tools/bench/workloads.h"

namespace rollfs {
namespace {

struct FarmArguments {
  FarmOptions options{.read_node_counters = read_node_counters,
                      .report_progress = print_bench_progress};
  bool prints_json = false;
};

Result<> run_farm_command(FarmArguments arguments) {
  FarmOptions& options = arguments.options;
  options.is_interrupted = install_interrupt_handler();
  if (!options.finds_capacity) {
    options.is_end_requested = install_end_request_handler();
  }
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
  add_parsed_option(command, "--warm-up", options.warm_up_duration, parse_duration,
                    "Length of an unreported trial before the measurement (default: 0)");
  add_parsed_option(command, "--counter-start", options.counter_start, parse_duration,
                    "Report the daemons' counters from this time on (default: half the duration)");
  command.add_flag("--keep-files", options.keeps_files, "Do not remove the tree at the end");
  command
      .add_option("--scale", options.scale,
                  "From 0 to 1: shrinks every part but the scratch files; 0 omits those parts")
      ->capture_default_str();
  command.add_flag("--scale-with-nodes", options.scales_with_nodes,
                   "Give each mount the background calls and frames of one node in a farm of 64");
  add_parsed_option(command, "--scratch-form", options.scratch_form, parse_scratch_form,
                    "The calls of a scratch file: unlink-first (default), write-first or mixed");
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
  bind_action(command, action, run_farm_command, arguments);
}

struct NodeLossArguments {
  NodeLossOptions options{.read_node_counters = read_node_counters,
                          .report_progress = print_bench_progress};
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
  bind_action(command, action, run_node_loss_command, arguments);
}

struct WorkloadArguments {
  Workload workload;
  WorkloadOptions options{.parameters = workload.defaults,
                          .read_node_counters = read_node_counters,
                          .report_progress = print_bench_progress};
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
  bind_action(command, action, run_workload_command, arguments);
}

struct FloorArguments {
  std::vector<std::string> mountpoints;
  std::string protocol_name{get_floor_protocols().front().name};
};

Result<> run_floor_command(const FloorArguments& arguments) {
  constexpr Duration kReportInterval = 5s;
  retain_freed_memory();
  const BenchRun run(/*tolerates_failed_calls=*/false, install_interrupt_handler());
  FloorServer server(
      *std::ranges::find(get_floor_protocols(), arguments.protocol_name, &FloorProtocol::name));
  TRY(server.mount_all(arguments.mountpoints));
  print_bench_progress("mounted");
  for (CpuTimes times = read_cpu_times(); run.sleep_until(read_bench_clock() + kReportInterval);) {
    const CpuTimes start = std::exchange(times, read_cpu_times());
    if (const FloorStatistics statistics = server.take_statistics();
        statistics.scratch_file_count > 0) {
      print_bench_progress(format_floor_report(statistics, kReportInterval, start, times));
    }
  }
  return {};
}

void add_floor_command(CLI::App& bench, CommandAction& action) {
  const auto arguments = std::make_shared<FloorArguments>();
  CLI::App& command = *bench.add_subcommand(
      "floor", "Mount one in-memory FUSE filesystem, for comparison, until SIGINT or SIGTERM");
  add_mounts_option(command, arguments->mountpoints)->required();
  std::vector<std::string> protocol_names;
  for (const FloorProtocol& protocol : get_floor_protocols()) {
    protocol_names.emplace_back(protocol.name);
  }
  command
      .add_option("--protocol", arguments->protocol_name,
                  "Add the messages and waits of a protocol for the names of scratch files")
      ->check(CLI::IsMember(protocol_names))
      ->capture_default_str();
  command.footer(R"(Example:
  rollfs bench floor --mounts /mnt/0,/mnt/1 &
  rollfs bench farm --mounts /mnt/0,/mnt/1 --scale 0.02 --find-capacity)");
  bind_action(command, action, run_floor_command, arguments);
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
