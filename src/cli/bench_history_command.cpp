#include "cli/bench_history_command.h"

#include "base/parse.h"
#include "cli/bench_support.h"
#include "cli/parsed_option.h"
#include "tools/history/history_report.h"
#include "tools/history/history_run.h"

namespace rollfs {
namespace {

struct HistoryArguments {
  HistoryOptions options{.report_progress = print_bench_progress};
  HistoryCheckOptions check_options;
  std::vector<std::filesystem::path> checked_paths;
  bool prints_json = false;
};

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
      print_bench_progress("recorded; pass the records of all processes to --check");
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
                    "Mean pause of a client between steps (default: 20ms)");
  add_parsed_option(group, "--orphan-size", options.large_orphan_size, parse_size,
                    "Size of the unlinked file that each node keeps open (default: 32M)");
  add_parsed_option(group, "--space-tolerance", options.space_tolerance, parse_size,
                    "Space that may stay in use after the run (default: 16M)");
  add_parsed_option(group, "--skip", options.skipped_workloads, parse_history_workloads,
                    "Workloads to omit, such as mapping,time");
  group.add_option("--skip-while", options.skip_marker_path,
                   "Apply --skip only while this file exists");
  add_seed_option(group, options.seed);
  group.add_option("--record", options.record_path, "Write every call to this file");
  group.add_option("--name", options.tree_name, "The name of a run that spans processes");
  group.add_option("--node-count", options.node_count, "The number of mounts in all processes");
  group.add_option("--first-node", options.first_node, "The node number of the first mount");
}

}  // namespace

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
  bind_action(command, action, run_history_command, arguments);
}

}  // namespace rollfs
