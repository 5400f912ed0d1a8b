// Admission control of file data at a congested disk. See docs/design/admission-control.md.
#pragma once

#include <array>
#include <functional>

#include "disk/congestion_window.h"
#include "disk/forwarding_device.h"
#include "runtime/task_scope.h"

namespace rollfs {

// A read or a write of file data.
struct DataTransfer {
  uint64_t file_offset = 0;
  uint64_t size = 0;
};

// Measures the commands of a node, and makes file data wait before it becomes a command.
//
// Invariant: no command waits here, so neither a heartbeat, a replay nor a log entry does.
class DiskPacer final : public ForwardingDevice {
 public:
  // Commands of at most this size measure the latency, and such transfers never wait.
  static constexpr uint64_t kMaxSmallSize = 8 * kKiB;

  DiskPacer(EventLoop& loop, BlockDevice& disk) : ForwardingDevice(disk), loop_(loop) {}

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override;
  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override;

  // If true, the transfer awaits admit_transfer() first.
  [[nodiscard]] bool needs_admission(DataTransfer transfer) const {
    return window_.is_limited() && transfer.size > kMaxSmallSize;
  }
  // Returns the size of the parts of a large transfer, a power of two.
  [[nodiscard]] uint64_t get_part_size() const;
  // Returns early once the optional `is_urgent` returns true. May be cancelled.
  Task<> admit_transfer(DataTransfer transfer, std::function<bool()> is_urgent = {});

  [[nodiscard]] bool has_waiters() const;
  [[nodiscard]] const CongestionWindow& get_window() const { return window_; }

 private:
  struct Request : ListHook {
    WaitQueue turn;
  };

  // A token bucket with its waiters, in the order of arrival.
  struct TransferQueue {
    double credit = 0;  // In bytes.
    double required_credit = 0;  // By the first waiter.
    IntrusiveList<Request> requests;
  };

  // All congested nodes admit nothing during the same interval of the wall clock. Commands that are
  // issued in its second part therefore measure the baseline.
  struct Calibration {
    TimePoint sample_start_time;
    TimePoint probe_time;
    TimePoint end_time;
    bool has_sample = false;
  };

  template <typename T>
  Task<T> measure_command(Task<T> command, uint64_t size);
  void record_completion(uint64_t size, TimePoint issue_time);
  void update_credits(TimePoint now);
  void update_calibration(TimePoint now);
  [[nodiscard]] TimePoint get_probe_time() const;
  void probe_if_due(TimePoint now);
  Task<> read_sector();

  EventLoop& loop_;
  CongestionWindow window_;
  // Short transfers have their own credit, so that they do not wait behind streams.
  TransferQueue short_queue_;
  TransferQueue stream_queue_;
  TimePoint credit_time_ = loop_.get_time();
  Calibration calibration_;
  int64_t calibration_period_index_ = 0;
  TaskScope probes_{loop_};
};

}  // namespace rollfs
