// Keeps each page that a shared mapping could change in at most one kernel of the cluster.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "fuse/data/mapping_scanner.h"
#include "fuse/data/page_writer.h"
#include "fuse/data/size_updater.h"
#include "fuse/data/wal_index_use.h"
#include "fuse/state/write_back_barrier.h"

namespace rollfs {

// The kernel reports neither mmap() nor a store, but a store needs a cached page and a descriptor
// with O_RDWR. A page that is read while the node has one is *writable*; mmap() drops the earlier
// ones. While a file has writable pages it is pinned, so that no other node can use it, and its
// holes under those pages are reserved.
//
// A *flush* drops the pages, writes their stores and unpins the file. It precedes every use of the
// file by another node, and every local change of its data. It waits for nothing but write-backs
// and a local truncation, during which the kernel withholds them. Neither needs a lock of another
// node. See journal/coherent-mappings.md.
class WritablePages {
  struct File;

 public:
  struct Dependencies {
    EventLoop& loop;
    WorkerThreads& workers;
    InodeTable& table;
    PageInvalidator& pages;
    SizeUpdater& sizes;
    PageWriter& writer;
    StoreErrors& errors;
    WriteBackBarrier* barrier;                          // Null if the kernel needs none.
    std::function<void(KernelInodeId)> forget_inode;    // Lowers a lookup count by one.
    std::function<bool(KernelInodeId)> has_range_lock;  // See FileLockHandler.
    std::function<WalIndexUse(KernelInodeId)> get_wal_index_use;
    dev_t device_number;
  };

  // Keeps a file in `files_`.
  struct FileReleaser {
    void operator()(File* file) const;
    WritablePages* owner;
  };
  using FileReference = std::unique_ptr<File, FileReleaser>;

  // While it exists, the file stays pinned and no local change of it starts, but page READs are
  // served. It covers the time in which a reply makes the kernel zero or discard pages.
  class ReplyPin {
   public:
    explicit ReplyPin(FileReference file);
    ReplyPin(ReplyPin&&) noexcept = default;
    ~ReplyPin();

    [[nodiscard]] KernelInodeId get_inode() const;
    [[nodiscard]] bool has_page_reads() const;

   private:
    FileReference file_;
  };

  // While it exists, the file gets no writable page.
  class ChangeGuard {
   public:
    ChangeGuard(WritablePages& owner, KernelInodeId inode);
    ChangeGuard(ChangeGuard&& other) noexcept
        : owner_(other.owner_), inode_(std::exchange(other.inode_, 0)) {}
    ~ChangeGuard();

   private:
    WritablePages& owner_;
    KernelInodeId inode_;
  };

  // The state of one request, across its executions.
  class Access {
   public:
    Access() = default;
    Access(Access&&) noexcept = default;
    ~Access();

    // Lets changes and other nodes precede the next execution of a page READ.
    void end_page_read();
    [[nodiscard]] std::optional<ReplyPin>& get_reply_pin() { return reply_pin_; }

   private:
    friend class WritablePages;

    std::optional<ChangeGuard> change_;
    std::optional<ReplyPin> reply_pin_;
    // The rest is for a page READ.
    FileReference file_;
    std::optional<uint64_t> pinned_version_;  // File::version, if this execution has pinned it.
    bool has_priority_ = false;
  };

  // The writable pages with reserved space may take `max_size` bytes in all files.
  WritablePages(Dependencies dependencies, uint64_t max_size)
      : services_(std::move(dependencies)), max_size_(max_size), tasks_(services_.loop) {}
  WritablePages(const WritablePages&) = delete;
  WritablePages& operator=(const WritablePages&) = delete;
  ~WritablePages();

  void attach_filesystem(Filesystem& filesystem);
  // Loses the stores in the pages that the kernel has now.
  void detach_filesystem();
  // At a lease expiry, the caller then starts to invalidate all pages.
  void set_lease_validity(bool has_lease);
  // While this is set, a page READ waits if a mapping could store to its pages.
  void set_frozen(bool is_frozen) { is_frozen_ = is_frozen; }
  // Takes over those of `inodes` of which a previous daemon may have left writable pages.
  void inherit_pages(const std::vector<KernelInodeId>& inodes);

  // Call these when a descriptor with the open() flags `flags` is opened and released.
  void add_descriptor(KernelInodeId inode, uint32_t flags, uint32_t thread_id);
  void remove_descriptor(KernelInodeId inode, uint32_t flags);

  // Precedes each execution of `request`. Returns false if prepare_execution() must follow.
  bool try_begin_execution(const Request& request, Access& access);
  Task<Result<>> prepare_execution(const Request& request, Access& access);
  void end_execution(const Request& request, Access& access, bool has_succeeded);
  // If this is false, the page READ `request` must be executed again.
  [[nodiscard]] bool can_send_pages(const Request& request, const Access& access) const;
  // Call it when `size` bytes are sent in reply to the page READ `request`.
  void record_page_read(const Request& request, size_t size);
  // Returns when the caller may change the data of `inode`, for as long as `guard` has a value.
  Task<> begin_change(KernelInodeId inode, std::optional<ChangeGuard>& guard);
  // Gives `access` a ReplyPin of `inode`, for the reply to `request`.
  Task<Result<>> pin_for_reply(const Request& request, KernelInodeId inode, Access& access,
                               bool is_exclusive = false);
  // The first open with O_RDWR waits for the ReplyPins of its file. They hold the lock in PR, and
  // can wait for a page READ, which would then need it in EX.
  [[nodiscard]] bool must_delay_open(const Request& request) const;
  Task<> delay_open(const Request& request, const Access& access);

  // Handles a WRITE with FUSE_WRITE_CACHE, and replies to it now or later. Needs no lease.
  // `may_drop_pages` is false if PageWatcher cannot watch the pages of that file.
  void receive_write_back(const Request& request, bool may_drop_pages = false);
  // Starts a flush, once the threads that faulted have had time to use their pages.
  void recall_file(KernelInodeId inode);
  // Returns when the earlier stores to `inode` are durable or lost. Never fails.
  Task<Result<>> flush_file(KernelInodeId inode);
  // Follows a page READ that found Filesystem::has_abandoned_transaction().
  Task<Result<>> recover_shared_memory(KernelInodeId inode);
  // Call it when the WalIndexUse of `inode` may have changed.
  void update_transaction_state(KernelInodeId inode);
  // Flushes each file once, and waits for its ReplyPins. The running page READs are repeated.
  Task<> flush_all();

  [[nodiscard]] bool has_writable_descriptor(KernelInodeId inode) const;
  // True if `inode` has pages that were read under its current pin.
  [[nodiscard]] bool has_pinned_pages(KernelInodeId inode) const;
  // While this is true, the attributes of `inode` can change without a request.
  [[nodiscard]] bool may_have_stores(KernelInodeId inode) const;
  // True if the kernel can have dropped a page whose write-back the session has yet to read.
  [[nodiscard]] bool may_have_unread_write_backs() const {
    return services_.barrier != nullptr && size_ > 0;
  }
  // True if the file has had writable pages and may still be mapped.
  [[nodiscard]] bool may_be_mapped(KernelInodeId inode) const { return files_.contains(inode); }
  [[nodiscard]] bool may_have_mapped_files() const { return !files_.empty(); }
  // True if stores that the descriptor covers are lost, or are written back and not yet durable.
  [[nodiscard]] bool may_have_lost_stores(KernelInodeId inode, uint64_t file_handle) const;
  // Call it for each FLUSH. Returns true if `request` may report lost stores, but is from an exit
  // with status 0. Its reply must then follow wait_for_loss_records().
  bool record_close(const Request& request);
  Task<Result<>> wait_for_loss_records(KernelInodeId inode);
  // Returns the file `number` if may_be_mapped() holds for it, or else 0.
  [[nodiscard]] KernelInodeId find_inode(RecordNumber number) const;
  // True if a flush could wait for `request`.
  [[nodiscard]] bool is_needed_for_flush(const Request& request) const;
  // True if no file needs a flush, and none is running.
  [[nodiscard]] bool is_idle() const;

 private:
  enum class PageState : uint8_t {
    kNone,
    kWritable,
    kLost,  // They were served by an earlier incarnation.
  };

  struct ServedRange {
    FileRange range;
    uint64_t position = 0;  // `served_size_` before the reservation.
  };

  // A hole punch that the filesystem has executed, and the kernel may not have yet.
  struct HolePunch {
    FileRange pages;
    FileRange whole_pages;  // Those that it covers entirely. Empty if `begin` is not below `end`.
    uint32_t thread_id = 0;
    std::shared_ptr<WorkerThreads::Job> end;  // Finishes after the call.
    std::vector<FileRange> refused_ranges;
    bool has_served_page = false;
    bool may_zero_stores = false;  // A writable mapping can reach a served page.
  };

  // The callers that have opened a file with O_RDWR, or have read a page through such a descriptor.
  struct FileUsers {
    void add_thread(uint32_t thread_id);
    // Moves `thread_ids` to `process_ids`. Most files are never mapped, and need no access to
    // /proc.
    void resolve_threads();

    boost::container::small_vector<uint32_t, 2> thread_ids;
    uint32_t last_thread_id = 0;
    std::set<pid_t> process_ids;
    size_t pruning_count = 0;  // The size of `process_ids` at which exited ones are removed.
  };

  // Shows which files can have had dirty pages at the end of the connection.
  struct UseAfterAbort {
    bool is_mount_attached = false;
    std::set<RecordNumber> mapped_inodes;
  };

  // Holds one lookup count.
  struct File {
    [[nodiscard]] bool needs_flush() const { return state != PageState::kNone || is_flushing; }
    [[nodiscard]] bool may_discard_pages(FileRange range) const;

    KernelInodeId inode = 0;
    size_t reference_count = 0;
    PageState state = PageState::kNone;
    std::deque<ServedRange> ranges;  // Those with reserved space.
    uint64_t data_end = 0;           // Stores from here on were past the end of the file.
    uint64_t version = 0;  // Raised by whatever makes the result of a running READ unusable.
    size_t pinned_read_count = 0;
    size_t reply_pin_count = 0;
    size_t priority_read_count = 0;  // READs that have waited, and that new changes wait for.
    bool is_flushing = false;
    bool is_recalled = false;
    uint64_t write_back_count = 0;
    uint64_t flush_count = 0;      // Finished flushes.
    uint32_t first_reader_id = 0;  // The thread that got the first page since the last flush.
    TimePoint first_read_time;
    std::shared_ptr<HolePunch> hole_punch;
    // The pages that were served since the last flush while a hole punch could zero their stores.
    std::vector<FileRange> punched_pages;
    WaitQueue changed;
  };

  File* find_file(KernelInodeId inode);
  FileReference open_file(KernelInodeId inode);
  void release_idle_file(File& file);

  // page_admission.cpp
  Task<> begin_truncation(KernelInodeId inode, Access& access);
  Task<Result<>> prepare_page_read(const Request& request, Access& access);
  Task<bool> is_copy_of_unmapped_file(const Request& request);
  [[nodiscard]] bool must_wait_for_thaw(KernelInodeId inode) const;
  // Yields true, without a wait, if no store can reach the pages of the READ `request`.
  Task<bool> wait_for_thaw(const Request& request, Access& access);
  // Yields false if `scan`, which runs on a worker, does not end in time.
  Task<bool> run_process_scan(std::function<bool()> scan) const;
  Task<> wait_for_admission(Access& access);
  static void end_pinned_read(Access& access);
  void record_reservation(File& file, FileRange range);
  Task<> evict_old_pages();
  Task<> evict_ranges(FileReference file, uint64_t end_position);

  // hole_punching.cpp
  [[nodiscard]] bool zeroes_pages(const Request& request) const;
  void begin_hole_punch(File& file, const Request& request);
  Task<> finish_hole_punch(KernelInodeId inode, std::shared_ptr<HolePunch> punch);
  void detect_end_of_hole_punch(const Request& request);
  // Returns when the page READ of `range` may be served. An error is its result.
  Task<Result<>> wait_for_hole_punch(File& file, FileRange range, uint32_t reader_id);
  // Reports a possible loss if the write-back `request` has one of `file.punched_pages`.
  void check_punched_pages(File& file, const Request& request);

  // store_ordering.cpp
  [[nodiscard]] bool is_shared_memory(const File& file) const;
  [[nodiscard]] bool is_lmdb_lock_file(KernelInodeId inode) const;
  [[nodiscard]] bool must_follow_stores(const Request& request) const;
  Task<Result<>> commit_earlier_stores(const Request& request);
  Task<Result<>> check_renamed_file(NameView name);
  Task<> flush_shared_memory_periodically();

  // lease_expiry.cpp
  void record_reader(KernelInodeId inode, uint32_t thread_id);
  Task<> supervise_withheld_page(FileReference file);
  Task<bool> wait_for_other_pages(const File& file) const;
  void signal_blocked_processes();

  void start_flush(File& file);
  Task<Result<>> flush_and_unpin_file(KernelInodeId inode);
  Task<> run_flush(FileReference file);
  // True if the connection has ended while `file` has pages and a writable descriptor.
  [[nodiscard]] bool has_disconnected_pages(const File& file) const;
  // Call it after the end of the connection. Only the first call sets `use_after_abort_`.
  Task<> scan_use_after_abort();
  Task<> run_recall(FileReference file);
  Task<> wait_for_first_reader(const File& file) const;
  // As flush_file(), but keeps the pages of a large file.
  Task<Result<>> commit_stores(KernelInodeId inode);
  // Yields true if the kernel has written back all pages that were dirty. It writes none if they
  // take less than `min_dirty_size` bytes.
  Task<bool> try_write_back_pages(const File& file, uint64_t min_dirty_size = 0);
  Task<> collect_stores(File& file);
  void forget_ranges(File& file, size_t count);
  void unpin_file(File& file);

  Dependencies services_;
  uint64_t max_size_;
  Filesystem* filesystem_ = nullptr;
  std::map<KernelInodeId, File> files_;
  boost::unordered_flat_map<KernelInodeId, size_t> change_counts_;  // ChangeGuards by inode.
  uint64_t served_size_ = 0;                                        // Of all File::ranges ever.
  uint64_t size_ = 0;                                               // Of all File::ranges.
  boost::unordered_flat_map<KernelInodeId, FileUsers> users_;       // Of files open with O_RDWR.
  bool is_destroyed_ = false;
  bool is_frozen_ = false;
  Mutex eviction_mutex_;
  Mutex abort_scan_mutex_;
  bool has_scanned_after_abort_ = false;
  UseAfterAbort use_after_abort_;
  // While the node has no lease: the processes whose munmap() of each file would wait.
  std::map<KernelInodeId, std::vector<pid_t>> blocked_processes_;
  MappingScanner mapping_scanner_{services_.workers, services_.device_number};
  TaskScope abandon_calls_{services_.loop};
  TaskScope tasks_;
  TaskScope expiry_tasks_{services_.loop};
  TaskScope periodic_flush_{services_.loop};
};

}  // namespace rollfs
