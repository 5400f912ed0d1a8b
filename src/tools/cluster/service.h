// A background process group that outlives the command that starts it.
#pragma once

#include <span>

#include "base/units.h"
#include "tools/cluster/process.h"

namespace rollfs {

// A record file identifies the group to later commands. A process that merely reuses the recorded
// pid is never taken for a member.
class Service {
 public:
  // Loads the record, if there is one. Both paths are canonical.
  Service(std::string name, std::filesystem::path log_path, std::filesystem::path record_path);

  Result<> start(const CommandLine& command);
  // Signals every member. Does nothing if the service is not running.
  void send_signal(const ProcessTable& processes, int signal) const;

  [[nodiscard]] bool is_running(const ProcessTable& processes) const;
  [[nodiscard]] bool is_paused(const ProcessTable& processes) const;
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const std::filesystem::path& get_log_path() const { return log_path_; }

  // Returns the remainder of the first complete line since start() that begins with `prefix`.
  [[nodiscard]] std::optional<std::string> find_log_line(std::string_view prefix) const;
  // Returns an error with the name, `problem` and the end of the log.
  [[nodiscard]] Failure make_failure(int code, std::string_view problem) const;

 private:
  [[nodiscard]] std::vector<ProcessStatus> get_live_members(const ProcessTable& processes) const;
  [[nodiscard]] bool is_own_group(const std::vector<ProcessStatus>& members) const;

  std::string name_;
  std::filesystem::path log_path_;
  std::filesystem::path record_path_;
  pid_t leader_pid_ = 0;  // Also the identifier of the group. 0 if it was never started.
  uint64_t leader_start_time_ = 0;
  uint64_t log_offset_ = 0;  // The size of the log at start().
};

// Returns when each service has logged a line that begins with `prefix`. Fails as soon as one of
// them exits without it.
Result<> wait_for_log_line(std::span<const Service> services, std::string_view prefix,
                           Duration timeout);

// Fails with ETIMEDOUT, naming a service that is still running.
Result<> wait_for_exit(std::span<const Service> services, Duration timeout);

}  // namespace rollfs
