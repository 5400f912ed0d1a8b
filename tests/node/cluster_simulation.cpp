#include "node/cluster_simulation.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "node/eviction_checker.h"
#include "node/fault_injector.h"
#include "node/fault_trigger.h"
#include "node/history_checker.h"
#include "node/log_checker.h"
#include "node/medium_faults.h"
#include "node/quarantine_checker.h"
#include "node/quota_checker.h"
#include "node/random_client.h"
#include "node/snapshot_client.h"
#include "node/snapshot_diff_checker.h"
#include "rpc/protocol_version.h"
#include "sim/seeded_random.h"
#include "sim_cluster/end_quarantine.h"

namespace rollfs {
namespace {

constexpr size_t kEpisodeCount = 4;
constexpr uint64_t kBurstOperationCount = 300;
constexpr Duration kMaxStall = 30s;
constexpr Duration kMaxReclaimDelay = 60s;
constexpr Duration kRecoveryTimeout = 180s;
constexpr Duration kTriggerTimeout = 25s;
constexpr Duration kMaxHomeWriteDelay = 40ms;
constexpr Duration kMaxWriteDelay = 150s;  // Of a late write. Most runs are shorter.
// Enough for a log of 1 MiB, and for a slot table of 1 MiB.
constexpr size_t kOrphanCountToFillLog = 3000;
constexpr size_t kOrphanCountToFillTable = 33'000;
constexpr IncarnationIndex kFinalIncarnation = 1;
constexpr IncarnationIndex kSnapshotIncarnation = 2;

struct Configuration {
  SimulatedClusterOptions cluster;
  size_t clients_per_node = 0;
  bool is_nearly_full = false;
  bool has_quotas = false;  // Their limits are nearly reached.
  bool has_faults = false;
  bool has_gray_faults = false;
  bool has_medium_faults = false;
  bool is_converted = false;  // To format 2, before the load.
  bool has_snapshots = false;
  Duration snapshot_time_error{};
  bool has_upgrades = false;
  bool has_planted_stall = false;
  bool kills_replayer = false;  // In each episode, instead of random faults.
  // Node 0 creates this many orphans at once, in one episode and with slow home writes.
  size_t orphan_batch_size = 0;
  bool creates_after_batch = false;

  [[nodiscard]] std::string to_string() const {
    return fmt::format(
        "{} nodes with {} clients each, sectors of {} bytes, {} MiB of cache, {} cached locks, "
        "nearly full: {}, durability: {}, mirror scope: {}, orphans per batch: {}, "
        "live upgrades: {}, kernel cache: {}, inverted hints: {}%",
        cluster.node_count, clients_per_node, cluster.disk.sector_size,
        cluster.mount.filesystem.cache_size / kMiB, cluster.locks.max_cached_lock_count,
        is_nearly_full, format_durability(cluster.mount.filesystem.durability),
        static_cast<int>(cluster.mount.mirror), orphan_batch_size, has_upgrades,
        cluster.frontend.has_kernel_cache, cluster.mount.filesystem.hint_inversion_percent);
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
    cluster.mount.filesystem.spare_cache_size = seed % 3 * 2 * kMiB;
  }
  if (choose_one_in(3)) {
    cluster.locks.max_cached_lock_count = 32;
  }
  // DeferredWriteFaultTest has the model of what a crash may lose.
  if (!configuration.has_faults && choose_one_in(2)) {
    cluster.mount.filesystem.durability = DurabilityMode::kClose;
  }
  if (choose_one_in(4)) {
    cluster.mount.mirror = MirrorScope::kAllShards;
  } else if (seed % 7 == 0) {
    cluster.mount.mirror = MirrorScope::kMasteredShards;
  } else if (seed % 2 == 0) {
    cluster.locks.bound_period = 1s;
  }
  configuration.has_upgrades = seed >= kFirstUpgradeSeed;
  cluster.frontend.has_kernel_cache = choose_one_in(2);
  if (choose_one_in(3)) {
    cluster.mount.filesystem.hint_inversion_percent = 1 + random.generate_below(50);
  }
  if (seed % 8 == 6 && !configuration.has_upgrades) {
    cluster.initial_protocol = kSupportedVersions.front();
  }
  // The special variants take turns, so that the default seeds have each.
  if (seed % 32 == 1) {
    configuration.kills_replayer = configuration.has_faults = true;
    cluster.node_count = 3 + random.generate_below(3);
    cluster.mount.filesystem.durability = DurabilityMode::kWrite;
  } else if (seed % 16 == 5) {
    cluster.node_count = 6 + random.generate_below(7);
    cluster.disk.size = 4 * kGiB;  // For 32 slots.
    configuration.clients_per_node = 1;
    configuration.is_nearly_full = false;
  } else if (seed % 8 == 3 || seed % 64 == 7) {
    configuration.orphan_batch_size =
        seed % 8 == 3 ? kOrphanCountToFillLog : kOrphanCountToFillTable;
    cluster.disk.size = kGiB;
    cluster.disk.sector_size = 512;
    cluster.locks = {};  // With a small lock cache, each operation would wait for the disk.
    configuration.is_nearly_full = false;
  }
  cluster.frontend.has_writable_references =
      !configuration.has_faults && !configuration.has_gray_faults &&
      cluster.mount.filesystem.durability == DurabilityMode::kClose;
  return configuration;
}

class ClusterSimulation {
 public:
  explicit ClusterSimulation(const Configuration& configuration)
      : configuration_(configuration),
        cluster_(configuration.cluster),
        simulator_(cluster_.get_simulator()),
        workload_(simulator_),
        faults_(cluster_, nodes_, workload_),
        evictions_(cluster_) {
    for (size_t index = 0; index < cluster_.get_node_count(); ++index) {
      nodes_.emplace_back(workload_, cluster_.get_node(index), index,
                          configuration.clients_per_node);
    }
    workload_.partitions = {{.name_count = 1, .name_length = 4},
                            {.name_count = 2, .name_length = 20},
                            {.name_count = 3, .name_length = kMaxNameLength},
                            {.name_count = 48, .name_length = 200}};
    workload_.has_upgrades = configuration.has_upgrades;
    workload_.has_faults = configuration.has_faults || configuration.has_upgrades;
    workload_.has_snapshots = configuration.has_snapshots;
    workload_.snapshot_time_error = configuration.snapshot_time_error;
    workload_.orphan_batch_size = configuration.orphan_batch_size;
    workload_.creates_after_batch = configuration.creates_after_batch;
    workload_.may_run_out_of_space =
        configuration.is_nearly_full || configuration.orphan_batch_size == kOrphanCountToFillTable;
    faults_.enable_late_writes(kMaxWriteDelay);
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
    if (configuration_.has_planted_stall) {
      cluster_.get_disk().pause_commands(kMaxStall + 5s);
      cluster_.advance_clock(kMaxStall + 10s);
    }
    const size_t orphan_episode = generate_below(kEpisodeCount);
    for (size_t episode = 0; episode < kEpisodeCount && workload_.violations.empty(); ++episode) {
      TRY(run_episode(configuration_.orphan_batch_size > 0 && episode == orphan_episode));
    }
    TRY(stop_clients());
    if (configuration_.has_medium_faults) {
      cluster_.get_disk().get_sector_faults().clear_faults();
    }
    cluster_.get_disk().release_writes();
    TRY(read_final_state());
    TRY(finish_snapshots());
    TRY(check_history(workload_.history));
    TRY(check_logs());
    TRY(cluster_.run_fsck());
    return check_stalls();
  }

  Result<> prepare_volume() {
    SimulatedNode& node = cluster_.get_node(0);
    TRY(node.start());
    TRY(Workload::create_shared_files(node));
    TRY(workload_.enable_preallocation(node));
    if (configuration_.is_nearly_full) {
      const SpaceUsage usage = TRY(node.get_space_usage());
      const uint64_t free_size = (256 * kKiB) + generate_below(4 * kMiB);
      TRY(node.write_file("/filler",
                          std::string((usage.free_blocks * usage.block_size) - free_size, 'f')));
    }
    if (configuration_.has_quotas) {
      TRY(quotas_.set_limits(node, static_cast<int64_t>(16 + generate_below(500))));
    }
    return node.stop();
  }

  // A burst of load, during which faults start; then their repair, which a fault may interrupt.
  Result<> run_episode(bool has_orphan_batch) {
    evictions_.record_members();
    if (configuration_.has_medium_faults) {
      inject_medium_faults(cluster_);
    }
    const Duration start_time = start_load(has_orphan_batch);
    injected_faults_.clear();
    const size_t pause_count = pauses_.size();
    if (configuration_.has_faults) {
      inject_faults(has_orphan_batch);
    }
    cluster_.get_node(0).set_write_delay({});
    heal_faults();

    const Duration duration = simulator_.get_elapsed_time() - start_time;
    const bool is_compound =
        injected_faults_.size() > 1 ||
        std::ranges::count(injected_faults_, Fault::kDiskErrors, &InjectedFault::fault) > 0;
    if (is_compound) {
      evictions_.record_compound_fault(injected_faults_, duration);
    } else if (!injected_faults_.empty()) {
      const InjectedFault& only = injected_faults_.front();
      evictions_.record_single_fault(only.fault, only.node_index, only.duration);
      if (only.fault != Fault::kPauseNode && only.fault != Fault::kGrayFault) {
        // Alone, a disk fault must end in an eviction or a reply within `kMaxStall`.
        pauses_.resize(pause_count);
      }
    }
    TRY(wait_for_recovery(/*expects_no_errors=*/!is_compound));
    run_burst(kBurstOperationCount / 3, 0);
    return evictions_.check_members();
  }

  // Returns the time at which the load is ready for the first fault.
  Duration start_load(bool has_orphan_batch) {
    if (has_orphan_batch) {
      add_event("orphan batch");
      const ProbeCounter probes;
      cluster_.get_node(0).set_write_delay(
          {cluster_.get_superblock().get_group_offset(0), kMaxHomeWriteDelay});
      workload_.request_orphan_batch();
      workload_.start_burst(kBurstOperationCount);
      wait_for_state(FaultTrigger::kFullLog);
      if (configuration_.orphan_batch_size == kOrphanCountToFillTable) {
        cluster_.get_node(0).set_write_delay({});
        cluster_.wait_until([&] { return probes.get_count("fs.slot_table_extended") > 0; },
                            kTriggerTimeout);
        simulator_.run_for(Duration(generate_below(Duration(8s).count())));
      }
    } else {
      run_burst(kBurstOperationCount, 1 + generate_below(kBurstOperationCount - 1));
    }
    return simulator_.get_elapsed_time();
  }

  void inject_faults(bool has_orphan_batch) {
    const uint64_t choice = generate_below(10);
    if (has_orphan_batch) {
      run_fault(choose_fault(), /*node_index=*/0);
    } else if (configuration_.kills_replayer) {
      inject_fault(Fault::kKillNode, choose_node(), {});
      if (const std::optional<size_t> replayer = wait_for_state(FaultTrigger::kReplay)) {
        run_fault(Fault::kKillNode, *replayer);
      }
    } else if (choice < 4) {
      const Fault fault = choose_fault();
      run_fault(fault, choose_node());
    } else if (choice < 7) {
      inject_overlapping_faults();
    } else {
      inject_triggered_faults();
    }
  }

  void inject_overlapping_faults() {
    for (size_t count = 2 + generate_below(2); count > 0; --count) {
      const Fault fault = choose_fault();
      run_fault(fault, choose_node());
      if (generate_below(2) == 0) {
        heal_faults();
        simulator_.run_for(choose_duration() / 8);
      }
    }
  }

  // Removes a node, and interrupts its removal or its return with one or two more faults.
  void inject_triggered_faults() {
    constexpr std::array kRemovals = {Fault::kKillNode, Fault::kCrashHost, Fault::kPauseNode,
                                      Fault::kCutOffNode, Fault::kKillAllNodes};
    constexpr std::array kTriggers = {FaultTrigger::kFencing, FaultTrigger::kReplay,
                                      FaultTrigger::kReplay,  FaultTrigger::kAdoption,
                                      FaultTrigger::kJoin,    FaultTrigger::kLeave};
    for (size_t count = 1 + generate_below(2); count > 0; --count) {
      const FaultTrigger trigger = choose_element(kTriggers);
      const Fault removal =
          trigger == FaultTrigger::kLeave ? Fault::kRestartNode : choose_element(kRemovals);
      inject_fault(removal, choose_node(), kTriggerTimeout);
      if (trigger == FaultTrigger::kJoin || removal == Fault::kKillAllNodes) {
        simulator_.run_for(removal == Fault::kKillAllNodes ? 0s : Timeouts().partial_failure / 2);
        heal_faults();
      }
      if (const std::optional<size_t> node_index = wait_for_state(trigger)) {
        simulator_.run_for(
            Duration(generate_below(4 * configuration_.cluster.disk.jitter.count())));
        const Fault fault = generate_below(2) == 0 ? choose_element(kRemovals) : choose_fault();
        run_fault(fault, generate_below(4) == 0 ? choose_node() : *node_index);
      }
      heal_faults();
    }
  }

  std::optional<size_t> wait_for_state(FaultTrigger trigger) {
    const std::optional<size_t> node_index = wait_for_trigger(cluster_, trigger, kTriggerTimeout);
    if (node_index) {
      count_probe(fmt::format("trigger.{}", get_trigger_name(trigger)));
      add_event(fmt::format("{} on node {}", get_trigger_name(trigger), *node_index));
    }
    return node_index;
  }

  // Returns when `remaining_count` operations of the burst have not started yet.
  void run_burst(uint64_t operation_count, uint64_t remaining_count) {
    workload_.start_burst(operation_count);
    simulator_.run_until([&] { return workload_.get_remaining_burst() <= remaining_count; },
                         kMaxStall);
  }

  void run_fault(Fault fault, size_t node_index) {
    const Duration duration = choose_duration();
    inject_fault(fault, node_index, duration);
    simulator_.run_for(duration);
  }

  void inject_fault(Fault fault, size_t node_index, Duration duration) {
    add_event(
        fmt::format("{} on node {} for {} ms", get_fault_name(fault), node_index, duration / 1ms));
    faults_.inject_fault(fault, node_index, duration);
    injected_faults_.push_back({fault, node_index, duration});
    const Duration now = simulator_.get_elapsed_time();
    if (fault == Fault::kPauseNode || fault == Fault::kGrayFault || fault == Fault::kCutOffNode ||
        fault == Fault::kLoseDiskOfNode || fault == Fault::kHoldWrite) {
      pauses_.push_back({.node_index = node_index, .start_time = now});
    } else if (fault == Fault::kPauseDiskOfNode) {
      pauses_.push_back({.node_index = node_index, .start_time = now, .end_time = now + duration});
    } else if (fault == Fault::kPauseDisk) {
      pauses_.push_back({.start_time = now, .end_time = now + std::min(duration, kMaxDiskPause)});
    }
  }

  void heal_faults() {
    add_event("heal");
    faults_.heal_faults();
    for (Pause& pause : pauses_) {
      pause.end_time = std::min(pause.end_time, simulator_.get_elapsed_time());
    }
  }

  Fault choose_fault() {
    if (configuration_.has_gray_faults && generate_below(2) == 0) {
      return Fault::kGrayFault;
    }
    return static_cast<Fault>(generate_below(kFaultCount));
  }
  size_t choose_node() { return generate_below(nodes_.size()); }

  template <typename T, size_t kSize>
  T choose_element(const std::array<T, kSize>& elements) {
    return elements.at(generate_below(kSize));
  }

  // Spread so that a fault ends, or the next one starts, in every phase of detection and recovery.
  Duration choose_duration() {
    constexpr std::array<Duration, 5> kLimits = {20ms, 1s, 6s, 12s, 35s};
    return Duration(generate_below(choose_element(kLimits).count()));
  }

  Result<> wait_for_recovery(bool expects_no_errors) {
    const auto has_recovered = [&] {
      faults_.heal_faults();  // Starts a node whose stop has finished.
      return std::ranges::all_of(nodes_, &LoadedNode::is_serving) && cluster_.is_stable();
    };
    if (configuration_.is_converted) {
      TRY(end_exhausted_quarantine(has_recovered));
    }
    const bool is_recovered = cluster_.wait_until(has_recovered, kRecoveryTimeout);
    add_event(is_recovered ? "stable" : "not stable");
    TRY(check_node_errors(expects_no_errors));
    if (!is_recovered) {
      return make_error(ETIMEDOUT, "the cluster did not recover");
    }
    TRY(check_quarantine(*cluster_.get_node(0).get_status().view, cluster_.get_superblock()));
    Result<> result;
    // The quarantine of a repeated write follows its completion.
    cluster_.wait_until([&] { return (result = check_late_write_protection()).has_value(); },
                        kMaxStall);
    return result;
  }

  Result<> check_late_write_protection() {
    const std::shared_ptr<const View> view = cluster_.get_node(0).get_status().view;
    if (!view) {
      return make_error(EIO, "node 0 has no view");
    }
    return check_held_writes(cluster_.get_disk().list_held_ranges(), *view,
                             cluster_.get_superblock());
  }

  // With large sectors, a few loaded nodes that fail leave a small converted volume only its
  // reserve of spare space, so that no node can join. That is a known issue, and this is its
  // remedy.
  Result<> end_exhausted_quarantine(const std::function<bool()>& has_recovered) {
    const auto find_witness = [this]() -> SimulatedNode* {
      for (size_t index = 0; index < nodes_.size(); ++index) {
        SimulatedNode& node = cluster_.get_node(index);
        const auto view = nodes_[index].is_serving() ? node.get_status().view : nullptr;
        if (view && (view->quarantine.is_exhausted ||
                     !has_spare_reserve(*view, cluster_.get_superblock()))) {
          return &node;
        }
      }
      return nullptr;
    };
    cluster_.wait_until([&] { return has_recovered() || find_witness() != nullptr; },
                        kRecoveryTimeout);
    SimulatedNode* const witness = find_witness();
    if (witness == nullptr) {
      return {};
    }
    add_event("end the exhausted quarantine");
    cluster_.get_disk().release_writes();
    return end_quarantine(*witness);
  }

  Result<> check_node_errors(bool expects_no_errors) {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      for (const auto& [error, is_stop, time] : nodes_[index].take_errors()) {
        const bool is_allowed_eviction =
            is_stop && error.code == kErrorFenced && evictions_.is_eviction_allowed(index, time);
        if (expects_no_errors && !is_allowed_eviction) {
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

  Result<> finish_snapshots() {
    if (SimulatedNode& node = cluster_.get_node(0); configuration_.has_snapshots) {
      TRY(check_snapshot_diffs(cluster_));
      TRY(node.run_task(verify_and_destroy_snapshots(workload_, node)));
    }
    for (const auto& [name, snapshot] : workload_.snapshots) {
      for (Operation read : snapshot.reads) {
        read.incarnation = kSnapshotIncarnation;
        read.spans_rejoin = true;  // A creation may take longer than kMaxStall.
        workload_.history.record_past_read(read, snapshot.earliest_time, snapshot.latest_time);
      }
    }
    return {};
  }

  Result<> check_logs() {
    for (const FileToken log : kSharedLogs) {
      const std::string content =
          TRY(cluster_.get_node(0).read_file("/" + Workload::get_shared_name(log)));
      TRY(check_log(workload_.history.get_operations(), log, as_bytes(std::string_view(content))));
    }
    return {};
  }

  // Omits the `pauses_` of the caller's node, which can also follow the reply.
  [[nodiscard]] Duration get_stall(const Operation& operation) const {
    Duration stall{};
    Duration start_time = operation.invocation_time;
    for (const Pause& pause : pauses_) {
      if (pause.start_time < operation.response_time &&
          (!pause.node_index ||
           pause.node_index == LoadedNode::get_node_index(operation.incarnation))) {
        stall += std::max(Duration(0), pause.start_time - start_time);
        start_time = std::max(start_time, std::min(pause.end_time, operation.response_time));
      }
    }
    return stall + (operation.response_time - start_time);
  }

  Result<> check_stalls() const {
    for (const Operation& operation : workload_.history.get_operations()) {
      if (operation.is_outcome_known && !operation.spans_rejoin &&
          get_stall(operation) > kMaxStall) {
        return make_error(ETIMEDOUT, "stall of {} ms in {}", get_stall(operation) / 1ms,
                          operation.to_string());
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
  EvictionChecker evictions_;
  QuotaChecker quotas_{cluster_, workload_};
  std::vector<std::string> events_;
  std::vector<InjectedFault> injected_faults_;  // Of the current episode.
  // An interval in which a node does not run or cannot use the disk.
  struct Pause {
    std::optional<size_t> node_index;  // Empty for all nodes.
    Duration start_time;
    Duration end_time = Duration::max();
  };
  std::vector<Pause> pauses_;  // In order of `start_time`.
};

}  // namespace

Result<uint64_t> run_cluster_simulation(uint64_t seed) {
  return ClusterSimulation(choose_configuration(seed)).run();
}

Result<uint64_t> run_gray_simulation(uint64_t seed) {
  Configuration configuration = choose_configuration(seed);
  configuration.has_gray_faults = true;
  configuration.orphan_batch_size = 0;
  return ClusterSimulation(configuration).run();
}

Result<uint64_t> run_medium_fault_simulation(uint64_t seed) {
  Configuration configuration = choose_configuration(seed);
  configuration.has_medium_faults = configuration.has_faults = true;
  configuration.is_converted = seed % 2 == 0;
  configuration.orphan_batch_size = 0;
  configuration.clients_per_node = 1;
  SimulatedClusterOptions& cluster = configuration.cluster;
  cluster.format = configuration.is_converted ? 1 : 2;
  cluster.disk.size = configuration.is_nearly_full ? 64 * kMiB : kGiB;  // Both have 8 slots.
  cluster.node_count = 5 + (seed / 2 % 3);
  cluster.mount.filesystem.durability = DurabilityMode::kWrite;
  cluster.frontend.has_writable_references = false;
  return ClusterSimulation(configuration).run();
}

Result<uint64_t> run_stalling_simulation(uint64_t seed) {
  Configuration configuration = choose_configuration(seed);
  configuration.has_planted_stall = true;
  return ClusterSimulation(configuration).run();
}

Result<uint64_t> run_quota_simulation(uint64_t seed) {
  Configuration configuration = choose_configuration(seed);
  configuration.has_quotas = true;
  configuration.orphan_batch_size = 0;
  return ClusterSimulation(configuration).run();
}

Result<uint64_t> run_snapshot_simulation(uint64_t seed, Duration time_error) {
  Configuration configuration = choose_configuration(seed);
  configuration.has_snapshots = true;
  configuration.snapshot_time_error = time_error;
  configuration.orphan_batch_size = 0;
  return ClusterSimulation(configuration).run();
}

Result<uint64_t> run_congested_simulation(uint64_t seed) {
  Configuration configuration = choose_configuration(seed);
  configuration.cluster.disk.limits.byte_count = 8 * kMiB;
  configuration.has_quotas = seed % 3 == 1;
  configuration.has_snapshots = seed % 3 == 2;
  configuration.orphan_batch_size = 0;
  return ClusterSimulation(configuration).run();
}

Result<uint64_t> run_striped_simulation(uint64_t seed) {
  Configuration configuration = choose_configuration(seed);
  configuration.cluster.disk.port_count = 2 + (seed % 3);
  configuration.orphan_batch_size = 0;
  return ClusterSimulation(configuration).run();
}

Result<uint64_t> run_throttled_simulation(uint64_t seed) {
  Configuration configuration = choose_configuration(seed);
  configuration.creates_after_batch = true;
  return ClusterSimulation(configuration).run();
}

Result<uint64_t> run_kernel_cache_simulation(uint64_t seed,
                                             std::optional<CacheCallback> ignored_callback) {
  Configuration configuration = choose_configuration(seed);
  configuration.cluster.frontend = {.has_kernel_cache = true, .ignored_callback = ignored_callback};
  return ClusterSimulation(configuration).run();
}

}  // namespace rollfs
