// Stands in for the FUSE layer and the kernel above a simulated node.
#pragma once

#include <functional>
#include <map>

#include "node/frontend/reference_restorer.h"
#include "node/frontend/request_scheduler.h"
#include "runtime/random.h"
#include "sim_cluster/kernel_cache_model.h"
#include "sim_cluster/open_file_model.h"

namespace rollfs {

// After these three errors, the call may have taken effect. Its incarnation has ended, and either
// it has no receipt or the node has stopped,
inline constexpr int kErrorInterrupted = ECONNABORTED;
// or the slot no longer records the replay of its log,
inline constexpr int kErrorReplayUnknown = ENOLINK;
// or the server no longer records the forwarded write.
inline constexpr int kErrorForwardingUnknown = EREMOTEIO;

struct KernelCacheCalls {
  std::vector<InodeId> invalidated_attributes;
  std::vector<InodeId> invalidated_pages;
  std::vector<InodeId> revoked_names;
  std::vector<InodeId> revoked_entries;
  std::vector<InodeId> dropped_idle_references;
  std::vector<Attributes> updated_permissions;
};

struct SimulatedMountOptions {
  std::optional<Duration> request_timeout;
  // Answers lookups and stats from a KernelCacheModel, and wakes some of their callers late.
  bool has_kernel_cache = false;
  std::optional<CacheCallback> ignored_callback;
  // Each referenced file counts as open for writing, so that its changes can be deferred.
  bool has_writable_references = false;
};

// Forwards each call to the current incarnation, with the RequestScheduler and the
// ReferenceRestorer of a real mount. Calls on a file that was freed during a rejoin fail with
// ESTALE, and on a lost file with EIO, until its last reference is dropped. Unlike those of a
// Filesystem, its calls may be cancelled at any time; the operation then continues.
class SimulatedMount : public MountFrontend,
                       public Filesystem,
                       private RequestExecutor,
                       private KnownInodes {
 public:
  SimulatedMount(EventLoop& loop, Random& random, SimulatedMountOptions options);

  void set_backend(MountBackend& backend);
  [[nodiscard]] bool is_attached() const { return is_serving_; }
  [[nodiscard]] uint64_t get_detach_count() const { return detach_count_; }
  // The detach count at which the call that has just returned was executed last.
  [[nodiscard]] uint64_t get_reply_detach_count() const { return reply_detach_count_; }
  [[nodiscard]] uint64_t get_reference_count(InodeId id) const;
  [[nodiscard]] std::vector<RecordNumber> list_references() const;
  // Returns the error that every call on the file fails with since a rejoin, or 0.
  [[nodiscard]] int get_reference_error(InodeId id) const;
  Task<> wait_until_attached();
  // Holds back new calls, and returns when none is pending. Precedes a clean stop.
  Task<> drain_calls();
  // Holds back new calls until resume_calls(), also if cancelled, and returns when none is pending.
  Task<Result<>> pause_calls();
  void resume_calls();
  // Kills the callers of all pending calls, which fail with EINTR.
  Task<> kill_callers();
  // Keeps the references for a successor, and ignores the detachment by `destroy_predecessor`.
  void replace_daemon(const std::function<void()>& destroy_predecessor);
  // Runs `task`, which may use get_file_locks(), until it ends or the mount is detached.
  void spawn_file_lock_task(Task<> task) { file_lock_tasks_.spawn(std::move(task)); }
  // These two require is_attached().
  Filesystem& get_filesystem() { return *filesystem_; }
  FileLockManager& get_file_locks() { return *file_locks_; }
  KernelCacheCalls& get_kernel_cache_calls() { return kernel_cache_calls_; }

  // The caller references the file for as long as it has a descriptor.
  Task<Result<>> open_descriptor(InodeId id, DescriptorMode mode);
  // As the FLUSH of a close().
  Task<Result<>> flush_descriptor(InodeId id);
  void close_descriptors(InodeId id) { open_files_.close_descriptors(filesystem_, id); }
  // Makes has_pages() true until the next invalidation.
  void record_page_read(InodeId id) { files_with_pages_.insert(id); }
  // See OpenFileModel. Requires is_attached().
  void record_own_change(InodeId id, uint64_t size) {
    open_files_.record_own_change(*filesystem_, id, size);
  }
  [[nodiscard]] uint64_t get_cached_size(InodeId id) const {
    return open_files_.get_cached_size(id);
  }
  OpenFileModel& get_open_files() { return open_files_; }

  Task<> attach_filesystem(Filesystem& filesystem) override;
  void resume_filesystem(Filesystem& filesystem) override;
  void attach_file_locks(FileLockManager& file_locks) override { file_locks_ = &file_locks; }
  void detach_filesystem(const std::vector<InodeId>& lost_files) override;

  void invalidate_attributes(InodeId id) override;
  [[nodiscard]] bool has_pages(InodeId id) const override { return files_with_pages_.contains(id); }
  Task<> invalidate_pages(InodeId id) override;
  Task<> revoke_attributes(InodeId id) override;
  Task<> revoke_name(InodeId id) override;
  Task<> revoke_entries(InodeId directory) override;
  void drop_idle_references(InodeId id) override;
  void set_directory_locator(DirectoryLocator& locator) override { locator_ = &locator; }
  // Requires is_attached().
  DirectoryLocator& get_directory_locator() { return *locator_; }
  // `follower` runs as a part of each later follow_directory().
  void set_directory_follower(std::function<Task<>(InodeId)> follower) {
    directory_follower_ = std::move(follower);
  }
  Task<> follow_directory(InodeId id) override {
    if (loop_.get_time() < directory_move_time_) {
      co_await sleep_until(directory_move_time_);
    }
    if (directory_follower_) {
      co_await directory_follower_(id);
    }
  }
  // The next revocation of a name never returns.
  void block_next_revocation() { blocks_next_revocation_ = true; }
  // The kernel follows no remote rename of a directory for `duration`.
  void delay_directory_moves(Duration duration) {
    directory_move_time_ = loop_.get_time() + duration;
  }
  [[nodiscard]] OpenCounts get_open_counts(InodeId id) const override {
    OpenCounts counts = open_files_.get_open_counts(id);
    counts.writable += has_writable_references_ && references_.contains(id) ? 1 : 0;
    return counts;
  }
  [[nodiscard]] std::vector<InodeId> list_open_files() const override {
    return open_files_.list_open_files();
  }
  [[nodiscard]] std::vector<InodeId> list_snapshot_inodes() const override;
  Task<> update_size(InodeId id, uint64_t size, bool may_have_shrunk) override {
    return open_files_.update_size(id, size, may_have_shrunk);
  }
  Task<> update_permissions(Attributes attributes, uint64_t /*version*/) override {
    kernel_cache_calls_.updated_permissions.push_back(attributes);
    co_return;
  }

  uint32_t get_deferral_tag() override;
  [[nodiscard]] std::optional<IntentKind> find_obsolete_intent(InodeId id,
                                                               uint32_t tag) const override {
    return tag == deferral_tag_ && !lost_files_.contains(id) ? std::optional(IntentKind::kDeferral)
                                                             : std::nullopt;
  }

  Task<Result<Entry>> lookup(InodeId parent, std::string_view name) override;
  std::optional<TimePoint> get_entries_stable_time(InodeId directory) override {
    return is_serving_ ? filesystem_->get_entries_stable_time(directory) : std::nullopt;
  }
  Task<Result<>> add_reference(InodeId id) override;
  void drop_references(InodeId id, uint64_t count) override;
  void record_open(InodeId id) override {
    if (is_serving_ && !is_paused_) {
      filesystem_->record_open(id);
    }
  }
  Task<Result<Attributes>> get_attributes(InodeId id) override;
  Task<Result<Attributes>> set_attributes(InodeId id, AttributeChanges changes) override;
  [[nodiscard]] bool has_acls() const override { return filesystem_->has_acls(); }
  Task<Result<Xattrs>> read_xattrs(InodeId id) override;
  Task<Result<AccessRules>> read_access_rules(InodeId id) override;
  Task<Result<>> change_xattr(InodeId id, XattrChange change) override;
  Task<Result<Entry>> create(InodeId parent, std::string_view name, NewFile file) override;
  Task<Result<Entry>> create_temporary_file(InodeId parent, NewFile file) override;
  Task<Result<Entry>> link(InodeId id, InodeId parent, std::string_view name, NameCheck check = {},
                           ChangeReceipt* receipt = nullptr,
                           AccessCheck check_source = {}) override;
  Task<Result<>> unlink(InodeId parent, std::string_view name, NameCheck check = {},
                        ChangeReceipt* receipt = nullptr) override;
  Task<Result<>> remove_directory(InodeId parent, std::string_view name, NameCheck check = {},
                                  ExpectedInodes expected = {},
                                  ChangeReceipt* receipt = nullptr) override;
  Task<Result<>> rename(InodeId source_parent, std::string_view source_name, InodeId target_parent,
                        std::string_view target_name, RenameMode mode, RenameChecks checks = {},
                        RenameExpectations expected = {},
                        ChangeReceipt* receipt = nullptr) override;
  Task<Result<std::vector<DirectoryEntry>>> read_directory(InodeId id, uint64_t cookie,
                                                           size_t max_count) override;
  Task<Result<BufferList>> read(InodeId id, uint64_t offset, size_t size) override;
  Task<Result<>> write(InodeId id, uint64_t offset, ByteSpan data, WriteOptions options) override;
  Task<Result<uint64_t>> seek(InodeId id, uint64_t offset, SeekTarget target) override;
  Task<Result<>> change_range(InodeId id, RangeChange change) override;
  Task<Result<>> accept_lost_data(InodeId id) override;
  Task<Result<>> synchronize(InodeId id) override;
  Task<Result<SpaceUsage>> get_space_usage() override;

 private:
  struct Reference {
    uint64_t count = 0;
    int error_code = 0;  // Fails every call on the file.
    bool is_freed = false;
    bool is_held = false;  // The current filesystem counts one reference.
  };

  // Owns the arguments of the call.
  template <typename T>
  using Operation = std::function<Task<Result<T>>(Filesystem&)>;
  template <typename T>
  using ChangeOperation = std::function<Task<Result<T>>(Filesystem&, ChangeReceipt*)>;

  struct CallDescription {
    std::vector<InodeId> inodes;
    std::optional<KernelCacheModel::Change> change;  // Without one, the call is repeatable.
    std::optional<KernelCacheModel::Name> name;      // Of the resulting entry.
    std::shared_ptr<ChangeReceipt> receipt;
  };

  class Call;
  template <typename T>
  class TypedCall;

  template <typename T>
  Task<Result<T>> forward_call(CallDescription description, Operation<T> operation);
  template <typename T>
  Task<Result<T>> forward_change(KernelCacheModel::Change change, ChangeOperation<T> operation);
  Task<Result<Entry>> lookup_name(KernelCacheModel::Name name);
  Task<Result<Entry>> create_and_confirm(KernelCacheModel::Name name, NewFile file);
  void store_entry(const Call& call, const Result<Entry>& entry,
                   KernelCacheModel::Lifetime lifetime);
  Duration choose_caller_delay();
  Task<> drop_cached_names(InodeId id);
  // Takes over one reference in the filesystem.
  void record_reference(InodeId id);

  Task<> execute_request(ScheduledRequest& request) override;
  void fail_request(ScheduledRequest& request, int error_code) override;
  void discard_result(ScheduledRequest& request) override;
  void release_request(ScheduledRequest& request) override;

  [[nodiscard]] bool needs_reference(InodeId id) const override;
  [[nodiscard]] std::vector<InodeId> list_unreferenced_inodes() const override;
  void mark_referenced(InodeId id) override { references_.at(id).is_held = true; }
  void mark_freed(InodeId id) override;

  EventLoop& loop_;
  Random& random_;
  bool has_writable_references_;
  MountBackend* backend_ = nullptr;
  Filesystem* filesystem_ = nullptr;
  FileLockManager* file_locks_ = nullptr;
  bool is_serving_ = false;
  bool is_paused_ = false;
  bool is_replacing_daemon_ = false;
  DirectoryLocator* locator_ = nullptr;
  std::function<Task<>(InodeId)> directory_follower_;
  bool blocks_next_revocation_ = false;
  TimePoint directory_move_time_;
  std::vector<InodeId> deferred_drops_;  // Until resume_filesystem().
  uint64_t detach_count_ = 0;
  uint64_t reply_detach_count_ = 0;
  std::map<InodeId, Reference> references_;
  std::optional<uint32_t> deferral_tag_;
  std::set<InodeId> lost_files_;
  KernelCacheCalls kernel_cache_calls_;
  std::set<InodeId> files_with_pages_;
  std::optional<KernelCacheModel> kernel_cache_;
  OpenFileModel open_files_{loop_};
  WaitQueue attached_;
  uint64_t call_count_ = 0;
  uint64_t creation_count_ = 0;
  std::map<uint64_t, std::shared_ptr<Call>> calls_;  // By number, until they are released.
  std::optional<ReferenceRestorer> restorer_;
  RequestScheduler scheduler_;
  TaskScope supervision_;
  TaskScope background_tasks_;
  TaskScope file_lock_tasks_;
};

}  // namespace rollfs
