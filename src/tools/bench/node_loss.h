// The workload that measures stalls while nodes fail. docs/development/bench.md describes it.
#pragma once

#include <array>
#include <set>

#include "tools/bench/node_sampler.h"

namespace rollfs {

// kPrivate creates files in a directory of its own node. kShared writes files that all nodes write.
enum class ClientClass : uint8_t { kPrivate, kShared };

inline constexpr std::array<std::string_view, 2> kClientClassNames = {"private", "shared"};

struct NodeLossOptions {
  std::vector<std::string> mountpoints;
  uint64_t lock_resource_count = 2'000'000;
  Duration duration = 60s;
  Duration step_interval = 10ms;
  // The indexes of the mounts that may fail. Their clients run, but are not measured.
  std::set<uint32_t> faulty_nodes;
  uint64_t seed = 0;
  bool keeps_files = false;
  NodeCounterReader read_node_counters;                   // May be empty.
  std::function<void(std::string_view)> report_progress;  // May be empty.
  const std::atomic<bool>* is_interrupted = nullptr;      // Ends the measurement early.
};

// The operations of one class per kTimelineInterval since the start of the measurement.
class OperationTimeline {
 public:
  struct Interval {
    uint64_t completed_count = 0;  // The successful operations that ended in the interval.
    Duration longest_operation{};  // Among the operations that started in it.

    void merge(const Interval& other);
  };

  void add_operation(Duration start_time, Duration end_time);
  void merge(const OperationTimeline& other);
  void extend_to(Duration time);

  [[nodiscard]] const std::vector<Interval>& get_intervals() const { return intervals_; }
  [[nodiscard]] Interval summarize() const;

 private:
  Interval& get_interval(Duration time);

  std::vector<Interval> intervals_;
};

struct NodeLossReport {
  uint64_t cached_file_count = 0;
  Duration setup_time{};
  // Sums over the nodes, absent on other filesystems. The messages are those of the cached files.
  std::optional<NodeCounterSample> setup_counters;
  WallTime start_time;
  Duration elapsed_time{};
  std::array<OperationTimeline, kClientClassNames.size()> timelines;  // Indexed by ClientClass.
  std::vector<std::vector<CallErrorInterval>> errors_by_mount;
  // Wrong data (kErrorWrongData), or a failed call on a mount that is not faulty.
  Result<> outcome;
};

// Fails only if the setup does; later failures are in NodeLossReport::outcome. Ends the process if
// a mount hangs.
Result<NodeLossReport> run_node_loss(const NodeLossOptions& options);

}  // namespace rollfs
