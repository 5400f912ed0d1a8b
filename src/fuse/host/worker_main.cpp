#include "fuse/host/worker_main.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <csignal>
#include <fstream>

#include "base/threads.h"
#include "fuse/host/job_executor.h"
#include "runtime/thread_launcher.h"

namespace rollfs {
namespace {

constexpr int kIdleTimeoutMilliseconds = 1000;

uint32_t read_proc_thread_id() {
  uint32_t thread_id = 0;
  std::ifstream("/proc/thread-self/stat") >> thread_id;
  return thread_id;
}

// The daemon bounds the number of running jobs, and so that of the threads.
class JobDispatcher {
 public:
  JobDispatcher(dev_t device_number, const std::filesystem::path& mountpoint,
                int channel_descriptor)
      : opener_(device_number, mountpoint, channel_descriptor) {}

  [[noreturn]] void run() {
    const FileDescriptor mount_table(::open("/proc/thread-self/mountinfo", O_RDONLY | O_CLOEXEC));
    for (bool may_hold_mount = false;;) {
      std::array<pollfd, 2> events{
          {{.fd = kWorkerSocket, .events = POLLIN}, {.fd = mount_table.get(), .events = POLLPRI}}};
      const int event_count = ::poll(events.data(), may_hold_mount ? 2 : 1,
                                     may_hold_mount ? kIdleTimeoutMilliseconds : -1);
      if (event_count == 0 || events[1].revents != 0) {
        may_hold_mount = running_count_ > 0;
        opener_.release_detached_mount();
      }
      if (events[0].revents != 0) {
        opener_.release_expired_mount();
        may_hold_mount = true;
        start_next_job();
      }
    }
  }

 private:
  void start_next_job() {
    Result<WorkerCommand> command = receive_command(kWorkerSocket);
    if (!command) {
      ::_exit(command.error().code == EPIPE ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    ++running_count_;
    launcher_.start_task(std::packaged_task<void()>(
        std::bind_front(&JobDispatcher::run_job, this, std::move(*command))));
  }

  // A report fails only if the daemon has ended, which run() notices.
  void run_job(const WorkerCommand& command) {
    thread_local const uint32_t proc_thread_id = read_proc_thread_id();
    WorkerReport report{.job_id = command.job_id,
                        .thread_id = static_cast<uint32_t>(::gettid()),
                        .proc_thread_id = proc_thread_id};
    const auto report_stage = [&](JobStage stage) {
      report.stage = stage;
      std::ignore = send_report(kWorkerSocket, report);
    };
    report_stage(JobStage::kRunning);
    Result<WorkerResult> result = executor_.execute_job(command.call, report_stage);
    report.result = result ? std::move(*result) : WorkerResult{.error_code = result.error().code};
    report_stage(JobStage::kFinished);
    --running_count_;
  }

  InodeOpener opener_;
  JobExecutor executor_{opener_};
  ThreadLauncher launcher_;
  std::atomic<size_t> running_count_ = 0;
};

}  // namespace

void run_worker(dev_t device_number, const std::filesystem::path& mountpoint,
                int channel_descriptor) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::prctl(PR_SET_NAME, "rollfs-worker");
  ::mlockall(MCL_CURRENT | MCL_ONFAULT);  // Other nodes wait for the jobs.
  std::jthread dispatcher = start_thread_with_retry([&] {
    // Unlike unshare(2), the seccomp filters of containers permit this call.
    ::close_range(kWorkerLivenessPipe, kWorkerLivenessPipe, CLOSE_RANGE_UNSHARE);
    JobDispatcher(device_number, mountpoint, channel_descriptor).run();
  });
  dispatcher.join();
  ::_exit(EXIT_FAILURE);
}

}  // namespace rollfs
