#include "disk/command_retry.h"

#include <algorithm>

#include "base/log.h"

namespace rollfs {
namespace {

constexpr Duration kFirstDelay = 1ms;
constexpr Duration kMaxDelay = 500ms;
// The delay after an I/O error doubles, so this is the span of 10 attempts.
constexpr Duration kMinErrorDuration = 511ms;
constexpr Duration kWarningDelay = 100ms;

}  // namespace

std::optional<Duration> CommandRetry::record_failure(const Error& error) {
  const int code = error.code;
  if (code == kErrorUnreachable || code == ETIMEDOUT || code == EAGAIN || code == EINTR) {
    // It grows slowly, since a device that fails most commands needs many attempts for each.
    const Duration delay = std::clamp(outage_duration_ / 8, kFirstDelay, kMaxDelay);
    if (outage_duration_ < kWarningDelay && outage_duration_ + delay >= kWarningDelay) {
      log_warning("waiting for the disk: {}", error.to_string());
    }
    outage_duration_ += delay;
    error_duration_ = {};
    return delay;
  }
  // The last three are an exhausted thin pool, a target failure and a protection error.
  const bool is_io_error = code == EIO || code == ENOSPC || code == EREMOTEIO || code == EILSEQ;
  if (!is_io_error || error_duration_ >= std::max(kMinErrorDuration, min_duration_)) {
    return std::nullopt;
  }
  const Duration delay = std::min(error_duration_ + kFirstDelay, kMaxDelay);
  error_duration_ += delay;
  return delay;
}

Task<Error> detect_outage(const BlockDevice& device, Error error, uint64_t offset,
                          SectorProbe read_sector) {
  const uint64_t size = device.get_size();
  // A device of size 0 has been deleted, and can return only as another device.
  if (error.code != EIO || size == 0) {
    co_return error;
  }
  const uint64_t last_offset = (size / device.get_sector_size() - 1) * device.get_sector_size();
  const Result<Buffer> probe = co_await read_sector(offset < size / 2 ? last_offset : 0);
  if (!probe && (probe.error().code == EIO || probe.error().code == kErrorUnreachable)) {
    co_return Error{kErrorUnreachable, "the device fails every command"};
  }
  co_return error;
}

}  // namespace rollfs
