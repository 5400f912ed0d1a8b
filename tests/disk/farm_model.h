// The disk traffic of a render farm on a model of one port, in simulated time and without data.
#pragma once

#include "disk/disk_pacer.h"
#include "sim/simulator.h"
#include "tools/disk_server/port_queue.h"

namespace rollfs {

struct FarmModelOptions {
  size_t node_count = 64;
  bool is_paced = true;
  Duration target_delay = DiskPacer::kDefaultTargetDelay;
  double scratch_rate = 5000;  // Files per second of the whole farm.
  double frame_rate = 10;
  uint64_t frame_write_size = 64 * kKiB;
};

struct FarmModelReport {
  Duration scratch_p99{};
  Duration max_heartbeat_latency{};
  double byte_rate = 0;        // Of all commands that have left the port, per second.
  double frame_byte_rate = 0;  // The part of it that belongs to frames.
  uint64_t command_count = 0;
};

// The seed determines the arrivals, whatever the disk does.
class FarmModel {
 public:
  FarmModel(uint64_t seed, const FarmModelOptions& options);
  ~FarmModel();

  // Queued commands keep their times.
  void set_limits(PortLimits limits) { port_.reset(limits); }
  // The jitter has an exponential distribution, independently for each command.
  void set_latency(Duration latency, Duration mean_jitter);
  void pause_disk(Duration duration) { pause_end_time_ = get_time() + duration; }
  // Another user of the array sends `byte_rate` bytes per second, without pacing.
  void start_foreign_load(double byte_rate);

  FarmModelReport run_for(Duration duration);

 private:
  class Device;
  struct Node;

  [[nodiscard]] TimePoint get_time() const { return TimePoint(simulator_->get_elapsed_time()); }
  Task<> execute_command(EventLoop& loop, uint64_t size);
  Task<> send_foreign_bursts(EventLoop& loop, double byte_rate);
  Task<> write_heartbeats(Node& node);
  Task<> create_scratch_files(Node& node, uint64_t seed);
  Task<> create_scratch_file(Node& node, int commit_count);
  Task<> create_frames(Node& node, uint64_t seed);
  Task<> create_frame(Node& node, uint64_t size, Node& reader);
  Task<> read_frame_part(Node& node, uint64_t begin, uint64_t end);

  FarmModelOptions options_;
  std::unique_ptr<Simulator> simulator_;
  PortQueue port_;
  Duration latency_ = 600us;
  Duration mean_jitter_ = 50us;
  TimePoint pause_end_time_;
  Buffer data_ = Buffer::allocate(BlockDevice::kMaxTransferSize);
  FarmModelReport report_;
  std::vector<Duration> scratch_latencies_;
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace rollfs
