// Reports lost stores, and other lost changes that fsync covers, to the programs that made them.
#pragma once

#include <map>
#include <set>

#include "fs/filesystem.h"
#include "fuse/data/loss_reports.h"
#include "fuse/data/lost_store_signaler.h"
#include "fuse/data/mapping_scanner.h"
#include "fuse/protocol/request.h"
#include "fuse/state/inode_table.h"

namespace rollfs {

// A write-back never fails, because the kernel would pass its error to an unrelated read() or
// write(), and to nobody if the program only unmaps the file. Later requests fail instead.
class StoreErrors {
 public:
  struct LostDescendant {
    InodeId id;
    int error_code = 0;
    std::vector<std::string> path;  // Another node can have changed these names.
  };

  StoreErrors(EventLoop& loop, WorkerThreads& workers, InodeTable& table, dev_t device_number)
      : loop_(loop),
        table_(table),
        signaler_(loop, workers, device_number),
        scanner_(workers, device_number) {}

  void attach_filesystem(Filesystem& filesystem) { filesystem_ = &filesystem; }
  void detach_filesystem();
  // Call it with the expiry of each valid lease.
  void set_lease_expiry(TimePoint expiry) { lease_expiry_ = expiry; }
  // Records the unreported losses of data in their inodes. Call it after a rejoin.
  Task<> share_losses();
  // Ends the unreported loss of a file that any node has removed, or has rewritten or accepted
  // since share_losses(). Never fails.
  Task<Result<>> clear_obsolete_loss(InodeId id);
  Task<> clear_obsolete_losses();
  // Precedes the execution of an FSYNC. Removes the record in the inode.
  Task<Result<>> prepare_report(const Request& request);
  LossReports& get_reports() { return reports_; }

  // Returns when the inodes show the losses that were recorded so far.
  Task<> join() { return filesystem_calls_.join(); }
  [[nodiscard]] bool is_idle() const { return filesystem_calls_.get_task_count() == 0; }

  // Precedes each writable page of the pinned file. The holes in `range` can receive stores.
  Task<Result<>> record_write_intent(InodeId id, FileRange range);
  // Call it when the pages that an earlier incarnation has served are dropped.
  void withdraw_write_intent(InodeId id);
  // Starts Filesystem::abandon_pages().
  void abandon_pages(InodeId id);
  // See KernelCache.
  uint32_t get_deferral_tag();
  [[nodiscard]] std::optional<IntentKind> find_obsolete_intent(InodeId id, uint32_t tag) const;
  [[nodiscard]] bool has_unshared_loss(InodeId id) const {
    return !check_publication(id) && !shared_losses_.contains(id);
  }
  [[nodiscard]] bool may_have_deferred_writes() const { return deferral_tag_ != 0; }

  // The write of the stores has failed.
  void record_failed_stores(KernelInodeId inode, const Error& error);
  // They were made under an earlier incarnation.
  void record_lost_stores(KernelInodeId inode, const Error& error);
  // Records the loss of acknowledged writes, which is reported like one of stores.
  void record_lost_writes(InodeId id) { record_loss(id, table_.find_inode(id), {EIO, true}); }
  // Records a loss of data that only the next FSYNC of each open descriptor reports, and RENAME and
  // LINK until the first one.
  void record_possible_loss(InodeId id);
  // A process that can have stored learns nothing of the recorded loss. So reads of the file fail,
  // from now or from the rejoin on. With `overrides_report`, also if an FSYNC has reported the
  // loss.
  void record_unnoticed_loss(InodeId id, bool overrides_report = false);
  // Precedes the reply to a write-back with lost stores, for which munmap() or an exit can be
  // waiting. Returns when each process that can have stored gets an error or a signal, or else when
  // the readers get an error.
  Task<> check_notification(InodeId id, bool has_failing_close = false);
  Task<LostStoreSignaler::ScanResult> find_writers(InodeId id) {
    return signaler_.find_writers(id.number);
  }
  // Precedes the error reply to a FLUSH of a file with has_lost_mapped_stores(). Can wait for
  // the rejoin if the caller discards that error.
  Task<> record_failed_close(KernelInodeId inode, uint64_t file_handle, uint32_t thread_id);
  // For RELEASE. The loss is unnoticed if the callers of all failed FLUSHes can have missed it.
  void record_release(KernelInodeId inode, uint64_t file_handle);
  // Follows it if the descriptor has O_RDWR.
  void record_writer_release(KernelInodeId inode);
  // Call it when the caller of a FLUSH ignores its result.
  void record_unchecked_close(KernelInodeId inode, uint64_t file_handle);
  // Call it when a process is terminated for lost stores to `id`.
  void record_signal(InodeId id) { signaler_.record_signal(id.number); }
  // Makes check_notification() and record_failed_close() wait for no rejoin.
  void stop_waiting() { is_stopping_ = true; }
  // Call it when the kernel has forgotten `inode`. An unreported loss stays.
  void erase_inode(KernelInodeId inode);
  // Ends an unreported loss of data. Call it when `inode` has been truncated to size 0.
  void clear_lost_data(KernelInodeId inode);
  // Ends the unreported losses of the files that a rejoin has found freed, whose InodeId can recur.
  void clear_losses_of_freed_files();

  // While this is false, check_request() succeeds.
  [[nodiscard]] bool has_lost_stores() const { return !inodes_with_lost_stores_.empty(); }
  [[nodiscard]] bool has_lost_data(KernelInodeId inode) const {
    return inodes_with_lost_stores_.contains(inode);
  }
  // False if only writes are lost, and after clear_lost_mappings().
  [[nodiscard]] bool has_lost_mapped_stores(KernelInodeId inode) const {
    return inodes_with_lost_mappings_.contains(inode);
  }
  // While this is false, check_publication() succeeds.
  [[nodiscard]] bool has_unreported_loss() const { return !unreported_losses_.empty(); }
  // For FSYNC. Returns the error of the last loss, once to each descriptor that was open then, and
  // to a later one if no other has got it.
  Result<> take_error(KernelInodeId inode, uint64_t file_handle);
  // For FLUSH and page READs. Fails until take_error() has reported the lost stores to a descriptor
  // that was open then. A close() must not consume the error: each child process closes the
  // descriptor too, at its exec(), and ignores the result.
  [[nodiscard]] Result<> check_descriptor(KernelInodeId inode, uint64_t file_handle) const;
  // Applies check_descriptor() to a page READ, whose failure raises SIGBUS, and to any other read
  // of a process that can have made the lost stores.
  Task<Result<>> check_request(const Request& request);
  // For RENAME and LINK. Fails if the file has lost data, and no FSYNC has reported that.
  [[nodiscard]] Result<> check_publication(InodeId id) const;
  // Returns the files that fail check_publication(), and that the kernel knows below `directory`.
  [[nodiscard]] std::vector<LostDescendant> list_lost_descendants(InodeId directory) const;

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);
  // These write and read the RecoveryRecord of the table.
  void publish_state();
  void recover_state();

 private:
  static constexpr uint64_t kMappingTagKey = 0;
  static constexpr uint64_t kDeferralTagKey = 1;

  struct Loss {
    int error_code = 0;
    uint32_t handle_limit = 0;  // The descriptors with a lower serial number were open.
    std::set<uint32_t> notified_handles;

    static constexpr auto get_state_fields() {
      return std::tuple(&Loss::error_code, &Loss::handle_limit, &Loss::notified_handles);
    }
  };

  struct UnreportedLoss {
    int error_code = 0;
    bool includes_data = false;

    static constexpr auto get_state_fields() {
      return std::tuple(&UnreportedLoss::error_code, &UnreportedLoss::includes_data);
    }
  };

  // The descriptors with O_RDWR that were open at a loss of stores. Each mapping has one of them.
  struct Writers {
    uint32_t handle_limit = 0;
    uint32_t unnotified_count = 0;  // Lowered by the RELEASE of one whose error a caller has got.
  };

  struct Release {
    KernelInodeId inode = 0;
    uint64_t file_handle = 0;
    std::optional<bool> is_noticed;  // As in `failed_closes_`.
  };

  // Returns when reads of the file fail, unless any process still has a descriptor of it.
  Task<> wait_for_last_close_record(KernelInodeId inode, uint64_t file_handle, uint32_t thread_id);
  // Returns when record_unnoticed_loss() has taken effect, or after a timeout from the rejoin on.
  Task<> wait_for_blocked_reads(InodeId id);
  void count_writers(KernelInodeId inode);
  // True if an FSYNC on this node has reported the last loss of `inode`.
  [[nodiscard]] bool has_local_report(KernelInodeId inode) const;
  void publish_unnoticed_loss(InodeId id);
  // While this is true, the process of any descriptor can have mapped the file through another one.
  [[nodiscard]] bool has_unnotified_writer(KernelInodeId inode) const {
    return !writers_.contains(inode) || writers_.at(inode).unnotified_count > 0;
  }
  // Call it when each writer has got the error, or when the loss has ended and no writer is left.
  void clear_lost_mappings(KernelInodeId inode);
  Task<Result<>> check_read(KernelInodeId inode, uint64_t file_handle);
  // Gives `tag` a value, unless it has one. `key` is that of its EntryKind::kMountTag.
  void initialize_tag(uint32_t& tag, uint64_t key);
  // `inode` is 0 if the kernel does not know `id`.
  void record_loss(InodeId id, KernelInodeId inode, UnreportedLoss loss);
  // Makes take_error() fail once for each descriptor of `inode` that is open now.
  void record_descriptor_error(KernelInodeId inode, int error_code);
  // Records and shares an unreported loss of data of the present incarnation.
  void record_member_loss(InodeId id);
  void add_unreported_loss(InodeId id, UnreportedLoss loss);
  void clear_unreported_loss(InodeId id, KernelInodeId inode);
  void publish_unreported_loss(InodeId id);
  void publish_loss(KernelInodeId inode);
  // Returns false if `handle` has already got the error of `inode`.
  bool notify_handle(KernelInodeId inode, uint32_t handle);
  // `failure_time` has no value for a loss of the present incarnation.
  void start_sharing(InodeId id, std::optional<Timestamp> failure_time);
  Task<Result<>> share_loss(InodeId id, std::optional<Timestamp> failure_time);
  Task<Result<>> run_withdrawal(InodeId id);
  Task<Result<>> acknowledge_loss(KernelInodeId inode);
  Task<Result<>> block_reads(InodeId id);
  Task<bool> is_rebuilt_by_library(InodeId id);
  void start_call(Task<Result<>> call);
  Task<> run_calls(std::vector<Task<Result<>>> calls);

  EventLoop& loop_;
  InodeTable& table_;
  Filesystem* filesystem_ = nullptr;
  TimePoint lease_expiry_ = TimePoint::max();
  Timestamp failure_time_;     // The end of the lease of the previous incarnation.
  uint32_t mount_tag_ = 0;     // 0 until the first write intent. A live upgrade passes on none.
  uint32_t deferral_tag_ = 0;  // The same for deferred writes.
  std::set<InodeId> pending_withdrawals_;
  std::map<KernelInodeId, Loss> losses_;
  std::set<KernelInodeId> inodes_with_lost_stores_;      // A subset of the keys of `losses_`.
  std::set<KernelInodeId> inodes_with_lost_mappings_;    // A subset of those.
  std::set<KernelInodeId> signaled_inodes_;              // The same, but not kept across a restart.
  std::map<InodeId, UnreportedLoss> unreported_losses_;  // At most one for each inode number.
  // These two have disjoint subsets of its keys. The first has the argument of start_sharing().
  std::map<InodeId, std::optional<Timestamp>> unshared_losses_;
  std::set<InodeId> shared_losses_;
  std::map<InodeId, bool> unnoticed_losses_;  // Until their reads fail, with `overrides_report`.
  // By inode and file handle. True if the caller of a failed FLUSH has noticed the loss.
  std::map<std::pair<KernelInodeId, uint64_t>, bool> failed_closes_;
  // Without an entry, as after a restart, any of them can be unnotified.
  std::map<KernelInodeId, Writers> writers_;
  Release last_release_;
  bool is_stopping_ = false;
  LostStoreSignaler signaler_;
  MappingScanner scanner_;
  LossReports reports_{table_};
  TaskScope filesystem_calls_{loop_};
};

}  // namespace rollfs
