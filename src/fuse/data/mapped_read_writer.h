// Saves the data of a read() whose buffer is a shared mapping of a file on this mount.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "fuse/data/page_watcher.h"
#include "fuse/data/writable_pages.h"
#include "fuse/host/read_destination.h"
#include "fuse/state/request_queue.h"

namespace rollfs {

// The kernel pins the pages of the buffer before it sends the READ, and an invalidation drops them
// even so. The reply would then fill pages that no longer belong to the file. Pinning dirties a
// page, so a write-back precedes such a loss. After a write-back, the next READ of each thread
// therefore locates its buffer, and writes the parts that lie in a mapping to the mapped file.
// If the location is ambiguous it fails with EAGAIN, on which io_uring pins the buffer again.
// Where that is not possible, PageWatcher saves the data after the reply.
class MappedReadWriter {
 public:
  // `forget_inode` lowers a lookup count by one.
  MappedReadWriter(dev_t device_number, WorkerThreads& workers, InodeTable& table,
                   PageInvalidator& pages, WritablePages& writable_pages,
                   DroppedPageMonitor& dropped_pages, PageWatcher& watcher, RequestQueue& requests,
                   std::function<void(KernelInodeId)> forget_inode)
      : device_number_(device_number),
        workers_(workers),
        table_(table),
        page_invalidator_(pages),
        writable_pages_(writable_pages),
        dropped_pages_(dropped_pages),
        watcher_(watcher),
        requests_(requests),
        forget_inode_(std::move(forget_inode)) {}

  void record_write_back(const Request& request);
  // Call after a descriptor of `inode` has been released.
  void record_release(KernelInodeId inode);
  // Call when `request` is answered.
  void record_reply(const Request& request);

  // Release 1.2.1 and a restarted daemon find the files that had a write-back in
  // `inodes_with_pages`. That includes those whose pages were dropped under a waiting READ.
  void export_files(InodeBitmap& inodes_with_pages) const;
  void import_files(const InodeBitmap& inodes_with_pages);
  // These include PageWatcher and DroppedPageMonitor.
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader, const InodeBitmap& inodes_with_pages);

  // True if write_data() must precede the reply to `request`.
  [[nodiscard]] bool may_lose_data(const Request& request) const;
  Task<Result<>> write_data(Filesystem& filesystem, const PendingRequest& request,
                            const BufferList& data);

 private:
  void record_written_range(KernelInodeId inode, FileRange range);
  [[nodiscard]] bool follows_write_back(const Request& request) const;
  [[nodiscard]] bool may_be_continuation(const Request& request) const;
  void record_uninspectable_read();
  [[nodiscard]] KernelInodeId find_affected_file(RecordNumber number) const;
  Task<std::optional<std::vector<ReadDestination>>> find_destinations(const Request& request,
                                                                      size_t size);
  Task<Result<>> write_to_file(Filesystem& filesystem, KernelInodeId inode, uint64_t offset,
                               ByteSpan data);

  dev_t device_number_;
  WorkerThreads& workers_;
  InodeTable& table_;
  PageInvalidator& page_invalidator_;
  WritablePages& writable_pages_;
  DroppedPageMonitor& dropped_pages_;
  PageWatcher& watcher_;
  RequestQueue& requests_;
  std::function<void(KernelInodeId)> forget_inode_;
  // The files that had a write-back and may still be mapped, by inode number.
  std::map<RecordNumber, KernelInodeId> mapped_files_;
  // The threads that got the reply to a READ after the last write-back.
  boost::unordered_flat_set<uint32_t> safe_threads_;
  // The file and the end offset of the last direct READ of each thread.
  boost::unordered_flat_map<uint32_t, std::pair<KernelInodeId, uint64_t>> read_ends_;
};

}  // namespace rollfs
