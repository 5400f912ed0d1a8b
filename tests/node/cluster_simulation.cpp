#include "node/cluster_simulation.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "node/fault_injector.h"
#include "node/history_checker.h"
#include "node/random_client.h"
#include "sim/seeded_random.h"

namespace rollfs {
namespace {

constexpr size_t kEpisodeCount = 4;
constexpr uint64_t kBurstOperationCount = 300;
constexpr Duration kMaxStall = 30s;
constexpr Duration kMaxReclaimDelay = 60s;
constexpr Duration kRecoveryTimeout = 180s;
// The coordinator learns from heartbeats that a fault has ended, so it can still evict for this
// long.
constexpr Duration kMaxEvictionLag = 2s;
constexpr IncarnationIndex kFinalIncarnation = 1;

struct Configuration {
  SimulatedClusterOptions cluster;
  size_t clients_per_node = 0;
  bool is_nearly_full = false;
  bool has_faults = false;

  [[nodiscard]] std::string to_string() const {
    return fmt::format(
        "{} nodes with {} clients each, sectors of {} bytes, {} MiB of cache, {} cached locks, "
        "nearly full: {}, writeback: {}, all shards mirrored: {}",
        cluster.node_count, clients_per_node, cluster.disk.sector_size,
        cluster.mount.filesystem.cache_size / kMiB, cluster.locks.max_cached_lock_count,
        is_nearly_full, cluster.mount.filesystem.is_writeback,
        cluster.mount.mirror == MirrorScope::kAllShards);
  }
};

Configuration choose_configuration(uint64_t seed) {
  SeededRandom random(~seed);
  const auto choose_one_in = [&](uint64_t count) { return random.generate_below(count) == 0; };
  Configuration configuration{.cluster = {.node_count = 2 + random.generate_below(4), .seed = seed},
                              .clients_per_node = 1 + random.generate_below(3),
                              .is_nearly_full = choose_one_in(6),
                              .has_faults = !choose_one_in(8)};
  SimulatedClusterOptions& cluster = configuration.cluster;
  cluster.disk.sector_size = choose_one_in(4) ? 4096 : 512;
  cluster.disk.size = configuration.is_nearly_full ? 64 * kMiB : kGiB;
  cluster.disk.jitter = choose_one_in(4) ? 3ms : 200us;
  if (choose_one_in(3)) {
    cluster.mount.filesystem.cache_size = kMiB;
  }
  if (choose_one_in(3)) {
    cluster.locks.max_cached_lock_count = 32;
  }
  // The models do not describe what a crash may lose under writeback.
  cluster.mount.filesystem.is_writeback = !configuration.has_faults && choose_one_in(2);
  if (choose_one_in(4)) {
    cluster.mount.mirror = MirrorScope::kAllShards;
  }
  return configuration;
}

class ClusterSimulation {
 public:
  explicit ClusterSimulation(const Configuration& configuration)
      : configuration_(configuration),
        cluster_(configuration.cluster),
        simulator_(cluster_.get_simulator()),
        workload_(simulator_),
        faults_(cluster_, nodes_, workload_) {
    for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
      nodes_.emplace_back(workload_, cluster_.get_node(index), index,
                          configuration.clients_per_node);
    }
    workload_.partitions = {{.name_count = 1, .name_length = 4},
                            {.name_count = 2, .name_length = 20},
                            {.name_count = 3, .name_length = kMaxNameLength},
                            {.name_count = 48, .name_length = 200}};
    workload_.may_run_out_of_space = configuration.is_nearly_full;
  }

  Result<uint64_t> run() {
    const Result<> result = run_phases();
    if (!workload_.violations.empty()) {
      return describe_failure(fmt::format("{}", fmt::join(workload_.violations, "\n")));
    }
    if (!result) {
      return describe_failure(result.error().to_string());
    }
    return simulator_.get_random().generate_integer() ^ workload_.history.compute_digest();
  }

 private:
  Result<> run_phases() {
    TRY(prepare_volume());
    faults_.heal_faults();
    TRY(wait_for_recovery(/*expects_no_errors=*/true));
    for (size_t episode = 0; episode < kEpisodeCount && workload_.violations.empty(); ++episode) {
      TRY(run_episode());
    }
    TRY(stop_clients());
    TRY(read_final_state());
    TRY(check_history(workload_.history));
    TRY(check_stalls());
    return cluster_.run_fsck();
  }

  Result<> prepare_volume() {
    SimulatedNode& node = cluster_.get_node(0);
    TRY(node.start());
    TRY(Workload::create_shared_files(node));
    if (configuration_.is_nearly_full) {
      const SpaceUsage usage = TRY(node.get_space_usage());
      const uint64_t free_size = (256 * kKiB) + generate_below(4 * kMiB);
      TRY(node.write_file("/filler",
                          std::string((usage.free_blocks * usage.block_size) - free_size, 'f')));
    }
    return node.stop();
  }

  // A burst of load, during which faults start; then their repair, which a fault may interrupt.
  Result<> run_episode() {
    run_burst(kBurstOperationCount, 1 + generate_below(kBurstOperationCount - 1));
    const size_t fault_count = !configuration_.has_faults ? 0
                               : generate_below(2) == 0   ? 1
                                                          : 2 + generate_below(2);
    const Duration start_time = simulator_.get_elapsed_time();
    is_eviction_excused_ = start_time < eviction_lag_end_;
    bool has_disk_errors = false;
    for (size_t index = 0; index < fault_count; ++index) {
      const auto fault = static_cast<Fault>(generate_below(kFaultCount));
      has_disk_errors = has_disk_errors || fault == Fault::kDiskErrors;
      inject_fault(fault);
      if (generate_below(2) == 0) {
        heal_faults();
        simulator_.run_for(choose_duration() / 8);
      }
    }
    heal_faults();
    if (simulator_.get_elapsed_time() - start_time >= Timeouts().silence) {
      eviction_lag_end_ = simulator_.get_elapsed_time() + kMaxEvictionLag;
    }
    const bool is_compound = fault_count > 1 || has_disk_errors;
    TRY(wait_for_recovery(/*expects_no_errors=*/!is_compound));
    if (is_compound) {
      compound_fault_intervals_.emplace_back(start_time, simulator_.get_elapsed_time());
    }
    run_burst(kBurstOperationCount / 3, 0);
    return {};
  }

  // Returns when `remaining_count` operations of the burst have not started yet.
  void run_burst(uint64_t operation_count, uint64_t remaining_count) {
    workload_.start_burst(operation_count);
    simulator_.run_until([&] { return workload_.get_remaining_burst() <= remaining_count; },
                         kMaxStall);
  }

  void inject_fault(Fault fault) {
    const size_t node_index = generate_below(nodes_.size());
    const Duration duration = choose_duration();
    add_event(
        fmt::format("{} on node {} for {} ms", get_fault_name(fault), node_index, duration / 1ms));
    faults_.inject_fault(fault, node_index, duration);
    simulator_.run_for(duration);
  }

  void heal_faults() {
    add_event("heal");
    faults_.heal_faults();
  }

  // Spread so that a fault ends, or the next one starts, in every phase of detection and recovery.
  Duration choose_duration() {
    constexpr std::array<Duration, 5> kLimits = {20ms, 1s, 6s, 12s, 35s};
    return Duration(generate_below(kLimits.at(generate_below(kLimits.size())).count()));
  }

  Result<> wait_for_recovery(bool expects_no_errors) {
    const auto has_recovered = [&] {
      faults_.heal_faults();  // Starts a node whose stop has finished.
      return std::ranges::all_of(nodes_, &LoadedNode::is_serving) && cluster_.is_stable();
    };
    const bool is_recovered = cluster_.wait_until(has_recovered, kRecoveryTimeout);
    add_event(is_recovered ? "stable" : "not stable");
    TRY(check_node_errors(expects_no_errors));
    if (!is_recovered) {
      return make_error(ETIMEDOUT, "the cluster did not recover");
    }
    return {};
  }

  Result<> check_node_errors(bool expects_no_errors) {
    for (LoadedNode& node : nodes_) {
      for (const Error& error : node.take_errors()) {
        if (expects_no_errors && !(error.code == kErrorFenced && is_eviction_excused_)) {
          return Failure(error);
        }
        add_event(error.to_string());
      }
    }
    return {};
  }

  // Sometimes the nodes stay up without references, so that they must reclaim every orphan.
  Result<> stop_clients() {
    if (generate_below(2) == 0) {
      add_event("stop the clients");
      std::ranges::for_each(nodes_, &LoadedNode::request_idling);
      if (!cluster_.wait_until([&] { return std::ranges::all_of(nodes_, &LoadedNode::is_idle); },
                               kMaxStall)) {
        return make_error(ETIMEDOUT, "a client did not finish its operation");
      }
      if (!cluster_.wait_until([&] { return count_orphans() == 0; }, kMaxReclaimDelay)) {
        return make_error(ETIMEDOUT, "{} unreferenced orphans were not freed", count_orphans());
      }
    }
    add_event("stop the nodes");
    is_eviction_excused_ = simulator_.get_elapsed_time() < eviction_lag_end_;
    std::ranges::for_each(nodes_, &LoadedNode::request_stop);
    if (!cluster_.wait_until([&] { return std::ranges::all_of(nodes_, &LoadedNode::is_down); },
                             kRecoveryTimeout)) {
      return make_error(ETIMEDOUT, "a node did not stop");
    }
    return check_node_errors(/*expects_no_errors=*/true);
  }

  uint64_t count_orphans() {
    uint64_t count = 0;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      count += cluster_.get_node(index).get_status().filesystem.orphan_count;
    }
    return count;
  }

  static Task<Result<>> run_final_reads(RandomClient& client) {
    co_await client.read_everything();
    co_return {};
  }

  // A new mount has no cache, so it reads what is on the disk.
  Result<> read_final_state() {
    SimulatedNode& node = cluster_.get_node(0);
    TRY(node.start());
    workload_.may_have_disk_errors = false;
    RandomClient client(workload_, node, kFinalIncarnation);
    return node.run_task(run_final_reads(client));
  }

  Result<> check_stalls() const {
    for (const Operation& operation : workload_.history.get_operations()) {
      const auto overlaps = [&](const std::pair<Duration, Duration>& interval) {
        return operation.invocation_time <= interval.second &&
               operation.response_time >= interval.first;
      };
      if (operation.is_outcome_known &&
          operation.response_time - operation.invocation_time > kMaxStall &&
          std::ranges::none_of(compound_fault_intervals_, overlaps)) {
        return make_error(ETIMEDOUT, "stall of {}", operation.to_string());
      }
    }
    return {};
  }

  uint64_t generate_below(uint64_t limit) { return simulator_.get_random().generate_below(limit); }

  void add_event(std::string_view text) {
    events_.push_back(fmt::format("{} us: {}", simulator_.get_elapsed_time() / 1us, text));
    log_info("simulation at {}", events_.back());
  }

  Failure describe_failure(std::string_view cause) {
    std::string text = fmt::format("{}\nconfiguration: {}\nschedule:\n  {}\nnodes:\n", cause,
                                   configuration_.to_string(), fmt::join(events_, "\n  "));
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const NodeStatus status = cluster_.get_node(index).get_status();
      text += fmt::format("  node {}: state {}, view {}, last error '{}'\n", index,
                          static_cast<int>(status.state), status.view ? status.view->epoch : 0,
                          status.last_error);
    }
    for (const Operation& operation : workload_.history.get_operations()) {
      if (operation.response_index == Operation::kPending) {
        text += fmt::format("pending: {}\n", operation.to_string());
      }
    }
    return make_error(EIO, "{}", text);
  }

  Configuration configuration_;
  SimulatedCluster cluster_;
  Simulator& simulator_;
  Workload workload_;
  std::deque<LoadedNode> nodes_;
  FaultInjector faults_;
  std::vector<std::string> events_;
  Duration eviction_lag_end_{};
  bool is_eviction_excused_ = false;  // The current starts and stops began before that time.
  // The bound on stalls applies to one fault at a time.
  std::vector<std::pair<Duration, Duration>> compound_fault_intervals_;
};

}  // namespace

Result<uint64_t> run_cluster_simulation(uint64_t seed) {
  return ClusterSimulation(choose_configuration(seed)).run();
}

}  // namespace rollfs
