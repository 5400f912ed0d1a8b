// Saves the data that a read puts into a mapped page after that has left the page cache.
#pragma once

#include <deque>
#include <set>

#include "fuse/data/dropped_page_monitor.h"
#include "fuse/data/page_splicer.h"
#include "fuse/data/writable_pages.h"

namespace rollfs {

// A direct read pins its buffer, and an invalidation or an mmap() drops pinned pages. Pinning
// dirties a page, so a write-back precedes the drop. The watcher takes a reference to each page
// before the reply to its write-back, and later compares it with the data that was written. Bytes
// that differ in a dropped page are from a read, whatever its caller and its source, and are
// *merged* into the file. See journal/mapped-reads.md.
//
// Nothing shows the end of a pin, so a reference lasts until the file has no writable mapping left,
// or exceeds the limit on memory. DroppedPageMonitor covers the pages that get none, or lose it.
class PageWatcher {
 public:
  struct Dependencies {
    EventLoop& loop;
    InodeTable& table;
    RequestQueue& requests;
    PageSplicer* splicer;  // Null if the kernel can drop a page before its write-back is answered.
    PageInvalidator& pages;
    WritablePages& writable_pages;
    PageWriter& writer;
    DroppedPageMonitor& monitor;
    std::function<void(KernelInodeId)> forget_inode;  // Lowers a lookup count by one.
  };

  explicit PageWatcher(Dependencies dependencies) : services_(std::move(dependencies)) {}

  void attach_filesystem(Filesystem& filesystem) { filesystem_ = &filesystem; }
  // Later changes of the present pages are reported as losses.
  void detach_filesystem();

  // These pass `request` on to WritablePages and to PageWriter, now or later.
  void receive_write_back(const Request& request);
  void finish_close(const Request& request);
  // True until the pages of each received write-back of `inode` are written or lost.
  [[nodiscard]] bool has_write_back(KernelInodeId inode) const;

  // True if prepare_request() must precede the execution of a request.
  [[nodiscard]] bool has_pages() const { return !files_.empty(); }
  // An error is the result of `request`.
  Task<Result<>> prepare_request(const Request& request);
  // As WritablePages::flush_file(), and includes the data of the reads that have finished.
  Task<Result<>> flush_file(KernelInodeId inode);

  // Changes of `range` in the present pages of `inode` are neither merged nor reported.
  void ignore_range(KernelInodeId inode, FileRange range);
  void record_invalidation(KernelInodeId inode);
  // Call it when the page READ `request` is answered with data.
  void record_page_read(const Request& request);
  // Call it when `inode` has no writable mapping left.
  void release_file(KernelInodeId inode);
  // Merges the changes and drops all references.
  Task<> release_all_files();

  // Precedes a handover. Repeat it until is_idle().
  Task<> finish_tasks();
  [[nodiscard]] bool is_idle() const;
  // While it is suspended, no poll starts a merge.
  void set_suspended(bool is_suspended);
  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  using PageNumber = uint64_t;  // Increases with each watched page.

  // Both bounds are inclusive.
  struct NumberRange {
    PageNumber first = 0;
    PageNumber last = UINT64_MAX;
  };

  struct Page {
    [[nodiscard]] FileRange get_range() const { return {offset, offset + content.size()}; }

    uint64_t offset = 0;
    Buffer content;  // As written or merged last.
    PageReference reference;
    uint64_t tick = 0;  // `tick_` at the write-back.
    std::vector<FileRange> ignored_ranges;
    uint32_t refusal_count = 0;
    bool is_excess = false;  // To be released unless a call can have pinned it.
  };

  // Holds one lookup count.
  struct File {
    using Iterator = std::map<PageNumber, Page>::iterator;

    // False if the kernel may have read a new page for that offset.
    [[nodiscard]] bool is_latest(Iterator page) const;
    Iterator erase_page(Iterator page);
    [[nodiscard]] std::vector<PageNumber> list_latest_pages(FileRange range) const;
    // In ascending order.
    [[nodiscard]] std::vector<PageNumber> list_pages(
        const std::function<bool(const Page&)>& predicate,
        NumberRange range = {0, UINT64_MAX}) const;

    std::map<PageNumber, Page> pages;
    std::map<uint64_t, PageNumber> latest_pages;  // By offset.
    // Since the last invalidation. True if a READ of one of their pages has followed.
    std::map<FileRange, bool> refused_ranges;
    uint64_t last_read_offset = 0;
    // Those that were the latest before a page READ which may be readahead, by offset.
    std::map<uint64_t, PageNumber> shadowed_pages;
    std::set<PageNumber> changed_pages;  // For the next merge.
    bool is_merging = false;
    uint64_t merge_count = 0;  // Finished merges.
  };

  struct Change {
    PageNumber number = 0;
    uint64_t offset = 0;
    Buffer old_content;
    Buffer new_content;
  };

  // page_watcher.cpp
  Task<> watch_write_backs();
  void add_pages(const Request& request, std::optional<PageReference>& reference);
  void release_pages(KernelInodeId inode, const std::function<bool(const Page&)>& predicate,
                     NumberRange range = {0, UINT64_MAX});
  [[nodiscard]] NumberRange get_page_numbers(const std::shared_ptr<const PagePipe>& pipe) const;
  Task<> wait_for_arriving_write_backs();
  void evict_pipe(const std::shared_ptr<const PagePipe>& pipe);
  Task<> release_excess_pages();
  void erase_empty_files();
  Task<> poll_pages();
  Task<> finish_close_after_merge(Request request);

  // readahead_refusal.cpp
  Result<> admit_page_read(KernelInodeId inode, FileRange range);
  Task<> drop_shadowing_page(KernelInodeId inode, FileRange range);

  // page_merging.cpp
  // Only the latest pages can be merged. A change of the others fails FSYNC, RENAME and LINK.
  std::vector<PageNumber> list_file_pages(KernelInodeId inode, bool reports_losses = false);
  // Returns the changes that can be merged, and reports the others.
  std::vector<Change> find_changes(KernelInodeId inode, const std::vector<PageNumber>& numbers);
  // Starts a merge and returns true if one of the pages has such a change.
  bool check_pages(KernelInodeId inode, const std::vector<PageNumber>& numbers);
  // The same, but lets the event loop serve other requests between the pages.
  Task<bool> check_pages_in_steps(KernelInodeId inode, std::vector<PageNumber> numbers);
  // Returns when the changes that check_pages() has found are merged or reported.
  Task<> wait_for_merges(KernelInodeId inode);
  Task<> run_merges(KernelInodeId inode);
  Task<Result<>> merge_pages(KernelInodeId inode, const std::vector<PageNumber>& numbers);
  Task<Result<>> merge_run(InodeId id, std::span<const Change> run);

  Dependencies services_;
  Filesystem* filesystem_ = nullptr;
  std::deque<Request> write_backs_;
  PageReferences references_;
  std::deque<std::weak_ptr<const PagePipe>> excess_pipes_;  // The oldest one first.
  // The numbers of the pages in each pipe, except in those of the previous daemon.
  std::map<std::weak_ptr<const PagePipe>, NumberRange, std::owner_less<>> pipe_numbers_;
  std::map<KernelInodeId, File> files_;
  PageNumber last_number_ = 0;
  uint64_t tick_ = 0;  // Counts the seconds without a stalled READ.
  WaitQueue page_added_;
  WaitQueue merge_finished_;
  TaskScope merges_{services_.loop};
  TaskScope tasks_{services_.loop};
  TaskScope poller_{services_.loop};
  TaskScope excess_scan_{services_.loop};
};

}  // namespace rollfs
