#include "tools/bench/node_sampler.h"

#include <algorithm>

namespace rollfs {
namespace {

constexpr size_t kMinimumSampleCount = 6;
constexpr size_t kThreadCount = 64;
constexpr const char* kLockMessageCounter = "lock_messages";

double get_median(std::span<const uint64_t> samples) {
  std::vector<uint64_t> sorted(samples.begin(), samples.end());
  std::ranges::sort(sorted);
  return static_cast<double>(sorted[sorted.size() / 2]);
}

}  // namespace

NodeSampler::NodeSampler(BenchMounts& mounts, const NodeCounterReader& reader)
    : mounts_(mounts), reader_(reader), nodes_(mounts.size()) {
  sample_all_nodes();
  for (size_t index = 0; index < nodes_.size(); ++index) {
    threads_.emplace_back(1s, [this, index] { sample_node(index); });
  }
}

void NodeSampler::sample_node(size_t index) {
  Result<NodeCounterSample> sample = reader_(mounts_.get_mount(index).get_mountpoint());
  if (!sample) {
    return;
  }
  Node& node = nodes_[index];
  node.orphan_count = sample->orphan_count;
  node.resident_size = sample->resident_size;
  sample->counters[kLockMessageCounter] = sample->lock_messages_sent;
  const std::scoped_lock lock(node.mutex);
  node.totals.time = read_bench_clock();
  for (const auto& [name, value] : sample->counters) {
    const uint64_t previous = node.previous_counters ? (*node.previous_counters)[name] : value;
    // The counter of a restarted node begins at zero.
    node.totals.counters[name] += value - (value >= previous ? previous : 0);
  }
  node.previous_counters = std::move(sample->counters);
}

void NodeSampler::start_window() {
  for (Node& node : nodes_) {
    const std::scoped_lock lock(node.mutex);
    node.window_start = node.totals;
  }
}

CounterRates NodeSampler::get_window_rates() const {
  CounterRates rates;
  for (const Node& node : nodes_) {
    const std::scoped_lock lock(node.mutex);
    Totals start = node.window_start;
    if (start.counters.empty() || start.time == node.totals.time) {
      continue;
    }
    for (const auto& [name, total] : node.totals.counters) {
      rates[name] += static_cast<double>(total - start.counters[name]) /
                     to_fractional_seconds(node.totals.time - start.time);
    }
  }
  return rates;
}

void NodeSampler::sample_all_nodes() {
  std::ignore = run_parallel_tasks(nodes_.size(), kThreadCount, [&](size_t index, MutableByteSpan) {
    sample_node(index);
    return Result<>();
  });
}

uint64_t NodeSampler::get_orphan_count() const {
  uint64_t orphan_count = 0;
  for (const Node& node : nodes_) {
    orphan_count += node.orphan_count;
  }
  return orphan_count;
}

void NodeSampler::record_samples() {
  uint64_t resident_size = 0;
  for (const Node& node : nodes_) {
    resident_size = std::max(resident_size, node.resident_size.load());
  }
  measurement_.orphan_counts.push_back(get_orphan_count());
  measurement_.resident_sizes.push_back(resident_size);
}

NodeMeasurement NodeSampler::finish() {
  threads_.clear();
  sample_all_nodes();
  NodeMeasurement measurement = measurement_;
  for (Node& node : nodes_) {
    measurement.lock_message_count += node.totals.counters[kLockMessageCounter];
  }
  return measurement;
}

std::optional<bool> is_backlog_flat(const std::vector<uint64_t>& orphan_counts,
                                    double scratch_rate) {
  if (orphan_counts.size() < kMinimumSampleCount) {
    return std::nullopt;
  }
  const std::span samples(orphan_counts);
  const double first_median = get_median(samples.first(samples.size() / 3));
  const double last_median = get_median(samples.last(samples.size() / 3));
  return last_median <= (1.1 * first_median) + 16 + (0.05 * scratch_rate);
}

}  // namespace rollfs
