#include "fs/directory/name_resolver.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/directory/listing_builder.h"
#include "fs/policy/hint.h"

namespace rollfs {
namespace {

// Returns a placeholder if `error` is damage. A directory has none: it cannot be removed without
// knowing that it is empty.
Result<Entry> make_placeholder_if_damaged(const Volume& volume, InodeId parent, InodeId id,
                                          uint32_t file_type, const Error& error) {
  volume.report_damage({.inode = id.number, .cause = error, .parent = parent.number});
  if (error.code != kErrorCorrupt || S_ISDIR(file_type)) {
    return Failure(error);
  }
  log_error("{}; the file can only be unlinked", error.to_string());
  return Entry{{.id = make_placeholder_id(id.number),
                .mode = S_IFREG,
                .link_count = 1,
                .max_cache_duration = {}}};
}

}  // namespace

Result<uint64_t> check_and_hash_name(std::string_view name, const Superblock& superblock) {
  if (name.size() > kMaxNameLength) {
    return make_error(ENAMETOOLONG);
  }
  if (!is_valid_name(name)) {
    return make_error(EINVAL);
  }
  return hash_name(name, superblock);
}

NameResolver::NameResolver(Volume& volume, InodeCache& inodes, ReferenceTable& references,
                           BucketCache& buckets, DirectoryCache& directories,
                           DirectorySharing& sharing, AttributeOperations& attributes,
                           OrphanReclaimer& orphans, LockPredictor& predictor,
                           WalkPrefetcher& prefetcher, PendingNames& pending_names)
    : volume_(volume),
      inodes_(inodes),
      references_(references),
      buckets_(buckets),
      directories_(directories),
      sharing_(sharing),
      attributes_(attributes),
      orphans_(orphans),
      predictor_(predictor),
      prefetcher_(prefetcher),
      pending_names_(pending_names) {}

// The first attempt does not keep the bucket from its writers while it waits for the inode, so the
// name can be removed in between. The second attempt does.
Task<Result<Entry>> NameResolver::lookup(InodeId parent, std::string_view name) {
  const uint64_t hash = CO_TRY(check_and_hash_name(name, volume_.superblock));
  LockedEntry locked =
      CO_TRY(co_await lock_entry(parent, name, hash, /*accepts_pending_name=*/true));
  if (should_lock_range(locked)) {
    co_await inodes_.get_range_reader().try_lock_range(locked.entry->inode.number,
                                                       S_ISDIR(locked.entry->file_type));
  }
  FoundEntry found = copy_entry(locked);
  locked.unlock();
  Result<Entry> entry = co_await resolve_unlocked_entry(parent, std::move(found));
  if (entry || entry.error().code != ESTALE) {
    co_return entry;
  }
  count_probe("fs.lookup_raced_with_unlink");
  locked = CO_TRY(co_await lock_entry(parent, name, hash, /*accepts_pending_name=*/false));
  co_return co_await resolve_locked_entry(std::move(locked));
}

bool NameResolver::should_lock_range(const LockedEntry& locked) const {
  return locked.entry != nullptr && !locked.directory->get_fields().is_shared &&
         inodes_.get_range_reader().should_lock_range(locked.entry->inode.number) &&
         apply_hint(volume_, directories_.estimate_entries_age(locked.directory->get_id()) >=
                                 RangeReader::kMinAge);
}

// Fails with ESTALE if the inode has lost its last link.
Task<Result<Entry>> NameResolver::resolve_unlocked_entry(InodeId parent, FoundEntry found) {
  prefetcher_.record_lookup(parent.number, {found.id, S_ISDIR(found.file_type)});
  if (S_ISDIR(found.file_type) && !directories_.find(found.id.number)) {
    co_await directories_.preload(found.id);
    // The reference finds its lock cached, and the inode does not show changes of the entries.
    if (const std::shared_ptr<Inode> inode = inodes_.find(found.id.number);
        inode && directories_.get_entries_stable_time(found.id) &&
        directories_.estimate_entries_age(found.id) >= 2 * RangeReader::kMinAge) {
      inodes_.get_range_reader().record_miss(found.id.number, inode->get_fields());
    }
  }
  const bool is_first_lookup = !references_.find(found.id.number);
  Result<InodeReference> reference = co_await references_.acquire(found.id);
  if (!reference) {
    co_return make_placeholder_if_damaged(volume_, parent, found.id, found.file_type,
                                          reference.error());
  }
  const Result<Attributes> attributes = co_await attributes_.get_attributes(found.id);
  if (!attributes) {
    co_return make_placeholder_if_damaged(volume_, parent, found.id, found.file_type,
                                          attributes.error());
  }
  if (attributes->link_count == 0) {
    co_return make_error(ESTALE);
  }
  if (is_first_lookup) {
    predictor_.handle_first_lookup(found.id.number, found.bucket);
  }
  reference->pass_to_caller();
  co_return Entry{*attributes, static_cast<bool>(found.name_guard)};
}

Task<Result<Entry>> NameResolver::resolve_locked_entry(LockedEntry locked) {
  const FoundEntry found = copy_entry(locked);
  const InodeId parent = locked.directory->get_id();
  const bool is_directory = S_ISDIR(found.file_type);
  const Failure loss = make_error(kErrorCorrupt, "directory {} lists inode {}, which is lost",
                                  parent.number, found.id.number);
  Result<InodeReference> reference = co_await references_.acquire(found.id);
  if (!reference) {
    co_return make_placeholder_if_damaged(
        volume_, parent, found.id, found.file_type,
        reference.error().code == ESTALE ? loss.value() : reference.error());
  }
  // The index lock of a subdirectory precedes the bucket in the lock order.
  if (is_directory) {
    locked.unlock();
  }
  const Result<Attributes> attributes = co_await attributes_.get_attributes(found.id);
  if (!attributes || (attributes->link_count == 0 && !is_directory)) {
    co_return make_placeholder_if_damaged(volume_, parent, found.id, found.file_type,
                                          attributes ? loss.value() : attributes.error());
  }
  if (attributes->link_count == 0) {
    // The lookup precedes the removal, which has overlapped it.
    count_probe("fs.lookup_found_removed_directory");
    orphans_.schedule_reference_drop(found.id);
  }
  reference->pass_to_caller();
  co_return Entry{*attributes, static_cast<bool>(found.name_guard)};
}

// Fails with ENOENT if the name does not exist.
Task<Result<LockedEntry>> NameResolver::lock_entry(InodeId parent, std::string_view name,
                                                   uint64_t hash, bool accepts_pending_name) {
  if (const BucketEntry* entry = pending_names_.find(parent, hash, name);
      entry != nullptr && accepts_pending_name) {
    co_return LockedEntry{.pending_entry = *entry};
  }
  NameExclusion exclusion(pending_names_);
  for (uint32_t retry_count = 0;; ++retry_count) {
    LockedEntry locked;
    locked.directory = CO_TRY(co_await directories_.lock(parent, LockMode::kProtectedRead));
    Directory& directory = *locked.directory;
    const Extent range =
        CO_TRY(co_await DirectoryCache::find_bucket(locked.directory, get_hash_key(hash)));
    // All nodes may read an existing name, such as that of a subdirectory.
    const bool expects_create =
        retry_count == 0 && apply_hint(volume_, !buckets_.guess_inode(range.value, hash, name)) &&
        exclusion.predict_creation(directory);
    if (!expects_create || exclusion.check_name(directory, hash, kProbablyExclusive)) {
      locked.bucket = CO_TRY(co_await sharing_.lock_bucket_or_yield(
          locked.directory, hash, LockMode::kProtectedRead, retry_count));
      if (!locked.bucket.bucket) {
        continue;
      }
      locked.entry = locked.bucket->find(hash, name);
      if (locked.entry != nullptr) {
        co_return locked;
      }
      if (exclusion.check_name(directory, hash, LockMode::kProtectedRead)) {
        co_return make_error(ENOENT);
      }
    } else if (!buckets_.is_current(range.value)) {
      volume_.locks.prefetch(make_lock_name(LockType::kBucket, range.value),
                             LockMode::kProtectedRead);
    }
    locked.unlock();
    const Result<> result = co_await exclusion.acquire_locks();
    if (!result && result.error().code == kErrorCorrupt && expects_create) {
      continue;  // Unreadable pending names do not concern a name that is in its bucket.
    }
    CO_TRY(result);
    if (const std::optional<NameValue> value = exclusion.find_value(parent, name);
        value && accepts_pending_name) {
      volume_.locks.release_when_idle(make_lock_name(LockType::kName, make_name_key(parent, hash)));
      if (const std::optional<InodeId> id = co_await pending_names_.verify_value(*value)) {
        // No value names a directory, and the other file types need no distinction.
        co_return LockedEntry{.pending_entry = BucketEntry{.inode = *id, .file_type = S_IFREG}};
      }
    }
  }
}

NameResolver::FoundEntry NameResolver::copy_entry(const LockedEntry& locked) {
  const BucketEntry& entry = locked.pending_entry ? *locked.pending_entry : *locked.entry;
  FoundEntry found{.id = entry.inode,
                   .file_type = entry.file_type,
                   .bucket = locked.pending_entry ? 0 : locked.bucket->get_number()};
  if (S_ISDIR(found.file_type)) {
    // A renamer holds this lock while it waits for the bucket, so a lookup must not wait for it.
    const LockName lock_name = make_lock_name(LockType::kDirectoryName, found.id.number);
    found.name_guard = volume_.locks.get_ranges().acquire_without_message(lock_name);
    if (!found.name_guard) {
      volume_.locks.prefetch(lock_name, LockMode::kProtectedRead);
    }
  }
  return found;
}

std::optional<Attributes> NameResolver::try_reference_file(RecordNumber number) {
  const std::shared_ptr<Inode> inode = inodes_.find(number);
  if (!inode || inode->is_directory() || inode->has_pending_commit() ||
      inode->get_fields().link_count == 0) {
    return std::nullopt;
  }
  LockGuard open_guard =
      volume_.locks.get_ranges().acquire_without_message(make_lock_name(LockType::kOpen, number));
  const LockGuard inode_guard = volume_.locks.acquire_if_cached(
      make_lock_name(LockType::kInode, number), LockMode::kProtectedRead);
  if (!open_guard || !inode_guard) {
    return std::nullopt;
  }
  references_.insert(inode->get_id(), std::move(open_guard)).pass_to_caller();
  return AttributeOperations::make_attributes(*inode, nullptr);
}

// A listing may omit the names that are added after its start.
Task<Result<LockedDirectory>> NameResolver::lock_for_listing(InodeId id, uint64_t cookie) {
  NameExclusion exclusion(pending_names_);
  while (true) {
    LockedDirectory directory = CO_TRY(co_await directories_.lock(id, LockMode::kProtectedRead));
    if (cookie > ListingBuilder::kDotDotCookie || exclusion.check_directory(*directory)) {
      co_return directory;
    }
    directory = {};
    CO_TRY(co_await exclusion.acquire_locks());
  }
}

Task<Result<>> NameResolver::lock_all_entries(InodeId id) {
  const LockedDirectory directory = CO_TRY(co_await lock_for_listing(id, /*cookie=*/0));
  if (!directory->get_fields().is_shared) {
    co_return {};
  }
  const std::function<bool(const Bucket&)> skip_bucket = [](const Bucket&) { return true; };
  co_return co_await directories_.visit_buckets(directory, 0, skip_bucket);
}

Task<Result<std::vector<DirectoryEntry>>> NameResolver::read_directory(InodeId id, uint64_t cookie,
                                                                       size_t max_count) {
  const LockedDirectory directory = CO_TRY(co_await lock_for_listing(id, cookie));
  ListingBuilder listing(cookie, max_count, prefetcher_.get_lookahead_count(id.number));
  RecordNumber parent_number = 0;
  if (cookie < ListingBuilder::kDotDotCookie) {
    const InodeFields fields = CO_TRY(co_await inodes_.read_fields(id));
    parent_number = fields.parent.number;
    listing.add_dot_entries(id.number, parent_number);
  }
  const std::function<bool(const Bucket&)> collect_entries = [&listing](const Bucket& bucket) {
    return listing.add_entries(bucket.get_entries());
  };
  CO_TRY(co_await directories_.visit_buckets(directory, listing.get_first_key(), collect_entries));
  prefetcher_.record_listing(id.number, cookie == 0, listing.get_listed_inodes(), parent_number);
  co_return listing.take_entries();
}

}  // namespace rollfs
