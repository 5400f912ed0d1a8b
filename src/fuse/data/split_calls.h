// Keeps the lock of a file across the requests into which the kernel splits one read or write.
#pragma once

#include "fuse/data/writable_pages.h"

namespace rollfs {

// No request says that another one follows (fuse_direct_io()), so /proc supplies the size of the
// call. A call can also end early, or wait for a page of its buffer whose READ needs the lock. The
// lock is therefore released at any other request of the thread about the file, or at a timeout.
// See docs/design/open-files.md.
class SplitCalls {
 public:
  SplitCalls(SizeUpdater& sizes, WritablePages& writable_pages, dev_t device_number,
             std::function<bool()> has_lease)
      : loop_(sizes.get_services().loop),
        size_updater_(sizes),
        writable_pages_(writable_pages),
        device_number_(device_number),
        has_lease_(std::move(has_lease)) {}

  // Sets Request::call_lock if `request` continues a call. Call it for each arriving request.
  void observe_request(Request& request);
  // Call it when the scheduler and the throttle have admitted `request`.
  void record_admission(const Request& request);
  // False if execute_part() would only call `transfer` for the READ or WRITE `request`.
  [[nodiscard]] static bool may_be_part(const Request& request);
  // Calls `transfer`, which uses Request::call_lock and yields the number of transferred bytes.
  Task<Result<size_t>> execute_part(Filesystem& filesystem, InodeId id, Request& request,
                                    std::function<Task<Result<size_t>>()> transfer);
  // Releases the lock of the call of `request`, if it has one.
  void end_call(const Request& request);
  // Precedes the destruction of the filesystem.
  void end_all_calls() { calls_.clear(); }
  Task<> wait_for_calls();
  [[nodiscard]] bool has_calls() const { return !calls_.empty(); }
  [[nodiscard]] bool has_writes() const;

 private:
  using CallKey = std::pair<KernelInodeId, uint32_t>;  // With the thread.

  struct Call {
    RetainedLock lock;
    // For a write. The operation of a part keeps it beyond a timeout.
    std::shared_ptr<WritablePages::ChangeGuard> change;
    uint64_t next_offset = 0;
    uint64_t end_offset = 0;
    // These count only while the daemon runs and has its lease.
    Duration remaining_time{};
    Duration age{};
  };

  Call* find_call(const Request& request);
  void set_timeout(const Request& request, Duration timeout);
  Task<std::optional<uint64_t>> find_call_size(InodeId id, const Request& request);
  Task<Result<>> begin_call(Filesystem& filesystem, InodeId id, Request& request);
  Task<> expire_calls();

  EventLoop& loop_;
  SizeUpdater& size_updater_;
  WritablePages& writable_pages_;
  dev_t device_number_;
  std::function<bool()> has_lease_;
  std::map<CallKey, Call> calls_;
  TaskScope expiry_task_{loop_};
};

}  // namespace rollfs
