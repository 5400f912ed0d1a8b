// Runs operations at Poisson arrival times that do not depend on their completion, and measures
// latency from the scheduled arrival.
#pragma once

#include "tools/bench/farm_operation.h"
#include "tools/bench/latency_histogram.h"

namespace rollfs {

struct OpenLoopLoad {
  FarmPart part = FarmPart::kScratch;
  double rate = 0;  // Arrivals per second, spread evenly over the mounts.
  // There are enough threads that no arrival waits for one while operations take less than this.
  Duration covered_latency{};
  std::function<Result<FarmKind>(FarmClient&)> run_operation;
};

struct OpenLoopOptions {
  uint64_t seed = 0;
  Duration duration{};
  // Arrivals that have not started this long after the end of `duration` are abandoned.
  Duration drain_timeout{};
};

struct PartMeasurement {
  double target_rate = 0;
  double achieved_rate = 0;
  uint64_t failed_count = 0;
  uint64_t skipped_count = 0;  // Arrivals at an unavailable mount.
  uint64_t abandoned_count = 0;
  LatencySummary latency;      // Of the completed operations.
  LatencySummary start_delay;  // The part of the latency before the first call.
};

struct MountMeasurement {
  Duration longest_call{};
  std::vector<StallInterval> stalls;
  std::vector<uint32_t> completion_counts;  // Per kTimelineInterval.
  std::vector<Duration> longest_calls;      // Per kTimelineInterval, by the end of the call.
};

struct OpenLoopMeasurement {
  WallTime start_time;
  Duration elapsed_time{};
  std::array<PartMeasurement, kFarmPartNames.size()> parts;  // Indexed by FarmPart.
  std::array<LatencySummary, kFarmKinds.size()> kinds;       // Indexed by FarmKind.
  std::vector<MountMeasurement> mounts;

  [[nodiscard]] const PartMeasurement& get_part(FarmPart part) const {
    return parts.at(static_cast<size_t>(part));
  }
};

// Each thread claims the next arrival of its mount and load, sleeps until that is due, and runs it.
// So an arrival costs one timer wakeup and no handoff between threads.
class OpenLoop {
 public:
  // Starts the threads. The schedule begins once they all exist.
  OpenLoop(BenchMounts& mounts, BenchRun& run, std::vector<OpenLoopLoad> loads,
           const OpenLoopOptions& options);

  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // Returns the latency of the operations of `part` that have completed so far.
  [[nodiscard]] LatencySummary summarize_latency(FarmPart part) const;
  // Drops the arrivals from `duration` after the start on. `duration` is at most the current one.
  void shorten_schedule(Duration duration) { duration_ = duration; }
  [[nodiscard]] Duration get_duration() const { return duration_; }
  // Waits for the end of the schedule and of every operation in progress.
  OpenLoopMeasurement finish();

 private:
  struct MountState {
    std::array<LatencyHistogram, kFarmKinds.size()> latencies;
    std::vector<std::atomic<uint32_t>> completion_counts;
    std::vector<std::atomic<Duration>> longest_calls;
    std::atomic<Duration> last_completion;  // Since the start of the schedule.
  };

  // The arrivals of one load at one mount.
  struct Stream {
    Stream(const OpenLoopLoad& stream_load, BenchMount& stream_mount, uint64_t seed)
        : load(stream_load), mount(stream_mount), random(seed) {}

    const OpenLoopLoad& load;
    BenchMount& mount;
    std::mutex mutex;
    BenchRandom random;
    double last_arrival_seconds = 0;
    std::atomic<uint64_t> failed_count = 0;
    std::atomic<uint64_t> skipped_count = 0;
    std::atomic<uint64_t> abandoned_count = 0;
    LatencyHistogram start_delays;
  };

  struct Arrival {
    TimePoint time;
    uint64_t seed = 0;
  };

  std::optional<Arrival> claim_arrival(Stream& stream) const;
  // Returns early, with false, if the run stops or the schedule ends before `time`.
  [[nodiscard]] bool sleep_until_due(TimePoint time) const;
  void run_arrival(Stream& stream, const Arrival& arrival, MutableByteSpan buffer);
  void serve_stream(Stream& stream, MutableByteSpan buffer);
  [[nodiscard]] PartMeasurement measure_part(const OpenLoopLoad& load, Duration elapsed_time) const;

  BenchMounts& mounts_;
  BenchRun& run_;
  std::vector<OpenLoopLoad> loads_;
  std::atomic<Duration> duration_;
  Duration drain_timeout_;
  std::vector<MountState> mount_states_;
  std::deque<Stream> streams_;
  TimePoint start_time_;
  WallTime start_wall_time_;
  std::atomic<bool> has_started_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace rollfs
