// Finds the sectors that a simulated volume uses from the disk commands of its nodes, and so
// without the code that interprets them.
#pragma once

#include <map>
#include <set>

#include "sim_cluster/simulated_cluster.h"

namespace rollfs {

class UsedSectors {
 public:
  // Applies from the next start of each node. This object must outlive their use of the disk.
  explicit UsedSectors(SimulatedCluster& cluster);

  void record_only_reads() { recorded_command_ = Command::kRead; }
  void record_only_writes() { recorded_command_ = Command::kWrite; }
  // Returns the offsets of the recorded sectors, by the name of their structure.
  [[nodiscard]] std::map<std::string, std::vector<uint64_t>> group_by_structure() const;

 private:
  enum class Command : uint8_t { kNone, kRead, kWrite };
  class RecordingDevice;

  Task<Result<DiskSession>> add_recorder(Task<Result<DiskSession>> opening);
  void record_command(Command command, uint64_t offset, size_t size);
  // Returns an empty name for an unused sector.
  [[nodiscard]] std::string identify_structure(uint64_t offset, Command command) const;

  SimulatedCluster& cluster_;
  Command recorded_command_ = Command::kNone;
  std::map<uint64_t, Command> last_commands_;  // By offset.
};

}  // namespace rollfs
