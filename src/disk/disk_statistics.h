// Counters of the disk stand-in.
#pragma once

#include <cstdint>

namespace rollfs {

// Counted since the start of the server.
struct DiskStatistics {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t flush_count = 0;
  uint64_t discard_count = 0;
  uint64_t fenced_command_count = 0;  // Commands that failed with a reservation conflict.
  uint64_t injected_error_count = 0;
  uint64_t power_loss_count = 0;
  uint64_t initiator_count = 0;  // Initiators that are connected now.
};

}  // namespace rollfs
