// The messages between a daemon and its worker process. Both run the same binary, so the encoding
// has no version.
#pragma once

#include <memory>

#include "base/file_descriptor.h"
#include "fuse/protocol/channel.h"
#include "fuse/protocol/worker_job.h"

namespace rollfs {

// How the worker finds an inode.
struct WorkerTarget {
  FuseNodeId node_id = 0;
  InodeId id;
  std::string path;      // From the root of the volume. Used only without CAP_DAC_READ_SEARCH.
  bool is_open = false;  // The descriptors in /proc are the last resort.
};

struct PathElement {
  RecordNumber parent_number = 0;
  std::string name;

  auto operator<=>(const PathElement&) const = default;
};

struct FutexWait {
  uint64_t file_offset = 0;
  uint32_t expected_value = 0;

  auto operator<=>(const FutexWait&) const = default;
};

// Each kind of job uses at most one of the vectors.
struct WorkerArguments {
  std::vector<PathElement> path;
  std::vector<FileRange> ranges;
  std::vector<uint64_t> offsets;
  std::vector<FutexWait> waits;
  // False if a caller that waits for the job can hold a lock on the path of the inode.
  bool may_walk_path = true;
  uint64_t min_dirty_size = 0;
  uint32_t instance = 0;  // Only lets equal jobs run concurrently.

  auto operator<=>(const WorkerArguments&) const = default;
};

struct WorkerCall {
  WorkerJobKey key;
  WorkerTarget target;
  WorkerArguments arguments;
  std::shared_ptr<const FileDescriptor> pipe;  // The write end, for kSplicePages.
};

struct WorkerCommand {
  uint64_t job_id = 0;
  WorkerCall call;
};

enum class JobStage : uint8_t {
  kSent,
  // The daemon answers the requests of this stage at once, without a lock or the lease.
  kOpening,
  kRunning,
  kFinished,
};

// Precedes the first system call of `stage`.
struct WorkerReport {
  uint64_t job_id = 0;
  JobStage stage{};
  uint32_t thread_id = 0;
  uint32_t proc_thread_id = 0;  // In the PID namespace of /proc.
  WorkerResult result;          // With kFinished.
};

// `socket` has the type SOCK_SEQPACKET. These fail with EPIPE if the other process has closed it,
// and with EAGAIN if it is non-blocking and they would block.
Result<> send_command(int socket, uint64_t job_id, const WorkerCall& call);
Result<WorkerCommand> receive_command(int socket);
Result<> send_report(int socket, const WorkerReport& report);
Result<WorkerReport> receive_report(int socket);

}  // namespace rollfs
