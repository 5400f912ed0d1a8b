#include "tools/bench/open_loop.h"

#include <algorithm>

namespace rollfs {
namespace {

constexpr size_t kMinimumThreadsPerStream = 4;
constexpr size_t kMaximumThreadsPerLoad = 4096;
// Lets every thread claim its first arrival before that is due.
constexpr Duration kStartDelay = 200ms;
constexpr Duration kSchedulePollInterval = 1s;

size_t get_threads_per_stream(const OpenLoopLoad& load, size_t mount_count) {
  const auto concurrency =
      static_cast<size_t>(load.rate * to_fractional_seconds(load.covered_latency));
  return kMinimumThreadsPerStream + (std::min(concurrency, kMaximumThreadsPerLoad) / mount_count);
}

}  // namespace

OpenLoop::OpenLoop(BenchMounts& mounts, BenchRun& run, std::vector<OpenLoopLoad> loads,
                   const OpenLoopOptions& options)
    : mounts_(mounts),
      run_(run),
      loads_(std::move(loads)),
      duration_(options.duration),
      drain_timeout_(options.drain_timeout),
      mount_states_(mounts.size()) {
  std::erase_if(loads_, [](const OpenLoopLoad& load) { return load.rate <= 0; });
  const auto interval_count =
      static_cast<size_t>((options.duration + options.drain_timeout) / kTimelineInterval) + 1;
  for (BenchMount& mount : mounts) {
    mount.take_longest_call();
    mount.take_stalls();
    mount_states_[mount.get_index()].completion_counts =
        std::vector<std::atomic<uint32_t>>(interval_count);
    mount_states_[mount.get_index()].longest_calls =
        std::vector<std::atomic<Duration>>(interval_count);
    for (const OpenLoopLoad& load : loads_) {
      Stream& stream =
          streams_.emplace_back(load, mount, derive_key(options.seed, streams_.size()));
      for (size_t count = get_threads_per_stream(load, mounts.size()); count > 0; --count) {
        threads_.push_back(start_client_thread(
            [this, &stream](MutableByteSpan buffer) { serve_stream(stream, buffer); }));
      }
    }
  }
  start_time_ = read_bench_clock() + kStartDelay;
  start_wall_time_ = std::chrono::system_clock::now() + kStartDelay;
  has_started_ = true;
  has_started_.notify_all();
}

std::optional<OpenLoop::Arrival> OpenLoop::claim_arrival(Stream& stream) const {
  const std::scoped_lock lock(stream.mutex);
  stream.last_arrival_seconds +=
      stream.random.generate_exponential(static_cast<double>(mounts_.size()) / stream.load.rate);
  if (stream.last_arrival_seconds >= to_fractional_seconds(get_duration())) {
    return std::nullopt;
  }
  return Arrival{.time = start_time_ + from_fractional_seconds(stream.last_arrival_seconds),
                 .seed = stream.random.generate_key()};
}

bool OpenLoop::sleep_until_due(TimePoint time) const {
  for (TimePoint wake_time; wake_time < time;) {
    wake_time = std::min(time, read_bench_clock() + kSchedulePollInterval);
    if (!run_.sleep_until(wake_time) || time >= start_time_ + get_duration()) {
      return false;
    }
  }
  return true;
}

void OpenLoop::run_arrival(Stream& stream, const Arrival& arrival, MutableByteSpan buffer) {
  const TimePoint now = read_bench_clock();
  if (now > start_time_ + get_duration() + drain_timeout_) {
    ++stream.abandoned_count;
    return;
  }
  if (!stream.mount.check_availability()) {
    ++stream.skipped_count;
    return;
  }
  stream.start_delays.record(now - arrival.time);
  FarmClient client{.mount = stream.mount, .random = BenchRandom(arrival.seed), .buffer = buffer};
  const Result<FarmKind> kind = stream.load.run_operation(client);
  if (!kind) {
    ++stream.failed_count;
    run_.check_result(Failure(kind.error()));
    return;
  }
  const TimePoint end_time = read_bench_clock();
  MountState& state = mount_states_[stream.mount.get_index()];
  state.latencies.at(static_cast<size_t>(*kind)).record(end_time - arrival.time);
  raise_maximum(state.last_completion, end_time - start_time_);
  const size_t interval = std::min<size_t>((end_time - start_time_) / kTimelineInterval,
                                           state.completion_counts.size() - 1);
  ++state.completion_counts[interval];
  raise_maximum(state.longest_calls[interval], stream.mount.take_longest_call());
}

void OpenLoop::serve_stream(Stream& stream, MutableByteSpan buffer) {
  has_started_.wait(false);
  for (std::optional<Arrival> arrival = claim_arrival(stream);
       arrival && sleep_until_due(arrival->time); arrival = claim_arrival(stream)) {
    run_arrival(stream, *arrival, buffer);
  }
  // An exiting thread unmaps its memory, which would disturb the operations that remain.
  run_.sleep_until(start_time_ + get_duration() + kTimelineInterval);
}

LatencySummary OpenLoop::summarize_latency(FarmPart part) const {
  LatencyHistogram histogram;
  for (const MountState& state : mount_states_) {
    for (size_t kind = 0; kind < kFarmKinds.size(); ++kind) {
      if (kFarmKinds.at(kind).part == part) {
        histogram.merge(state.latencies.at(kind));
      }
    }
  }
  return histogram.summarize();
}

PartMeasurement OpenLoop::measure_part(const OpenLoopLoad& load, Duration elapsed_time) const {
  PartMeasurement part{.target_rate = load.rate, .latency = summarize_latency(load.part)};
  part.achieved_rate =
      static_cast<double>(part.latency.count) / to_fractional_seconds(elapsed_time);
  LatencyHistogram start_delays;
  for (const Stream& stream : streams_) {
    if (stream.load.part == load.part) {
      part.failed_count += stream.failed_count;
      part.skipped_count += stream.skipped_count;
      part.abandoned_count += stream.abandoned_count;
      start_delays.merge(stream.start_delays);
    }
  }
  part.start_delay = start_delays.summarize();
  return part;
}

OpenLoopMeasurement OpenLoop::finish() {
  threads_.clear();
  OpenLoopMeasurement measurement{.start_time = start_wall_time_};
  // The measurement ends with the schedule or with the last completion, whichever is later.
  measurement.elapsed_time =
      std::max(1ns, std::min(get_duration(), read_bench_clock() - start_time_));
  for (const MountState& state : mount_states_) {
    measurement.elapsed_time =
        std::max(measurement.elapsed_time, state.last_completion.load() + 1ns);
  }
  const auto interval_count =
      static_cast<size_t>((measurement.elapsed_time - 1ns) / kTimelineInterval) + 1;
  for (BenchMount& mount : mounts_) {
    const MountState& state = mount_states_[mount.get_index()];
    MountMeasurement& result = measurement.mounts.emplace_back();
    result.longest_calls.assign(state.longest_calls.begin(), state.longest_calls.end());
    result.longest_calls.resize(interval_count);
    result.longest_calls.back() = std::max(result.longest_calls.back(), mount.take_longest_call());
    result.longest_call = std::ranges::max(result.longest_calls);
    result.stalls = mount.take_stalls();
    result.completion_counts.assign(state.completion_counts.begin(), state.completion_counts.end());
    result.completion_counts.resize(interval_count);
  }
  for (const OpenLoopLoad& load : loads_) {
    measurement.parts.at(static_cast<size_t>(load.part)) =
        measure_part(load, measurement.elapsed_time);
  }
  for (size_t kind = 0; kind < kFarmKinds.size(); ++kind) {
    LatencyHistogram histogram;
    for (const MountState& state : mount_states_) {
      histogram.merge(state.latencies.at(kind));
    }
    measurement.kinds.at(kind) = histogram.summarize();
  }
  return measurement;
}

}  // namespace rollfs
