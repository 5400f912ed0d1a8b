// The offline repair of a volume.
#pragma once

#include "fsck/fsck.h"

namespace rollfs {

struct RepairReport {
  static constexpr size_t kMaxListedActionCount = 100'000;

  FsckReport before;  // The check after the replay of the logs.
  uint64_t action_count = 0;
  std::vector<std::string> actions;  // The first kMaxListedActionCount.
  FsckReport after;

  void add_action(std::string action);
  // Returns the problems, the actions and the final check, one per line.
  [[nodiscard]] std::string to_string() const;
};

// Takes the volume exclusively, replays its logs and rebuilds what is damaged. Fails with EBUSY if
// the volume is in use. After any other failure or an interruption, call it again. Problems remain
// in `after` only if the volume lacks the free space for their repair.
Task<Result<RepairReport>> repair_volume(Environment environment, BlockDevice& disk,
                                         ProgressHandler handle_progress = {});

}  // namespace rollfs
