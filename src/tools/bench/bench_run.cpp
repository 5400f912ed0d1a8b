#include "tools/bench/bench_run.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <system_error>

#include "tools/bench/data_pattern.h"

namespace rollfs {
namespace {

constexpr Duration kStopPollInterval = 250ms;

struct alignas(4 * kKiB) ClientBuffer {
  std::array<std::byte, kClientBufferSize> bytes;
};

}  // namespace

void BenchRun::stop(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (!error_ || (error.code == kErrorWrongData && error_->code != kErrorWrongData)) {
    error_ = error;
  }
  has_error_ = true;
}

void BenchRun::check_result(const Result<>& result) {
  if (!result && (result.error().code == kErrorWrongData || !tolerates_failed_calls_)) {
    stop(result.error());
  }
}

bool BenchRun::is_stopped() const {
  return has_error_ || (is_interrupted_ != nullptr && *is_interrupted_);
}

Result<> BenchRun::get_result() const {
  const bool was_stopped = is_stopped();
  const std::scoped_lock lock(mutex_);
  if (error_) {
    return Failure(*error_);
  }
  if (was_stopped) {
    return make_error(EINTR, "interrupted by a signal");
  }
  return {};
}

bool BenchRun::sleep_until(TimePoint deadline) const {
  while (!is_stopped()) {
    const Duration remaining = deadline - read_bench_clock();
    if (remaining <= 0ns) {
      return true;
    }
    std::this_thread::sleep_for(std::min(remaining, kStopPollInterval));
  }
  return false;
}

std::jthread start_client_thread(std::function<void(MutableByteSpan buffer)> function) {
  try {
    return std::jthread([function = std::move(function)] {
      // Thousands of threads would otherwise contend on one descriptor table and its size limit.
      if (::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0 ||
          ::prctl(PR_SET_TIMERSLACK, 1UL) != 0) {
        terminate_bench(make_system_error("cannot configure a client thread").value().message);
      }
      const auto buffer = std::make_unique_for_overwrite<ClientBuffer>();
      function(buffer->bytes);
    });
  } catch (const std::system_error& error) {
    terminate_bench(fmt::format("cannot create a client thread: {}", error.what()));
  }
}

Result<> run_parallel_tasks(
    size_t task_count, size_t thread_count,
    const std::function<Result<>(size_t task_index, MutableByteSpan buffer)>& function) {
  BenchRun run(/*tolerates_failed_calls=*/false);
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(thread_count, task_count)) {
    threads.push_back(start_client_thread([&](MutableByteSpan buffer) {
      for (size_t index = next_index++; index < task_count && !run.is_stopped();
           index = next_index++) {
        run.check_result(function(index, buffer));
      }
    }));
  }
  threads.clear();
  return run.get_result();
}

PeriodicThread::PeriodicThread(Duration period, std::function<void()> function)
    : thread_([period, function = std::move(function)](const std::stop_token& stop_token) {
        std::mutex mutex;
        std::condition_variable_any condition;
        std::unique_lock lock(mutex);
        TimePoint deadline = read_bench_clock() + period;
        while (!condition.wait_until(lock, stop_token, deadline,
                                     [&] { return stop_token.stop_requested(); })) {
          function();
          deadline = std::max(deadline + period, read_bench_clock());
        }
      }) {}

void terminate_bench(std::string_view message) {
  fmt::print(stderr, "rollfs bench: {}\n", message);
  std::_Exit(1);
}

}  // namespace rollfs
