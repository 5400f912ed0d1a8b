// Reports each new process of this PID namespace, from the task records of perf_event_open(2).
#pragma once

#include <linux/perf_event.h>
#include <sys/types.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace rollfs {

// Unlike the process event connector, it works in every PID and network namespace. It needs
// CAP_PERFMON or CAP_SYS_ADMIN, and its records end with this process.
class PerfForkReader {
 public:
  static Result<PerfForkReader> create();

  // As ForkMonitor::read_forks().
  std::optional<Duration> read_forks(
      const std::function<void(pid_t child_id, pid_t parent_id)>& handle_fork);

 private:
  struct Unmapper {
    void operator()(perf_event_mmap_page* page) const;
  };

  // The ring buffer of one CPU.
  struct Ring {
    std::unique_ptr<perf_event_mmap_page, Unmapper> page;
    Duration last_record_time{0};
  };

  // Moves the records to `pending_forks_`. Lowers `drop_time` if later ones may have been dropped.
  void drain_ring(Ring& ring, std::optional<Duration>& drop_time);

  std::vector<Ring> rings_;
  std::multimap<Duration, std::pair<pid_t, pid_t>> pending_forks_;  // Child and parent, by time.
};

}  // namespace rollfs
