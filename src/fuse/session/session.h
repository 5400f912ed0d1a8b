// One FUSE connection, served from the successive filesystems of a node.
#pragma once

#include <sys/mount.h>

#include <filesystem>
#include <memory>

#include "base/saved_state.h"
#include "fuse/host/request_statistics.h"
#include "fuse/locks/lock_markers.h"
#include "fuse/protocol/handshake.h"
#include "fuse/protocol/reply_writers.h"
#include "fuse/state/inode_table.h"
#include "fuse/state/shared_state.h"
#include "node/frontend/request_scheduler.h"
#include "node/mount_backend.h"
#include "runtime/reactor.h"

namespace rollfs {

struct SessionOptions {
  // While the node has no filesystem or no lease, a request fails with EIO this long after its
  // arrival, unless the whole disk is unavailable. Without a value it waits.
  std::optional<Duration> request_timeout = 30s;
  // For the data of pending reads and writes. Further requests wait in the kernel.
  size_t max_request_memory_size = 128 * kMiB;
  // The kernel is asked to forget idle non-directories above this number.
  size_t max_inode_count = size_t{1} << 18;
  // The total size of the cached pages that shared mappings could change.
  uint64_t max_writable_page_size = 256 * kMiB;
  // For tests: uses WriteBackBarrier also on a kernel that needs none.
  bool forces_write_back_barrier = false;
  size_t reply_writer_count = ReplyWriters::choose_thread_count();
  // For tests: offers each eligible reply to the ReplyWriters, whatever the load.
  bool forces_reply_writers = false;
  // Keeps the blocked workers of a crashed daemon from holding its sockets and its disk. The
  // process must have no descriptor on the mount, whose copy a new worker would close.
  bool isolates_workers = false;
  // Of the mount. Identifies its files among the descriptors and mappings of a caller.
  dev_t device_number = 0;
  pid_t supervisor_id = 0;  // Or 0. It has the socket for the ForkMonitor.
  uint64_t mount_flags = MS_NOATIME;
  // Through which the session looks up the directories that other nodes rename.
  std::filesystem::path mountpoint;
  std::shared_ptr<LockMarkers> lock_markers = std::make_shared<LockMarkers>();
  // Runs the worker process, unless `device_number` is 0.
  std::filesystem::path worker_executable = "/proc/self/exe";
};

// Runs on the thread of the reactor. Destroy it only after stop() has returned or the connection
// was aborted, because it waits for threads that can be blocked behind unanswered requests.
class FuseSession : public MountFrontend {
 public:
  static Result<std::unique_ptr<FuseSession>> create(Reactor& reactor, FuseChannel channel,
                                                     SharedState& shared_state,
                                                     SessionOptions options);

  // Serves requests until the connection ends, which is a success. It must be running before
  // attach_filesystem(), and must be cancelled before `backend` is destroyed.
  virtual Task<Result<>> serve_requests(MountBackend& backend) = 0;

  // Fails new and waiting requests with ENOTCONN, waits for the running ones, detaches the
  // filesystem and empties the kernel's caches. Needs serve_requests(), unless that has returned.
  virtual Task<> stop() = 0;

  // Replaces SessionOptions::request_timeout.
  virtual void set_request_timeout(std::optional<Duration> timeout) = 0;
  // kWait stops neither the stores to shared mappings nor the truncation of a file that has one.
  virtual void set_change_policy(ChangePolicy policy) = 0;
  // Returns when no change is running, and the filesystem has the earlier stores to mappings.
  virtual Task<> drain_changes() = 0;

  // Returns how long ago the oldest request that suspend() would wait for has arrived, or 0.
  [[nodiscard]] virtual Duration get_oldest_request_age() = 0;

  // The kernel uses none of the replies so far after this time.
  [[nodiscard]] virtual TimePoint get_cache_expiry() const = 0;
  // Stops giving timeouts to entries, whose callers the saved state does not describe. Returns when
  // the earlier ones need no revocation any more.
  // Also writes the stores to mappings, which shortens suspend().
  virtual Task<> restrict_caching() = 0;
  // Undoes both.
  virtual void lift_caching_restriction() = 0;

  // Starts no further request, and returns when the running ones are answered. The session then
  // reads no request and makes no call into the node. Fails with EBUSY if it has no filesystem.
  // Call resume() after a failure or a cancellation too. detach_filesystem() also resumes it.
  virtual Task<Result<>> suspend() = 0;
  virtual void resume() = 0;
  // Writes the InodeTable, then the rest. Changes nothing, so another thread may call it while the
  // event loop is blocked. Fails unless the session is suspended.
  virtual Result<> save_state(StateWriter& writer) const = 0;
  // Call it on a new session, before serve_requests(). Sends nothing until the event loop runs. The
  // session is suspended until the node has attached its file locks or detached its filesystem.
  // The caller has restored `table` from `reader`, which it can do on another thread.
  virtual Result<> restore_state(InodeTable table, StateReader& reader) = 0;

  // Fills `memory`, and keeps it current from now on. Call it at most once.
  virtual void publish_state(RecoveryMemory& memory) = 0;
  // Writes the rest of what recover_state() needs, which is constant once INIT is answered.
  virtual void describe_connection(StateWriter& writer) const = 0;
  // Continues the session of a crashed daemon, as if its filesystem had been detached. Call it on a
  // new session, before serve_requests(). It keeps `memory` current too.
  virtual void recover_state(RecoveryMemory& memory, StateReader& connection) = 0;
  // Fails the requests that have not started with EIO.
  virtual void fail_waiting_requests() = 0;

  [[nodiscard]] virtual const InodeTable& get_inode_table() const = 0;
  // Returns nothing before INIT is answered.
  [[nodiscard]] virtual std::optional<KernelProtocol> get_protocol() const = 0;
  // Returns the number of requests with `opcode` that have arrived.
  [[nodiscard]] virtual uint64_t get_request_count(fuse_opcode opcode) const = 0;
  [[nodiscard]] virtual const RequestStatistics& get_statistics() const = 0;
  virtual RequestBacklog get_backlog() = 0;
  virtual InodeTable& get_inode_table() = 0;
};

}  // namespace rollfs
