// The runner of the closed-loop workloads, each of which is a sequence of measured phases.
#pragma once

#include <stop_token>

#include "tools/bench/bench_random.h"
#include "tools/bench/latency_histogram.h"
#include "tools/bench/node_sampler.h"

namespace rollfs {

// A workload has the parameters for which it gives a default.
struct WorkloadParameters {
  std::optional<Duration> duration;      // Of each timed phase.
  std::optional<uint64_t> thread_count;  // Per mount.
  std::optional<uint64_t> file_count;
  std::optional<uint64_t> large_directory_file_count;
  std::optional<uint64_t> size;
  // Unless empty, the name of a tree that outlives the run, and that later runs reuse.
  std::optional<std::string> tree_name;
};

struct WorkloadOptions {
  std::vector<std::string> mountpoints;
  WorkloadParameters parameters;
  uint64_t seed = 0;
  NodeCounterReader read_node_counters;                   // May be empty.
  std::function<void(std::string_view)> report_progress;  // May be empty.
  const std::atomic<bool>* is_interrupted = nullptr;
};

// Clients repeat an operation until either limit of the phase is reached.
struct Phase {
  std::string name;
  size_t first_mount_index = 0;
  size_t client_count = 1;
  std::optional<Duration> duration;
  std::optional<uint64_t> operation_count;  // Over all clients.
  uint64_t operation_size = 0;              // Bytes, for the throughput.
  // The operations in one call of the operation function, for those that take about as long as
  // reading the clock. The recorded latency is their mean.
  uint64_t batch_size = 1;
  size_t mount_step =
      1;  // Client i uses mount first_mount_index + i * mount_step, wrapping around.
  std::stop_token stop_token;  // Ends the phase early.
};

struct PhaseReport {
  std::string name;
  Duration elapsed_time{};  // Until the last client has returned, so with any final fsync().
  LatencySummary latency;
  uint64_t byte_count = 0;
  std::optional<NodeMeasurement> nodes;  // Absent on other filesystems.
};

// One thread of a phase.
class PhaseClient {
 public:
  // What the clients of a phase share.
  struct Schedule {
    const Phase& phase;
    const BenchRun& run;
    TimePoint deadline;
    std::atomic<uint64_t> next_operation_index = 0;
  };

  PhaseClient(Schedule& schedule, BenchMount& client_mount, uint64_t seed,
              MutableByteSpan client_buffer)
      : mount(client_mount), random(seed), buffer(client_buffer), schedule_(schedule) {}

  // Calls and times `operation` until it fails, the phase ends or it has run `max_count` times. The
  // indexes of all clients together count from 0 without a gap.
  Result<> repeat_operation(const std::function<Result<>(uint64_t index)>& operation,
                            uint64_t max_count = UINT64_MAX);
  // Leaves what the current operation has done so far out of its latency.
  void restart_timer() { operation_start_time_ = read_bench_clock(); }
  [[nodiscard]] const LatencyHistogram& get_latencies() const { return latencies_; }

  BenchMount& mount;
  BenchRandom random;
  MutableByteSpan buffer;  // kClientBufferSize bytes.

 private:
  Schedule& schedule_;
  TimePoint operation_start_time_;
  LatencyHistogram latencies_;
};

class WorkloadRun;

struct Workload {
  std::string_view name;
  std::string_view description;
  WorkloadParameters defaults;
  Result<> (*run_phases)(WorkloadRun& run);
};

struct WorkloadReport {
  std::vector<PhaseReport> phases;  // Those that completed.
  Result<> outcome;                 // The first failed call or wrong answer (kErrorWrongData).
};

class WorkloadRun {
 public:
  using ClientFunction = std::function<Result<>(PhaseClient&)>;

  // Fails only if the tree cannot be created. Ends the process if a mount hangs.
  static Result<WorkloadReport> execute(const Workload& workload, const WorkloadOptions& options);

  // Calls `run_client` on each thread of `phase`.
  Result<> run_phase(const Phase& phase, const ClientFunction& run_client);
  // As run_phase(), while the clients of `background` run too. That phase is reported second.
  Result<> run_phase_with_background(const Phase& phase, const ClientFunction& run_client,
                                     Phase background, const ClientFunction& run_background_client);
  // As run_phase(), for clients that need no state of their own.
  Result<> run_operations(const Phase& phase,
                          const std::function<Result<>(PhaseClient&, uint64_t index)>& operation);

  [[nodiscard]] const WorkloadParameters& get_parameters() const { return options_.parameters; }
  [[nodiscard]] uint64_t get_seed() const { return options_.seed; }
  BenchMounts& get_mounts() { return mounts_; }
  // The mount on which to read what the first mount wrote.
  [[nodiscard]] size_t get_last_mount_index() const { return mounts_.size() - 1; }
  // Returns the thread_count parameter times the number of mounts.
  [[nodiscard]] size_t get_total_thread_count() const;
  // True if the tree is from an earlier run.
  [[nodiscard]] bool reuses_tree() const { return reuses_tree_; }
  // Fails after a signal.
  Result<> check_interruption() const { return run_.get_result(); }
  void report_progress(std::string_view message) const;

 private:
  WorkloadRun(const WorkloadOptions& options, std::string_view tree_name)
      : options_(options), mounts_(options.mountpoints, tree_name) {}

  Result<PhaseReport> measure_phase(const Phase& phase, const ClientFunction& run_client);

  const WorkloadOptions& options_;
  BenchMounts mounts_;
  BenchRun run_{/*tolerates_failed_calls=*/false, options_.is_interrupted};
  bool reuses_tree_ = false;
  std::vector<PhaseReport> phases_;
};

}  // namespace rollfs
