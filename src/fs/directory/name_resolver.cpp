#include "fs/directory/name_resolver.h"

#include "base/log.h"
#include "base/probe.h"
#include "fs/policy/hint.h"

namespace rollfs {
namespace {

// A listing is in hash order, so its cookies survive splits. "." and ".." come first.
constexpr uint64_t kDotCookie = 1;
constexpr uint64_t kDotDotCookie = 2;
constexpr int kCookieShift = 2;

uint64_t to_cookie(uint64_t name_hash) { return (name_hash >> kCookieShift) + kDotDotCookie + 1; }

uint64_t to_first_key(uint64_t cookie) {
  if (cookie <= kDotDotCookie) {
    return 0;
  }
  return get_hash_key((std::min(cookie, to_cookie(UINT64_MAX)) - to_cookie(0)) << kCookieShift);
}

// Returns a placeholder if `error` is damage. A directory has none: it cannot be removed without
// knowing that it is empty.
Result<Entry> make_placeholder_if_damaged(InodeId id, uint32_t file_type, const Error& error) {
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
                           WalkPrefetcher& prefetcher)
    : volume_(volume),
      inodes_(inodes),
      references_(references),
      buckets_(buckets),
      directories_(directories),
      sharing_(sharing),
      attributes_(attributes),
      orphans_(orphans),
      predictor_(predictor),
      prefetcher_(prefetcher) {}

// The first attempt does not keep the bucket from its writers while it waits for the inode, so the
// name can be removed in between. The second attempt does.
Task<Result<Entry>> NameResolver::lookup(InodeId parent, std::string_view name) {
  const uint64_t hash = CO_TRY(check_and_hash_name(name, volume_.superblock));
  LockedEntry locked = CO_TRY(co_await lock_entry(parent, name, hash));
  FoundEntry found = copy_entry(locked);
  unlock_entry(std::move(locked));
  Result<Entry> entry = co_await resolve_unlocked_entry(parent, std::move(found));
  if (entry || entry.error().code != ESTALE) {
    co_return entry;
  }
  count_probe("fs.lookup_raced_with_unlink");
  locked = CO_TRY(co_await lock_entry(parent, name, hash));
  co_return co_await resolve_locked_entry(std::move(locked));
}

// Fails with ESTALE if the inode has lost its last link.
Task<Result<Entry>> NameResolver::resolve_unlocked_entry(InodeId parent, FoundEntry found) {
  prefetcher_.record_lookup(parent.number, {found.id, S_ISDIR(found.file_type)});
  if (S_ISDIR(found.file_type) && !directories_.find(found.id.number)) {
    co_await directories_.preload(found.id);
  }
  const bool is_first_lookup = !references_.find(found.id.number);
  Result<InodeReference> reference = co_await references_.acquire(found.id);
  if (!reference) {
    co_return make_placeholder_if_damaged(found.id, found.file_type, reference.error());
  }
  const Result<Attributes> attributes = co_await attributes_.get_attributes(found.id);
  if (!attributes) {
    co_return make_placeholder_if_damaged(found.id, found.file_type, attributes.error());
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
  const bool is_directory = S_ISDIR(found.file_type);
  const Failure loss = make_error(kErrorCorrupt, "directory {} lists inode {}, which is lost",
                                  locked.directory->get_id().number, found.id.number);
  Result<InodeReference> reference = co_await references_.acquire(found.id);
  if (!reference) {
    co_return make_placeholder_if_damaged(
        found.id, found.file_type,
        reference.error().code == ESTALE ? loss.value() : reference.error());
  }
  // The index lock of a subdirectory precedes the bucket in the lock order.
  if (is_directory) {
    unlock_entry(std::exchange(locked, {}));
  }
  const Result<Attributes> attributes = co_await attributes_.get_attributes(found.id);
  if (!attributes || (attributes->link_count == 0 && !is_directory)) {
    co_return make_placeholder_if_damaged(found.id, found.file_type,
                                          attributes ? loss.value() : attributes.error());
  }
  if (attributes->link_count == 0) {
    // The lookup precedes the removal, which has overlapped it.
    count_probe("fs.lookup_found_removed_directory");
    orphans_.schedule_reference_drop(found.id);
  }
  unlock_entry(std::move(locked));
  reference->pass_to_caller();
  co_return Entry{*attributes, static_cast<bool>(found.name_guard)};
}

// Fails with ENOENT if the name does not exist.
Task<Result<LockedEntry>> NameResolver::lock_entry(InodeId parent, std::string_view name,
                                                   uint64_t hash) {
  LockedDirectory directory;
  LockedBucket bucket;
  for (uint32_t retry_count = 0; !bucket.bucket; ++retry_count) {
    directory = {};
    directory = CO_TRY(co_await directories_.lock(parent, LockMode::kProtectedRead));
    const Extent range =
        CO_TRY(co_await DirectoryCache::find_bucket(directory, get_hash_key(hash)));
    // All nodes may read an existing name, such as that of a subdirectory.
    const bool expects_create = apply_hint(
        volume_, directory->creation_credit > 0 && !buckets_.guess_inode(range.value, hash, name));
    bucket = CO_TRY(co_await sharing_.lock_bucket_or_yield(
        directory, hash, expects_create ? kProbablyExclusive : LockMode::kProtectedRead,
        retry_count));
  }
  if (!bucket.pin_expiry && directory->creation_credit > 0) {
    --directory->creation_credit;
  }
  const BucketEntry* entry = bucket->find(hash, name);
  if (entry == nullptr) {
    buckets_.pin(std::move(bucket));
    co_return make_error(ENOENT);
  }
  co_return LockedEntry{std::move(directory), std::move(bucket), entry};
}

NameResolver::FoundEntry NameResolver::copy_entry(const LockedEntry& locked) {
  FoundEntry found{.id = locked.entry->inode,
                   .file_type = locked.entry->file_type,
                   .bucket = locked.bucket->get_number()};
  if (locked.bucket.has_remote_scratch_name && S_ISREG(found.file_type)) {
    predictor_.handle_scratch_lookup(found.id.number);
  } else if (S_ISDIR(found.file_type)) {
    // A renamer holds this lock while it waits for the bucket, so a lookup must not wait for it.
    const LockName lock_name = make_lock_name(LockType::kDirectoryName, found.id.number);
    found.name_guard = volume_.locks.acquire_if_cached(lock_name, LockMode::kProtectedRead);
    if (!found.name_guard) {
      volume_.locks.prefetch(lock_name, LockMode::kProtectedRead);
    }
  }
  return found;
}

void NameResolver::unlock_entry(LockedEntry locked) {
  if (locked.bucket.pin_expiry) {
    buckets_.pin(std::move(locked.bucket));  // The kernel repeats the lookup before an unlink.
  }
}

Task<Result<std::vector<DirectoryEntry>>> NameResolver::read_directory(InodeId id, uint64_t cookie,
                                                                       size_t max_count) {
  const LockedDirectory directory =
      CO_TRY(co_await directories_.lock(id, LockMode::kProtectedRead));
  std::vector<DirectoryEntry> entries;
  if (cookie < kDotCookie) {
    entries.push_back({".", id.number, S_IFDIR, kDotCookie});
  }
  if (cookie < kDotDotCookie) {
    const InodeFields fields = CO_TRY(co_await inodes_.read_fields(id));
    entries.push_back({"..", fields.parent.number, S_IFDIR, kDotDotCookie});
  }
  std::vector<ListedInode> listed_inodes;
  const std::function<bool(const Bucket&)> collect_entries = [&](const Bucket& bucket) {
    for (const BucketEntry& entry : bucket.get_entries()) {
      if (to_cookie(entry.hash) > cookie && entries.size() < max_count) {
        entries.push_back({entry.name, entry.inode.number, entry.file_type, to_cookie(entry.hash)});
        listed_inodes.push_back({entry.inode, S_ISDIR(entry.file_type), to_cookie(entry.hash)});
      }
    }
    return entries.size() < max_count;
  };
  CO_TRY(co_await directories_.visit_buckets(directory, to_first_key(cookie), collect_entries));
  prefetcher_.record_listing(id.number, cookie == 0, listed_inodes);
  entries.resize(std::min(entries.size(), max_count));
  co_return entries;
}

}  // namespace rollfs
