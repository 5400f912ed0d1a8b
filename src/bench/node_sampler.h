// Samples the counters of the rollfs nodes behind the mounts, and judges the orphan backlog.
#pragma once

#include "bench/bench_mount.h"

namespace rollfs {

struct NodeCounterSample {
  uint64_t orphan_count = 0;
  uint64_t lock_messages_sent = 0;
  uint64_t lock_resource_count = 0;
  uint64_t resident_size = 0;  // Of the daemon.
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

 private:
  struct Node {
    std::atomic<uint64_t> orphan_count = 0;
    std::atomic<uint64_t> resident_size = 0;
    std::optional<uint64_t> lock_messages_sent;
    uint64_t lock_message_count = 0;  // Since the first sample, across restarts of the node.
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
