// Admission control of file data at a congested disk. See docs/design/admission-control.md.
#pragma once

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
  // Writes of at most this size measure the latency, and such transfers never wait.
  static constexpr uint64_t kMaxSmallSize = 8 * kKiB;

  static constexpr Duration kDefaultTargetDelay = 10ms;
  // Lowers the scratch p99 at a saturated port about fivefold, but is not the default: it takes a
  // stand-in that lacks CPU time for a saturated port, and then delays reads for no gain. Use it
  // once the pacer tells those apart. See journal/disk-admission-control.md.
  static constexpr Duration kLowTargetDelay = 800us;

  DiskPacer(EventLoop& loop, BlockDevice& disk, Duration target_delay = kDefaultTargetDelay)
      : ForwardingDevice(disk), loop_(loop), window_(target_delay) {}

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override;
  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override;

  // If true, the transfer awaits admit_transfer() first.
  [[nodiscard]] bool needs_admission(uint64_t transfer_size) const {
    return window_.is_limited() && transfer_size > kMaxSmallSize;
  }
  // Returns the size of the parts of a large transfer, a power of two.
  [[nodiscard]] uint64_t get_part_size() const;
  // Returns how many bytes one reader may request in advance.
  [[nodiscard]] uint64_t get_read_ahead_limit() const;
  // Returns early once the optional `is_urgent` returns true, and later transfers then wait longer.
  // May be cancelled.
  Task<> admit_transfer(DataTransfer transfer, std::function<bool()> is_urgent = {});

  // For a caller whose transfers will be urgent. Waits until the earlier ones have been paid for.
  Task<> wait_for_credit();

  [[nodiscard]] bool has_waiters() const;

 private:
  struct Request : ListHook {
    WaitQueue turn;
  };

  // A token bucket with its waiters, in the order of arrival.
  struct TransferQueue {
    double credit = 0;           // In bytes.
    double required_credit = 0;  // By the first waiter.
    IntrusiveList<Request> requests;
  };

  template <typename T>
  Task<T> measure_sample(Task<T> command, CongestionWindow::SampleKind kind);
  template <typename T>
  Task<T> measure_transfer(Task<T> command, uint64_t size);
  Task<> wait_in_queue(TransferQueue& queue, double size, std::function<bool()> is_urgent);
  void update_credits(TimePoint now);
  void probe_if_due(TimePoint now);
  Task<> run_probe();
  Task<> measure_run_delay();

  EventLoop& loop_;
  CongestionWindow window_;
  // Short transfers have their own credit, so that they do not wait behind streams.
  TransferQueue short_queue_;
  TransferQueue stream_queue_;
  TimePoint credit_time_ = loop_.get_time();
  uint64_t pending_size_ = 0;  // Of the large commands.
  // What the disk transfers for this node in kReadAheadDuration, by its latest large command.
  uint64_t deliverable_size_ = UINT64_MAX;
  TaskScope run_delay_timer_{loop_};
  TaskScope probes_{loop_};
};

}  // namespace rollfs
