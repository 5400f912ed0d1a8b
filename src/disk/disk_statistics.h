// Counters of the disk stand-in.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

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

struct DiskStatisticsField {
  std::string_view name;
  uint64_t DiskStatistics::* counter;
};

// In the order of the wire format.
inline constexpr auto kDiskStatisticsFields = std::to_array<DiskStatisticsField>({
    {"read_count", &DiskStatistics::read_count},
    {"read_bytes", &DiskStatistics::read_bytes},
    {"write_count", &DiskStatistics::write_count},
    {"written_bytes", &DiskStatistics::written_bytes},
    {"flush_count", &DiskStatistics::flush_count},
    {"discard_count", &DiskStatistics::discard_count},
    {"fenced_command_count", &DiskStatistics::fenced_command_count},
    {"injected_error_count", &DiskStatistics::injected_error_count},
    {"power_loss_count", &DiskStatistics::power_loss_count},
    {"initiator_count", &DiskStatistics::initiator_count},
});

// An initiator is connected to every port, so it counts once.
inline void add_port_statistics(DiskStatistics& sum, const DiskStatistics& port) {
  const uint64_t initiator_count = std::max(sum.initiator_count, port.initiator_count);
  for (const auto& [name, counter] : kDiskStatisticsFields) {
    sum.*counter += port.*counter;
  }
  sum.initiator_count = initiator_count;
}

}  // namespace rollfs
