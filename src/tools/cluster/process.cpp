#include "tools/cluster/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <boost/algorithm/string.hpp>
#include <csignal>

#include "base/parse.h"
#include "base/scope_exit.h"
#include "tools/cluster/text_file.h"

namespace rollfs {

Result<pid_t> spawn_process(const CommandLine& command, const std::filesystem::path& log_path) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const ScopeExit destroy_arguments([&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  });

  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  // The working directory of the caller may be inside a mount, which it would keep busy.
  posix_spawn_file_actions_addchdir_np(&actions, "/");

  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> arguments;
  for (const std::string& argument : command) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);

  pid_t pid = 0;
  const int code =
      posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  if (code != 0) {
    return add_context(Error{.code = code}, fmt::format("cannot run {}", command[0]));
  }
  return pid;
}

Result<> run_process(const CommandLine& command, const std::filesystem::path& log_path) {
  const uint64_t log_offset = get_log_size(log_path);
  const pid_t pid = TRY(spawn_process(command, log_path));
  int status = 0;
  if (::waitpid(pid, &status, 0) < 0) {
    return make_system_error("cannot wait for {}", command[0]);
  }
  if (status != 0) {
    return make_error(EIO, "`{}` failed:\n{}", boost::join(command, " "),
                      read_log_tail(log_path, log_offset));
  }
  return {};
}

uint64_t get_log_size(const std::filesystem::path& log_path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(log_path, error);
  return error ? 0 : size;
}

std::string read_log_tail(const std::filesystem::path& log_path, uint64_t offset) {
  constexpr ptrdiff_t kMaxLineCount = 10;
  std::vector<std::string> lines;
  boost::split(lines, boost::trim_copy(read_text_file(log_path, offset).value_or("")),
               boost::is_any_of("\n"));
  lines.erase(lines.begin(), lines.end() - std::min(std::ssize(lines), kMaxLineCount));
  return "  " + boost::join(lines, "\n  ");
}

std::optional<ProcessStatus> read_process_status(pid_t pid) {
  // Field numbers of /proc/PID/stat, from proc(5).
  constexpr size_t kStateField = 3;
  constexpr size_t kGroupField = 5;
  constexpr size_t kFlagsField = 9;
  constexpr size_t kThreadCountField = 20;
  constexpr size_t kStartTimeField = 22;
  constexpr uint64_t kExitingFlag = 0x4;  // PF_EXITING

  const std::string text = read_text_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  // The command name precedes the state, and may contain spaces and parentheses.
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) {
    return std::nullopt;
  }
  std::vector<std::string> fields;
  boost::split(fields, text.substr(name_end + 2), boost::is_any_of(" "));
  const auto get_integer = [&](size_t field) {
    return parse_integer<uint64_t>(fields.at(field - kStateField)).value_or(0);
  };
  const std::string& state = fields[0];
  return ProcessStatus{
      .pid = pid,
      .group_id = static_cast<pid_t>(get_integer(kGroupField)),
      .start_time = get_integer(kStartTimeField),
      .is_stopped = state == "T",
      .is_exiting = (get_integer(kFlagsField) & kExitingFlag) != 0,
      .has_exited = (state == "Z" || state == "X") && get_integer(kThreadCountField) <= 1};
}

ProcessTable read_process_table() {
  ProcessTable table;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::optional<pid_t> pid = parse_integer<pid_t>(entry.path().filename().string());
    if (const auto status = pid ? read_process_status(*pid) : std::nullopt) {
      table[status->group_id].push_back(*status);
    }
  }
  return table;
}

}  // namespace rollfs
