#include "disk/farm_model.h"

#include <cmath>
#include <random>

namespace rollfs {
namespace {

constexpr uint64_t kLogEntrySize = kKiB;
constexpr uint64_t kReadSize = kMiB;
constexpr uint64_t kConcurrentReadCount = 4;

// Returns a value in (0, 1].
double to_fraction(uint64_t bits) { return std::ldexp(static_cast<double>((bits >> 11) + 1), -53); }

Duration to_exponential(uint64_t bits, std::chrono::duration<double> mean) {
  return std::chrono::duration_cast<Duration>(-std::log(to_fraction(bits)) * mean);
}

}  // namespace

// Only reads and writes are ever called.
class FarmModel::Device final : public ForwardingDevice {
 public:
  Device(FarmModel& model, EventLoop& loop)
      : ForwardingDevice(static_cast<BlockDevice&>(*this)), model_(model), loop_(loop) {}

  [[nodiscard]] uint32_t get_sector_size() const override { return 512; }

  Task<Result<Buffer>> read(uint64_t /*offset*/, size_t size) override {
    co_await model_.execute_command(loop_, size);
    co_return model_.data_.slice(0, size);
  }

  Task<Result<>> write(uint64_t /*offset*/, BufferList data, Durability /*durability*/) override {
    co_await model_.execute_command(loop_, get_total_size(data));
    co_return {};
  }

 private:
  FarmModel& model_;
  EventLoop& loop_;
};

struct FarmModel::Node {
  Node(FarmModel& owner, EventLoop& event_loop) : model(owner), loop(event_loop) {}

  Task<> write(uint64_t size) {
    CHECK(co_await pacer.write(0, {model.data_.slice(0, size)}, Durability::kDurable));
  }

  // A log entry has two copies.
  Task<> write_log_entry() {
    TaskScope copies(loop);
    copies.spawn(write(kLogEntrySize));
    copies.spawn(write(kLogEntrySize));
    co_await copies.join();
  }

  Task<> admit_transfer(DataTransfer transfer) {
    if (model.options_.is_paced && pacer.needs_admission(transfer.size)) {
      co_await pacer.admit_transfer(transfer);
    }
  }

  FarmModel& model;
  EventLoop& loop;
  Device device{model, loop};
  DiskPacer pacer{loop, device, model.options_.target_delay};
  TaskScope tasks{loop};
};

FarmModel::FarmModel(uint64_t seed, const FarmModelOptions& options)
    : options_(options), simulator_(Simulator::create(seed)) {
  EventLoop& loop = simulator_->add_process("nodes").get_environment().loop;
  for (size_t index = 0; index < options.node_count; ++index) {
    Node& node = *nodes_.emplace_back(std::make_unique<Node>(*this, loop));
    const uint64_t node_seed = 2 * ((seed * options.node_count) + index);
    node.tasks.spawn(write_heartbeats(node));
    node.tasks.spawn(create_scratch_files(node, node_seed));
    node.tasks.spawn(create_frames(node, node_seed + 1));
  }
}

FarmModel::~FarmModel() = default;

void FarmModel::set_latency(Duration latency, Duration mean_jitter) {
  latency_ = latency;
  mean_jitter_ = mean_jitter;
}

void FarmModel::start_foreign_load(double byte_rate) {
  Node& node = *nodes_.front();
  node.tasks.spawn(send_foreign_bursts(node.loop, byte_rate));
}

Task<> FarmModel::send_foreign_bursts(EventLoop& loop, double byte_rate) {
  constexpr uint64_t kBurstSize = 4 * kMiB;
  while (true) {
    port_.append_command(kBurstSize, get_time());
    co_await sleep_for(loop, to_exponential(simulator_->get_random().generate_integer(),
                                            1s * kBurstSize / byte_rate));
  }
}

FarmModelReport FarmModel::run_for(Duration duration) {
  simulator_->run_for(duration);
  std::vector<Duration> latencies = std::exchange(scratch_latencies_, {});
  std::ranges::sort(latencies);
  FarmModelReport report = std::exchange(report_, {});
  report.scratch_p99 = latencies.empty() ? 0s : latencies[latencies.size() * 99 / 100];
  report.byte_rate /= std::chrono::duration<double>(duration).count();
  report.frame_byte_rate /= std::chrono::duration<double>(duration).count();
  return report;
}

Task<> FarmModel::execute_command(EventLoop& loop, uint64_t size) {
  const TimePoint now = get_time();
  const Duration jitter = to_exponential(simulator_->get_random().generate_integer(), mean_jitter_);
  const TimePoint end_time = port_.append_command(size, now) + latency_ + jitter;
  co_await sleep_for(loop, std::max(end_time, pause_end_time_) - now);
  ++report_.command_count;
  report_.byte_rate += static_cast<double>(size);
}

Task<> FarmModel::write_heartbeats(Node& node) {
  co_await sleep_for(node.loop, Duration(simulator_->get_random().generate_below(500ms / 1ns)));
  while (true) {
    const TimePoint issue_time = node.loop.get_time();
    co_await node.write(512);
    report_.max_heartbeat_latency =
        std::max(report_.max_heartbeat_latency, node.loop.get_time() - issue_time);
    co_await sleep_until(issue_time + 500ms);
  }
}

// A file that a second node opens takes more commits. A node has a limited number of threads.
Task<> FarmModel::create_scratch_files(Node& node, uint64_t seed) {
  constexpr size_t kThreadCount = 8;
  std::mt19937_64 random(seed);
  TaskScope files(node.loop);
  while (options_.scratch_rate > 0) {
    co_await sleep_for(node.loop,
                       to_exponential(random(), 1s * nodes_.size() / options_.scratch_rate));
    const int commit_count = random() % 20 == 0 ? 6 : 2;
    if (files.get_task_count() < kThreadCount) {
      files.spawn(create_scratch_file(node, commit_count));
    }
  }
}

Task<> FarmModel::create_scratch_file(Node& node, int commit_count) {
  const TimePoint start_time = get_time();
  for (int index = 0; index < commit_count; ++index) {
    co_await node.write_log_entry();
  }
  scratch_latencies_.push_back(get_time() - start_time);
}

Task<> FarmModel::create_frames(Node& node, uint64_t seed) {
  std::mt19937_64 random(seed);
  while (true) {
    co_await sleep_for(node.loop,
                       to_exponential(random(), 1s * nodes_.size() / options_.frame_rate));
    const auto size = static_cast<uint64_t>(2 * std::pow(25, to_fraction(random()))) * kMiB;
    node.tasks.spawn(create_frame(node, size, *nodes_[random() % nodes_.size()]));
  }
}

Task<> FarmModel::create_frame(Node& node, uint64_t size, Node& reader) {
  for (uint64_t offset = 0; offset < size; offset += options_.frame_write_size) {
    co_await node.admit_transfer({offset, options_.frame_write_size});
    co_await node.write(options_.frame_write_size);
    report_.frame_byte_rate += static_cast<double>(options_.frame_write_size);
    co_await node.write_log_entry();
  }
  for (uint64_t index = 0; index < kConcurrentReadCount; ++index) {
    const uint64_t part_size = size / kConcurrentReadCount;
    reader.tasks.spawn(read_frame_part(reader, index * part_size, (index + 1) * part_size));
  }
}

Task<> FarmModel::read_frame_part(Node& node, uint64_t begin, uint64_t end) {
  while (begin < end) {
    const uint64_t max_size = options_.is_paced ? node.pacer.get_part_size() : kReadSize;
    const uint64_t size = std::min({end - begin, max_size, kReadSize});
    co_await node.admit_transfer({begin, size});
    CHECK(co_await node.pacer.read(0, size));
    report_.frame_byte_rate += static_cast<double>(size);
    begin += size;
  }
}

}  // namespace rollfs
