// The processes of one run that spans machines. They coordinate through files in its tree.
#pragma once

#include "tools/bench/bench_mount.h"

namespace rollfs {

// Process 0 creates and removes the tree. A group of one process makes no call.
struct ProcessGroup {
  static constexpr uint32_t kMaxSize = 1U << 16;
  // A process announces this step last, also after a failure.
  static constexpr std::string_view kFinalStep = "finished";

  std::string name;  // The same in all processes. May be empty if there is only one.
  uint32_t size = 1;
  uint32_t index = 0;

  [[nodiscard]] Result<> validate() const;
  [[nodiscard]] bool is_leader() const { return index == 0; }

  // Records that this process has reached `step`.
  Result<> announce_step(BenchMount& mount, std::string_view step) const;
  // Returns when the first `process_count` processes have reached `step`. Fails with ETIMEDOUT,
  // or with ECANCELED if one has ended before that step.
  Result<> wait_for_step(BenchMount& mount, const BenchRun& run, std::string_view step,
                         uint32_t process_count, Duration timeout) const;
};

}  // namespace rollfs
