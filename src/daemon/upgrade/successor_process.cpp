#include "daemon/upgrade/successor_process.h"

#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/scope_exit.h"
#include "fuse/host/process_watcher.h"

namespace rollfs {
namespace {

constexpr int kInheritedSocket = STDERR_FILENO + 1;
constexpr Duration kReapTimeout = 1s;
constexpr Duration kReapInterval = 1ms;

}  // namespace

Task<Result<std::shared_ptr<SuccessorProcess>>> SuccessorProcess::start(
    WorkerThreads& workers, std::string binary, std::filesystem::path mountpoint) {
  auto channels = CO_TRY(HandoverChannel::create_pair());
  auto process = std::make_shared<SuccessorProcess>(std::move(channels.first));
  const auto inherited = std::make_shared<HandoverChannel>(std::move(channels.second));
  const auto result = std::make_shared<Result<>>();
  const HandoverCommandLine command(binary, kDaemonRole, kInheritedSocket, mountpoint);
  // If this task is cancelled, the job holds the last reference and so terminates the process.
  const std::shared_ptr<WorkerThreads::Job> job =
      workers.start_job([process, inherited, result, command]() mutable {
        *result =
            std::exchange(process, nullptr)->spawn_process(command, inherited->get_descriptor());
        *inherited = HandoverChannel({});
      });
  co_await job->wait();
  CO_TRY(*result);
  co_return process;
}

Result<> SuccessorProcess::spawn_process(HandoverCommandLine command, int socket) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawnattr_init(&attributes);
  const ScopeExit destroy_arguments([&] {
    ::posix_spawn_file_actions_destroy(&actions);
    ::posix_spawnattr_destroy(&attributes);
  });
  ::posix_spawn_file_actions_adddup2(&actions, socket, kInheritedSocket);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, kInheritedSocket + 1);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  const std::vector<char*> arguments = command.list_pointers();
  pid_t process_id = 0;
  errno =
      ::posix_spawn(&process_id, arguments[0], &actions, &attributes, arguments.data(), environ);
  if (errno != 0) {
    return make_system_error("cannot execute it");
  }
  process_id_ = process_id;
  return {};
}

std::string SuccessorProcess::terminate_process() {
  const pid_t process_id = std::exchange(process_id_, 0);
  if (process_id == 0) {
    return "is not running";
  }
  ::kill(process_id, SIGKILL);
  ::kill(-process_id, SIGKILL);  // The children of a script.
  // A pidfd would signal the exit before the tracer of the process, if any, lets it be reaped.
  for (Duration time{0}; time < kReapTimeout; time += kReapInterval) {
    if (int status = 0; ::waitpid(process_id, &status, WNOHANG) == process_id) {
      return describe_exit_status(status);
    }
    std::this_thread::sleep_for(kReapInterval);
  }
  return "was killed";
}

}  // namespace rollfs
