#include "tools/bench/workload.h"

#include <fcntl.h>

#include <latch>

namespace rollfs {
namespace {

constexpr Duration kMaximumDuration = 24h;
constexpr Duration kProgressInterval = 10s;

Result<> validate_options(const WorkloadOptions& options) {
  TRY(check_mountpoints(options.mountpoints));
  const Duration duration = options.parameters.duration.value_or(kMaximumDuration);
  if (duration <= 0s || duration > kMaximumDuration) {
    return make_error(EINVAL, "the duration must be positive and at most {} s",
                      kMaximumDuration / 1s);
  }
  const std::string tree_name = options.parameters.tree_name.value_or("");
  if (tree_name.starts_with('.') || tree_name.find('/') != std::string::npos) {
    return make_error(EINVAL, "the tree name \"{}\" starts with '.' or contains '/'", tree_name);
  }
  return {};
}

}  // namespace

Result<> PhaseClient::repeat_operation(const std::function<Result<>(uint64_t index)>& operation,
                                       uint64_t max_count) {
  const Phase& phase = schedule_.phase;
  restart_timer();
  for (uint64_t count = 0; count < max_count && operation_start_time_ < schedule_.deadline &&
                           !schedule_.run.is_stopped() && !phase.stop_token.stop_requested();
       ++count) {
    const uint64_t index = schedule_.next_operation_index++;
    if (index >= phase.operation_count.value_or(UINT64_MAX)) {
      break;
    }
    TRY(operation(index));
    const TimePoint end_time = read_bench_clock();
    latencies_.record((end_time - operation_start_time_) / phase.batch_size);
    operation_start_time_ = end_time;
  }
  return {};
}

Result<WorkloadReport> WorkloadRun::execute(const Workload& workload,
                                            const WorkloadOptions& options) {
  TRY(validate_options(options));
  const std::string kept_tree_name = options.parameters.tree_name.value_or("");
  const bool keeps_tree = !kept_tree_name.empty();
  WorkloadRun run(options, keeps_tree ? kept_tree_name : generate_tree_name(workload.name));
  const PeriodicThread watchdog(1s, [&] { run.mounts_.terminate_if_hung(); });
  BenchMount& first_mount = run.mounts_.get_mount(0);
  run.reuses_tree_ = keeps_tree && first_mount.open_file("", O_RDONLY, ENOENT).has_value();
  if (!run.reuses_tree_) {
    TRY(run.mounts_.create_tree());
  }
  run.report_progress(
      fmt::format("setup: seed {}, tree {}", options.seed, first_mount.get_full_path("")));
  const Result<> result = workload.run_phases(run);
  const Result<> removal = keeps_tree ? Result<>() : run.mounts_.remove_tree();
  return WorkloadReport{.phases = std::move(run.phases_), .outcome = result ? removal : result};
}

Result<> WorkloadRun::run_phase(const Phase& phase, const ClientFunction& run_client) {
  PhaseReport report = TRY(measure_phase(phase, run_client));
  phases_.push_back(std::move(report));
  return {};
}

Result<> WorkloadRun::run_phase_with_background(const Phase& phase,
                                                const ClientFunction& run_client, Phase background,
                                                const ClientFunction& run_background_client) {
  Result<PhaseReport> background_report;
  std::jthread background_thread([&](std::stop_token stop_token) {
    background.stop_token = std::move(stop_token);
    background_report = measure_phase(background, run_background_client);
  });
  const Result<PhaseReport> report = measure_phase(phase, run_client);
  background_thread = {};
  phases_.push_back(TRY(report));
  phases_.push_back(TRY(background_report));
  return {};
}

Result<PhaseReport> WorkloadRun::measure_phase(const Phase& phase,
                                               const ClientFunction& run_client) {
  report_progress(fmt::format("phase: {}", phase.name));
  std::optional<NodeSampler> sampler;
  if (options_.read_node_counters && options_.read_node_counters(options_.mountpoints.front())) {
    sampler.emplace(mounts_, options_.read_node_counters);
    sampler->record_samples();
  }
  PhaseClient::Schedule schedule{.phase = phase, .run = run_};
  LatencyHistogram latencies;
  std::latch start_signal(1);
  std::vector<std::jthread> threads;
  threads.reserve(phase.client_count);
  const uint64_t phase_seed = derive_key(options_.seed, phases_.size());
  for (size_t index = 0; index < phase.client_count; ++index) {
    threads.push_back(start_client_thread([&, index](MutableByteSpan buffer) {
      PhaseClient client(schedule,
                         mounts_.get_mount(phase.first_mount_index + (index * phase.mount_step)),
                         derive_key(phase_seed, index), buffer);
      start_signal.wait();
      run_.check_result(run_client(client));
      latencies.merge(client.get_latencies());
    }));
  }

  PhaseReport report{.name = phase.name};
  {
    const PeriodicThread progress_thread(kProgressInterval, [&] {
      report_progress(fmt::format("{}: {} operations", phase.name,
                                  schedule.next_operation_index * phase.batch_size));
    });
    const PeriodicThread sampling_thread(1s, [&] {
      if (sampler) {
        sampler->record_samples();
      }
    });
    const TimePoint start_time = read_bench_clock();
    schedule.deadline = phase.duration ? start_time + *phase.duration : TimePoint::max();
    start_signal.count_down();
    threads.clear();
    report.elapsed_time = read_bench_clock() - start_time;
  }
  TRY(run_.get_result());
  report.latency = latencies.summarize();
  report.latency.count *= phase.batch_size;
  report.byte_count = report.latency.count * phase.operation_size;
  if (sampler) {
    report.nodes = sampler->finish();
  }
  return report;
}

Result<> WorkloadRun::run_operations(
    const Phase& phase, const std::function<Result<>(PhaseClient&, uint64_t index)>& operation) {
  return run_phase(phase, [&](PhaseClient& client) {
    return client.repeat_operation([&](uint64_t index) { return operation(client, index); });
  });
}

size_t WorkloadRun::get_total_thread_count() const {
  return *options_.parameters.thread_count * mounts_.size();
}

void WorkloadRun::report_progress(std::string_view message) const {
  if (options_.report_progress) {
    options_.report_progress(message);
  }
}

}  // namespace rollfs
