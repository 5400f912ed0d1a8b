// The real disk server on a simulated process, over an image in memory.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "disk/disk_statistics.h"
#include "disk/open_device.h"
#include "disk/port_limits.h"
#include "sim/simulator.h"
#include "tools/disk_server/held_writes.h"
#include "tools/disk_server/sector_faults.h"

namespace rollfs {

struct SimulatedDiskOptions {
  uint64_t size = kGiB;
  uint32_t sector_size = 512;  // 512 or 4096.
  Duration latency = 200us;
  Duration jitter = 200us;  // Reorders concurrent commands.
  std::string host = "disk";
  PortLimits limits;
  uint32_t port_count = 1;  // All are on `host`.
};

// Unwritten and discarded space holds arbitrary bytes that depend on the seed of the simulator.
class SimulatedDisk {
 public:
  explicit SimulatedDisk(Simulator& simulator, const SimulatedDiskOptions& options = {});
  ~SimulatedDisk();

  // The argument of open_block_device().
  [[nodiscard]] std::string get_url() const;
  // The argument of Simulator::set_link_blocked() and Simulator::reset_connections().
  [[nodiscard]] const std::string& get_host() const;

  // Runs the simulator until open_block_device() has succeeded on `process`.
  std::unique_ptr<BlockDevice> open_device(SimulatedProcess& process, std::string label = {});

  // The faults of DiskControlClient, which take effect at once.
  void pause_commands(Duration duration, const std::string& label = {});
  void set_disk_lost(bool is_lost, const std::string& label = {});
  void set_port_lost(size_t port_index, bool is_lost, const std::string& label);
  void set_error_rate(double error_rate, const std::string& label = {});
  void set_latency(Duration latency, Duration jitter);
  void set_path_latency(Duration latency, const std::string& label = {});
  void set_limits(PortLimits limits);
  void inject_power_loss();
  void hold_write(const std::string& label, const WriteHold& hold);
  size_t release_writes();
  [[nodiscard]] std::vector<ImageRange> list_held_ranges() const;
  // Unreadable sectors and dropped writes. Their offsets do not follow redirections. Requires one
  // port.
  [[nodiscard]] SectorFaults& get_sector_faults();
  void grow_disk(uint64_t size);
  [[nodiscard]] DiskStatistics get_statistics() const;
  [[nodiscard]] DiskStatistics get_port_statistics(size_t port_index) const;

  [[nodiscard]] std::vector<ReservationKey> get_registered_keys() const;
  [[nodiscard]] std::optional<ReservationKey> get_reservation_key() const;

  // Direct access at any alignment, regardless of reservations and faults. A read returns what
  // an initiator would read, including unflushed writes. A write is durable. Both follow the
  // redirections of the volume on the disk, if there is one.
  [[nodiscard]] Bytes read_image(uint64_t offset, size_t size) const;
  void write_image(uint64_t offset, ByteSpan data);
  // Returns a hash of what read_image() returns for the whole disk.
  [[nodiscard]] uint64_t compute_digest() const;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace rollfs
