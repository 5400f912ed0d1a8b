// The implementation of FuseSession. Each file of this directory defines one job of the class.
#pragma once

#include "fuse/data/failed_appends.h"
#include "fuse/data/futex_waker.h"
#include "fuse/data/mapped_read_writer.h"
#include "fuse/data/open_file_tracker.h"
#include "fuse/locks/file_lock_handler.h"
#include "fuse/names/directory_mover.h"
#include "fuse/names/inode_references.h"
#include "fuse/names/link_count_refresher.h"
#include "fuse/names/metadata_cache.h"
#include "fuse/names/name_invalidator.h"
#include "fuse/names/orphan_monitor.h"
#include "fuse/names/permission_synchronizer.h"
#include "fuse/operations/operations.h"
#include "fuse/protocol/init_responder.h"
#include "fuse/protocol/offload_policy.h"
#include "fuse/session/request_memory_limiter.h"
#include "fuse/session/session.h"
#include "fuse/state/count_reconciler.h"
#include "fuse/state/mount_worker.h"
#include "fuse/state/request_queue.h"
#include "fuse/state/request_recorder.h"

namespace rollfs {

class KernelSession final : public FuseSession, private RequestExecutor {
 public:
  KernelSession(Reactor& reactor, FuseChannel channel, SharedState& shared_state,
                SessionOptions options, std::unique_ptr<DescriptorWatch> watch,
                std::unique_ptr<PauseGuard> pause_guard, ProcessWatcher lost_lock_holders);

  [[nodiscard]] TimePoint get_cache_expiry() const override {
    return metadata_cache_.get_cache_expiry();
  }
  [[nodiscard]] const InodeTable& get_inode_table() const override { return table_; }
  InodeTable& get_inode_table() override { return table_; }
  [[nodiscard]] std::optional<KernelProtocol> get_protocol() const override {
    return init_responder_.get_protocol();
  }
  [[nodiscard]] const RequestStatistics& get_statistics() const override { return statistics_; }
  void set_request_timeout(std::optional<Duration> timeout) override {
    scheduler_.set_timeout(timeout);
  }
  void set_change_policy(ChangePolicy policy) override {
    writable_pages_.set_frozen(policy == ChangePolicy::kWait);
    scheduler_.set_change_policy(policy);
  }

  Result<> start_worker() { return mount_worker_.start(); }

  // kernel_session.cpp
  Task<Result<>> serve_requests(MountBackend& backend) override;
  [[nodiscard]] Duration get_oldest_request_age() override;
  [[nodiscard]] uint64_t get_request_count(fuse_opcode opcode) const override;
  RequestBacklog get_backlog() override;

  // lifecycle.cpp
  Task<> attach_filesystem(Filesystem& filesystem) override;
  void resume_filesystem(Filesystem& filesystem) override;
  void attach_file_locks(FileLockManager& file_locks) override;
  void detach_filesystem(const std::vector<InodeId>& lost_files) override;
  [[nodiscard]] bool can_enforce_acls() const override;
  Task<> drain_changes() override;
  Task<> stop() override;

  // handover.cpp
  Task<> restrict_caching() override;
  void lift_caching_restriction() override;
  Task<Result<>> suspend() override;
  void resume() override;
  Result<> save_state(StateWriter& writer) const override;
  Result<> restore_state(InodeTable table, StateReader& reader) override;

  // recovery.cpp
  void publish_state(RecoveryMemory& memory) override;
  void describe_connection(StateWriter& writer) const override;
  void recover_state(RecoveryMemory& memory, StateReader& connection) override;
  void fail_waiting_requests() override;

  // invalidation.cpp
  void invalidate_attributes(InodeId id) override;
  [[nodiscard]] bool has_pages(InodeId id) const override;
  Task<> invalidate_pages(InodeId id) override;
  Task<> drop_clean_pages(InodeId id) override;
  void recall_file(InodeId id) override;
  Task<> flush_stores() override { return writable_pages_.flush_all(); }
  Task<> revoke_attributes(InodeId id) override;
  Task<> revoke_name(InodeId id) override;
  Task<> revoke_entries(InodeId directory) override;
  std::shared_ptr<void> pin_name(InodeId id, bool is_renamer_waiting) override;
  Task<> follow_directory(InodeId id) override;
  void set_directory_locator(DirectoryLocator& locator) override;
  void drop_idle_references(InodeId id) override;
  void set_inode_limit(size_t count) override;
  [[nodiscard]] OpenCounts get_open_counts(InodeId id) const override;
  [[nodiscard]] std::vector<InodeId> list_open_files() const override;
  [[nodiscard]] bool has_unreported_loss(InodeId id) const override;
  [[nodiscard]] std::vector<InodeId> list_snapshot_inodes() const override;
  Task<> update_size(InodeId id, uint64_t size, bool may_have_shrunk) override;
  Task<> update_permissions(Attributes attributes, uint64_t version) override;
  void refresh_permissions() override;
  uint32_t get_deferral_tag() override { return store_errors_.get_deferral_tag(); }
  [[nodiscard]] std::optional<IntentKind> find_obsolete_intent(InodeId id,
                                                               uint32_t tag) const override;
  [[nodiscard]] bool may_have_synchronous_descriptor(InodeId id) const override {
    return table_.get_inode(table_.find_inode(id)).may_have_synchronous_descriptor;
  }

 private:
  using RequestIterator = RequestQueue::Iterator;

  enum class Mode : uint8_t { kServing, kDraining, kSuspended };

  static constexpr Duration kRetryDrainTimeout = 1s;

  // dispatch.cpp
  // Returns only with an error.
  Task<Result<>> receive_requests();
  Result<> dispatch_request(RequestIterator request);
  // Handles a request that needs neither the filesystem nor the lease.
  Result<> handle_session_request(const Request& request);
  void close_descriptor(RequestIterator request);
  // Returns true if a FLUSH of `inode` must wait for Filesystem::finish_close().
  bool prepare_close(KernelInodeId inode);
  void finish_close(const Request& request);
  void release_descriptor(const Request& request);

  // execution.cpp
  Task<> run_request(PendingRequest& request);
  Task<Result<>> admit_request(PendingRequest& request);
  Task<> reject_request(PendingRequest& request, int error_code);
  Task<> start_execution(PendingRequest& request);
  // Returns false if WritablePages::prepare_execution() must follow.
  bool try_begin_execution(const Request& request, WritablePages::Access& access);
  Task<Result<Reply>> call_operation(PendingRequest& request);
  // Returns true if OpenFileTracker::complete_request() must follow.
  bool end_operation(PendingRequest& request, WritablePages::Access& access,
                     const Result<Reply>& reply);
  // False if try_send_reply() would only send `reply`.
  bool may_delay_reply(const PendingRequest& request, const Result<Reply>& reply);
  // Yields false if the request must be executed again.
  Task<bool> try_send_reply(PendingRequest& request, WritablePages::Access& access,
                            Result<Reply>& reply, bool needs_completion);
  [[nodiscard]] bool needs_shared_memory_recovery(const Request& request) const;
  // Its three stages, with the same result. The first checks what the execution has assumed about
  // the caller, the second makes the kernel's caches fit the reply, and the third never waits.
  Task<bool> verify_result(PendingRequest& request, Result<Reply>& reply, bool needs_completion);
  Task<bool> prepare_kernel(PendingRequest& request, WritablePages::Access& access,
                            Result<Reply>& reply);
  bool send_if_valid(PendingRequest& request, WritablePages::Access& access, Result<Reply>& reply,
                     bool is_current);
  Task<> reply_or_repeat(PendingRequest& request, WritablePages::Access access, Result<Reply> reply,
                         bool needs_completion);
  Task<> repeat_execution(PendingRequest& request, WritablePages::Access access);
  void send_result(PendingRequest& request, Result<Reply>& result, bool is_current);
  bool try_offload_reply(const Request& request, const Reply& reply);
  void send_listing(const Request& request, Reply& reply);
  void send_error(const Request& request, int error_code);
  void undo_lookup(Request& request);

  // scheduling.cpp
  void submit_request(PendingRequest& request);
  Task<> execute_request(ScheduledRequest& request) override;
  Task<> execute_when_admitted(PendingRequest& request);
  Task<> run_or_resume(PendingRequest& request);
  void fail_request(ScheduledRequest& request, int error_code) override;
  void fail_page_reads(KernelInodeId inode);
  void discard_result(ScheduledRequest& request) override;
  bool must_start_during_pause(ScheduledRequest& request) override;
  void release_request(ScheduledRequest& request) override;
  void record_interrupt(uint64_t request_id);
  Task<> end_waits_of_killed_callers();
  // Publishes the lease to the supervisor, and drops the cached pages when it expires.
  Task<> monitor_lease();
  [[nodiscard]] bool has_lease() const { return scheduler_.has_lease(); }
  Task<> wait_for_lease() { return scheduler_.wait_for_lease(); }

  // lifecycle.cpp
  // Until this returns, requests on directories start during a drain, since the kernel repeats a
  // call only once. Returns when no retry is unfinished, or at `retry_deadline_`.
  Task<> finish_retries();
  [[nodiscard]] bool is_finishing_retries() const;
  Task<> wait_for_running_changes();
  void set_filesystem(Filesystem& filesystem);
  void create_operations();

  // handover.cpp
  Task<> wait_until_resumed();
  Task<> wait_for_reply_writers();

  // recovery.cpp
  void recover_inode(KernelInodeId inode);
  void attach_receipt(PendingRequest& request);
  Task<> resume_request(PendingRequest& request);
  void handle_forget(KernelInodeId inode, uint64_t count);
  bool try_release_forgotten_inode(KernelInodeId inode);
  void discard_descriptors(KernelInodeId inode);

  // invalidation.cpp
  void erase_inode_state(KernelInodeId inode);

  EventLoop& loop_;
  FuseChannel channel_;
  SharedState& shared_state_;
  SessionOptions options_;
  std::unique_ptr<DescriptorWatch> channel_watch_;
  MountBackend* backend_ = nullptr;

  InitResponder init_responder_;
  OffloadPolicy offload_policy_;
  ReplyWriters reply_writers_{channel_, options_.reply_writer_count};
  InodeTable table_;
  // The elements of `requests_` refer to it.
  RequestThrottle throttle_{loop_, requests_, [this] { return !memory_limiter_.is_half_full(); }};
  RequestQueue requests_;
  std::array<uint64_t, FUSE_TMPFILE + 1> request_counts_{};
  RequestStatistics statistics_;
  Mode mode_ = Mode::kServing;
  size_t change_drain_count_ = 0;  // The calls of drain_changes() that have yet to flush.
  TimePoint retry_deadline_;
  ResolvedNames::State inherited_names_;  // Until `operations_` exists.
  WaitQueue resumed_;

  WorkerThreads workers_;
  MountWorker mount_worker_;
  PageInvalidator page_invalidator_;
  StoreErrors store_errors_;
  PageWriter page_writer_;
  WriteBackBarrier write_back_barrier_;
  WritablePages writable_pages_;
  DroppedPageMonitor dropped_pages_;
  PageSplicer page_splicer_{loop_, mount_worker_};
  PageWatcher page_watcher_;
  MappedReadWriter mapped_reads_;
  NameInvalidator name_invalidator_;
  SizeUpdater size_updater_;
  OpenFileTracker open_files_;
  SplitCalls split_calls_{size_updater_, writable_pages_, options_.device_number,
                          [this] { return has_lease(); }};
  KernelMetadataCache metadata_cache_;
  PermissionSynchronizer permissions_;
  LinkCountRefresher link_counts_{loop_, workers_, table_, requests_, permissions_};
  FutexWaker futexes_{loop_, workers_, mount_worker_, table_, options_.device_number};
  DirectoryMover directory_mover_;
  InodeReferences references_;
  LostLockBarrier lost_locks_;
  CloseBarrier close_barrier_{loop_, requests_, write_back_barrier_};
  FileLockHandler file_locks_;
  FailedAppends failed_appends_{table_, size_updater_};
  RequestRecorder recorder_{loop_, table_,
                            std::bind_front(&PageWatcher::has_write_back, &page_watcher_)};
  CountReconciler reconciler_{loop_, channel_, table_,
                              std::bind_front(&KernelSession::try_release_forgotten_inode, this)};
  OrphanMonitor orphans_{{loop_, channel_, workers_, mount_worker_, table_, name_invalidator_,
                          reconciler_, options_.device_number,
                          [this] { return mode_ == Mode::kServing && scheduler_.can_serve(); }}};
  bool repeats_resent_requests_ = false;
  Filesystem* filesystem_ = nullptr;
  FileLockManager* file_lock_manager_ = nullptr;
  std::optional<Operations> operations_;  // Exists once `filesystem_` holds the references.
  RequestScheduler scheduler_;
  RequestMemoryLimiter memory_limiter_;
};

}  // namespace rollfs
