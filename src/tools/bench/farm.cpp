#include "tools/bench/farm.h"

#include <fmt/format.h>

#include <algorithm>
#include <latch>

#include "tools/bench/capacity_search.h"
#include "tools/bench/farm_assets.h"
#include "tools/bench/farm_frames.h"
#include "tools/bench/farm_logs.h"
#include "tools/bench/farm_scratch.h"

namespace rollfs {
namespace {

constexpr double kBackgroundRate = 20'000;
constexpr double kFrameRate = 10;
constexpr double kReferenceNodeCount = 64;
constexpr double kMaximumRate = 1e7;
constexpr Duration kMaximumDuration = 24h;
constexpr Duration kLatencyTarget = 25ms;
constexpr Duration kCoveredCallLatency = 40ms;
constexpr Duration kCoveredFrameLatency = 2s;
constexpr Duration kMaintenanceInterval = 200ms;
constexpr Duration kDirectoryPollInterval = 1s;
constexpr Duration kProgressInterval = 5s;
// Lets the filesystem finish the deferred work of an overloaded trial before the next one.
constexpr Duration kRecoveryPause = 3s;
constexpr Duration kLeaderSetupTimeout = 30min;
constexpr Duration kProcessTimeout = 120s;

// The indexes of the keys that are derived from the seed.
enum SeedIndex : uint8_t { kAssetSeed, kLogSeed, kLongLivedSeed, kTrialSeed };

Result<> validate_options(const FarmOptions& options) {
  TRY(check_mountpoints(options.mountpoints));
  if (!(options.rate >= 0 && options.rate <= kMaximumRate)) {
    return make_error(EINVAL, "rate is {}, expected 0 to {}", options.rate, kMaximumRate);
  }
  if (!(options.scale >= 0 && options.scale <= 1)) {
    return make_error(EINVAL, "scale is {}, expected 0 to 1", options.scale);
  }
  for (const Duration duration : {options.duration, options.short_trial_duration}) {
    if (duration <= 0ns || duration > kMaximumDuration) {
      return make_error(EINVAL, "duration is {} s, expected more than 0 and at most {} s",
                        to_fractional_seconds(duration), kMaximumDuration / 1s);
    }
  }
  if (options.warm_up_duration > kMaximumDuration) {
    return make_error(EINVAL, "warm-up duration is {} s, expected at most {} s",
                      to_fractional_seconds(options.warm_up_duration), kMaximumDuration / 1s);
  }
  if (options.counter_start && *options.counter_start >= options.duration) {
    return make_error(EINVAL, "counter start is {} s, expected less than the duration of {} s",
                      to_fractional_seconds(*options.counter_start),
                      to_fractional_seconds(options.duration));
  }
  if (options.group.size > 1 && options.finds_capacity) {
    return make_error(EINVAL, "a capacity search cannot span processes");
  }
  return options.group.validate();
}

// Processes with different seeds would expect different assets, so they do not find each other.
std::string choose_tree_name(const FarmOptions& options) {
  return options.group.name.empty() ? generate_tree_name("farm")
                                    : fmt::format("{}-{}", options.group.name, options.seed);
}

using PartCounts = std::array<uint64_t, kFarmPartNames.size()>;

PartCounts count_completions(const OpenLoop& loop) {
  PartCounts counts{};
  for (size_t part = 0; part < counts.size(); ++part) {
    counts.at(part) = loop.summarize_latency(static_cast<FarmPart>(part)).count;
  }
  return counts;
}

class Farm {
 public:
  explicit Farm(const FarmOptions& options)
      : options_(options),
        run_(options.tolerates_node_failures, options.is_interrupted),
        mounts_(options.mountpoints, choose_tree_name(options)),
        expiring_files_(mounts_.size()),
        scratch_files_(mounts_, expiring_files_, options.scratch_form, options.syncs_scratch_files),
        assets_(derive_key(options.seed, kAssetSeed), options.scale),
        logs_(mounts_, derive_key(options.seed, kLogSeed), options.group.index),
        frames_(mounts_, expiring_files_, options.scale, options.group.index) {}

  Result<FarmReport> run() {
    const PeriodicThread watchdog(1s, [this] { mounts_.terminate_if_hung(); });
    if (group_.is_leader()) {
      TRY(mounts_.create_tree());
    }
    require_success(run_workload());
    require_success(group_.announce_step(mounts_.get_mount(0), ProcessGroup::kFinalStep));
    if (group_.is_leader() && !options_.keeps_files) {
      remove_tree();
    }
    report_.asset_count = assets_.get_assets().size();
    report_.asset_size = assets_.get_total_size();
    for (const BenchMount& mount : mounts_) {
      report_.errors_by_mount.push_back(mount.get_errors());
    }
    report_.outcome = run_.get_result();
    return std::move(report_);
  }

 private:
  void report_progress(std::string_view message) const {
    if (options_.report_progress) {
      options_.report_progress(message);
    }
  }

  void require_success(const Result<>& result) {
    if (!result) {
      run_.stop(result.error());
    }
  }

  Result<> wait_for_step(std::string_view step, uint32_t process_count) {
    return group_.wait_for_step(mounts_.get_mount(0), run_, step, process_count,
                                step == "created" ? kLeaderSetupTimeout : kProcessTimeout);
  }

  // Each process has its own sequence, so that the names of their files differ.
  [[nodiscard]] uint64_t get_process_seed(SeedIndex index) const {
    const uint64_t seed = derive_key(options_.seed, index);
    return group_.is_leader() ? seed : derive_key(~seed, group_.index);
  }

  void remove_tree() {
    // A process that has failed reports that itself.
    if (const Result<> result = wait_for_step(ProcessGroup::kFinalStep, group_.size); !result) {
      report_progress(result.error().to_string());
    }
    report_progress("removing the tree");
    require_success(assets_.remove_files(mounts_));
    mounts_.unlink_files_in_parallel("");
    require_success(mounts_.remove_tree());
  }

  Result<> create_shared_files() {
    const auto report_written_size = [this] {
      report_progress(fmt::format("setup: {} of {} MiB of assets written",
                                  assets_.get_written_size() / kMiB,
                                  assets_.get_total_size() / kMiB));
    };
    report_progress(fmt::format("setup: seed {}, {} mounts, tree {}", options_.seed, mounts_.size(),
                                mounts_.get_mount(0).get_full_path("")));
    const PeriodicThread progress(kProgressInterval, report_written_size);
    TRY(scratch_files_.create_directories());
    TRY(frames_.create_shared_directories());
    TRY(logs_.create_shared_files());
    TRY(assets_.create_files(mounts_, run_));
    return group_.announce_step(mounts_.get_mount(0), "created");
  }

  // Keeps the long-lived files of `mount`, deletes its expired files and polls the shared directory
  // until `is_finished`.
  void maintain_mount(BenchMount& mount, MutableByteSpan buffer, std::latch& ready,
                      const std::atomic<bool>& is_finished) {
    const uint64_t seed = derive_key(get_process_seed(kLongLivedSeed), mount.get_index());
    LongLivedFiles files(scratch_files_,
                         {.mount = mount, .random = BenchRandom(seed), .buffer = buffer},
                         options_.scale, (group_.index * mounts_.size()) + mount.get_index());
    run_.check_result(files.replace_expired_files(read_bench_clock()));
    ready.count_down();
    TimePoint poll_time = read_bench_clock();
    while (run_.sleep_until(read_bench_clock() + kMaintenanceInterval) && !is_finished) {
      run_.check_result(files.replace_expired_files(read_bench_clock()));
      if (!mount.check_availability()) {
        continue;
      }
      run_.check_result(expiring_files_.delete_expired_files(mount, read_bench_clock()));
      if (const TimePoint now = read_bench_clock(); now >= poll_time) {
        poll_time = std::max(poll_time + kDirectoryPollInterval, now);
        run_.check_result(scratch_files_.poll_shared_directory(mount));
      }
    }
    run_.check_result(files.close_files());
  }

  Result<> run_workload() {
    const TimePoint setup_start_time = read_bench_clock();
    TRY(group_.is_leader() ? create_shared_files() : wait_for_step("created", 1));
    TRY(frames_.create_work_directories());
    TRY(logs_.create_task_files());
    std::latch ready(static_cast<ptrdiff_t>(mounts_.size()));
    std::atomic<bool> is_finished = false;
    std::vector<std::jthread> threads;
    for (BenchMount& mount : mounts_) {
      threads.push_back(start_client_thread(
          [&](MutableByteSpan buffer) { maintain_mount(mount, buffer, ready, is_finished); }));
    }
    ready.wait();
    report_.setup_time = read_bench_clock() - setup_start_time;
    require_success(run_trials());
    report_progress("verifying the long-lived files and the logs");
    is_finished = true;
    threads.clear();
    return logs_.verify_files();
  }

  Result<> run_trials() {
    TRY(run_.get_result());
    TRY(group_.announce_step(mounts_.get_mount(0), "ready"));
    TRY(wait_for_step("ready", group_.size));
    if (options_.warm_up_duration > 0ns) {
      const Result<bool> result = run_trial(options_.rate / group_.size, options_.warm_up_duration);
      if (!result) {
        report_.trials.clear();  // The report would present the warm-up as the result.
        return add_context(result.error(), "warm-up");
      }
    }
    if (!options_.finds_capacity) {
      TRY(run_trial(options_.rate / group_.size, options_.duration));
      return {};
    }
    report_.capacity = TRY(search_capacity(options_.rate, [this](double rate, TrialLength length) {
      if (!report_.trials.empty() && !report_.trials.back().get_missed_criteria().empty()) {
        run_.sleep_until(read_bench_clock() + kRecoveryPause);
      }
      return run_trial(
          rate, length == TrialLength::kFull ? options_.duration : options_.short_trial_duration);
    }));
    return {};
  }

  Result<FarmKind> run_background_operation(FarmClient& client) {
    const uint64_t percentile = client.random.generate_below(100);
    if (percentile < 65) {
      return assets_.look_up_asset(client);
    }
    if (percentile < 95) {
      return assets_.read_asset(client);
    }
    if (percentile < 98) {
      return logs_.append_record(client);
    }
    return percentile == 98 ? assets_.list_directory(client) : assets_.read_link(client);
  }

  std::vector<OpenLoopLoad> make_loads(double scratch_rate) {
    // The share of this process in the rates of the 64-node farm.
    const double share = options_.scales_with_nodes
                             ? static_cast<double>(mounts_.size()) / kReferenceNodeCount
                             : 1.0 / group_.size;
    return {{.part = FarmPart::kScratch,
             .rate = scratch_rate,
             .covered_latency = kCoveredCallLatency,
             .run_operation = std::bind_front(&ScratchFiles::run_operation, &scratch_files_)},
            {.part = FarmPart::kBackground,
             .rate = kBackgroundRate * options_.scale * share,
             .covered_latency = kCoveredCallLatency,
             .run_operation = std::bind_front(&Farm::run_background_operation, this)},
            {.part = FarmPart::kFrames,
             .rate = options_.scale > 0 ? kFrameRate * share : 0,
             .covered_latency = kCoveredFrameLatency,
             .run_operation = std::bind_front(&FarmFrames::publish_frame, &frames_)}};
  }

  // Samples the nodes and reports progress until the end of the schedule. Rates are those since
  // the previous line; percentiles are cumulative.
  std::optional<CounterWindow> monitor_trial(OpenLoop& loop, std::optional<NodeSampler>& sampler) {
    PartCounts previous_counts{};
    PartCounts window_start_counts{};
    CounterWindow window{.start_time = std::chrono::floor<std::chrono::seconds>(
                             options_.counter_start.value_or(loop.get_duration() / 2))};
    if (sampler) {
      sampler->start_window();
    }
    for (Duration time = 1s;
         time <= loop.get_duration() && run_.sleep_until(loop.get_start_time() + time);
         time += 1s) {
      if (options_.is_end_requested != nullptr && *options_.is_end_requested) {
        loop.shorten_schedule(time);
      }
      if (sampler) {
        sampler->record_samples();
        window.end_time = time;
        if (time == window.start_time) {
          sampler->start_window();
          window_start_counts = count_completions(loop);
        }
      }
      if (time % kProgressInterval != 0ns) {
        continue;
      }
      std::string line = fmt::format("{:4} s", time / 1s);
      for (size_t part = 0; part < kFarmPartNames.size(); ++part) {
        const LatencySummary latency = loop.summarize_latency(static_cast<FarmPart>(part));
        const uint64_t count =
            latency.count - std::exchange(previous_counts.at(part), latency.count);
        line +=
            fmt::format("  {} {}/s p99 {:.2f} ms", kFarmPartNames.at(part),
                        count / (kProgressInterval / 1s), to_fractional_milliseconds(latency.p99));
      }
      if (sampler) {
        line += fmt::format("  orphans {}", sampler->get_orphan_count());
      }
      report_progress(fmt::format("{}  errors {}", line, mounts_.get_error_count()));
    }
    if (!sampler || window.end_time <= window.start_time) {
      return std::nullopt;
    }
    window.counter_rates = sampler->get_window_rates();
    std::ranges::transform(count_completions(loop), window_start_counts,
                           window.completion_rates.begin(), [&](uint64_t end, uint64_t start) {
                             return static_cast<double>(end - start) /
                                    to_fractional_seconds(window.end_time - window.start_time);
                           });
    return window;
  }

  // Returns whether the trial met the criteria.
  Result<bool> run_trial(double rate, Duration duration) {
    report_progress(
        fmt::format("trial: {} scratch files/s for {} s", rate, to_fractional_seconds(duration)));
    std::optional<NodeSampler> sampler;
    if (has_node_counters_) {
      sampler.emplace(mounts_, options_.read_node_counters);
    }
    const uint64_t seed = derive_key(get_process_seed(kTrialSeed), report_.trials.size());
    OpenLoop loop(mounts_, run_, make_loads(rate),
                  {.seed = seed, .duration = duration, .drain_timeout = options_.drain_timeout});
    std::optional<CounterWindow> window = monitor_trial(loop, sampler);
    FarmTrial& trial = report_.trials.emplace_back(FarmTrial{.rate = rate,
                                                             .duration = loop.get_duration(),
                                                             .measurement = loop.finish(),
                                                             .window = std::move(window)});
    if (sampler) {
      trial.nodes = sampler->finish();
    }
    TRY(run_.get_result());
    const std::vector<std::string> missed = trial.get_missed_criteria();
    report_progress(missed.empty() ? "trial: criteria met"
                                   : fmt::format("trial: {}", fmt::join(missed, "; ")));
    return missed.empty();
  }

  const FarmOptions& options_;
  const ProcessGroup& group_ = options_.group;
  bool has_node_counters_ = options_.read_node_counters && !options_.mountpoints.empty() &&
                            options_.read_node_counters(options_.mountpoints.front());
  BenchRun run_;
  BenchMounts mounts_;
  ExpiringFiles expiring_files_;
  ScratchFiles scratch_files_;
  AssetTree assets_;
  FarmLogs logs_;
  FarmFrames frames_;
  FarmReport report_;
};

}  // namespace

std::optional<bool> FarmTrial::has_flat_backlog() const {
  return nodes ? is_backlog_flat(nodes->orphan_counts, rate) : std::nullopt;
}

std::vector<std::string> FarmTrial::get_missed_criteria() const {
  std::vector<std::string> missed;
  for (size_t index = 0; index < kFarmPartNames.size(); ++index) {
    const PartMeasurement& part = measurement.parts.at(index);
    const std::string_view name = kFarmPartNames.at(index);
    if (static_cast<FarmPart>(index) != FarmPart::kFrames && part.latency.p99 > kLatencyTarget) {
      missed.push_back(fmt::format("{} p99 is {:.1f} ms, above {} ms", name,
                                   to_fractional_milliseconds(part.latency.p99),
                                   kLatencyTarget / 1ms));
    }
    if (part.abandoned_count > 0) {
      missed.push_back(
          fmt::format("overload: {} {} arrivals never started", part.abandoned_count, name));
    }
    if (part.failed_count + part.skipped_count > 0) {
      missed.push_back(fmt::format("{} {} operations failed and {} were skipped", part.failed_count,
                                   name, part.skipped_count));
    }
  }
  if (!has_flat_backlog().value_or(true)) {
    missed.emplace_back("the orphan backlog grows");
  }
  return missed;
}

Result<FarmReport> run_farm(const FarmOptions& options) {
  TRY(validate_options(options));
  return Farm(options).run();
}

}  // namespace rollfs
