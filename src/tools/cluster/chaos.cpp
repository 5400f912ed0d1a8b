#include "tools/cluster/chaos.h"

#include <sys/wait.h>

#include <algorithm>
#include <random>

#include "node/control/control_client.h"
#include "tools/cluster/faults.h"
#include "tools/cluster/lifecycle.h"
#include "tools/cluster/periodic_fault.h"
#include "tools/cluster/polling.h"
#include "tools/cluster/stop_signals.h"

namespace rollfs {
namespace {

constexpr Duration kMinFaultDuration = 100ms;
constexpr Duration kMaxHealthyInterval = 3s;
constexpr Duration kRecoveryTimeout = 120s;
constexpr uint64_t kOverlapPercentage = 30;
constexpr double kDiskErrorRate = 0.02;
constexpr auto kPathLatencies = std::to_array<Duration>({100ms, 500ms, 2s, 3500ms});
constexpr auto kPauseCycles =
    std::to_array<DutyCycle>({{90ms, 10ms}, {380ms, 2ms}, {2s, 5ms}, {4s, 50ms}});
constexpr auto kIsolationCycles = std::to_array<DutyCycle>({{500ms, 500ms}, {2s, 100ms}});

enum class FaultScope : uint8_t { kOneNode, kSomeNodes, kDisk };

struct Fault {
  NodeIndexes nodes;  // Empty if the scope is kDisk.
  Duration duration{};

  // The duration is random, so this selects one of `variants` at random.
  [[nodiscard]] auto select_variant(const auto& variants) const {
    return variants[duration / 1ms % variants.size()];
  }
};

struct FaultKind {
  std::string_view name;
  FaultScope scope;
  Result<> (*inject)(const ClusterDirectory& cluster, const Fault& fault) = nullptr;
  bool ends_processes = false;
  bool blocks_peers = false;  // A second fault of this kind would replace the first.
  bool holds_write = false;   // The disk executes it after the recovery, before the next round.
  bool delays_disk = false;
  // These two replace `inject`.
  PeriodicFaultKind periodic_kind{};
  std::span<const DutyCycle> cycles;
};

template <PathFailure kFailure>
Result<> hold_random_write(const ClusterDirectory& cluster, const Fault& fault) {
  constexpr uint64_t kMaxSkipCount = 32;
  return hold_write(cluster, fault.nodes[0], kFailure, fault.duration / 1ms % kMaxSkipCount);
}

constexpr std::array<FaultKind, 18> kFaultKinds{{
    {.name = "kill",
     .scope = FaultScope::kOneNode,
     .inject = [](const auto& cluster,
                  const auto& fault) { return kill_nodes(cluster, fault.nodes); },
     .ends_processes = true},
    {.name = "crash",
     .scope = FaultScope::kOneNode,
     .inject = [](const auto& cluster,
                  const auto& fault) { return crash_daemon(cluster, fault.nodes[0]); }},
    {.name = "stop",
     .scope = FaultScope::kOneNode,
     .inject = [](const auto& cluster,
                  const auto& fault) { return stop_nodes(cluster, fault.nodes); },
     .ends_processes = true},
    {.name = "pause",
     .scope = FaultScope::kOneNode,
     .inject = [](const auto& cluster,
                  const auto& fault) { return set_node_paused(cluster, fault.nodes[0], true); }},
    {.name = "isolate",
     .scope = FaultScope::kOneNode,
     .inject = [](const auto& cluster,
                  const auto& fault) { return set_node_isolated(cluster, fault.nodes[0], true); },
     .blocks_peers = true},
    {.name = "cut-off",
     .scope = FaultScope::kOneNode,
     .inject = [](const auto& cluster, const auto& fault) -> Result<> {
       TRY(set_node_isolated(cluster, fault.nodes[0], true));
       return set_disk_disconnected(cluster, fault.nodes[0], true);
     },
     .blocks_peers = true},
    {.name = "partition",
     .scope = FaultScope::kSomeNodes,
     .inject =
         [](const auto& cluster, const auto& fault) {
           return partition_network(cluster, fault.nodes, /*is_one_way=*/false);
         },
     .blocks_peers = true},
    {.name = "one-way-partition",
     .scope = FaultScope::kSomeNodes,
     .inject =
         [](const auto& cluster, const auto& fault) {
           return partition_network(cluster, fault.nodes, /*is_one_way=*/true);
         },
     .blocks_peers = true},
    {.name = "pause-disk",
     .scope = FaultScope::kDisk,
     .inject = [](const auto& cluster,
                  const auto& fault) { return pause_disk(cluster, std::nullopt, fault.duration); }},
    {.name = "pause-node-disk",
     .scope = FaultScope::kOneNode,
     .inject =
         [](const auto& cluster, const auto& fault) {
           return pause_disk(cluster, fault.nodes[0], fault.duration);
         }},
    {.name = "disconnect-disk",
     .scope = FaultScope::kOneNode,
     .inject =
         [](const auto& cluster, const auto& fault) {
           return set_disk_disconnected(cluster, fault.nodes[0], true);
         }},
    {.name = "disk-errors",
     .scope = FaultScope::kDisk,
     .inject =
         [](const auto& cluster, const auto& /*fault*/) {
           return set_disk_error_rate(cluster, std::nullopt, kDiskErrorRate);
         }},
    {.name = "power-cycle-disk",
     .scope = FaultScope::kDisk,
     .inject = [](const auto& cluster,
                  const auto& /*fault*/) { return power_cycle_disk(cluster); }},
    {.name = "repeat-write",
     .scope = FaultScope::kOneNode,
     .inject = hold_random_write<PathFailure::kFailover>,
     .holds_write = true},
    {.name = "hold-write",
     .scope = FaultScope::kOneNode,
     .inject = hold_random_write<PathFailure::kDiskLoss>,
     .holds_write = true},
    {.name = "slow-node-disk",
     .scope = FaultScope::kOneNode,
     .inject =
         [](const auto& cluster, const auto& fault) {
           return set_disk_path_latency(cluster, fault.nodes[0],
                                        fault.select_variant(kPathLatencies));
         },
     .delays_disk = true},
    {.name = "periodic-pause",
     .scope = FaultScope::kOneNode,
     .periodic_kind = PeriodicFaultKind::kPause,
     .cycles = kPauseCycles},
    {.name = "flap-link",
     .scope = FaultScope::kOneNode,
     .blocks_peers = true,
     .periodic_kind = PeriodicFaultKind::kIsolation,
     .cycles = kIsolationCycles},
}};

nlohmann::json describe_injection(const FaultKind& kind, const Fault& fault) {
  nlohmann::json event{{"event", "inject"},
                       {"fault", kind.name},
                       {"nodes", fault.nodes},
                       {"duration_ms", fault.duration / 1ms}};
  if (kind.delays_disk) {
    event["latency_ms"] = fault.select_variant(kPathLatencies) / 1ms;
  }
  if (!kind.cycles.empty()) {
    const DutyCycle cycle = fault.select_variant(kind.cycles);
    event["down_ms"] = cycle.fault_duration / 1ms;
    event["up_ms"] = cycle.gap_duration / 1ms;
  }
  return event;
}

// Locks the directory only during each step, so that `cluster down` can end a run.
class ChaosRun {
 public:
  ChaosRun(const std::filesystem::path& path, const ChaosOptions& options, std::ostream& output)
      : path_(path), options_(options), output_(output), generator_(options.seed) {}

  Result<> run() {
    TRY(select_targets_and_kinds());
    TRY(wait_for_recovery());
    deadline_ = std::chrono::steady_clock::now() + options_.duration;
    while (!has_ended()) {
      const Result<> injection = inject_faults();
      const Result<> healing = heal_faults();
      TRY(injection ? healing : injection);
      TRY(wait_for_recovery());
      write_event({{"event", "recovered"}, {"late_write_count", late_write_count_}});
      sleep_unless_ended(draw_duration(kMaxHealthyInterval));
      TRY(release_held_writes());
    }
    return {};
  }

 private:
  Result<ClusterDirectory> open_cluster() const {
    return ClusterDirectory::open(path_, ClusterDirectory::Access::kShared);
  }

  Result<> select_targets_and_kinds() {
    const ClusterDirectory cluster = TRY(open_cluster());
    node_count_ = cluster.get_configuration().node_count;
    targets_ = options_.targets.empty() ? cluster.get_node_indexes() : options_.targets;
    for (const NodeIndex index : targets_) {
      TRY(cluster.check_node_index(index));
    }
    const bool may_hold_writes = TRY(tolerates_late_writes(cluster));
    // The stand-in of release 1.2.1 lacks this fault.
    const bool may_delay_disk = set_disk_path_latency(cluster, std::nullopt, {}).has_value();
    for (const FaultKind& kind : kFaultKinds) {
      const bool is_default =
          (may_hold_writes || !kind.holds_write) && (may_delay_disk || !kind.delays_disk);
      const bool is_selected = options_.fault_names.empty()
                                   ? is_default
                                   : std::ranges::count(options_.fault_names, kind.name) > 0;
      if (is_selected && (!kind.blocks_peers || node_count_ > 1)) {
        kinds_.push_back(&kind);
      }
    }
    if (kinds_.empty()) {
      return make_error(EINVAL, "the selected faults need a cluster of at least 2 nodes");
    }
    return {};
  }

  // A second fault selects other nodes than the first. It is never a partition, which requires
  // members on both sides.
  Result<> inject_faults() {
    NodeIndexes candidates = targets_;
    const FaultKind& first = draw_kind();
    const FaultKind& second = draw_kind();
    const bool has_overlap = draw_below(100) < kOverlapPercentage &&
                             second.scope != FaultScope::kSomeNodes &&
                             !(first.blocks_peers && second.blocks_peers);
    const Fault first_fault = draw_fault(first, candidates);
    TRY(inject_fault(first, first_fault));
    if (!has_overlap || candidates.empty()) {
      sleep_unless_ended(first_fault.duration);
      return {};
    }
    const Duration delay = draw_duration(first_fault.duration);
    Fault second_fault = draw_fault(second, candidates);
    second_fault.duration = first_fault.duration - delay;
    sleep_unless_ended(delay);
    if (!has_ended()) {
      TRY(inject_fault(second, second_fault));
      sleep_unless_ended(second_fault.duration);
    }
    return {};
  }

  Result<> inject_fault(const FaultKind& kind, const Fault& fault) {
    const ClusterDirectory cluster = TRY(open_cluster());
    write_event(describe_injection(kind, fault));
    has_held_writes_ |= kind.holds_write;
    if (kind.ends_processes) {
      stopped_nodes_.insert(stopped_nodes_.end(), fault.nodes.begin(), fault.nodes.end());
    }
    if (kind.cycles.empty()) {
      return kind.inject(cluster, fault);
    }
    std::unique_ptr<PeriodicFault> periodic_fault = TRY(PeriodicFault::start(
        cluster, fault.nodes[0], kind.periodic_kind, fault.select_variant(kind.cycles)));
    periodic_faults_.push_back(std::move(periodic_fault));
    return {};
  }

  Result<> heal_faults() {
    const ClusterDirectory cluster = TRY(open_cluster());
    write_event({{"event", "heal"}, {"restarted_nodes", stopped_nodes_}});
    Result<> repetition;
    for (const auto& periodic_fault : std::exchange(periodic_faults_, {})) {
      repetition = repetition ? periodic_fault->stop() : repetition;
    }
    TRY(heal_cluster(cluster));
    TRY(std::move(repetition));
    while (::waitpid(-1, nullptr, WNOHANG) > 0) {
      // Reaps the nodes that an earlier round started.
    }
    return start_nodes(cluster, std::exchange(stopped_nodes_, {}), {});
  }

  Result<> release_held_writes() {
    if (std::exchange(has_held_writes_, false)) {
      const ClusterDirectory cluster = TRY(open_cluster());
      const uint64_t write_count = TRY(release_writes(cluster));
      late_write_count_ += write_count;
    }
    return {};
  }

  Result<> wait_for_recovery() const {
    const ClusterDirectory cluster = TRY(open_cluster());
    for (const NodeIndex index : cluster.get_node_indexes()) {
      Result<nlohmann::json> status;
      const auto is_decided = [&] {
        status = request_status(cluster.get_mountpoint(index));
        return !status ||
               (status->at("state") == "serving" && status->at("remaining_lease_ms") > 0 &&
                status->at("members").size() == node_count_ && status->at("recoveries").empty());
      };
      if (!wait_until(is_decided, kRecoveryTimeout)) {
        return cluster.get_node(index).make_failure(
            ETIMEDOUT, fmt::format("did not recover within {} s", kRecoveryTimeout / 1s));
      }
      if (!status) {
        return cluster.get_node(index).make_failure(
            status.error().code, "does not report its status: " + status.error().to_string());
      }
    }
    return {};
  }

  uint64_t draw_below(uint64_t limit) { return generator_() % limit; }

  const FaultKind& draw_kind() { return *kinds_[draw_below(kinds_.size())]; }

  Duration draw_duration(Duration limit) { return 1ms * draw_below((limit / 1ms) + 1); }

  // Removes the nodes of the fault from `candidates`.
  Fault draw_fault(const FaultKind& kind, NodeIndexes& candidates) {
    // Half of the faults are short enough to end before an eviction.
    const Duration limit = options_.max_fault_duration / (draw_below(2) == 0 ? 1 : 8);
    Fault fault{.duration = std::max(kMinFaultDuration, draw_duration(limit))};
    size_t count = kind.scope == FaultScope::kDisk ? 0 : 1;
    if (kind.scope == FaultScope::kSomeNodes) {
      count += draw_below(std::min(candidates.size(), node_count_ / 2));
    }
    while (fault.nodes.size() < count) {
      const auto selected =
          candidates.begin() + static_cast<ptrdiff_t>(draw_below(candidates.size()));
      fault.nodes.push_back(*selected);
      candidates.erase(selected);
    }
    std::ranges::sort(fault.nodes);
    return fault;
  }

  [[nodiscard]] bool has_ended() const { return std::chrono::steady_clock::now() >= deadline_; }

  void sleep_unless_ended(Duration duration) {
    const TimePoint now = std::chrono::steady_clock::now();
    const Duration timeout = std::clamp(deadline_ - now, Duration{}, duration);
    if (stop_signals_.wait_for_signal(timeout)) {
      deadline_ = now;
    }
  }

  void write_event(nlohmann::json event) {
    event["wall_time_ns"] = std::chrono::system_clock::now().time_since_epoch() / 1ns;
    output_ << event << '\n' << std::flush;
  }

  const std::filesystem::path& path_;
  const ChaosOptions& options_;
  std::ostream& output_;
  std::mt19937_64 generator_;
  StopSignals stop_signals_;
  TimePoint deadline_;
  size_t node_count_ = 0;
  NodeIndexes targets_;
  std::vector<const FaultKind*> kinds_;
  NodeIndexes stopped_nodes_;
  std::vector<std::unique_ptr<PeriodicFault>> periodic_faults_;
  bool has_held_writes_ = false;
  uint64_t late_write_count_ = 0;
};

}  // namespace

std::vector<std::string> get_chaos_fault_names() {
  std::vector<std::string> names;
  names.reserve(kFaultKinds.size());
  for (const FaultKind& kind : kFaultKinds) {
    names.emplace_back(kind.name);
  }
  return names;
}

Result<> run_chaos(const std::filesystem::path& path, const ChaosOptions& options,
                   std::ostream& output) {
  return ChaosRun(path, options, output).run();
}

}  // namespace rollfs
