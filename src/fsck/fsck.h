// The offline consistency check of a volume.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "disk/block_device.h"
#include "runtime/environment.h"

namespace rollfs {

struct FsckProgress {
  std::string_view phase;
  uint64_t completed_count = 0;
  uint64_t total_count = 0;
};

// Called after each step of a phase. May be empty.
using ProgressHandler = std::function<void(const FsckProgress&)>;

struct FsckReport {
  static constexpr size_t kMaxListedProblemCount = 1000;

  // Leaked space is a problem, and so is an orphan after a clean shutdown.
  uint64_t problem_count = 0;
  std::vector<std::string> problems;  // The first kMaxListedProblemCount.

  bool has_backup_superblock = true;   // A sound volume of release 0.1.0 has none.
  bool was_shut_down_cleanly = false;  // Every node left cleanly.
  uint64_t unreplayed_log_count = 0;

  uint64_t file_count = 0;       // Linked inodes other than directories.
  uint64_t directory_count = 0;  // Including the root.
  uint64_t orphan_count = 0;
  uint64_t preallocated_file_count = 0;  // Inodes with an unwritten extent.
  uint64_t used_block_count = 0;
  uint64_t used_record_count = 0;
  // Allocated in a bitmap, and owned by nothing.
  uint64_t leaked_block_count = 0;
  uint64_t leaked_record_count = 0;
  bool has_shared_blocks = false;  // A block has two owners.
  uint64_t snapshot_count = 0;
  uint64_t retained_block_count = 0;        // The used ones that only snapshots have.
  std::set<std::string> damaged_snapshots;  // No longer a problem once a repair has run.
  bool has_unchecked_snapshots = false;     // A damaged group has prevented their check.

  void add_problem(std::string problem);
  [[nodiscard]] bool is_clean() const { return problem_count == 0; }
  // Returns the problems and the counts, one per line.
  [[nodiscard]] std::string to_string() const;
};

// Never writes. Checks the state that replaying every log would produce. Damage goes into the
// report; the call fails only if the volume is in use (EBUSY), if it has no valid superblock or
// view record, or on an I/O error.
Task<Result<FsckReport>> check_volume(Environment environment, BlockDevice& disk,
                                      ProgressHandler handle_progress = {},
                                      bool verifies_data = false);

}  // namespace rollfs
