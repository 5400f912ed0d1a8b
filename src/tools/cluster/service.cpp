#include "tools/cluster/service.h"

#include <algorithm>
#include <csignal>
#include <fstream>

#include "tools/cluster/polling.h"
#include "tools/cluster/text_file.h"

namespace rollfs {
namespace {

int64_t to_seconds(Duration duration) { return duration / 1s; }

}  // namespace

Service::Service(std::string name, std::filesystem::path log_path,
                 std::filesystem::path record_path)
    : name_(std::move(name)), log_path_(std::move(log_path)), record_path_(std::move(record_path)) {
  std::ifstream record(record_path_);
  if (!(record >> leader_pid_ >> leader_start_time_ >> log_offset_) || leader_pid_ <= 1) {
    leader_pid_ = 0;
  }
}

Result<> Service::start(const CommandLine& command) {
  log_offset_ = get_log_size(log_path_);
  leader_pid_ = TRY(spawn_process(command, log_path_));
  // A child that has not been reaped has a status even if it has exited.
  leader_start_time_ = read_process_status(leader_pid_).value_or(ProcessStatus{}).start_time;
  return replace_text_file(record_path_,
                           fmt::format("{} {} {}\n", leader_pid_, leader_start_time_, log_offset_));
}

void Service::send_signal(const ProcessTable& processes, int signal) const {
  if (is_running(processes)) {
    ::kill(-leader_pid_, signal);
  }
}

bool Service::is_running(const ProcessTable& processes) const {
  return !get_live_members(processes).empty();
}

bool Service::is_paused(const ProcessTable& processes) const {
  const std::vector<ProcessStatus> members = get_live_members(processes);
  return !members.empty() && std::ranges::all_of(members, &ProcessStatus::is_stopped);
}

std::optional<std::string> Service::find_log_line(std::string_view prefix) const {
  const std::string log = "\n" + read_text_file(log_path_, log_offset_).value_or("");
  const size_t match = log.find(fmt::format("\n{}", prefix));
  if (match == std::string::npos) {
    return std::nullopt;
  }
  const size_t begin = match + 1 + prefix.size();
  const size_t end = log.find('\n', begin);
  return end == std::string::npos ? std::nullopt : std::optional(log.substr(begin, end - begin));
}

Failure Service::make_failure(int code, std::string_view problem) const {
  return make_error(code, "{} {}; {} ends with:\n{}", name_, problem, log_path_.string(),
                    read_log_tail(log_path_, log_offset_));
}

std::vector<ProcessStatus> Service::get_live_members(const ProcessTable& processes) const {
  const auto group = processes.find(leader_pid_);
  if (leader_pid_ == 0 || group == processes.end() || !is_own_group(group->second)) {
    return {};
  }
  std::vector<ProcessStatus> members = group->second;
  std::erase_if(members, [](const ProcessStatus& member) { return member.has_exited; });
  return members;
}

bool Service::is_own_group(const std::vector<ProcessStatus>& members) const {
  const auto leader = std::ranges::find(members, leader_pid_, &ProcessStatus::pid);
  if (leader != members.end()) {
    return leader->start_time == leader_start_time_;
  }
  // Without a leader, the log identifies the group. An exiting process has closed its log, but
  // may still hold sockets and locks.
  const auto writes_to_log = [&](const ProcessStatus& member) {
    std::error_code error;
    return std::filesystem::read_symlink(fmt::format("/proc/{}/fd/2", member.pid), error) ==
           log_path_;
  };
  return std::ranges::any_of(members, writes_to_log) ||
         std::ranges::all_of(members, &ProcessStatus::is_exiting);
}

Result<> wait_for_log_line(std::span<const Service> services, std::string_view prefix,
                           Duration timeout) {
  std::vector<Service> pending(services.begin(), services.end());
  auto exited = pending.end();
  const bool is_decided = wait_until(
      [&] {
        // Read before the logs, so that a service that logs the line and then exits succeeds.
        const ProcessTable processes = read_process_table();
        std::erase_if(pending, [&](const Service& service) {
          return service.find_log_line(prefix).has_value();
        });
        exited = std::ranges::find_if(
            pending, [&](const Service& service) { return !service.is_running(processes); });
        return pending.empty() || exited != pending.end();
      },
      timeout);
  if (!is_decided) {
    return pending.front().make_failure(
        ETIMEDOUT, fmt::format("did not start within {} s", to_seconds(timeout)));
  }
  if (!pending.empty()) {
    return exited->make_failure(EIO, "failed to start");
  }
  return {};
}

Result<> wait_for_exit(std::span<const Service> services, Duration timeout) {
  auto running = services.end();
  const auto have_all_exited = [&] {
    const ProcessTable processes = read_process_table();
    running = std::ranges::find_if(
        services, [&](const Service& service) { return service.is_running(processes); });
    return running == services.end();
  };
  if (!wait_until(have_all_exited, timeout)) {
    return running->make_failure(ETIMEDOUT,
                                 fmt::format("did not exit within {} s", to_seconds(timeout)));
  }
  return {};
}

}  // namespace rollfs
