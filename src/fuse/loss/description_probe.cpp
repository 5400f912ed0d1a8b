#include "fuse/loss/description_probe.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <functional>
#include <map>
#include <mutex>

#include "base/file_descriptor.h"
#include "fuse/caller/process_status.h"
#include "fuse/caller/process_watcher.h"
#include "fuse/worker/internal_call.h"
#include "runtime/system_clock.h"

namespace rollfs {
namespace {

constexpr Duration kTimeout = 2s;

struct RunningProbes {
  std::unique_lock<std::mutex> lock;
  std::map<uint32_t, std::optional<ProbedDescription>>& results;  // By the probing thread.
};

RunningProbes lock_running_probes() {
  static std::mutex mutex;
  static std::map<uint32_t, std::optional<ProbedDescription>> results;
  return {std::unique_lock(mutex), results};
}

// `cause_request` gets a pidfd of the thread's process.
std::optional<ProbedDescription> run_probe(pid_t thread_id,
                                           const std::function<void(int)>& cause_request) {
  const pid_t process_id = read_process_ids(thread_id).value_or(ProcessIds()).process_id;
  const FileDescriptor process = open_process(process_id);
  if (!process.is_valid()) {
    return std::nullopt;
  }
  const InternalCall call;
  lock_running_probes().results.try_emplace(::gettid());
  cause_request(process.get());
  return lock_running_probes().results.extract(::gettid()).mapped();
}

}  // namespace

std::optional<ProbedDescription> probe_descriptor(pid_t thread_id, int descriptor) {
  return run_probe(thread_id, [&](int process) {
    const FileDescriptor copy(static_cast<int>(::syscall(SYS_pidfd_getfd, process, descriptor, 0)));
    // The thread can have a descriptor table of its own.
    if (::syscall(SYS_kcmp, ::gettid(), thread_id, KCMP_FILE, copy.get(), descriptor) == 0) {
      struct flock lock{.l_type = F_RDLCK};
      ::fcntl(copy.get(), F_GETLK, &lock);
    }
  });
}

std::optional<ProbedDescription> probe_mapping(pid_t thread_id, uint64_t address) {
  return run_probe(thread_id, [&](int process) {
    char byte = 0;
    const iovec local{&byte, 1};
    const iovec remote{std::bit_cast<void*>(address), 1};
    if (::process_vm_readv(thread_id, &local, 1, &remote, 1, 0) == 1) {  // The page is cached.
      // A new page cannot be evicted from the LRU batch of another CPU. move_pages() drains those.
      const int numa_node = 0;
      ::syscall(SYS_move_pages, 0, 0UL, nullptr, &numa_node, nullptr, 0);
      ::syscall(SYS_process_madvise, process, &remote, 1, MADV_PAGEOUT, 0);
      ::process_vm_readv(thread_id, &local, 1, &remote, 1, 0);
    }
  });
}

Task<bool> wait_for_probes(WorkerThreads::Job& job) {
  return job.wait_until(SystemClock().get_time() + kTimeout);
}

// Another thread that waits for the page of a failed READ sends its own.
bool try_answer_probe(const Request& request, FuseChannel channel) {
  const fuse_in_header& header = request.header;
  if (header.opcode != FUSE_GETLK && header.opcode != FUSE_FLUSH && !request.is_page_read()) {
    return false;
  }
  const RunningProbes probes = lock_running_probes();
  const auto probe = probes.results.find(header.pid);
  if (probe == probes.results.end()) {
    return false;
  }
  // The arguments of all three requests begin with the file handle.
  probe->second = {header.nodeid, request.get_argument<uint64_t>()};
  channel.send_error(header.unique, EIO);
  return true;
}

}  // namespace rollfs
