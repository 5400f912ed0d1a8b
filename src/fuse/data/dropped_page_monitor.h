// Reports a possible loss if a read whose buffer is unknown may have filled dropped pages.
#pragma once

#include <atomic>

#include "fuse/data/page_invalidator.h"
#include "fuse/data/store_errors.h"
#include "fuse/host/pinned_ranges.h"

namespace rollfs {

// Covers the pages that PageWatcher does not watch. MappedReadWriter cannot save the data of a
// caller that the daemon may not trace, nor that of a direct read from another filesystem, which
// sends no request. Such a read can lose data only if a page that it has dirtied by pinning it is
// dropped. The report also hits reads into other memory, so it fails only the next FSYNC of the
// mapped file, and until then its RENAME and LINK.
class DroppedPageMonitor {
 public:
  DroppedPageMonitor(EventLoop& loop, dev_t device_number, WorkerThreads& workers,
                     InodeTable& table, PageInvalidator& pages, StoreErrors& errors)
      : device_number_(device_number),
        workers_(workers),
        table_(table),
        page_invalidator_(pages),
        errors_(errors),
        tasks_(loop) {}

  void record_page_read(KernelInodeId inode, uint32_t thread_id);
  void record_write_back(KernelInodeId inode, FileRange range);
  void record_invalidation(KernelInodeId inode);
  // A page of `inode` that was written back is not watched, although it can still be pinned.
  void record_unwatched_page(KernelInodeId inode);
  [[nodiscard]] bool has_unwatched_page(KernelInodeId inode) const {
    return files_.contains(inode) && files_.at(inode).has_unwatched_page;
  }
  // Call it for each FSYNC. A pending read can have pinned a page that has been written back.
  void record_synchronization(KernelInodeId inode, bool has_pending_read);
  // Call it when `inode` has no writable mapping left.
  void erase_file(KernelInodeId inode) { files_.erase(inode); }

  // A READ is being answered whose buffer may be in a mapping of `inode`.
  void record_unlocated_read(KernelInodeId inode);
  void report_possible_loss(InodeId id, std::string_view reason);

  // Call it after a crash of the daemon, which has dropped the references to the watched pages.
  void check_inherited_files();
  // Runs scan_pinned_ranges() on a worker.
  Task<std::optional<PinnedRanges>> find_pinned_ranges();

  // True while the processes that map `inode` are searched for direct reads.
  [[nodiscard]] bool is_scanning(KernelInodeId inode) const {
    return scans_.contains(inode) || awaits_inherited_scan(inode);
  }
  [[nodiscard]] bool is_idle() const { return scans_.empty() && inherited_files_.empty(); }
  // Returns when the scans for the pages that were dropped so far have ended.
  Task<> wait_for_scans(KernelInodeId inode);

  // The monitor is idle.
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  // By process, its `read_bytes` just after its first page READ. A worker sets it.
  using ReadCounters = std::map<pid_t, std::shared_ptr<std::atomic<uint64_t>>>;

  struct File {
    ReadCounters processes;  // Those that have read a page.
    uint32_t last_thread_id = 0;
    std::optional<FileRange> last_write_back;  // Since the last FSYNC.
    bool has_write_back = false;
    bool has_dropped_page = false;    // Of those that were written back.
    bool has_unwatched_page = false;  // The same.
  };

  struct Scans {
    uint64_t last_drop_number = 0;
    uint64_t scanned_drop_number = 0;
  };

  [[nodiscard]] bool awaits_inherited_scan(KernelInodeId inode) const {
    return inherited_files_.contains(inode);
  }
  Task<> scan_inherited_files();
  void start_scan(KernelInodeId inode, const File& file);
  Task<> scan_processes(KernelInodeId inode, InodeId id, ReadCounters processes);

  dev_t device_number_;
  WorkerThreads& workers_;
  InodeTable& table_;
  PageInvalidator& page_invalidator_;
  StoreErrors& errors_;
  std::map<KernelInodeId, File> files_;
  std::map<KernelInodeId, Scans> scans_;
  uint64_t last_drop_number_ = 0;
  std::map<KernelInodeId, InodeId> inherited_files_;  // Until their scan has ended.
  WaitQueue scan_finished_;
  TaskScope tasks_;
};

}  // namespace rollfs
