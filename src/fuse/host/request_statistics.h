// Counters of the requests that a session has executed, since its process started.
#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>

#include "fuse/host/caller_statistics.h"
#include "fuse/protocol/request.h"

namespace rollfs {

class RequestStatistics {
 public:
  void record_result(const fuse_in_header& header, const Result<Reply>& result,
                     TimePoint arrival_time, TimePoint reply_time);
  // The kernel does not tell who has stored to the pages.
  void record_write_back(uint64_t size) {
    written_size_ += size;
    ++write_back_count_;
  }
  [[nodiscard]] uint64_t get_write_back_count() const { return write_back_count_; }
  void record_error(int error_code) {
    io_error_count_ += error_code == EIO ? 1 : 0;
    no_space_count_ += error_code == ENOSPC ? 1 : 0;
    over_quota_count_ += error_code == EDQUOT ? 1 : 0;
  }

  // Returns request_count, request_seconds, read_bytes, written_bytes, the error counts,
  // operations {NAME: {count, seconds}} and latency_buckets [{max_seconds, count}], which are
  // cumulative.
  [[nodiscard]] nlohmann::json encode_counters() const;
  [[nodiscard]] const CallerStatistics& get_callers() const { return callers_; }

 private:
  static constexpr auto kLatencyBounds =
      std::to_array<Duration>({100us, 1ms, 10ms, 100ms, 1s, 10s});

  struct OperationTotal {
    uint64_t count = 0;
    Duration latency{};
  };

  std::array<OperationTotal, FUSE_TMPFILE + 1> operations_{};  // Indexed by opcode.
  std::array<uint64_t, kLatencyBounds.size() + 1> latency_counts_{};
  uint64_t read_size_ = 0;
  uint64_t written_size_ = 0;
  uint64_t write_back_count_ = 0;
  uint64_t io_error_count_ = 0;
  uint64_t no_space_count_ = 0;
  uint64_t over_quota_count_ = 0;
  CallerStatistics callers_;
};

// The requests that have arrived and are not finished, apart from file lock requests.
struct RequestBacklog {
  size_t count = 0;
  Duration max_age{};
};

}  // namespace rollfs
