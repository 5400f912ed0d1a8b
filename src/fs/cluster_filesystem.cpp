#include "fs/cluster_filesystem.h"

#include "fs/damage/scrubber.h"
#include "fs/forwarding/write_forwarder.h"
#include "fs/inode/content_version.h"
#include "fs/operations/handle_operations.h"
#include "fs/operations/interrupted_calls.h"
#include "fs/operations/lost_descendants.h"
#include "fs/operations/rename_operations.h"
#include "fs/operations/seal_operations.h"
#include "fs/operations/temporary_file_epoch.h"
#include "fs/operations/xattr_operations.h"
#include "fs/policy/cache_budget.h"
#include "fs/quota/quota_service.h"
#include "fs/shared_memory/shared_memory_recovery.h"
#include "fs/snapshot/snapshot_namespace.h"
#include "fs/snapshot/snapshot_service.h"
#include "fs/space/slot_adopter.h"
#include "fs/space/slot_repair.h"
#include "fs/system/record_converter.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// On unmount, how long to wait for other nodes to release the orphans of this one.
constexpr Duration kOrphanStopTimeout = 1s;
// How long forwarded writes are refused after a flush, which precedes a live upgrade.
constexpr Duration kHandoverPause = 10s;

constexpr StateSection kReferenceSection{"fs.references", SectionKind::kMandatory};
constexpr StateSection kOrphanSection{"fs.orphans", SectionKind::kMandatory};
constexpr StateSection kEpochSection{"fs.epochs", SectionKind::kCritical};

// Owns the parts of the filesystem, each of which uses only those declared before it.
class AssembledFilesystem final : public ClusterFilesystem {
 public:
  AssembledFilesystem(Dependencies dependencies, FilesystemOptions options)
      : scratch_memory_(dependencies.scratch_memory),
        log_(dependencies.environment, dependencies.disk, dependencies.superblock,
             dependencies.slot, std::move(dependencies.handle_failure)),
        volume_{dependencies.environment,
                dependencies.disk,
                dependencies.pacer,
                dependencies.superblock,
                dependencies.locks,
                dependencies.kernel_cache,
                log_,
                dependencies.slot,
                options.allows_deferral,
                options.durability,
                std::move(dependencies.enable_unwritten_extents),
                std::move(dependencies.enable_quota_limits),
                options.hint_inversion_percent},
        cache_(log_, CacheBudget::get_max_data_size(options.cache_size), options.spare_cache_size),
        open_files_(volume_, dependencies.transport, inodes_, references_),
        buckets_(volume_, space_.get_blocks(), options.cache_size / 8),
        times_(volume_, dependencies.transport, inodes_, references_, directories_, table_,
               dependencies.get_lease_expiry),
        budget_(volume_, options.cache_size,
                {cache_, inodes_, references_, buckets_, directories_, snapshot_cache_}),
        write_server_(services_, dependencies.transport),
        forwarder_(services_, dependencies.transport, write_server_,
                   std::move(dependencies.get_lease_expiry)),
        snapshots_({services_, dependencies.transport, snapshot_store_, dead_lists_, cleaner_,
                    std::move(dependencies.enable_snapshot_table),
                    std::bind_front(&SnapshotCache::prepare_destruction, &snapshot_cache_)}) {}

  Task<Result<>> start() override {
    CHECK(volume_.view != nullptr);
    files_.get_journal().attach_memory(scratch_memory_);  // A predecessor uses it until now.
    open_files_.restore_watches();
    {
      // Excludes convert_unused_slots().
      const LockGuard slot_guard =
          CO_TRY(co_await volume_.lock(LockType::kSlot, volume_.slot, LockMode::kExclusive));
      CO_TRY(co_await log_.open());
    }
    // A successor cannot wait for the snapshot table, whose writer may wait for the space lock.
    if (!is_restored_) {
      CO_TRY(co_await snapshots_.enter_current_epoch());
    }
    CO_TRY(co_await adopter_.start());
    space_.start();
    cleaner_.start();
    damage_monitor_.start();
    restored_space_guard_ = {};
    is_running_ = true;
    write_server_.start();
    open_files_.start();
    quota_service_.start();
    snapshots_.start();
    co_return {};
  }

  void start_grace_period() override { space_.get_grace_period().handle_failure(); }

  Result<Bytes> receive_claim(ByteSpan request) override {
    return space_.get_grace_period().receive_claim(request);
  }

  void apply_view(std::shared_ptr<const View> view) override {
    set_usable_version(view->active_version);
    const std::shared_ptr<const View> previous_view = std::exchange(volume_.view, std::move(view));
    if (!previous_view) {
      volume_.incarnation = volume_.view->find_member_in_slot(volume_.slot)->id.incarnation;
    }
    pending_.handle_view_change(previous_view.get());
    terms_.handle_view_change();
    volume_.is_changing_version = false;
    adopter_.handle_view_change();
    forwarder_.handle_view_change();
    open_files_.handle_view_change();
    scrubber_.handle_view_change();
    cleaner_.handle_view_change();
    snapshots_.handle_view_change();
  }

  Task<Result<>> prepare_version_change(ProtocolVersion target) override {
    if (!is_running_) {
      co_return make_error(EBUSY, "its filesystem is starting or stopping");
    }
    volume_.is_changing_version = true;
    set_usable_version(std::min(volume_.view->active_version, target));
    CO_TRY(co_await (target < volume_.view->active_version ? pending_.prepare_rollback()
                                                           : pending_.insert_all_names()));
    CO_TRY(co_await terms_.close_joined_terms());  // Includes those of failed nodes by now.
    co_return co_await log_.checkpoint();
  }

  Task<Result<>> convert_records() override {
    CO_TRY(co_await space_.get_groups().audit_groups());
    CO_TRY(co_await convert_unused_slots(volume_));
    co_return co_await converter_.convert_records();
  }
  Task<Result<uint32_t>> read_conversion_percent() override { return converter_.read_percent(); }

  Task<Result<>> stop() override {
    is_running_ = false;
    quota_service_.stop();
    resume_background_changes();
    seals_.set_held(false);
    co_await seals_.wait_for_seals();
    snapshots_.stop();
    co_await scrubber_.stop();
    co_await damage_monitor_.stop();
    co_await write_server_.pause_until(TimePoint::max());
    prefetcher_.stop();
    snapshot_cache_.stop();
    watcher_.stop();
    CO_TRY(co_await scratch_.confirm_all_names());
    scratch_.stop();
    times_.adopt_reported_changes();
    CO_TRY(co_await times_.publish_own_changes());
    co_await times_.stop();
    CO_TRY(co_await terms_.stop());
    CO_TRY(co_await commit_deferred_writes());
    files_.get_deferred_writes().stop();
    references_.clear();
    open_files_.stop();
    CO_TRY(co_await log_.commit());
    for (const std::shared_ptr<Inode>& inode : inodes_.list_inodes_with_unwritten_data()) {
      CO_TRY(co_await files_.discard_dirty_data(inode->get_id()));
    }
    has_flushed_for_stop_ = true;
    co_await adopter_.stop();
    CO_TRY(co_await terms_.stop());  // For the tallies that it has adopted.
    CO_TRY(co_await pending_.stop());
    co_await orphans_.stop(kOrphanStopTimeout);
    co_await sharing_.drain();
    co_await cleaner_.stop();
    co_await quotas_.stop();
    CO_TRY(co_await space_.stop());
    adopter_.release_own_slot();
    CO_TRY(co_await volume_.locks.release_all());
    co_return co_await log_.close();
  }

  [[nodiscard]] bool has_flushed_for_stop() const override { return has_flushed_for_stop_; }

  void set_options(const FilesystemOptions& options) override {
    volume_.durability = options.durability;
    cache_.set_spare_capacity(options.spare_cache_size);
    budget_.set_cache_size(options.cache_size);
  }

  void set_seals_held(bool is_held, std::shared_ptr<std::set<InodeId>> held_files) override {
    seals_.set_held_files(std::move(held_files));
    seals_.set_held(is_held);
  }
  void resume_held_seals() override { seals_.resume_held_seals(); }

  Task<Result<>> suspend_background_changes() override {
    std::ignore = co_await pending_.insert_all_names();  // A listing would move them later.
    co_await volume_.background_gate.close();
    co_await cleaner_.try_flush_entries();  // A listing of the snapshots would move them later.
    co_return {};
  }
  Task<Result<>> flush_accounting() override {
    co_await quotas_.merge_own_usage();  // Can claim a record.
    co_await space_.wait_for_maintenance();
    co_return {};
  }
  void resume_background_changes() override {
    volume_.background_gate.open();
    space_.request_maintenance();
  }

  Task<Result<>> commit_deferred_writes() override {
    return files_.get_deferred_writes().commit_all_files();
  }

  Task<Result<>> flush_data() override {
    co_await seals_.wait_for_seals();
    co_await write_server_.pause_until(volume_.get_loop().get_time() + kHandoverPause);
    std::vector<Task<Result<>>> flushes;
    for (const std::shared_ptr<Inode>& inode : inodes_.list_inodes_with_unwritten_data()) {
      flushes.push_back(synchronize_unless_freed(inode->get_id()));
    }
    flushes.push_back(times_.publish_own_changes());
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(flushes)));
    cache_.evict_excess();
    co_return co_await log_.checkpoint();
  }

  [[nodiscard]] bool is_lock_disposable(LockName name) const override {
    switch (static_cast<LockType>(name.type)) {
      case LockType::kName:
        return true;
      case LockType::kPendingNames:
      case LockType::kDirectoryName:
      case LockType::kDirectoryIndex:
      case LockType::kBucket:
      case LockType::kOpen:
      case LockType::kInode:
      case LockType::kDirectoryTimes:
        return !references_.find(name.number);
      default:
        return false;
    }
  }

  [[nodiscard]] bool is_serving_writes() const override { return !write_server_.is_idle(); }

  [[nodiscard]] bool has_cached_writes() const override {
    return !inodes_.list_inodes_with_unwritten_data().empty();
  }

  [[nodiscard]] bool has_pending_names() const override { return !pending_.is_empty(); }

  Task<Result<>> flush_all() override {
    CO_TRY(co_await scratch_.confirm_all_names());
    CO_TRY(co_await pending_.insert_all_names());
    times_.hand_over_scratch_changes();
    co_return co_await flush_data();
  }

  void save_state(StateWriter& writer) const override {
    writer.save_component(kReferenceSection, references_);
    writer.save_component(kOrphanSection, orphans_);
    space_.get_grace_period().save_state(writer);
    adopter_.save_state(writer);
    if (volume_.snapshots.current_epoch > 0) {
      writer.write_section(kEpochSection, [&] {
        writer.write(volume_.snapshots.current_epoch);
        writer.write(volume_.snapshots.epochs);
      });
    }
  }

  void restore_state(StateReader& reader) override {
    reader.restore_component(kReferenceSection, references_);
    reader.restore_component(kOrphanSection, orphans_);
    space_.get_grace_period().restore_state(reader);
    adopter_.restore_state(reader);
    reader.read_section(kEpochSection, [&] {
      reader.read_into(volume_.snapshots.current_epoch);
      reader.read_into(volume_.snapshots.epochs);
    });
    is_restored_ = true;
    restored_space_guard_ =
        volume_.locks.restore_guard(make_lock_name(LockType::kSpace), LockMode::kProtectedRead);
  }

  DamageMonitor& get_damage_monitor() override { return damage_monitor_; }
  Trimmer& get_trimmer() override { return space_.get_trimmer(); }
  Scrubber& get_scrubber() override { return scrubber_; }
  QuotaService& get_quotas() override { return quota_service_; }
  SnapshotService& get_snapshots() override { return snapshots_; }

  [[nodiscard]] std::vector<InodeId> list_files_with_unwritten_data() const override {
    std::vector<InodeId> ids;
    for (const std::shared_ptr<Inode>& inode : inodes_.list_inodes_with_unwritten_data()) {
      if (inodes_.has_unwritten_data(*inode)) {
        ids.push_back(inode->get_id());
      }
    }
    return ids;
  }

  [[nodiscard]] bool has_unwritten_data(InodeId id) const override {
    const std::shared_ptr<Inode> inode = inodes_.find(id.number);
    return inode && inodes_.has_unwritten_data(*inode);
  }

  [[nodiscard]] FilesystemStatistics get_statistics() const override {
    return {.orphan_count = orphans_.get_orphan_count(),
            .cached_data_size = cache_.get_size(),
            .spare_data_size = cache_.get_spare_size(),
            .cached_metadata_size = budget_.get_metadata_size(),
            .cached_inode_count = inodes_.get_count(),
            .commit_count = log_.get_durable_sequence()};
  }

  [[nodiscard]] std::vector<PendingOrphan> list_orphans(size_t max_count) const override {
    return orphans_.list_orphans(max_count);
  }

  [[nodiscard]] RecordInspection inspect_record(RecordNumber number) const override {
    const std::shared_ptr<Inode> inode = inodes_.find(number);
    return {.is_referenced = references_.find(number).has_value(),
            .inode = inode ? std::optional(inode->get_fields()) : std::nullopt,
            .bucket_directory = buckets_.find_directory(number)};
  }

  Task<Result<Entry>> lookup(InodeId parent, std::string_view name) override {
    budget_.record_operation();
    if (is_snapshot_inode(parent)) {
      return snapshot_namespace_.lookup(parent, name);
    }
    if (snapshot_namespace_.is_reserved_name(parent, name)) {
      return then(resolver_.lookup(parent, name),
                  std::bind_front(&SnapshotNamespace::resolve_reserved_name, &snapshot_namespace_));
    }
    return resolver_.lookup(parent, name);
  }

  Task<Result<InodeId>> identify_inode(RecordNumber number) override {
    budget_.record_operation();
    if (is_snapshot_number(number)) {
      return snapshot_namespace_.identify_inode(number);
    }
    return inodes_.identify_inode(number);
  }

  Task<Result<InodeId>> get_parent(InodeId directory) override {
    if (is_snapshot_inode(directory)) {
      return snapshot_namespace_.get_parent(directory);
    }
    return handles_.get_parent(directory);
  }

  Task<Result<Entry>> lookup_inode(InodeId id) override {
    if (is_snapshot_inode(id)) {
      return snapshot_namespace_.lookup_inode(id);
    }
    return handles_.lookup_inode(id);
  }

  std::optional<TimePoint> get_entries_stable_time(InodeId directory) override {
    if (is_snapshot_inode(directory) && directory != kSnapshotListInode) {
      return volume_.get_loop().get_time() - 24h;  // They never change.
    }
    return directories_.get_entries_stable_time(directory);
  }

  Duration estimate_entries_age(InodeId directory) override {
    return directories_.estimate_entries_age(directory);
  }

  Task<bool> load_listed_files(InodeId directory, uint64_t last_cookie) override {
    return prefetcher_.load_listed_files(directory.number, last_cookie);
  }

  std::optional<Attributes> try_reference_file(RecordNumber number) override {
    budget_.record_operation();
    return is_snapshot_number(number) ? snapshot_cache_.try_reference_inode(number)
                                      : resolver_.try_reference_file(number);
  }

  Task<Result<>> add_reference(InodeId id) override {
    if (is_snapshot_inode(id)) {
      co_return co_await snapshot_namespace_.add_reference(id);
    }
    InodeReference reference = CO_TRY(co_await references_.acquire(id));
    const InodeFields fields = CO_TRY(co_await inodes_.read_fields(id));
    CO_TRY(co_await losses_.withdraw_obsolete_intent(id, fields));
    if (fields.link_count == 0) {
      CO_TRY(co_await files_.restore_cached_data(id));
      volume_.kernel_cache.drop_idle_references(id);
    } else if (S_ISDIR(fields.mode)) {
      co_await watcher_.watch_name(id);
    }
    reference.pass_to_caller();
    co_await open_files_.restore_file(id);
    co_return {};
  }

  void finish_restoration() override { files_.get_journal().erase_inherited_files(); }

  Task<Result<>> resolve_receipt(ChangeReceipt& receipt) override {
    return interrupted_calls_.resolve_receipt(receipt);
  }

  Task<Result<ReclaimBlocker>> block_reclaim(InodeId id) override {
    if (is_snapshot_inode(id)) {
      co_return nullptr;
    }
    LockGuard guard =
        CO_TRY(co_await volume_.lock(LockType::kOpen, id.number, LockMode::kProtectedRead));
    co_return std::make_shared<LockGuard>(std::move(guard));
  }

  void drop_references(InodeId id, uint64_t count) override {
    if (is_snapshot_inode(id)) {
      snapshot_cache_.drop_references(count);
      return;
    }
    references_.drop(id, count);
    orphans_.handle_reference_drop(id);
  }

  void record_open(InodeId id) override { predictor_.handle_open(id.number); }

  Task<Result<>> check_use(InodeId id, ExclusiveUse use) override {
    if (is_snapshot_inode(id)) {
      return use == ExclusiveUse::kExecute ? Result<>() : make_error(EROFS);
    }
    return open_files_.get_uses().check_use(id, use);
  }

  Task<Result<bool>> is_immutable(InodeId id) override {
    if (is_snapshot_inode(id)) {
      return Result<bool>(true);
    }
    return and_then(inodes_.read_stat_fields(id),
                    [](const InodeFields& fields) { return fields.is_sealed; });
  }

  // During the conversion, a member can still write without raising the version.
  Task<Result<std::optional<uint32_t>>> read_data_version(InodeId id) override {
    if (is_snapshot_inode(id)) {
      co_return 0;
    }
    if (!volume_.has_format_2() || volume_.superblock.is_converting) {
      co_return std::nullopt;
    }
    if (has_unwritten_data(id)) {
      CO_TRY(co_await synchronize(id));
    }
    co_return CO_TRY(co_await inodes_.read_fields(id)).data_version;
  }

  Task<Result<ContentVersion>> read_content_version(InodeId id) override {
    if (has_unwritten_data(id)) {
      CO_TRY(co_await synchronize(id));
    }
    co_return co_await compute_content_version(inodes_, id);
  }

  Task<Result<std::optional<uint64_t>>> watch_size(InodeId id) override {
    if (is_snapshot_inode(id)) {
      return Result<std::optional<uint64_t>>();
    }
    return open_files_.get_sizes().read_size(id);
  }

  void start_size_refresh(InodeId id) override { open_files_.get_sizes().start_size_refresh(id); }

  [[nodiscard]] std::optional<uint64_t> find_latest_size(InodeId id) const override {
    return open_files_.get_sizes().find_latest_size(id);
  }

  [[nodiscard]] bool is_private_file(InodeId id) const override {
    const std::shared_ptr<Inode> inode = inodes_.find(id.number);
    return inode && inode->get_fields().link_count == 0 && references_.is_only_holder(id);
  }

  [[nodiscard]] bool is_unwatched_file(InodeId id) override { return open_files_.is_unwatched(id); }

  Task<Result<bool>> correct_project(InodeId id, InodeId parent, std::string name) override {
    return move_to_directory_project(services_, id, parent, std::move(name));
  }

  void record_writable_close(InodeId id) override { seals_.start_sealing(id); }

  void record_close(InodeId id) override {
    open_files_.record_close(id);
    files_.get_deferred_writes().handle_last_close(id);
    scratch_.start_confirmation(id);
  }

  [[nodiscard]] bool prepare_close(InodeId id) override {
    return files_.get_deferred_writes().protect_data(id) || scratch_.has_late_time(id);
  }

  Task<Result<>> finish_close(InodeId id) override {
    CO_TRY(co_await files_.get_deferred_writes().commit_file(id));
    co_return co_await scratch_.confirm_name(id);
  }

  Task<Result<Attributes>> get_attributes(InodeId id) override {
    budget_.record_operation();
    if (is_snapshot_inode(id)) {
      return snapshot_namespace_.get_attributes(id);
    }
    return attributes_.get_exact_attributes(id);
  }

  Task<Result<Attributes>> get_provisional_attributes(InodeId id) override {
    if (is_snapshot_inode(id)) {
      return get_attributes(id);
    }
    budget_.record_operation();
    return attributes_.get_attributes(id);
  }

  Task<Result<Attributes>> set_attributes(InodeId id, AttributeChanges changes) override {
    if (is_applied(changes.receipt)) {
      return attributes_.finish_applied_change(id);
    }
    const auto change = [=, this] { return attributes_.set_attributes(id, changes); };
    return scratch_.confirm_name_before(id, [=, this] {
      return changes.modification_time ? terms_.run_change({id}, change) : change();
    });
  }

  [[nodiscard]] bool has_format_2() const override { return volume_.has_format_2(); }
  [[nodiscard]] bool has_acls() const override { return volume_.superblock.may_have_acls(); }

  Task<Result<Xattrs>> read_xattrs(InodeId id) override {
    if (is_snapshot_inode(id)) {
      return snapshot_namespace_.read_xattrs(id);
    }
    return xattrs_.read_xattrs(id);
  }

  Task<Result<AccessRules>> read_access_rules(InodeId id) override {
    if (is_snapshot_inode(id)) {
      return snapshot_namespace_.read_access_rules(id);
    }
    return xattrs_.read_access_rules(id);
  }

  Task<Result<>> change_xattr(InodeId id, XattrChange change) override {
    if (is_applied(change.receipt)) {
      return Result<>();
    }
    return xattrs_.change_xattr(id, std::move(change));
  }

  Task<Result<SealState>> read_seal(InodeId id) override {
    return is_snapshot_inode(id) ? snapshot_namespace_.read_seal(id) : seals_.read_seal(id);
  }

  Task<Result<>> change_seal(InodeId id, const SealChange& change) override {
    return is_applied(change.receipt) ? Result<>() : seals_.change_seal(id, change);
  }

  Task<Result<Entry>> create(InodeId parent, std::string_view name, NewFile file) override {
    if (snapshot_namespace_.is_read_only_name(parent, name)) {
      return make_error(parent == kRootInode ? EEXIST : EROFS);
    }
    if (is_applied(file.receipt)) {
      return and_then(finish_name_change({parent}), [=, this] {
        return interrupted_calls_.finish_creation(file.receipt->inode, file);
      });
    }
    budget_.record_operation();
    return terms_.run_change({parent}, [=, this, new_file = std::move(file)] {
      return create_file(services_, parent, name, new_file);
    });
  }

  Task<Result<Entry>> create_temporary_file(InodeId parent, NewFile file) override {
    return create_unnamed_file(services_, parent, std::move(file));
  }

  Task<Result<Entry>> link(InodeId id, InodeId parent, std::string_view name, NameCheck check,
                           ChangeReceipt* receipt, AccessCheck check_source) override {
    if (is_snapshot_inode(id) || snapshot_namespace_.is_read_only_name(parent, name)) {
      return make_error(EROFS);
    }
    if (is_applied(receipt)) {
      return and_then(finish_name_change({parent}),
                      [=, this] { return interrupted_calls_.finish_link(receipt->inode); });
    }
    return deferred_creations_.delay_failure(
        and_then(move_to_current_epoch(services_, id), [=, this] {
          return terms_.run_change({parent}, [=, this] {
            return link_file(services_, id, parent, name, check, receipt, check_source);
          });
        }));
  }

  Task<Result<>> unlink(InodeId parent, std::string_view name, NameCheck check,
                        ChangeReceipt* receipt) override {
    if (is_applied(receipt)) {
      return finish_name_change({parent});
    }
    prefetcher_.record_unlink(parent.number);
    return terms_.run_change(
        {parent}, [=, this] { return unlink_file(services_, parent, name, check, receipt); });
  }

  Task<Result<>> remove_directory(InodeId parent, std::string_view name, NameCheck check,
                                  ExpectedInodes expected, ChangeReceipt* receipt) override {
    if (is_applied(receipt)) {
      return finish_name_change({parent});
    }
    return and_then(check_removable(parent, name), [=, this] {
      return deferred_creations_.delay_failure(terms_.run_change({parent}, [=, this] {
        return remove_empty_directory(services_, {parent, name, check, expected}, receipt);
      }));
    });
  }

  Task<Result<>> rename(InodeId source_parent, std::string_view source_name, InodeId target_parent,
                        std::string_view target_name, RenameMode mode, RenameChecks checks,
                        RenameExpectations expected, ChangeReceipt* receipt) override {
    if (snapshot_namespace_.is_read_only_name(target_parent, target_name)) {
      return make_error(EROFS);
    }
    if (is_applied(receipt)) {
      return finish_name_change({source_parent, target_parent});
    }
    ParentAndName source{source_parent, source_name, std::move(checks.source),
                         std::move(expected.source), checks.whiteout};
    ParentAndName target{target_parent, target_name, std::move(checks.target),
                         std::move(expected.target)};
    const auto change = [=, this] {
      return rename_entry(services_, source, target, mode, receipt);
    };
    return and_then(check_removable(source_parent, source_name), [=, this] {
      return deferred_creations_.delay_failure(
          terms_.run_change({source_parent, target_parent}, change));
    });
  }

  Task<Result<SubdirectoryFreeze>> lock_subdirectories(std::set<InodeId> parents) override {
    return watcher_.lock_subdirectories(std::move(parents));
  }

  Task<Result<std::vector<DirectoryEntry>>> read_directory(InodeId id, uint64_t cookie,
                                                           size_t max_count) override {
    budget_.record_operation();
    if (is_snapshot_inode(id)) {
      return snapshot_namespace_.read_directory(id, cookie, max_count);
    }
    return deferred_creations_.delay_result(resolver_.read_directory(id, cookie, max_count));
  }

  Task<Result<BufferList>> read(InodeId id, uint64_t offset, size_t size) override {
    budget_.record_operation();
    if (is_snapshot_inode(id)) {
      return snapshot_namespace_.read(id, offset, std::min(size, kMaxTransferSize));
    }
    prefetcher_.record_read(id);
    return files_.read(id, offset, std::min(size, kMaxTransferSize));
  }

  Task<Result<>> write(InodeId id, uint64_t offset, ByteSpan data, WriteOptions options) override {
    if (is_applied(options.receipt)) {
      return options.end_check == EndCheck::kNonBlocking ? make_error(kErrorNotAtEnd) : Result<>();
    }
    budget_.record_operation();
    return scratch_.confirm_name_before(
        id, [=, this] { return forwarder_.write(id, offset, data, options); });
  }

  Task<Result<RetainedLock>> retain_lock(InodeId id, bool is_exclusive) override {
    if (is_exclusive) {
      CO_TRY(co_await scratch_.confirm_name(id));
    }
    co_return co_await files_.retain_lock(id, is_exclusive);
  }

  Task<Result<BufferList>> read_part(const WeakRetainedLock& lock, InodeId id, uint64_t offset,
                                     size_t size) override {
    return lock.expired() ? read(id, offset, size) : files_.read_part(lock.lock(), offset, size);
  }

  Task<Result<bool>> try_write_stores(InodeId id, std::span<const PageRun> runs) override {
    CO_TRY(co_await scratch_.confirm_name(id));
    co_return co_await files_.try_write_stores(id, runs);
  }

  Task<Result<uint64_t>> seek(InodeId id, uint64_t offset, SeekTarget target) override {
    if (is_snapshot_inode(id)) {
      return snapshot_namespace_.seek(id, offset, target);
    }
    return files_.seek(id, offset, target);
  }

  Task<Result<>> change_range(InodeId id, RangeChange change) override {
    if (is_applied(change.receipt)) {
      return Result<>();
    }
    return scratch_.confirm_name_before(id, [=, this] { return files_.change_range(id, change); });
  }

  Task<Result<>> pin_file(InodeId id) override { return files_.pin_file(id); }
  Task<Result<>> pin_size(InodeId id) override {
    if (is_snapshot_inode(id)) {
      return Result<>();
    }
    return files_.pin_size(id);
  }
  void unpin_file(InodeId id) override { files_.unpin_file(id); }

  Task<Result<bool>> reserve_range(InodeId id, uint64_t offset, uint64_t size) override {
    return files_.reserve_range(id, offset, size);
  }

  void release_range(InodeId id, uint64_t offset, uint64_t size) override {
    files_.release_range(id, offset, size);
  }

  bool try_set_transaction_state(InodeId id, bool is_running) override {
    return shared_memory_.try_set_transaction_state(id, is_running);
  }

  Task<Result<>> record_transaction(InodeId id) override {
    return shared_memory_.record_transaction(id);
  }

  Task<Result<>> claim_shared_memory(InodeId id) override {
    return shared_memory_.claim_shared_memory(id);
  }

  [[nodiscard]] bool has_abandoned_transaction(InodeId id) const override {
    return shared_memory_.has_abandoned_transaction(id);
  }

  Task<Result<>> recover_shared_memory(InodeId id, InodeId directory,
                                       std::string_view name) override {
    return shared_memory_.recover_shared_memory(id, directory, name);
  }

  Task<Result<>> record_write_intent(InodeId id, uint32_t mount_tag, uint64_t offset,
                                     uint64_t size) override {
    return files_.record_write_intent(id, mount_tag, offset, size);
  }

  Task<Result<>> withdraw_write_intent(InodeId id, uint32_t mount_tag) override {
    return losses_.withdraw_write_intent(id, mount_tag, IntentKind::kMapping);
  }

  Task<Result<>> block_reads_after_loss(InodeId id) override {
    return losses_.block_reads_after_loss(id);
  }

  Task<Result<>> abandon_pages(InodeId id, bool is_loss) override {
    CO_TRY(co_await losses_.abandon_pages(id, is_loss));
    if (!is_loss) {
      co_return {};
    }
    co_return co_await flag_ancestors(services_, id);
  }

  Task<Result<>> record_data_loss(InodeId id, std::optional<Timestamp> failure_time) override {
    CO_TRY(co_await losses_.record_data_loss(id, failure_time));
    co_return co_await flag_ancestors(services_, id);
  }

  Task<Result<>> acknowledge_data_loss(InodeId id) override {
    return losses_.acknowledge_data_loss(id);
  }

  Task<Result<LostFileState>> inspect_lost_file(InodeId id) override {
    return losses_.inspect_lost_file(id);
  }

  Task<Result<std::optional<uint64_t>>> read_lost_offset(InodeId id, uint64_t min_offset) override {
    return is_snapshot_inode(id) ? snapshot_namespace_.read_lost_offset(id)
                                 : inodes_.read_lost_offset(id, min_offset);
  }

  Task<Result<>> accept_lost_data(InodeId id) override { return losses_.accept_lost_data(id); }

  Task<Result<>> synchronize(InodeId id) override {
    if (is_snapshot_inode(id)) {
      co_return {};
    }
    const bool has_lost_data = CO_TRY(co_await read_lost_offset(id, 0)).has_value();
    CO_TRY(co_await commit_file(id));
    co_return has_lost_data ? make_error(EIO) : co_await losses_.report_data_loss(id);
  }

  Task<Result<>> commit_file(InodeId id) override {
    files_.get_deferred_writes().protect_data(id);
    return scratch_.confirm_name_before(id, [=, this] { return files_.synchronize(id); });
  }

  [[nodiscard]] bool may_acknowledge_loss(InodeId id) const override {
    return losses_.may_acknowledge_loss(id);
  }

  Task<Result<>> synchronize_entries(InodeId directory) override {
    if (is_snapshot_inode(directory)) {
      return Result<>();
    }
    return resolver_.lock_all_entries(directory);
  }

  Task<Result<SpaceUsage>> get_space_usage() override { return space_.get_recent_usage(); }
  Task<Result<SpaceUsage>> get_tree_usage(InodeId id) override {
    return quota_service_.get_space_usage(id);
  }

 private:
  // The failed incarnation may have committed the change without announcing it.
  Task<Result<>> finish_name_change(std::array<InodeId, 2> parents) {
    return terms_.close_terms(parents);
  }

  // A file that has had the reserved name since before format 2 can lose it.
  Task<Result<>> check_removable(InodeId parent, std::string_view name) {
    if (!snapshot_namespace_.is_reserved_name(parent, name)) {
      return is_snapshot_inode(parent) ? make_error(EROFS) : Result<>();
    }
    return and_then(lookup(parent, name), [this](const Entry& entry) {
      drop_references(entry.attributes.id, 1);
      return is_snapshot_inode(entry.attributes.id) ? make_error(EROFS) : Result<>();
    });
  }

  void set_usable_version(ProtocolVersion version) {
    volume_.usable_version = version;
    log_.set_protocol_version(version, has_feature(version, kLogCompressionFeature));
  }

  Task<Result<>> synchronize_unless_freed(InodeId id) {
    const Result<> result = co_await files_.synchronize(id);
    co_return !result && result.error().code == ESTALE ? Result<>() : result;
  }

  bool is_running_ = false;
  bool is_restored_ = false;
  bool has_flushed_for_stop_ = false;
  LockGuard
      restored_space_guard_;  // Until start() has loaded the pools, which its release returns.
  MutableByteSpan scratch_memory_;
  WriteAheadLog log_;
  Volume volume_;
  SlotTable table_{volume_, volume_.slot};
  SpaceManager space_{volume_, table_};
  SystemFiles system_files_{volume_, space_};
  SnapshotStore snapshot_store_{volume_, system_files_};
  DeadLists dead_lists_{volume_, table_, space_, system_files_};
  SnapshotCleaner cleaner_{volume_, table_, space_, dead_lists_,
                           [this] { return snapshot_store_.read_snapshot_set(); }};
  QuotaLedger ledger_{volume_, table_};
  QuotaManager quotas_{volume_, space_, system_files_, ledger_};
  DataCache cache_;
  InodeCache inodes_{volume_, space_.get_blocks(), cache_, ledger_};
  ReferenceTable references_{volume_, inodes_};
  LockPredictor predictor_{volume_, inodes_};
  OpenFiles open_files_;
  FileData files_{volume_,     table_,     space_,      cache_, inodes_,
                  references_, predictor_, open_files_, quotas_};
  BucketCache buckets_;
  DirectoryCache directories_{volume_, space_, inodes_, references_, buckets_};
  DirectoryTimes times_;
  DirectoryTerms& terms_ = times_.get_terms();
  DirectorySharing sharing_{volume_, space_, directories_, times_};
  PendingNames pending_{volume_, table_, space_, inodes_, sharing_};
  ScratchPredictor scratch_{volume_, directories_, times_};
  OrphanReclaimer orphans_{volume_, table_, space_, inodes_, references_, files_, directories_};
  SlotAdopter adopter_{volume_, table_, space_, orphans_, pending_, terms_, quotas_};
  AttributeOperations attributes_{volume_,      space_, inodes_,  files_,
                                  directories_, times_, sharing_, quotas_};
  XattrOperations xattrs_{volume_, space_, inodes_, directories_, files_.get_deferred_writes()};
  SnapshotCache snapshot_cache_{volume_, space_.get_blocks(), cache_, inodes_.get_node_cache(),
                                ledger_, snapshot_store_};
  WalkPrefetcher prefetcher_{volume_, inodes_, files_, directories_, snapshot_cache_};
  SnapshotNamespace snapshot_namespace_{volume_, snapshot_cache_, files_, prefetcher_};
  NameResolver resolver_{volume_,     inodes_,  references_, buckets_,    directories_, sharing_,
                         attributes_, orphans_, predictor_,  prefetcher_, pending_};
  DirectoryWatcher watcher_{volume_, inodes_, references_, directories_, pending_, resolver_};
  HandleOperations handles_{inodes_, references_, attributes_, watcher_};
  DataLossOperations losses_{volume_, space_, inodes_};
  DeferredCreations deferred_creations_{log_};
  NamespaceServices services_{volume_,  space_,   inodes_,      references_,
                              files_,   buckets_, directories_, times_,
                              sharing_, scratch_, orphans_,     resolver_,
                              watcher_, pending_, losses_,      deferred_creations_,
                              quotas_};
  DamageMonitor damage_monitor_{services_, system_files_};
  QuotaService quota_service_{services_, damage_monitor_};
  SealOperations seals_{services_};
  SharedMemoryRecovery shared_memory_{services_};
  RecordConverter converter_{services_, system_files_};
  CacheBudget budget_;
  WriteServer write_server_;
  WriteForwarder forwarder_;
  Scrubber scrubber_{services_, system_files_, damage_monitor_};
  SnapshotService snapshots_;
  InterruptedCalls interrupted_calls_{services_, attributes_, forwarder_};
};

}  // namespace

std::unique_ptr<ClusterFilesystem> ClusterFilesystem::create_instance(Dependencies dependencies,
                                                                      FilesystemOptions options) {
  return std::make_unique<AssembledFilesystem>(std::move(dependencies), options);
}

}  // namespace rollfs
