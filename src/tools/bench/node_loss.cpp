#include "tools/bench/node_loss.h"

#include <fcntl.h>

#include <algorithm>

#include "tools/bench/bench_random.h"
#include "tools/bench/data_pattern.h"

namespace rollfs {
namespace {

// The inode lock and the open lock.
constexpr uint64_t kLockResourcesPerFile = 2;
constexpr uint64_t kCachedFilesPerDirectory = 2000;
constexpr size_t kSetupThreadCount = 256;
// Each shared file is locked by its last writer, so a failed node holds about this many.
constexpr uint64_t kSharedFilesPerMount = 8;
constexpr uint64_t kRecordSize = 512;
constexpr Duration kMaximumDuration = 24h;

Result<> validate_options(const NodeLossOptions& options) {
  TRY(check_mountpoints(options.mountpoints));
  const size_t mount_count = options.mountpoints.size();
  if (!options.faulty_nodes.empty() && *options.faulty_nodes.rbegin() >= mount_count) {
    return make_error(EINVAL, "faulty node {} is not among the {} mounts",
                      *options.faulty_nodes.rbegin(), mount_count);
  }
  if (options.faulty_nodes.size() == mount_count) {
    return make_error(EINVAL, "all {} mounts are faulty, so none can be measured", mount_count);
  }
  if (std::max(options.duration, options.step_interval) > kMaximumDuration) {
    return make_error(EINVAL, "the duration or the interval exceeds {} s", kMaximumDuration / 1s);
  }
  return {};
}

Result<> create_empty_file(BenchMount& mount, const std::string& path) {
  BenchFile file = TRY(mount.create_file(path));
  return file.close();
}

Result<> write_and_verify_record(BenchFile file, uint64_t key, uint64_t offset,
                                 MutableByteSpan buffer) {
  const MutableByteSpan record = buffer.first(kRecordSize);
  generate_pattern(key, offset, record);
  TRY(file.write_at(offset, record));
  TRY(file.verify_range(key, offset, record));
  return file.close();
}

class NodeLossRun {
 public:
  explicit NodeLossRun(const NodeLossOptions& options)
      : options_(options), mounts_(options.mountpoints, generate_tree_name("node-loss")) {}

  Result<NodeLossReport> run() {
    const PeriodicThread watchdog(1s, [this] { mounts_.terminate_if_hung(); });
    TRY(mounts_.create_tree());
    const Result<> setup = create_files();
    if (setup) {
      run_clients();
    }
    const Result<> removal = options_.keeps_files ? Result<>() : remove_files();
    TRY(setup);
    for (const BenchMount& mount : mounts_) {
      report_.errors_by_mount.push_back(mount.get_errors());
    }
    const Result<> result = run_.get_result();
    report_.outcome = result || result.error().code == EINTR ? removal : result;
    return std::move(report_);
  }

 private:
  void report_progress(std::string_view message) const {
    if (options_.report_progress) {
      options_.report_progress(message);
    }
  }

  [[nodiscard]] std::optional<NodeCounterSample> sum_node_counters() const {
    if (!options_.read_node_counters) {
      return std::nullopt;
    }
    NodeCounterSample sum;
    for (const std::string& mountpoint : options_.mountpoints) {
      const Result<NodeCounterSample> sample = options_.read_node_counters(mountpoint);
      if (!sample) {
        return std::nullopt;
      }
      sum.lock_messages_sent += sample->lock_messages_sent;
      sum.lock_resource_count += sample->lock_resource_count;
    }
    return sum;
  }

  [[nodiscard]] uint64_t get_shared_file_count() const {
    return kSharedFilesPerMount * mounts_.size();
  }

  Result<> create_files() {
    const TimePoint start_time = read_bench_clock();
    report_.cached_file_count = options_.lock_resource_count / kLockResourcesPerFile;
    report_progress(fmt::format("setup: seed {}, {} files, tree {}", options_.seed,
                                report_.cached_file_count, mounts_.get_mount(0).get_full_path("")));
    TRY(create_directories_and_shared_files());
    const std::optional<NodeCounterSample> initial_counters = sum_node_counters();
    TRY(create_cached_files());
    if (std::optional<NodeCounterSample> sum = sum_node_counters(); sum && initial_counters) {
      sum->lock_messages_sent -= initial_counters->lock_messages_sent;
      report_.setup_counters = sum;
    }
    report_.setup_time = read_bench_clock() - start_time;
    return {};
  }

  Result<> create_directories_and_shared_files() {
    BenchMount& first_mount = mounts_.get_mount(0);
    TRY(first_mount.create_directory("shared"));
    for (uint64_t index = 0; index < get_shared_file_count(); ++index) {
      TRY(create_empty_file(first_mount, fmt::format("shared/{}", index)));
    }
    for (const BenchMount& mount : mounts_) {
      TRY(first_mount.create_directory(std::to_string(mount.get_index())));
    }
    for (BenchMount& mount : mounts_) {
      TRY(mount.create_directory(fmt::format("{}/private", mount.get_index())));
    }
    return {};
  }

  // Every mount has the same number of directories, and the files are spread evenly over them.
  [[nodiscard]] uint64_t get_cached_directory_count() const {
    return mounts_.size() *
           (1 + (report_.cached_file_count / (kCachedFilesPerDirectory * mounts_.size())));
  }

  [[nodiscard]] std::string get_cached_directory_path(size_t index) const {
    return fmt::format("{}/cached{}", index % mounts_.size(), index);
  }

  Result<> create_cached_files() {
    const uint64_t directory_count = get_cached_directory_count();
    return run_parallel_tasks(
        directory_count, kSetupThreadCount, [&](size_t index, MutableByteSpan) -> Result<> {
          BenchMount& mount = mounts_.get_mount(index);
          const std::string directory = get_cached_directory_path(index);
          TRY(mount.create_directory(directory));
          for (uint64_t file = index; file < report_.cached_file_count; file += directory_count) {
            TRY(run_.get_result());
            TRY(create_empty_file(mount, fmt::format("{}/{}", directory, file)));
          }
          return {};
        });
  }

  Result<> remove_files() {
    report_progress("removing the tree");
    TRY(run_parallel_tasks(get_cached_directory_count(), kSetupThreadCount,
                           [&](size_t index, MutableByteSpan) {
                             return mounts_.run_on_any_mount(index, [&](BenchMount& mount) {
                               return mount.remove_tree(get_cached_directory_path(index));
                             });
                           }));
    TRY(run_parallel_tasks(mounts_.size(), kSetupThreadCount, [&](size_t index, MutableByteSpan) {
      return mounts_.run_on_any_mount(
          index, [&](BenchMount& mount) { return mount.remove_tree(std::to_string(index)); });
    }));
    return mounts_.remove_tree();
  }

  Result<> run_operation(ClientClass client_class, BenchMount& mount, BenchRandom& random,
                         MutableByteSpan buffer) {
    const uint64_t key = random.generate_key();
    if (client_class == ClientClass::kPrivate) {
      BenchFile file =
          TRY(mount.create_file(fmt::format("{}/private/{:016x}", mount.get_index(), key)));
      return write_and_verify_record(std::move(file), key, 0, buffer);
    }
    BenchFile file = TRY(mount.open_file(
        fmt::format("shared/{}", random.generate_below(get_shared_file_count())), O_RDWR));
    return write_and_verify_record(std::move(file), key, mount.get_index() * kRecordSize, buffer);
  }

  void run_client(ClientClass client_class, BenchMount& mount, MutableByteSpan buffer) {
    const auto class_index = static_cast<size_t>(client_class);
    const bool is_measured = !options_.faulty_nodes.contains(mount.get_index());
    BenchRandom random(derive_key(derive_key(options_.seed, mount.get_index()), class_index));
    OperationTimeline timeline;
    for (TimePoint time = start_time_;
         time < start_time_ + options_.duration && run_.sleep_until(time);
         time = read_bench_clock() + options_.step_interval) {
      if (!mount.check_availability()) {
        continue;
      }
      const TimePoint operation_start_time = read_bench_clock();
      if (const Result<> result = run_operation(client_class, mount, random, buffer)) {
        timeline.add_operation(operation_start_time - start_time_,
                               read_bench_clock() - start_time_);
      } else if (is_measured || result.error().code == kErrorWrongData) {
        run_.stop(result.error());
      }
    }
    if (is_measured) {
      const std::scoped_lock lock(mutex_);
      report_.timelines.at(class_index).merge(timeline);
      report_.elapsed_time = std::max(report_.elapsed_time, read_bench_clock() - start_time_);
    }
  }

  void run_clients() {
    start_time_ = read_bench_clock();
    report_.start_time = std::chrono::system_clock::now();
    std::vector<std::jthread> threads;
    for (BenchMount& mount : mounts_) {
      for (const ClientClass client_class : {ClientClass::kPrivate, ClientClass::kShared}) {
        threads.push_back(start_client_thread([&, client_class](MutableByteSpan buffer) {
          run_client(client_class, mount, buffer);
        }));
      }
    }
    report_progress(fmt::format("measuring: the setup took {:.1f} s",
                                to_fractional_seconds(report_.setup_time)));
    threads.clear();
    for (OperationTimeline& timeline : report_.timelines) {
      timeline.extend_to(report_.elapsed_time);
    }
  }

  const NodeLossOptions& options_;
  BenchMounts mounts_;
  BenchRun run_{/*tolerates_failed_calls=*/false, options_.is_interrupted};
  TimePoint start_time_;
  std::mutex mutex_;  // Protects report_ while the clients run.
  NodeLossReport report_;
};

}  // namespace

OperationTimeline::Interval& OperationTimeline::get_interval(Duration time) {
  extend_to(time);
  return intervals_[time / kTimelineInterval];
}

void OperationTimeline::extend_to(Duration time) {
  intervals_.resize(std::max<size_t>(intervals_.size(), (time / kTimelineInterval) + 1));
}

void OperationTimeline::add_operation(Duration start_time, Duration end_time) {
  ++get_interval(end_time).completed_count;
  Duration& longest_operation = get_interval(start_time).longest_operation;
  longest_operation = std::max(longest_operation, end_time - start_time);
}

void OperationTimeline::merge(const OperationTimeline& other) {
  intervals_.resize(std::max(intervals_.size(), other.intervals_.size()));
  for (size_t index = 0; index < other.intervals_.size(); ++index) {
    intervals_[index].merge(other.intervals_[index]);
  }
}

OperationTimeline::Interval OperationTimeline::summarize() const {
  Interval summary;
  for (const Interval& interval : intervals_) {
    summary.merge(interval);
  }
  return summary;
}

void OperationTimeline::Interval::merge(const Interval& other) {
  completed_count += other.completed_count;
  longest_operation = std::max(longest_operation, other.longest_operation);
}

Result<NodeLossReport> run_node_loss(const NodeLossOptions& options) {
  TRY(validate_options(options));
  return NodeLossRun(options).run();
}

}  // namespace rollfs
