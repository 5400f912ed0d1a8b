// The state that all connections of the disk server share, and the execution of their commands.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "disk/handshake.h"
#include "tools/disk_server/fault_table.h"
#include "tools/disk_server/held_writes.h"
#include "tools/disk_server/port_queue.h"
#include "tools/disk_server/reservation_table.h"
#include "tools/disk_server/sector_faults.h"
#include "tools/disk_server/volatile_cache.h"
#include "tools/disk_server/writer_priority_mutex.h"

namespace rollfs {

// The commands that one connection has queued. Only the thread of that connection passes it to
// the DiskTarget.
class CommandQueue {
 public:
  // Any thread calls `notify` when the queue was closed or its execution times have changed.
  CommandQueue(DiskClientIdentity identity, std::function<void()> notify)
      : identity_(std::move(identity)), notify_(std::move(notify)) {}

  // A closed queue executes nothing, and its connection must end.
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  friend class DiskTarget;

  struct Command {
    DiskRequest request;
    TimePoint transfer_end_time;  // When it leaves the PortQueue, and its latency starts.
    bool is_aborted = false;
  };

  using Commands = std::multimap<TimePoint, Command>;

  void close() {
    is_closed_ = true;
    notify_();
  }

  DiskClientIdentity identity_;
  std::function<void()> notify_;
  Commands commands_;  // By the end of their injected latency.
  std::atomic<bool> is_closed_ = false;
};

struct ExecutedCommand {
  DiskRequestHeader header;
  Result<Buffer> result;
};

// Thread-safe. A command executes atomically at the end of its injected latency, under a shared
// lock. Whatever must exclude queued commands (a preemption, a new login, a power loss) takes the
// lock exclusively and marks them, so it never waits for another connection.
class DiskTarget {
 public:
  static Result<std::unique_ptr<DiskTarget>> create(Image& image, Random& random);

  [[nodiscard]] Image& get_image() { return image_; }
  // Returns the description that a control connection gets.
  [[nodiscard]] DiskDescription get_description() const;

  // Closes the previous queue of the same initiator and lane. Fails if the disk is lost for the
  // label, or if kMaxInitiatorCount other initiators are attached.
  Result<DiskDescription> attach_queue(CommandQueue& queue);
  void detach_queue(CommandQueue& queue);

  // Fails if the request is malformed.
  Result<> enqueue_command(CommandQueue& queue, DiskRequest request, TimePoint now, Random& random);
  // Returns when the next command can execute, unless the queue is empty.
  [[nodiscard]] std::optional<TimePoint> get_next_execution_time(const CommandQueue& queue) const;
  [[nodiscard]] bool is_paused(const CommandQueue& queue, TimePoint now) const;
  // Executes one command if one is due. The caller syncs the image before it reports durability.
  std::optional<ExecutedCommand> execute_next_command(CommandQueue& queue, TimePoint now,
                                                      Random& random);

  // See DiskControlClient.
  Result<> pause_commands(const std::string& label, TimePoint now, Duration duration);
  Result<> set_disk_lost(const std::string& label, bool is_lost);
  Result<> set_error_rate(const std::string& label, uint64_t scaled_error_rate);
  Result<> set_latency(Duration latency, Duration jitter);
  Result<> set_path_latency(const std::string& label, Duration latency);
  void set_limits(PortLimits limits, TimePoint now);
  Result<> inject_power_loss(Random& random);
  Result<> hold_write(const std::string& label, WriteHold hold);
  Result<size_t> release_writes();
  std::vector<DiskRequest> list_held_writes();
  Result<> add_unreadable_sector(uint64_t offset);
  Result<> drop_writes(uint64_t offset, uint64_t write_count);
  [[nodiscard]] SectorFaults& get_sector_faults() { return sector_faults_; }
  Result<> grow_image(uint64_t size);
  [[nodiscard]] DiskStatistics get_statistics() const;

  [[nodiscard]] ReservationTable get_reservations() const;
  // Writes durably, regardless of reservations and faults.
  Result<> overwrite_image(uint64_t offset, ByteSpan data);

 private:
  // The current queue of each data lane, or null.
  using InitiatorQueues = std::array<CommandQueue*, kDiskLaneCount>;

  DiskTarget(Image& image, ReservationTable reservations, uint64_t power_cycle_id);

  // Returns the header of the first command of `queue` if that is due.
  [[nodiscard]] std::optional<DiskRequestHeader> find_due_command(const CommandQueue& queue,
                                                                  TimePoint now) const;

  // These require the lock.
  [[nodiscard]] DiskDescription describe_disk() const;
  [[nodiscard]] std::optional<TimePoint> find_execution_time(const CommandQueue& queue) const;
  Result<Buffer> execute_data_command(const CommandQueue& queue,
                                      const CommandQueue::Command& command, Random& random);
  // These require the exclusive lock.
  Result<Buffer> change_reservations(const InitiatorId& initiator, const DiskRequest& request);
  // Returns true if a hold has selected `command`, and has closed `queue`.
  bool try_hold_write(CommandQueue& queue, const CommandQueue::Command& command);
  void close_queues_without_disk();
  [[nodiscard]] std::vector<CommandQueue*> get_open_queues() const;
  Result<InitiatorFaults*> get_fault_entry(const std::string& label);

  Image& image_;
  VolatileCache cache_;
  mutable WriterPriorityMutex mutex_;
  ReservationTable reservations_;
  std::map<InitiatorId, InitiatorQueues> queues_;
  FaultTable faults_;
  SectorFaults sector_faults_;
  HeldWrites held_writes_;
  std::atomic<bool> has_holds_ = false;  // Writes then execute under the exclusive lock.
  PortQueue port_;
  Duration latency_{};
  Duration jitter_{};
  uint64_t power_cycle_id_;
  DiskStatistics statistics_;  // Incremented atomically under the shared lock.
};

}  // namespace rollfs
