#include "cli/cluster_command.h"

#include <iostream>

#include "base/parse.h"
#include "cli/fsck_command.h"
#include "cli/parsed_option.h"
#include "cli/port_options.h"
#include "format/superblock.h"
#include "tools/cluster/chaos.h"
#include "tools/cluster/faults.h"
#include "tools/cluster/lifecycle.h"
#include "tools/cluster/periodic_fault.h"
#include "tools/cluster/stop_signals.h"

namespace rollfs {
namespace {

using Access = ClusterDirectory::Access;

constexpr size_t kMaxNodeCount = 4096;

// Each subcommand sets the fields that it uses.
struct ClusterArguments {
  std::string directory;
  ClusterOptions cluster;
  ChaosOptions chaos;
  NodeIndexes node_indexes;
  std::string node_action;
  Duration duration{};
  Duration latency{};
  DutyCycle cycle;
  double error_rate = 0;
  uint64_t skip_count = 0;
  uint64_t offset = 0;
  uint64_t write_count = 1;
  bool disconnects_disk = false;
  bool is_one_way = false;
  bool prints_json = false;

  [[nodiscard]] std::optional<NodeIndex> get_optional_node() const {
    return node_indexes.empty() ? std::nullopt : std::optional(node_indexes[0]);
  }
};

Result<ClusterDirectory> open_cluster(const ClusterArguments& arguments, Access access) {
  ClusterDirectory cluster = TRY(ClusterDirectory::open(arguments.directory, access));
  for (const NodeIndex index : arguments.node_indexes) {
    TRY(cluster.check_node_index(index));
  }
  return cluster;
}

Result<> run_up(const ClusterArguments& arguments) {
  TRY(start_cluster(arguments.directory, arguments.cluster));
  const size_t node_count = arguments.cluster.node_count;
  fmt::print("mounted {0}/mnt/0 to {0}/mnt/{1}\n", arguments.directory, node_count - 1);
  return {};
}

Result<> run_down(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kExclusive));
  return stop_cluster(cluster);
}

Result<> run_cluster_fsck(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kExclusive));
  return run_with_idle_disk(
      cluster, [&](const std::string& url) { return run_fsck(url, arguments.prints_json); });
}

Result<> run_node_action(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  const std::string& action = arguments.node_action;
  const NodeStartOptions& options = arguments.cluster.nodes;
  const NodeIndex index = arguments.node_indexes[0];
  if (action == "start") {
    return start_nodes(cluster, {index}, options);
  }
  if (!options.binary.empty() || !options.mount_options.empty()) {
    return make_error(EINVAL, "--binary and -o apply to the action start, not to {}", action);
  }
  if (action == "stop") {
    return stop_nodes(cluster, {index});
  }
  if (action == "kill") {
    return kill_nodes(cluster, {index});
  }
  if (action == "crash") {
    return crash_daemon(cluster, index);
  }
  if (action == "pause" || action == "resume") {
    return set_node_paused(cluster, index, action == "pause");
  }
  if (action == "isolate" || action == "reconnect") {
    return set_node_isolated(cluster, index, action == "isolate");
  }
  return set_disk_disconnected(cluster, index, action == "disconnect-disk");
}

Result<> run_pause_disk(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return pause_disk(cluster, arguments.get_optional_node(), arguments.duration);
}

Result<> run_disk_errors(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return set_disk_error_rate(cluster, arguments.get_optional_node(), arguments.error_rate);
}

Result<> run_slow_disk(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return set_disk_path_latency(cluster, arguments.get_optional_node(), arguments.latency);
}

Result<> run_limit_disk(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return set_disk_limits(cluster, arguments.cluster.disk_limits);
}

Result<> run_disk_stats(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  print_disk_statistics(TRY(get_disk_statistics(cluster)));
  return {};
}

// Locks the directory only meanwhile, so that the fault does not delay `cluster down`.
Result<std::unique_ptr<PeriodicFault>> start_periodic_fault(const ClusterArguments& arguments,
                                                            PeriodicFaultKind kind) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return PeriodicFault::start(cluster, arguments.node_indexes[0], kind, arguments.cycle);
}

template <PeriodicFaultKind kKind>
Result<> run_periodic_fault(const ClusterArguments& arguments) {
  const StopSignals stop_signals;
  const std::unique_ptr<PeriodicFault> fault = TRY(start_periodic_fault(arguments, kKind));
  std::ignore = stop_signals.wait_for_signal(arguments.duration);
  return fault->stop();
}

Result<> run_power_cycle_disk(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return power_cycle_disk(cluster);
}

Result<> run_hold_write(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return hold_write(cluster, arguments.node_indexes[0],
                    arguments.disconnects_disk ? PathFailure::kDiskLoss : PathFailure::kFailover,
                    arguments.skip_count);
}

Result<> run_release_writes(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  const uint64_t write_count = TRY(release_writes(cluster));
  fmt::print("released {} writes\n", write_count);
  return {};
}

Result<> run_unreadable_sector(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return add_unreadable_sector(cluster, arguments.offset);
}

Result<> run_drop_write(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return drop_writes(cluster, arguments.offset, arguments.write_count);
}

Result<> run_grow_disk(const ClusterArguments& arguments) {
  ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kExclusive));
  return grow_disk(cluster, arguments.cluster.volume_size.value_or(0));
}

Result<> run_partition(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return partition_network(cluster, arguments.node_indexes, arguments.is_one_way);
}

Result<> run_heal(const ClusterArguments& arguments) {
  const ClusterDirectory cluster = TRY(open_cluster(arguments, Access::kShared));
  return heal_cluster(cluster);
}

Result<> run_cluster_chaos(const ClusterArguments& arguments) {
  return run_chaos(arguments.directory, arguments.chaos, std::cout);
}

class ClusterParser {
 public:
  ClusterParser(CLI::App& parent, CommandAction& action) : parent_(parent), action_(action) {}

  void add_lifecycle_commands() {
    ClusterOptions& options = arguments_->cluster;
    CLI::App& up = add_command("up", "Start the disk and mount every node", run_up);
    up.add_option("--nodes", options.node_count, "Number of nodes")
        ->required()
        ->check(CLI::Range(size_t{1}, kMaxNodeCount));
    add_parsed_option(up, "--size", options.volume_size, parse_size,
                      "Size of a new volume (default 200T)");
    up.add_flag("--acl", options.has_acls, "Create a new volume with POSIX ACLs");
    up.add_option("--format", options.format, "Disk format of a new volume (default 2)")
        ->check(CLI::Range(1U, kNewestFormat));
    add_parsed_option(up, "--disk-latency", options.disk_latency, parse_duration,
                      "Added to each disk command (default 500us)");
    up.add_option("--disk-ports", options.disk_port_count,
                  "Number of disk servers of a new volume (default 1)")
        ->check(CLI::Range(1U, kMaxPortCount));
    add_limit_options(up, "--disk-", options.disk_limits);
    add_parsed_option(up, "--network-rtt", options.network_round_trip, parse_duration,
                      "Added to each round trip between nodes (default 200us)");
    up.add_option("--disk", options.remote_disk_url,
                  "tcp://HOST:PORT of a running stand-in with a volume, instead of a new one")
        ->excludes("--size", "--acl", "--format", "--disk-latency", "--disk-bandwidth",
                   "--disk-iops", "--disk-ports");
    up.add_option("--first-node", options.first_node,
                  "Number in the name of node 0, so that the names differ between machines")
        ->needs("--disk")
        ->check(CLI::Range(size_t{0}, kMaxNodeCount));
    add_node_options(up);

    add_command("down", "Unmount and stop everything; keep the image", run_down);
    add_command("fsck", "Check the volume of a stopped cluster", run_cluster_fsck)
        .add_flag("--json", arguments_->prints_json, "Print the report as JSON");

    CLI::App& node = add_command("node", "Start, stop or disrupt one node", run_node_action);
    add_index_option(node, "INDEX", "Index of the node, from 0")->required();
    node.add_option("ACTION", arguments_->node_action)
        ->required()
        ->check(CLI::IsMember({"start", "stop", "kill", "crash", "pause", "resume", "isolate",
                               "reconnect", "disconnect-disk", "reconnect-disk"}));
    add_node_options(node);
  }

  void add_fault_commands() {
    CLI::App& pause = add_command("pause-disk", "Delay all disk commands", run_pause_disk);
    add_parsed_option(pause, "--duration", arguments_->duration, parse_duration, "Such as 20s")
        ->required();
    add_index_option(pause, "--node", "Affect only this node");

    CLI::App& errors = add_command("disk-errors", "Fail disk commands at random", run_disk_errors);
    errors
        .add_option("--rate", arguments_->error_rate, "Probability per command; 0 ends the fault")
        ->required()
        ->check(CLI::Range(0.0, 1.0));
    add_index_option(errors, "--node", "Affect only this node");

    CLI::App& slow = add_command("slow-disk", "Add latency to each disk command", run_slow_disk);
    add_parsed_option(slow, "--latency", arguments_->latency, parse_duration,
                      "At most 10s; 0s ends the fault")
        ->required();
    add_index_option(slow, "--node", "Affect only this node");

    add_limit_options(add_command("limit-disk", "Replace both limits of the disk", run_limit_disk),
                      "--", arguments_->cluster.disk_limits);
    add_command("disk-stats", "Print the counters of the disk as JSON", run_disk_stats);

    add_cycle_options(add_command("periodic-pause", "Pause and resume a node in a cycle",
                                  run_periodic_fault<PeriodicFaultKind::kPause>));
    add_cycle_options(add_command("flap-link", "Isolate and reconnect a node in a cycle",
                                  run_periodic_fault<PeriodicFaultKind::kIsolation>));

    add_command("power-cycle-disk", "Lose, reorder and tear the writes that are not durable",
                run_power_cycle_disk);

    CLI::App& hold = add_command(
        "hold-write", "Fail the disk path of a node at its next write, and hold that write",
        run_hold_write);
    add_index_option(hold, "--node", "The node, which repeats the write")->required();
    hold.add_flag("--disconnect", arguments_->disconnects_disk,
                  "The node loses the disk instead, until reconnect-disk or heal");
    hold.add_option("--skip", arguments_->skip_count, "Number of writes that pass first");
    add_command("release-writes", "Execute the held writes, also those of fenced nodes",
                run_release_writes);

    add_offset_option(add_command(
        "unreadable-sector", "Fail the reads of a sector with a medium error until it is written",
        run_unreadable_sector));
    CLI::App& drop =
        add_command("drop-write", "Acknowledge the next write of a sector without executing it",
                    run_drop_write);
    add_offset_option(drop);
    drop.add_option("--count", arguments_->write_count, "Number of writes to drop")
        ->capture_default_str();

    CLI::App& grow = add_command("grow-disk", "Enlarge the disk, for `rollfs grow`", run_grow_disk);
    add_parsed_option(grow, "--size", arguments_->cluster.volume_size, parse_size,
                      "New size, such as 400T")
        ->required();

    CLI::App& partition = add_command("partition", "Partition the peer network", run_partition);
    partition.add_option("--nodes", arguments_->node_indexes, "The nodes of one side, such as 0,1")
        ->required()
        ->delimiter(',');
    partition.add_flag("--one-way", arguments_->is_one_way,
                       "Drop only what these nodes send to the others");

    add_command("heal", "End every pause, partition and disk fault", run_heal);
  }

  void add_chaos_command() {
    ChaosOptions& options = arguments_->chaos;
    CLI::App& chaos = add_command("chaos", "Inject random faults and print them as JSON lines",
                                  run_cluster_chaos);
    add_parsed_option(chaos, "--duration", options.duration, parse_duration, "Such as 600s")
        ->required();
    chaos.add_option("--seed", options.seed, "Selects the schedule")->capture_default_str();
    add_parsed_option(chaos, "--max-fault-duration", options.max_fault_duration, parse_duration,
                      "Longest fault (default 25s)");
    chaos.add_option("--faults", options.fault_names, "Kinds of fault (default all)")
        ->delimiter(',')
        ->check(CLI::IsMember(get_chaos_fault_names()));
    chaos.add_option("--nodes", options.targets, "Nodes that a fault may select (default all)")
        ->delimiter(',');
  }

 private:
  CLI::App& add_command(const std::string& name, const std::string& description,
                        Result<> (*run)(const ClusterArguments&)) {
    CLI::App& command = *parent_.add_subcommand(name, description);
    command.add_option("DIRECTORY", arguments_->directory, "Holds the image, mounts and logs")
        ->required();
    bind_action(command, action_, run, arguments_);
    return command;
  }

  CLI::Option* add_index_option(CLI::App& command, const std::string& name,
                                const std::string& description) {
    return command.add_option_function<NodeIndex>(
        name, [arguments = arguments_](NodeIndex index) { arguments->node_indexes = {index}; },
        description);
  }

  void add_offset_option(CLI::App& command) {
    add_parsed_option(command, "--offset", arguments_->offset, parse_size,
                      "Disk offset of the sector, in bytes")
        ->required();
  }

  void add_cycle_options(CLI::App& command) {
    add_index_option(command, "--node", "Index of the node, from 0")->required();
    add_parsed_option(command, "--down", arguments_->cycle.fault_duration, parse_duration,
                      "Length of each fault, such as 2s")
        ->required();
    add_parsed_option(command, "--up", arguments_->cycle.gap_duration, parse_duration,
                      "Time between two faults, such as 100ms")
        ->required();
    add_parsed_option(command, "--duration", arguments_->duration, parse_duration,
                      "The command then ends the fault and returns")
        ->required();
  }

  void add_node_options(CLI::App& command) {
    NodeStartOptions& options = arguments_->cluster.nodes;
    command.add_option("--binary", options.binary, "The rollfs executable to run")
        ->check(CLI::ExistingFile);
    command.add_option("-o", options.mount_options, "Mount options, separated by commas")
        ->multi_option_policy(CLI::MultiOptionPolicy::Join)
        ->delimiter(',');
  }

  CLI::App& parent_;
  CommandAction& action_;
  std::shared_ptr<ClusterArguments> arguments_ = std::make_shared<ClusterArguments>();
};

}  // namespace

void add_cluster_command(CLI::App& app, CommandAction& action) {
  CLI::App* command =
      app.add_subcommand("cluster", "Run a cluster on this machine, and inject faults into it");
  ClusterParser parser(*command, action);
  parser.add_lifecycle_commands();
  parser.add_fault_commands();
  parser.add_chaos_command();
  command->footer(R"(Examples:
  rollfs cluster up /tmp/farm --nodes 8      # node 0 is mounted at /tmp/farm/mnt/0
  rollfs cluster node /tmp/farm 3 kill
  rollfs cluster pause-disk /tmp/farm --duration 20s
  rollfs cluster chaos /tmp/farm --duration 600s --seed 7
  rollfs cluster down /tmp/farm
  rollfs cluster fsck /tmp/farm)");
}

}  // namespace rollfs
