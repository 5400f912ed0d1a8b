// Fault injection and statistics of a running disk stand-in.
#pragma once

#include <string>

#include "disk/port_limits.h"
#include "disk/protocol.h"
#include "runtime/environment.h"

namespace rollfs {

// Each call makes its own connection and returns once the fault is in effect. A `label` selects
// the present and future initiators with that DeviceOptions::label; an empty one selects all.
// A call applies to every port in the URL, which may be only some of those of the stand-in.
class DiskControlClient {
 public:
  // `url` and `key_file` are as for open_block_device().
  DiskControlClient(Environment environment, std::string url, std::string key_file = {})
      : environment_(environment), url_(std::move(url)), key_file_(std::move(key_file)) {}

  // Executes no command for `duration`. Replaces an earlier pause of `label`, so 0 ends one.
  Task<Result<>> pause_commands(Duration duration, std::string label = {});
  // While the disk is lost, the server closes and refuses the connections of `label`.
  Task<Result<>> set_disk_lost(bool is_lost, std::string label = {});
  // Fails each read, write, flush and discard with probability `error_rate`, in [0, 1].
  Task<Result<>> set_error_rate(double error_rate, std::string label = {});
  // Delays each command by `latency` plus a uniformly distributed part of `jitter`.
  Task<Result<>> set_latency(Duration latency, Duration jitter);
  // Delays each command of `label` by `latency`, in addition to set_latency().
  Task<Result<>> set_path_latency(Duration latency, std::string label = {});
  // Also applies to the commands that wait for the port.
  Task<Result<>> set_limits(PortLimits limits);
  // Loses, reorders and tears the writes that are not durable, and closes every connection.
  // Reservations persist, and the disk is available again at once.
  Task<Result<>> inject_power_loss();
  // Fails the path of `label` at a write from `min_offset` on, after `skip_count` such writes. The
  // target holds that write and the others on its connection. set_disk_lost() cancels the request.
  Task<Result<>> hold_write(PathFailure failure, uint64_t min_offset, uint64_t skip_count,
                            std::string label);
  // Executes the held writes, even those of fenced initiators, and returns their number.
  Task<Result<uint64_t>> release_writes();
  // Fails each read of the sector at `offset` with kErrorMedium, until it is written.
  Task<Result<>> add_unreadable_sector(uint64_t offset);
  // Acknowledges the next `write_count` writes that include `offset`, and does not execute them.
  // Replaces an earlier request.
  Task<Result<>> drop_writes(uint64_t offset, uint64_t write_count);
  // Ends the two faults above.
  Task<Result<>> clear_sector_faults();
  // Makes the disk `size` bytes large, and closes every connection, so that its client learns that.
  Task<Result<>> grow_disk(uint64_t size);
  // Adds up the counters of the ports, except for the initiators.
  Task<Result<DiskStatistics>> get_statistics();

 private:
  // Returns the result of each port.
  Task<Result<std::vector<Buffer>>> execute_command(DiskRequestHeader header, std::string label);
  Task<Result<>> inject_fault(DiskRequestHeader header, std::string label);

  Environment environment_;
  std::string url_;
  std::string key_file_;
};

}  // namespace rollfs
