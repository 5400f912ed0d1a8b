// Feeds the requests of the kernel to the CachedSize of each file, and executes its steps.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered_map.hpp>

#include "fuse/data/cached_size.h"
#include "fuse/data/page_invalidator.h"
#include "fuse/data/write_history.h"
#include "fuse/state/mount_worker.h"

namespace rollfs {

// Returns the inode whose lock the kernel holds during `request`, if that can change its size, or
// 0.
KernelInodeId find_resized_inode(const Request& request);
// The same for any request that shows that lock to be held.
KernelInodeId find_locked_inode(const Request& request);

// The requests of one file that have arrived with the kernel's lock on its inode.
struct LockHistory {
  // False if the last request, a WRITE of `size` bytes at `offset`, cannot continue an append. Its
  // call has `buffer_count` buffers, if that is known.
  [[nodiscard]] bool may_continue_append(uint64_t offset, uint64_t size,
                                         std::optional<uint64_t> buffer_count) const;

  uint64_t request_count = 0;
  // The end of the last WRITE, if that can be part of an append of several requests.
  std::optional<uint64_t> next_append_offset;
  // Of the last successful WRITE of a program. 0 without one, or if that has ended its call.
  std::optional<uint32_t> last_write_size;
  uint32_t last_write_thread_id = 0;  // Of that WRITE. 0 if it is unknown.
  // The rest is about the last request.
  uint32_t thread_id = 0;
  bool is_truncation = false;
  bool is_copy = false;
  bool is_preallocation = false;  // A FALLOCATE with only FALLOC_FL_KEEP_SIZE.
};

// The kernel uses its cached size without a request for appends, copies, AIO and page faults, and
// after a discarded reply also for lseek(). See docs/design/open-files.md.
class SizeUpdater {
 public:
  struct Dependencies {
    EventLoop& loop;
    FuseChannel channel;
    WorkerThreads& threads;
    MountWorker& worker;
    InodeTable& table;
    PageInvalidator& pages;
    std::function<void(KernelInodeId)> forget_inode;  // Lowers a lookup count by one.
    std::function<void(KernelInodeId)> fail_page_reads;
    // While this returns true, no request starts, so none may wait for another.
    std::function<bool()> is_draining;
  };

  explicit SizeUpdater(Dependencies dependencies)
      : services_(std::move(dependencies)), steps_(services_.loop), stores_(services_.loop) {}

  [[nodiscard]] const Dependencies& get_services() const { return services_; }

  // Call for the reply from which the kernel creates `inode`.
  void add_inode(KernelInodeId inode, uint64_t size);
  void erase_inode(KernelInodeId inode);
  // Call these when a request arrives, and when it has been answered with any result.
  void begin_request(const Request& request);
  void end_request(const Request& request);
  // Call these before and after a reply to `request` is sent whose `size` the kernel must store.
  void publish_caller(const Request& request, KernelInodeId inode, uint64_t size);
  void record_caller(const Request& request, KernelInodeId inode, uint64_t size);
  // Call it before a reply to `request` is sent that extends the size to `size`.
  void publish_extension(const Request& request, uint64_t size);
  // These pass on the WriteHistory of each file with a writable descriptor.
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);
  void publish_state();
  // Also takes over the callers that a crashed daemon has published.
  void recover_state();
  // A request about `inode` holds the kernel's lock on the directory `parent`.
  void record_parent_lock(KernelInodeId inode, KernelInodeId parent);

  // These results are valid until the next call for another inode, or the next suspension.
  const CachedSize& get_state(KernelInodeId inode) { return files_[inode].size; }
  LockHistory& get_lock_history(KernelInodeId inode) { return files_[inode].history; }
  // Calls `change` with the CachedSize of `inode`, and starts the steps that it then needs.
  void change_state(KernelInodeId inode, std::invocable<CachedSize&> auto&& change) {
    File& file = files_[inode];
    std::invoke(change, file.size);
    start_steps(inode, file);
  }
  // False if the kernel cannot have chosen `offset` for an append, apart from an inflated one.
  [[nodiscard]] bool may_be_append_offset(KernelInodeId inode, uint64_t offset);

  // A size that was read before a truncation must not become a goal after it.
  [[nodiscard]] uint64_t get_truncation_count() const { return truncation_count_; }
  void record_truncation(KernelInodeId inode) { files_[inode].truncation = ++truncation_count_; }
  [[nodiscard]] bool was_truncated(KernelInodeId inode, uint64_t earlier_truncation_count) {
    return files_[inode].truncation > earlier_truncation_count;
  }

  // Returns when the cached size is at least `size`, or the file has been truncated below that.
  // Waits for no lock of the cluster.
  Task<> raise_size(KernelInodeId inode, uint64_t size);
  // These three return false if `deadline` expires first.
  Task<bool> wait_for_state(KernelInodeId inode, std::function<bool(const CachedSize&)> is_reached,
                            TimePoint deadline = TimePoint::max());
  Task<bool> wait_for_callers(KernelInodeId inode, TimePoint deadline = TimePoint::max());
  // Returns true when the call of the last locked request has ended, or another has arrived.
  Task<bool> wait_for_locked_call(KernelInodeId inode, TimePoint deadline);

  // No STORE that starts during a drain holds a lookup count.
  [[nodiscard]] bool has_lookup_counts() const { return stores_.get_task_count() > 0; }
  Task<> release_lookup_counts() { return stores_.join(); }
  // No step starts afterward, and all waits end.
  void stop();

 private:
  struct File {
    CachedSize size;
    LockHistory history;
    uint64_t serial_number = 0;  // Tells the steps of an earlier inode with the same identifier.
    uint64_t truncation = 0;     // `truncation_count_` after the last one.
    KernelInodeId creation_parent = 0;
    KernelInodeId last_created_inode = 0;  // Of a directory.
    uint32_t creating_thread_id = 0;
    uint32_t overtaken_refetch_count = 0;
    uint64_t forced_caller_key = 0;  // Of the last published SETATTR or LINK.
    WriteHistory published_history;
    std::optional<uint64_t> published_size;  // See EntryKind::kInflatableSize.
    bool has_published_caller = false;
    std::shared_ptr<WorkerJob> refetch_job;  // Of the running kRefetch.
  };

  struct Step {
    SizeStep kind{};
    KernelInodeId inode = 0;
    uint64_t serial_number = 0;
  };

  // Returns null if the kernel has forgotten the inode since the start of `step`.
  File* find_file(const Step& step);
  void add_caller(KernelInodeId inode, uint64_t key, uint64_t size);
  static WriteHistory get_write_history(const File& file);
  void inherit_history(KernelInodeId inode, const WriteHistory& history);
  void publish_history(KernelInodeId inode, File& file, const WriteHistory& history);
  static std::optional<uint64_t> get_inflatable_size(const File& file);
  void publish_size(KernelInodeId inode, File& file, std::optional<uint64_t> size);
  void start_steps(KernelInodeId inode, File& file);
  void notify_waiters(KernelInodeId inode);
  Task<> run_step(Step step, bool has_lookup_count);
  Task<> store_size(Step step);
  Task<> drop_pages(Step step);
  Task<> pass_lock(Step step);
  Task<> check_forced_caller(Step step);
  Task<std::optional<uint64_t>> run_job(WorkerJobKind kind, KernelInodeId inode);
  Task<std::optional<uint64_t>> refetch_size(Step step);
  Task<> follow_refetch(KernelInodeId inode, uint64_t call_id, uint32_t thread_id,
                        std::shared_ptr<WorkerJob> job);
  Task<std::optional<uint64_t>> force_size(Step step);
  Task<> unblock_caller(KernelInodeId inode);

  Dependencies services_;
  boost::unordered_map<KernelInodeId, File> files_;  // A flat table would take twice the memory.
  std::map<KernelInodeId, WaitQueue> waiters_;
  uint64_t last_serial_number_ = 0;
  uint64_t truncation_count_ = 0;
  bool is_stopped_ = false;
  TaskScope steps_;
  TaskScope stores_;  // The steps with a lookup count.
};

}  // namespace rollfs
