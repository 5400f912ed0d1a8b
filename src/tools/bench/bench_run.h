// The threads, the clock and the stop condition that every workload uses.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"

namespace rollfs {

// The size of the buffer of each client thread, and so of the largest read or write.
inline constexpr uint64_t kClientBufferSize = kMiB;

// The resolution of the throughput timelines in the reports.
inline constexpr Duration kTimelineInterval = 100ms;

inline TimePoint read_bench_clock() { return std::chrono::steady_clock::now(); }

inline double to_fractional_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline double to_fractional_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

inline double to_unix_time(WallTime time) { return to_fractional_seconds(time.time_since_epoch()); }

inline Duration from_fractional_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// Decides when a run stops early. Thread-safe.
class BenchRun {
 public:
  // `is_interrupted`, if not null, is a flag that a signal handler sets.
  explicit BenchRun(bool tolerates_failed_calls, const std::atomic<bool>* is_interrupted = nullptr)
      : tolerates_failed_calls_(tolerates_failed_calls), is_interrupted_(is_interrupted) {}

  // Stops the run with `error`. The first error is kept, unless a later one is wrong data.
  void stop(const Error& error);
  // Stops the run if `result` is wrong data, or a failed call that the run does not tolerate.
  void check_result(const Result<>& result);

  [[nodiscard]] bool is_stopped() const;
  // Returns the reason for stopping, or success.
  Result<> get_result() const;
  [[nodiscard]] bool tolerates_failed_calls() const { return tolerates_failed_calls_; }

  // Sleeps until `deadline`. Returns false, early, if the run is stopped.
  bool sleep_until(TimePoint deadline) const;

 private:
  bool tolerates_failed_calls_;
  const std::atomic<bool>* is_interrupted_;
  std::atomic<bool> has_error_ = false;
  mutable std::mutex mutex_;
  std::optional<Error> error_;
};

// Runs `function` with a page-aligned buffer of kClientBufferSize bytes on a new thread. The thread
// has no timer slack and a private descriptor table, so descriptors cannot pass between threads.
// Ends the process if the thread cannot be created.
std::jthread start_client_thread(std::function<void(MutableByteSpan buffer)> function);

// Calls `function` for each task index in [0, task_count) on up to `thread_count` client threads.
// Returns the first error, after which no further task starts.
Result<> run_parallel_tasks(
    size_t task_count, size_t thread_count,
    const std::function<Result<>(size_t task_index, MutableByteSpan buffer)>& function);

// Calls a function on a thread of its own, once per period until destruction.
class PeriodicThread {
 public:
  PeriodicThread(Duration period, std::function<void()> function);

 private:
  std::jthread thread_;
};

// Prints `message` to standard error and exits with status 1 without joining any thread.
[[noreturn]] void terminate_bench(std::string_view message);

}  // namespace rollfs
