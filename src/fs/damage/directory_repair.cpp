#include "fs/damage/directory_repair.h"

#include "base/log.h"
#include "base/probe.h"
#include "format/record_copy.h"
#include "format/repair_rules.h"
#include "fs/damage/inode_check.h"
#include "fs/damage/name_recovery.h"
#include "fs/damage/provisional_links.h"
#include "fs/space/sector_replacement.h"

namespace rollfs {
namespace {

// A file that keeps changing never gets an exact count of its names.
constexpr int kMaxRecountCount = 2;
// One count can miss the directory of a name that moves. After this many, the name counts as lost.
constexpr int kMaxIncompleteRecountCount = 15;

class DirectoryRebuilder {
 public:
  // `confirmed_counts` has the names per inode that earlier counts have confirmed in the directory.
  DirectoryRebuilder(const NamespaceServices& services, NameCounter& counter, InodeId id,
                     NameCounts& confirmed_counts, ProvisionalLinks& provisional_links)
      : services_(services),
        volume_(services.volume),
        counter_(counter),
        id_(id),
        confirmed_counts_(confirmed_counts),
        provisional_links_(provisional_links) {}

  // Adds the entries that it keeps to the counter, which has those of all other directories.
  // Returns false, and changes nothing, if an entry needs another count.
  Task<Result<bool>> rebuild_under_locks(bool is_last_count) {
    const LockGuard names_guard = CO_TRY(co_await services_.pending_names.exclude_names(id_));
    directory_.guard =
        CO_TRY(co_await volume_.lock(LockType::kDirectoryIndex, id_.number, LockMode::kExclusive));
    const InodeFields fields = CO_TRY(co_await services_.inodes.read_fields(id_));
    if (fields.link_count == 0) {
      co_return make_error(ESTALE);
    }
    CO_TRY(co_await volume_.log.checkpoint());
    CO_TRY(co_await read_index(fields.index_record));
    for (const RecordNumber number : indexed_buckets_) {
      KeptBucket bucket = CO_TRY(co_await read_bucket(number));
      if (bucket.number == 0) {
        dropped_buckets_.push_back(number);
      }
      if (!keep_bucket(std::move(bucket))) {
        co_return make_error(kErrorCorrupt, "bucket {} overlaps another one", number);
      }
    }
    if (!lost_ranges_.empty()) {
      CO_TRY(co_await salvage_unindexed_buckets());
    }
    if (!is_damaged_) {
      co_return true;
    }
    confirm_kept_names();
    if (!unconfirmed_inodes_.empty() && !is_last_count) {
      co_return false;
    }
    // The new index lets any caller remove these names, and the repair can end at any later step.
    for (const InodeId file : unconfirmed_inodes_) {
      CO_TRY(co_await provisional_links_.add_links(file,
                                                   kept_counts_[file] - confirmed_counts_[file]));
    }
    CO_TRY(co_await replace_index());
    volume_.kernel_cache.invalidate_attributes(id_);
    CO_TRY(co_await volume_.log.checkpoint());
    for (const RecordNumber number : dropped_buckets_) {
      CO_TRY(co_await erase_bucket(number));
    }
    co_return true;
  }

 private:
  enum class EntryState : uint8_t { kCurrent, kUnconfirmed, kStale };

  struct EntryCounts {
    size_t stale_count = 0;
    size_t unconfirmed_count = 0;

    auto operator<=>(const EntryCounts&) const = default;
  };

  struct KeptBucket {
    RecordNumber number = 0;  // 0 if `entries` need a new record.
    std::vector<BucketEntry> entries;
    uint64_t last_key = 0;
  };

  Result<> record_damage(const Error& error) {
    is_damaged_ = true;
    return require_damage(error);
  }

  Task<Result<>> read_index(RecordNumber index_record) {
    const auto index = co_await read_home_index(volume_, id_.number, index_record);
    if (!index) {
      lost_ranges_.emplace_back(0, UINT64_MAX);
      co_return record_damage(index.error());
    }
    if (const Result<> result = co_await check_times_record(volume_, index->fields); !result) {
      CO_TRY(record_damage(result.error()));
    }
    for (uint64_t key = 0; key != UINT64_MAX;) {
      const HomeLeaf leaf =
          co_await read_home_leaf(volume_, index->root, TreeKind::kDirectory, key);
      if (!leaf.node) {
        CO_TRY(record_damage(leaf.node.error()));
        lost_ranges_.emplace_back(key, leaf.end_key);
      }
      for (const Extent& range : leaf.node.value_or(ExtentNode()).extents) {
        indexed_buckets_.insert(range.value);
      }
      key = leaf.end_key;
    }
    co_return {};
  }

  // A damaged bucket has the entries that this node has cached, or none.
  Task<Result<KeptBucket>> read_bucket(RecordNumber number) {
    auto entries = co_await read_home_bucket(volume_, id_.number, number);
    if (entries) {
      co_return KeptBucket{number, std::move(*entries)};
    }
    CO_TRY(record_damage(entries.error()));
    if (!services_.buckets.is_current(number) ||
        services_.buckets.find_directory(number) != id_.number) {
      log_warning("the names in bucket {} of directory {} are lost", number, id_.number);
      co_return KeptBucket();
    }
    const LockedBucket cached = CO_TRY(co_await services_.buckets.lock(
        {id_.number, /*is_covered=*/true}, number, LockMode::kExclusive));
    co_return KeptBucket{.entries = cached->get_entries()};
  }

  // If it became readable again, a later loss of the index could bring its names back.
  Task<Result<>> erase_bucket(RecordNumber number) {
    if (!volume_.snapshots.epochs.empty()) {
      co_return {};  // They can need the record, and reach its copies only through it.
    }
    const Result<Metadata> record = co_await read_home_record(volume_, number);
    if (!record) {
      CO_TRY(require_damage(record.error()));
    } else if (decode_bucket(*record, volume_.superblock).value_or(BucketRecord()).directory !=
               id_.number) {
      co_return {};  // It may have another owner.
    }
    CO_TRY(co_await replace_sector(
        volume_, volume_.superblock.get_record_offset(number), MetadataType::kFreeRecord,
        record ? encode_free_record(get_record_history(*record)) : Bytes()));
    co_return {};
  }

  // Returns false if the names of `bucket` overlap those of a kept one.
  bool keep_bucket(KeptBucket bucket) {
    if (bucket.entries.empty()) {
      return true;
    }
    const uint64_t first_key = get_hash_key(bucket.entries.front().hash);
    bucket.last_key = get_hash_key(bucket.entries.back().hash);
    if (const auto next = kept_buckets_.upper_bound(bucket.last_key);
        next != kept_buckets_.begin() && std::prev(next)->second.last_key >= first_key) {
      return false;
    }
    for (const BucketEntry& entry : bucket.entries) {
      counter_.add_entry(entry.inode, S_ISDIR(entry.file_type));
      ++kept_counts_[entry.inode];
      subdirectory_count_ += S_ISDIR(entry.file_type) ? 1 : 0;
    }
    if (bucket.number != 0) {
      bucket.entries = {};
    }
    kept_buckets_.emplace(first_key, std::move(bucket));
    return true;
  }

  void confirm_kept_names() {
    for (const auto& [file, count] : kept_counts_) {
      if (!inexact_inodes_.contains(file) &&
          counter_.get_name_count(file) <= counter_.get_link_count(file)) {
        confirmed_counts_[file] = count;
      }
    }
    std::erase_if(unconfirmed_inodes_,
                  [this](InodeId file) { return kept_counts_[file] <= confirmed_counts_[file]; });
  }

  [[nodiscard]] bool is_in_lost_range(const BucketEntry& entry) const {
    return std::ranges::any_of(lost_ranges_, [key = get_hash_key(entry.hash)](const auto& range) {
      return range.first <= key && key < range.second;
    });
  }

  // Returns false if a name of the scanned inode `id` can have moved or disappeared since the scan.
  // The count can then lack a name that the scanned link count includes, which would confirm an
  // outdated entry.
  Task<Result<bool>> verify_count(InodeId id) {
    if (counter_.has_certain_parent(id)) {
      co_return true;
    }
    const Result<InodeFields> fields = co_await services_.inodes.read_fields(id);
    if (!fields && fields.error().code != ESTALE) {
      CO_TRY(require_damage(fields.error()));
      co_return true;
    }
    if (fields && fields->link_count > 0 && !counter_.has_changed(id, *fields)) {
      co_return true;
    }
    inexact_inodes_.insert(id);
    co_return false;
  }

  // For an entry that the count does not confirm. This node can have changed the directory since
  // the scan, through a cached index. The entry of a damaged inode is the only way to that.
  Task<Result<EntryState>> classify_entry(const BucketEntry& entry) {
    const InodeId id = entry.inode;
    const Result<InodeFields> fields = co_await services_.inodes.read_fields(id);
    if (!fields && fields.error().code == ESTALE) {
      const Result<Metadata> record = co_await read_home_record(volume_, id.number);
      if (!record) {
        CO_TRY(require_damage(record.error()));
      }
      co_return record ? EntryState::kStale : EntryState::kCurrent;
    }
    if (!fields) {
      CO_TRY(require_damage(fields.error()));
      co_return EntryState::kCurrent;
    }
    if (fields->link_count == 0 || !counter_.is_scanned(id)) {
      co_return fields->link_count > 0 ? EntryState::kCurrent : EntryState::kStale;
    }
    const bool is_elsewhere = fields->link_count == 1 && !fields->has_removed_link &&
                              get_parent_number(*fields) != id_.number;
    // The count doubles a name that moves, which can leave the same link count and last parent.
    co_return !is_elsewhere && counter_.has_changed(id, *fields) ? EntryState::kUnconfirmed
                                                                 : EntryState::kStale;
  }

  // With `requires_certainty`, an unconfirmed entry counts as stale.
  Task<Result<EntryCounts>> remove_stale_entries(KeptBucket& bucket, bool requires_certainty) {
    EntryCounts counts;
    std::map<InodeId, uint32_t> name_counts;
    for (BucketEntry& entry : std::exchange(bucket.entries, {})) {
      EntryState state = EntryState::kCurrent;
      const bool is_missing_name =
          counter_.is_scanned(entry.inode) &&
          ++name_counts[entry.inode] <=
              counter_.count_missing_names(entry.inode, requires_certainty);
      bool is_confirmed = false;
      if (is_missing_name) {
        is_confirmed = CO_TRY(co_await verify_count(entry.inode));
      }
      if (!is_confirmed) {
        state = CO_TRY(co_await classify_entry(entry));
      }
      const bool is_unconfirmed = state == EntryState::kUnconfirmed && !requires_certainty;
      if ((state == EntryState::kCurrent || is_unconfirmed) && is_in_lost_range(entry)) {
        if (is_unconfirmed) {
          unconfirmed_inodes_.insert(entry.inode);
          counts.unconfirmed_count += is_missing_name ? 0 : 1;
        }
        bucket.entries.push_back(std::move(entry));
        continue;
      }
      if (counter_.is_scanned(entry.inode)) {
        counter_.add_suspect(entry.inode);  // A rename during the count can have doubled a name.
      }
      bucket.number = 0;
      ++counts.stale_count;
    }
    co_return counts;
  }

  // A bucket that an earlier repair has dropped and not erased can be readable again. It
  // yields to any bucket with fewer stale names, and then to any with fewer unconfirmed ones.
  Task<Result<>> salvage_unindexed_buckets() {
    std::multimap<EntryCounts, KeptBucket> unverified_buckets;
    for (const RecordNumber number : counter_.list_buckets(id_.number)) {
      if (indexed_buckets_.contains(number)) {
        continue;
      }
      KeptBucket bucket = CO_TRY(co_await read_bucket(number));
      const EntryCounts counts =
          CO_TRY(co_await remove_stale_entries(bucket, /*requires_certainty=*/false));
      if (counts == EntryCounts()) {
        keep_bucket(std::move(bucket));
      } else {
        unverified_buckets.emplace(counts, std::move(bucket));
      }
    }
    for (auto& [counts, bucket] : unverified_buckets) {
      const bool is_outdated = counts.stale_count > 0;
      if (is_outdated) {
        count_probe("fs.outdated_bucket_found");
      }
      CO_TRY(co_await remove_stale_entries(bucket, /*requires_certainty=*/is_outdated));
      keep_bucket(std::move(bucket));
    }
    co_return {};
  }

  // A bucket does not record its range, so each one extends to the first name of the next.
  Task<Result<>> replace_index() {
    if (kept_buckets_.empty()) {
      kept_buckets_.emplace();
    }
    const size_t new_bucket_count = std::ranges::count_if(
        kept_buckets_, [](const auto& kept) { return kept.second.number == 0; });
    std::vector<RecordClaim> claims =
        CO_TRY(co_await services_.space.claim_records(1 + new_bucket_count));
    const LockedInode inode = CO_TRY(co_await services_.inodes.lock(id_, LockMode::kExclusive));
    const Reservation reservation = CO_TRY(co_await services_.space.reserve(
        new_bucket_count + (kept_buckets_.size() / ExtentTree::kMinBlocksPerNode),
        SpacePriority::kRemoval));

    services_.buckets.evict_directory(id_);
    auto claim = claims.begin();
    inode->modify_fields().index_record = claim->get_number();
    directory_.directory =
        services_.directories.create_index(id_, std::move(*claim++), volume_.get_timestamp(), {});
    directory_->modify_fields().subdirectory_count = subdirectory_count_;
    uint64_t begin = 0;
    for (auto next = kept_buckets_.begin(); next != kept_buckets_.end();) {
      KeptBucket& kept = next->second;
      if (kept.number == 0) {
        const std::shared_ptr<Bucket> bucket =
            services_.buckets.create(id_.number, std::move(*claim++));
        std::ranges::for_each(kept.entries, std::bind_front(&Bucket::put, bucket));
        kept.number = bucket->get_number();
      }
      const uint64_t end = ++next == kept_buckets_.end() ? kHashKeyCount : next->first;
      directory_->buckets.replace(begin, end,
                                  {{begin, static_cast<uint32_t>(end - begin), kept.number}});
      begin = end;
    }
    count_probe("fs.directory_rebuilt");
    co_return {};
  }

  const NamespaceServices& services_;
  Volume& volume_;
  NameCounter& counter_;
  InodeId id_;
  NameCounts& confirmed_counts_;
  ProvisionalLinks& provisional_links_;
  NameCounts kept_counts_;
  LockedDirectory directory_;
  bool is_damaged_ = false;
  std::set<RecordNumber> indexed_buckets_;
  std::vector<RecordNumber> dropped_buckets_;               // The damaged ones among those.
  std::vector<std::pair<uint64_t, uint64_t>> lost_ranges_;  // Of hash keys that the index has lost.
  std::map<uint64_t, KeptBucket> kept_buckets_;             // By the hash key of their first name.
  uint32_t subdirectory_count_ = 0;
  std::set<InodeId> unconfirmed_inodes_;  // The count neither confirms nor refutes a kept entry.
  std::set<InodeId> inexact_inodes_;      // Those that verify_count() has rejected.
};

// Leaves the count on which the new index is based in `counter`.
Task<Result<>> rebuild_index(const NamespaceServices& services, DamageMonitor& monitor, InodeId id,
                             std::optional<NameCounter>& counter, const bool& is_cancelled) {
  NameCounts confirmed_counts;
  ProvisionalLinks provisional_links(services);
  for (int recount_count = 0;; ++recount_count) {
    counter.emplace(services, id);
    CO_TRY(co_await counter->count_all_names(is_cancelled));
    CO_TRY(co_await monitor.begin_repair(id));
    const Result<bool> is_rebuilt =
        co_await DirectoryRebuilder(services, *counter, id, confirmed_counts, provisional_links)
            .rebuild_under_locks(recount_count == kMaxRecountCount);
    // The release makes the kernel forget the lost names.
    services.volume.locks.release_when_idle(make_lock_name(LockType::kDirectoryIndex, id.number));
    // A directory that has been removed since its repair began can have left unnamed files.
    if (!is_rebuilt && is_rebuilt.error().code != ESTALE) {
      co_return Failure(is_rebuilt.error());
    }
    if (is_rebuilt.value_or(true)) {
      co_return co_await provisional_links.remove_disproven_links(is_cancelled);
    }
    count_probe("fs.names_recounted");
  }
}

// Returns the unfinished repairs whose directories are intact, and lists the damaged directories.
Task<Result<std::set<InodeId>>> list_repaired_directories(DamageMonitor& monitor,
                                                          const NameCounter& counter) {
  std::set<InodeId> repaired_directories = monitor.list_unfinished_repairs();
  for (const auto& [number, damaged] : counter.get_damaged_directories()) {
    repaired_directories.erase(damaged);
    CO_TRY(co_await monitor.begin_repair(damaged));
  }
  co_return repaired_directories;
}

}  // namespace

Task<Result<>> rebuild_directory(const NamespaceServices& services, DamageMonitor& monitor,
                                 InodeId id, const bool& is_cancelled) {
  ParentSets parents;  // Of the candidates that have needed another count.
  std::optional<NameCounter> counter;
  CO_TRY(co_await rebuild_index(services, monitor, id, counter, is_cancelled));
  const bool is_never_cancelled = false;
  CO_TRY(co_await counter->count_names(is_never_cancelled));
  CO_TRY(co_await counter->find_changed_links(is_cancelled));  // Follows the last counted name.
  std::set<InodeId> candidates = counter->list_candidates();
  // Several links that move can escape both kinds of count, so a loss must show in each of one
  // kind.
  std::set<InodeId> incomplete_files = candidates;  // Each count has had too few of their names.
  std::set<InodeId> unsteady_files;  // A count under locks has missed several of their names.
  std::set<InodeId> repaired_directories;
  for (int recount_count = 0;; ++recount_count) {
    const bool is_last_count = recount_count >= kMaxRecountCount;
    std::erase_if(incomplete_files, [&](InodeId file) {
      return counter->get_name_count(file) >= counter->get_link_count(file);
    });
    if (recount_count == kMaxIncompleteRecountCount) {
      for (const InodeId file : candidates) {
        counter->add_suspect(file);
      }
    }
    repaired_directories = CO_TRY(co_await list_repaired_directories(monitor, *counter));
    candidates = CO_TRY(co_await recover_names(services, *counter, std::move(candidates),
                                               repaired_directories, is_last_count));
    if (is_last_count) {
      for (const InodeId file : std::set(candidates)) {
        const uint32_t unproven_count =
            CO_TRY(co_await count_unproven_links(services, file, parents[file]));
        if (unproven_count > 1) {
          unsteady_files.insert(file);
        }
        if (unproven_count == 0 || recount_count == kMaxIncompleteRecountCount ||
            (unsteady_files.contains(file) && !incomplete_files.contains(file))) {
          candidates.erase(file);
        }
      }
    }
    if (candidates.empty()) {
      break;
    }
    count_probe("fs.names_recounted");
    counter.emplace(services);
    for (const InodeId file : candidates) {
      parents.try_emplace(file);
    }
    counter->collect_parents(parents);
    CO_TRY(co_await counter->scan_records(is_cancelled));
    CO_TRY(co_await counter->count_names(is_cancelled));
  }
  CO_TRY(co_await services.volume.log.commit());
  co_return co_await monitor.end_repairs(std::move(repaired_directories));
}

Task<Result<>> recreate_directory_inode(const NamespaceServices& services, InodeId id,
                                        InodeId parent) {
  const Volume& volume = services.volume;
  const QuotaLimits limits = CO_TRY(co_await services.quotas.read_stored_limits());
  InodeFields parent_fields;
  if (id != kRootInode) {
    parent_fields = CO_TRY(co_await services.inodes.read_fields(parent));
  }
  const LockGuard guard =
      CO_TRY(co_await volume.lock(LockType::kInode, id.number, LockMode::kExclusive));
  const Result<Metadata> record = co_await read_home_record(volume, id.number);
  if (record) {
    co_return make_error(kErrorCorrupt, "record {} is valid, and may have another owner",
                         id.number);
  }
  CO_TRY(require_damage(record.error()));
  CO_TRY(co_await services.space.wait_for_admission(SpacePriority::kUnversioned));
  const Timestamp now = volume.get_timestamp();
  InodeFields fields{.generation = id.generation,
                     .mode = kPrivateDirectoryMode,
                     .link_count = 1,
                     .access_time = now,
                     .change_time = now,
                     .index_record = id.number,  // Fails every read of the index.
                     .parent = parent,
                     .has_format_2 = true,
                     .history = {volume.snapshots.current_epoch}};
  restore_project(fields, id, limits, parent_fields.project_id);
  if (fields.history.epoch > 0) {  // This change has no copy, and so no prune request.
    services.space.get_retention().add_entry(kLostChangesEntry);
    CO_TRY(co_await volume.log.commit());
  }
  log_warning(
      "recreating the inode of directory {}, with owner root and mode 0700; then run `rollfs "
      "quota check --repair`",
      id.number);
  CO_TRY(co_await replace_sector(volume, volume.superblock.get_record_offset(id.number),
                                 MetadataType::kInode, encode_inode(fields, {})));
  co_return {};
}

}  // namespace rollfs
