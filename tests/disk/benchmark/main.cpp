// Load generator for a running disk stand-in. It overwrites the start of the disk.
#include <CLI/CLI.hpp>
#include <ranges>
#include <thread>

#include "disk/open_device.h"
#include "runtime/combinators.h"
#include "runtime/reactor.h"

namespace rollfs {
namespace {

constexpr uint64_t kRegionSize = 32 * kMiB;

struct BenchmarkOptions {
  std::string url;
  size_t thread_count = 8;
  size_t clients_per_thread = 8;
  size_t queue_depth = 4;
  size_t transfer_size = 4 * kKiB;
  bool is_read = false;
  int duration_seconds = 3;
  Duration interval{};  // Between two commands of one queue entry.
};

// Appends the latency of each command to `samples`.
Task<Result<>> issue_commands(Environment environment, BlockDevice& device, uint64_t region_offset,
                              BenchmarkOptions options, std::vector<Duration>& samples) {
  const size_t size = options.transfer_size;
  const Buffer data = Buffer::copy_from({}, size);
  const TimePoint end = environment.loop.get_time() + (options.duration_seconds * 1s);
  while (environment.loop.get_time() < end) {
    const uint64_t offset =
        region_offset + (environment.random.generate_below(kRegionSize / size) * size);
    const TimePoint start = environment.loop.get_time();
    if (options.is_read) {
      CO_TRY(co_await device.read(offset, size));
    } else {
      CO_TRY(co_await device.write(offset, {data}, Durability::kDurable));
    }
    samples.push_back(environment.loop.get_time() - start);
    if (options.interval > 0s) {
      co_await sleep_for(environment.loop, options.interval);
    }
  }
  co_return {};
}

Task<Result<>> run_clients(Environment environment, BenchmarkOptions options, size_t thread_index,
                           std::vector<Duration>& samples) {
  std::vector<std::unique_ptr<BlockDevice>> devices;
  std::vector<Task<Result<>>> tasks;
  for (size_t index = 0; index < options.clients_per_thread; ++index) {
    devices.push_back(CO_TRY(co_await open_block_device(environment, options.url, {})));
    BlockDevice& device = *devices.back();
    const uint64_t offset = ((thread_index * options.clients_per_thread) + index) * kRegionSize;
    for (size_t depth = 0; depth < options.queue_depth; ++depth) {
      tasks.push_back(issue_commands(environment, device, offset, options, samples));
    }
  }
  const size_t task_count = tasks.size();
  co_return co_await run_all(environment.loop, std::move(tasks), task_count);
}

void print_latencies(std::string_view name, std::vector<Duration> samples) {
  std::ranges::sort(samples);
  fmt::print("{} latency: p50 {} us, p99 {} us, max {} us\n", name,
             samples[samples.size() / 2] / 1us, samples[samples.size() * 99 / 100] / 1us,
             samples.back() / 1us);
}

// Thread 0 only writes heartbeats, so that they measure the server and not a busy client.
Result<> run_benchmark(const BenchmarkOptions& options) {
  const BenchmarkOptions heartbeat_options{.url = options.url,
                                           .clients_per_thread = options.clients_per_thread,
                                           .queue_depth = options.thread_count,
                                           .duration_seconds = options.duration_seconds,
                                           .interval = 50ms};
  std::vector<std::vector<Duration>> samples(1 + options.thread_count);
  std::vector<Result<>> results(samples.size());
  const auto start = std::chrono::steady_clock::now();
  std::vector<std::jthread> threads(samples.size());
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([&, index, reactor = Reactor::create().value()] {
      results[index] = reactor->run(run_clients(reactor->get_environment(),
                                                index == 0 ? heartbeat_options : options, index,
                                                samples[index]));
    });
  }
  threads.clear();
  const Duration elapsed = std::chrono::steady_clock::now() - start;
  for (const Result<>& result : results) {
    TRY(result);
  }

  std::vector<Duration> load_samples;
  std::ranges::copy(samples | std::views::drop(1) | std::views::join,
                    std::back_inserter(load_samples));
  const size_t rate = load_samples.size() * 1000 / (elapsed / 1ms);
  fmt::print("{} commands/s, {} MB/s\n", rate, rate * options.transfer_size / 1'000'000);
  print_latencies("command", std::move(load_samples));
  print_latencies("heartbeat", std::move(samples.front()));
  return {};
}

}  // namespace
}  // namespace rollfs

int main(int argument_count, char** arguments) {
  rollfs::BenchmarkOptions options;
  CLI::App app("Measures a disk stand-in. Destroys the contents of its image.");
  app.add_option("DISK", options.url, "tcp://HOST:PORT")->required();
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--clients-per-thread", options.clients_per_thread)->check(CLI::PositiveNumber);
  app.add_option("--queue-depth", options.queue_depth)->check(CLI::PositiveNumber);
  app.add_option("--transfer-size", options.transfer_size)
      ->check(CLI::Range(size_t{512}, rollfs::BlockDevice::kMaxTransferSize));
  app.add_option("--seconds", options.duration_seconds)->check(CLI::PositiveNumber);
  app.add_flag("--read", options.is_read, "Read instead of writing with FUA");
  CLI11_PARSE(app, argument_count, arguments);
  if (const rollfs::Result<> result = rollfs::run_benchmark(options); !result) {
    fmt::print(stderr, "{}\n", result.error().to_string());
    return 1;
  }
  return 0;
}
