#include "tools/history/history_run.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>
#include <latch>

#include "base/checksum.h"
#include "tools/history/history_checker.h"
#include "tools/history/history_workloads.h"

namespace rollfs {
namespace {

constexpr Duration kMaximumDuration = 24h;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kProgressInterval = 5s;
// How long to wait for another process, or for some mount to return.
constexpr Duration kRetryTimeout = 120s;

Result<> validate_options(const HistoryOptions& options) {
  const size_t end_node = options.first_node + options.mountpoints.size();
  const size_t node_count =
      options.node_count != 0 ? options.node_count : options.mountpoints.size();
  TRY(check_mountpoints(options.mountpoints));
  if (end_node > node_count || node_count > kMaximumHistoryNodeCount) {
    return make_error(EINVAL, "{} mounts from node {} do not fit a node count of {} (at most {})",
                      options.mountpoints.size(), options.first_node, node_count,
                      kMaximumHistoryNodeCount);
  }
  if (!options.has_all_nodes() && (options.tree_name.empty() || options.record_path.empty())) {
    return make_error(EINVAL, "a run with {} of {} nodes needs a name and a record file",
                      options.mountpoints.size(), node_count);
  }
  if (options.tree_name.find_first_of("/\n") != std::string::npos) {
    return make_error(EINVAL, "the name \"{}\" contains a slash or a newline", options.tree_name);
  }
  if (std::max(options.duration, options.step_interval) > kMaximumDuration) {
    return make_error(EINVAL, "the duration or the interval exceeds {} s", kMaximumDuration / 1s);
  }
  return {};
}

class HistoryRun {
 public:
  explicit HistoryRun(const HistoryOptions& options)
      : options_(options),
        node_count_(options.node_count != 0 ? options.node_count : options.mountpoints.size()),
        history_{.tree_name =
                     options.tree_name.empty() ? generate_tree_name("history") : options.tree_name},
        mounts_(options.mountpoints, history_.tree_name) {}

  Result<History> run() {
    if (!options_.record_path.empty()) {
      record_file_.open(options_.record_path);
      record_file_ << format_history_header(history_.tree_name) << '\n';
      TRY(save_events());
    }
    const PeriodicThread watchdog(1s, [this] { mounts_.terminate_if_hung(); });
    const Result<> result = options_.first_node == 0 ? run_as_leader() : run_as_follower();
    TRY(save_events());
    TRY(result);
    return std::move(history_);
  }

 private:
  using MountFunction = std::function<Result<>(BenchMount&)>;

  [[nodiscard]] std::vector<HistoryWorkload> select_workloads(
      std::span<const HistoryWorkload> workloads) const {
    std::vector<HistoryWorkload> selected;
    std::ranges::copy_if(workloads, std::back_inserter(selected), [&](HistoryWorkload workload) {
      return !options_.skipped_workloads.contains(workload) || !options_.skip_marker_path.empty();
    });
    return selected;
  }

  Result<> run_as_leader() {
    TRY(mounts_.create_tree());
    const Result<> result = run_in_new_tree();
    const Result<> removal = mounts_.remove_tree();
    return result ? removal : result;
  }

  Result<> run_in_new_tree() {
    const uint64_t initial_used_size = TRY(mounts_.get_mount(0).measure_used_size());
    TRY(create_files(mounts_.get_mount(0)));
    TRY(run_clients());
    wait_for_followers();
    report_progress("reading the final state");
    for (const HistoryWorkload workload : workloads_) {
      TRY(retry_on_any_mount([&](BenchMount& mount) {
        return run_client(workload, mount, &HistoryClient::read_final_state);
      }));
    }
    mounts_.unlink_files_in_parallel("data");
    TRY(retry_on_any_mount([](BenchMount& mount) { return mount.remove_tree("data"); }));
    report_progress("waiting for the space to return");
    return record_free_space(initial_used_size);
  }

  Result<> run_as_follower() {
    report_progress("waiting for the process with node 0");
    TRY(wait_for_marker("ready", read_bench_clock() + kRetryTimeout));
    TRY(run_clients());
    for (const BenchMount& finished_mount : mounts_) {
      const std::string marker = fmt::format("finished.{}", get_node(finished_mount));
      TRY(retry_on_any_mount([&](BenchMount& mount) { return create_marker(mount, marker); }));
    }
    return {};
  }

  void report_progress(std::string_view message) const {
    if (options_.report_progress) {
      options_.report_progress(message);
    }
  }

  [[nodiscard]] uint32_t get_node(const BenchMount& mount) const {
    return options_.first_node + mount.get_index();
  }

  Result<> save_events() {
    for (const HistoryEvent& event : recorder_.take_events()) {
      history_.events.push_back(event);
      if (record_file_.is_open()) {
        record_file_ << format_history_event(event) << '\n';
      }
    }
    if (!options_.record_path.empty() && !record_file_.flush()) {
      return make_system_error("cannot write {}", options_.record_path.string());
    }
    return {};
  }

  WallTime record_marker(uint32_t node, HistoryAction action, uint64_t argument = 0) {
    const WallTime now = recorder_.read_clock();
    recorder_.add_event(
        {.node = node, .action = action, .argument = argument, .start_time = now, .end_time = now});
    return now;
  }

  Result<> retry_on_any_mount(const MountFunction& function,
                              TimePoint deadline = read_bench_clock() + kRetryTimeout) {
    Result<> result = mounts_.run_on_any_mount(0, function);
    while (!result && read_bench_clock() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
      result = mounts_.run_on_any_mount(0, function);
    }
    return result;
  }

  // Processes signal each other through empty files.
  static Result<> create_marker(BenchMount& mount, std::string_view name) {
    BenchFile file = TRY(mount.open_file(fmt::format("data/{}", name), O_WRONLY | O_CREAT));
    return file.close();
  }

  Result<> wait_for_marker(std::string_view name, TimePoint deadline) {
    const std::string path = fmt::format("data/{}", name);
    const Result<> result = retry_on_any_mount(
        [&](BenchMount& mount) -> Result<> {
          TRY(mount.open_file(path, O_RDONLY, /*expected_error=*/ENOENT));
          return {};
        },
        deadline);
    return result ? result
                  : add_context(result.error(), fmt::format("no process created {}/{} in time",
                                                            history_.tree_name, path));
  }

  // A follower may have crashed with its machine. The checker accepts its partial record.
  void wait_for_followers() {
    const TimePoint deadline = read_bench_clock() + kRetryTimeout;
    for (size_t node = mounts_.size(); node < node_count_; ++node) {
      if (const Result<> result = wait_for_marker(fmt::format("finished.{}", node), deadline);
          !result) {
        report_progress(result.error().to_string());
      }
    }
  }

  std::unique_ptr<HistoryClient> make_client(HistoryWorkload workload, BenchMount& mount,
                                             MutableByteSpan buffer, bool is_polling = false) {
    return make_history_client({.recorder = recorder_,
                                .mount = mount,
                                .workload = workload,
                                .is_polling = is_polling,
                                .node = get_node(mount),
                                .node_count = node_count_,
                                .salt = compute_checksum(as_bytes(history_.tree_name)),
                                .seed = options_.seed,
                                .large_orphan_size = options_.large_orphan_size,
                                .name_change_interval = options_.name_change_interval,
                                .buffer = buffer});
  }

  // Calls `method` of a new client.
  Result<> run_client(HistoryWorkload workload, BenchMount& mount,
                      Result<> (HistoryClient::*method)()) {
    return run_parallel_tasks(1, 1, [&](size_t, MutableByteSpan buffer) {
      return (*make_client(workload, mount, buffer).*method)();
    });
  }

  Result<> create_files(BenchMount& mount) {
    TRY(mount.create_directory("data"));
    for (const HistoryWorkload workload : workloads_) {
      TRY(mount.create_directory(fmt::format("data/{}", get_name(workload))));
      TRY(run_client(workload, mount, &HistoryClient::create_files));
    }
    return create_marker(mount, "ready");
  }

  [[nodiscard]] bool is_suspended(HistoryWorkload workload) const {
    std::error_code error;
    return options_.skipped_workloads.contains(workload) &&
           std::filesystem::exists(options_.skip_marker_path, error);
  }

  void run_steps(HistoryWorkload workload, std::unique_ptr<HistoryClient> client,
                 TimePoint end_time) {
    for (TimePoint time = read_bench_clock(); time < end_time && run_.sleep_until(time);
         time = read_bench_clock() + client->generate_pause(options_.step_interval)) {
      if (is_suspended(workload) || !client->run_step()) {
        client->close_files();
        run_.sleep_until(read_bench_clock() + kPollInterval);
      }
    }
    client->close_files();
  }

  Result<> run_clients() {
    for (const BenchMount& mount : mounts_) {
      record_marker(get_node(mount), HistoryAction::kStart, node_count_);
    }
    report_progress(fmt::format("recording: seed {}, tree {}", options_.seed,
                                mounts_.get_mount(0).get_full_path("")));
    const TimePoint start_time = read_bench_clock();
    // Thousands of exiting threads queue for the mmap_lock of this process, for tens of seconds
    // under load. A recorded call that has a page fault would wait behind them.
    std::latch finished_clients(std::ssize(mounts_) *
                                (std::ssize(workloads_) + std::ssize(polling_workloads_)));
    std::vector<std::jthread> threads;
    const auto start_client = [&](HistoryWorkload workload, BenchMount& mount, bool is_polling) {
      threads.push_back(start_client_thread([&, workload, is_polling](MutableByteSpan buffer) {
        run_steps(workload, make_client(workload, mount, buffer, is_polling),
                  start_time + options_.duration);
        finished_clients.arrive_and_wait();
      }));
    };
    for (BenchMount& mount : mounts_) {
      for (const HistoryWorkload workload : workloads_) {
        start_client(workload, mount, /*is_polling=*/false);
      }
      for (const HistoryWorkload workload : polling_workloads_) {
        start_client(workload, mount, /*is_polling=*/true);
      }
    }
    for (Duration time = 1s; time <= options_.duration && run_.sleep_until(start_time + time);
         time += 1s) {
      run_.check_result(save_events());
      if (time % kProgressInterval == 0ns) {
        report_progress(fmt::format("{:4} s  events {}  failed calls {}", time / 1s,
                                    history_.events.size(), mounts_.get_error_count()));
      }
    }
    threads.clear();
    for (const BenchMount& mount : mounts_) {
      record_marker(get_node(mount), HistoryAction::kFinish);
    }
    return save_events();
  }

  // Samples until the space is back, or until a sample starts after the time limit.
  Result<> record_free_space(uint64_t initial_used_size) {
    const WallTime deadline = record_marker(0, HistoryAction::kRelease) + kSpaceReclaimLimit;
    while (true) {
      HistoryEvent sample{.action = HistoryAction::kSpace, .argument = options_.space_tolerance};
      TRY(retry_on_any_mount([&](BenchMount& mount) -> Result<> {
        sample.node = get_node(mount);
        sample.start_time = recorder_.read_clock();
        const uint64_t used_size = TRY(mount.measure_used_size());
        sample.end_time = recorder_.read_clock();
        sample.value = used_size - std::min(used_size, initial_used_size);
        return {};
      }));
      recorder_.add_event(sample);
      if (sample.value <= options_.space_tolerance || sample.start_time >= deadline) {
        return {};
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  const HistoryOptions& options_;
  std::vector<HistoryWorkload> workloads_ = select_workloads(kHistoryClientWorkloads);
  std::vector<HistoryWorkload> polling_workloads_ = select_workloads(kHistoryPollingWorkloads);
  uint32_t node_count_;
  History history_;
  BenchMounts mounts_;
  BenchRun run_{/*tolerates_failed_calls=*/false, options_.is_interrupted};
  HistoryRecorder recorder_;
  std::ofstream record_file_;
};

}  // namespace

Result<History> record_history(const HistoryOptions& options) {
  TRY(validate_options(options));
  return HistoryRun(options).run();
}

}  // namespace rollfs
