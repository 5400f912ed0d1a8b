#include "fuse/host/worker_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "base/scope_exit.h"
#include "fuse/host/worker_main.h"

namespace rollfs {

Result<std::unique_ptr<WorkerProcess>> WorkerProcess::start(Reactor& reactor,
                                                            const WorkerOptions& options) {
  std::unique_ptr<WorkerProcess> process(new WorkerProcess());
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error("cannot create the socket of the worker process");
  }
  process->socket_ = FileDescriptor(ends[0]);
  const FileDescriptor socket(ends[1]);
  ::fcntl(process->socket_.get(), F_SETFL, O_NONBLOCK);
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    return make_system_error("cannot create the pipe of the worker process");
  }
  process->liveness_pipe_ = FileDescriptor(ends[0]);
  const FileDescriptor liveness_pipe(ends[1]);
  process->socket_watch_ = TRY(reactor.watch_socket(process->socket_.get()));
  process->liveness_watch_ = TRY(reactor.watch_descriptor(process->liveness_pipe_.get()));
  TRY(process->spawn_process(options, socket.get(), liveness_pipe.get()));
  return process;
}

Result<> WorkerProcess::spawn_process(const WorkerOptions& options, int socket, int liveness_pipe) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  const ScopeExit destroy_actions([&] { ::posix_spawn_file_actions_destroy(&actions); });
  ::posix_spawn_file_actions_adddup2(&actions, socket, kWorkerSocket);
  ::posix_spawn_file_actions_adddup2(&actions, liveness_pipe, kWorkerLivenessPipe);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, kWorkerLivenessPipe + 1);
  // The reader of a stream would wait for a worker that outlives its daemon.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    ::posix_spawn_file_actions_addopen(&actions, stream, "/dev/null", O_RDWR, 0);
  }
  std::array<std::string, 5> arguments{program_invocation_name, std::string(kWorkerSubcommand),
                                       std::to_string(options.device_number), options.mountpoint,
                                       std::to_string(options.channel_descriptor)};
  std::array<char*, arguments.size() + 1> pointers{};
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  errno = ::posix_spawn(&process_id_, options.executable.c_str(), &actions, nullptr,
                        pointers.data(), environ);
  if (errno != 0) {
    return make_system_error("cannot start the worker process {}", options.executable.string());
  }
  return {};
}

void WorkerProcess::kill_process() const {
  if (process_id_ != 0) {
    ::kill(process_id_, SIGKILL);
  }
}

Task<> WorkerProcess::wait_for_termination() {
  for (char byte = 0; ::read(liveness_pipe_.get(), &byte, 1) != 0;) {
    co_await liveness_watch_->readable.wait();
  }
}

Task<> WorkerProcess::reap_process(EventLoop& loop) {
  constexpr Duration kMaxPollInterval = 1s;
  for (Duration interval = 100us; ::waitpid(process_id_, nullptr, WNOHANG) == 0;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await sleep_for(loop, interval);
  }
  process_id_ = 0;
}

}  // namespace rollfs
