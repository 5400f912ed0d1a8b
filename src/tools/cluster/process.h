// Creation of processes, and the process table of the host.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace rollfs {

// The executable, which PATH resolves if it contains no slash, followed by its arguments.
using CommandLine = std::vector<std::string>;

// Starts a process as the leader of a new session and process group. Its standard output and error
// are appended to `log_path`. It inherits no descriptor, signal mask or ignored signal.
Result<pid_t> spawn_process(const CommandLine& command, const std::filesystem::path& log_path);

// Runs `command` to completion. Unless it exits with status 0, the error holds its output.
Result<> run_process(const CommandLine& command, const std::filesystem::path& log_path);

// Returns 0 if the log does not exist.
uint64_t get_log_size(const std::filesystem::path& log_path);
// Returns the last lines of the log that follow `offset`, for an error message.
std::string read_log_tail(const std::filesystem::path& log_path, uint64_t offset);

struct ProcessStatus {
  pid_t pid = 0;
  pid_t group_id = 0;
  uint64_t start_time = 0;  // Clock ticks since boot. Distinguishes the users of one pid.
  bool is_stopped = false;
  bool is_exiting = false;
  bool has_exited = false;  // A zombie without a remaining thread.
};

// Returns nothing if no process has this pid.
std::optional<ProcessStatus> read_process_status(pid_t pid);

// The members of each process group, by group identifier.
using ProcessTable = std::map<pid_t, std::vector<ProcessStatus>>;
ProcessTable read_process_table();

}  // namespace rollfs
