// Samples the counters of the rollfs nodes behind the mounts, and judges the orphan backlog.
#pragma once

#include <map>
#include <mutex>

#include "tools/bench/bench_mount.h"

namespace rollfs {

using CounterValues = std::map<std::string, uint64_t>;
using CounterRates = std::map<std::string, double>;  // Per second.

struct NodeCounterSample {
  uint64_t orphan_count = 0;
  uint64_t lock_messages_sent = 0;
  uint64_t lock_resource_count = 0;
  uint64_t resident_size = 0;  // Of the daemon.
  CounterValues counters;      // Those of `rollfs status --json`.
};

// Reads the counters of the node at a mountpoint. Fails for other filesystems. Thread-safe.
using NodeCounterReader = std::function<Result<NodeCounterSample>(const std::string& mountpoint)>;

struct NodeMeasurement {
  std::vector<uint64_t> orphan_counts;   // The sum over all nodes, once per second.
  std::vector<uint64_t> resident_sizes;  // The largest of any node, once per second.
  uint64_t lock_message_count = 0;       // The sum over all nodes.
};

// Has one thread per mount, so that a paused node delays no other sample. A node that does not
// answer contributes its previous sample.
class NodeSampler {
 public:
  NodeSampler(BenchMounts& mounts, const NodeCounterReader& reader);

  [[nodiscard]] uint64_t get_orphan_count() const;
  // Appends the latest samples to the series of NodeMeasurement.
  void record_samples();
  NodeMeasurement finish();

  void start_window();
  // Returns the sum over the nodes of each counter's rate, and that of "lock_messages". Each node
  // contributes the time from its latest sample before start_window() to its latest one.
  [[nodiscard]] CounterRates get_window_rates() const;

 private:
  // The increase of the counters since the first sample, across restarts of the node.
  struct Totals {
    TimePoint time;
    CounterValues counters;
  };

  struct Node {
    std::atomic<uint64_t> orphan_count = 0;
    std::atomic<uint64_t> resident_size = 0;
    mutable std::mutex mutex;  // Protects the following members.
    std::optional<CounterValues> previous_counters;
    Totals totals;
    Totals window_start;
  };

  void sample_node(size_t index);
  void sample_all_nodes();

  BenchMounts& mounts_;
  const NodeCounterReader& reader_;
  std::vector<Node> nodes_;
  NodeMeasurement measurement_;
  std::deque<PeriodicThread> threads_;
};

// Returns whether the median of the last third of `orphan_counts` exceeds that of the first third
// by at most 10%, plus 16, plus the files that arrive in 50 ms. Needs at least 6 samples.
std::optional<bool> is_backlog_flat(const std::vector<uint64_t>& orphan_counts,
                                    double scratch_rate);

}  // namespace rollfs
