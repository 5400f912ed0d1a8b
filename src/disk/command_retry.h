// Decides which failed disk commands are repeated, and when.
#pragma once

#include <functional>
#include <optional>

#include "disk/block_device.h"
#include "disk/reservation_port.h"
#include "runtime/event_loop.h"

namespace rollfs {

// The retry state of one command.
class CommandRetry {
 public:
  // A failed write ends the membership of its node, so it is repeated for at least this long.
  static constexpr Duration kWriteDuration = 10s;

  explicit CommandRetry(Duration min_duration) : min_duration_(min_duration) {}

  // Returns the delay before the next attempt, or nothing if `error` is final. An unreachable
  // device is never final. An I/O error is, after 10 consecutive attempts and `min_duration`.
  std::optional<Duration> record_failure(const Error& error);

 private:
  Duration min_duration_;
  Duration outage_duration_{};  // The sum of the delays while the device was unreachable.
  Duration error_duration_{};   // The sum of the delays after the consecutive I/O errors.
};

// Awaits `start_command()` until it succeeds or CommandRetry reports a final error.
template <typename Function>
auto retry_command(EventLoop& loop, Function start_command, Duration min_duration = {})
    -> decltype(start_command()) {
  CommandRetry retry(min_duration);
  while (true) {
    auto result = co_await start_command();
    const std::optional<Duration> delay =
        result ? std::nullopt : retry.record_failure(result.error());
    if (!delay) {
      co_return result;
    }
    co_await sleep_for(loop, *delay);
  }
}

// Reads one sector at `offset`, without a retry.
using SectorProbe = std::function<Task<Result<Buffer>>(uint64_t offset)>;

// An offline device, or a map without a path that does not queue, fails every command with EIO.
// Returns kErrorUnreachable if a read at the other end of `device` than `offset` fails too, and
// otherwise `error`.
Task<Error> detect_outage(const BlockDevice& device, Error error, uint64_t offset,
                          SectorProbe read_sector);

}  // namespace rollfs
