// The offline repair of a volume.
#pragma once

#include "fsck/fsck.h"

namespace rollfs {

// Receives each line of the report, and an action before the write that performs it. May be empty.
// After a failure, the repair ends before it changes another file.
using ReportLineHandler = std::function<Result<>(std::string_view line)>;

struct RepairReport {
  ReportLineHandler handle_line;
  Result<> output_status;  // The first failure of `handle_line`.
  FsckReport before;       // The check after the replay of the logs.
  std::vector<std::string> actions;
  FsckReport after;

  void print_line(std::string_view prefix, std::string_view text);
  void add_action(std::string action);
  // Returns the counts of problems and actions, and the final check.
  [[nodiscard]] std::string format_summary() const;
  // Returns the problems, the actions and the summary, one per line.
  [[nodiscard]] std::string to_string() const;
};

// Takes the volume exclusively, replays its logs and rebuilds what is damaged. Fails with EBUSY if
// the volume is in use. After any other failure or an interruption, call it again. Problems remain
// in `after` only if the volume lacks the free space for their repair.
Task<Result<RepairReport>> repair_volume(Environment environment, BlockDevice& disk,
                                         ProgressHandler handle_progress = {},
                                         ReportLineHandler handle_line = {});

}  // namespace rollfs
