#include "fs/snapshot/snapshot_namespace.h"

#include "fs/directory/listing_builder.h"
#include "fs/directory/name_resolver.h"
#include "fs/inode/seal_state.h"
#include "fs/operations/xattr_operations.h"

namespace rollfs {
namespace {

constexpr uint32_t kListMode = S_IFDIR | 0555;
constexpr Duration kListCacheDuration = 100ms;  // Nothing invalidates those attributes.

Entry make_entry(SnapshotCache& cache, const Attributes& attributes, bool is_name_cacheable) {
  cache.add_reference();
  return {attributes, is_name_cacheable};
}

// A name of a snapshot, which the caller has locked, leads to `id`.
Task<Result<Entry>> resolve_entry(SnapshotCache& cache, InodeId id) {
  const Result<std::shared_ptr<SnapshotInode>> inode = co_await cache.get_inode(id.number);
  if (inode ? (*inode)->get_id() != id : inode.error().code == ESTALE) {
    co_return make_error(kErrorCorrupt, "snapshot {} has lost inode {}",
                         get_snapshot_epoch(id.number), get_snapshot_record(id.number));
  }
  co_return make_entry(cache, CO_TRY(inode)->attributes, /*is_name_cacheable=*/true);
}

}  // namespace

Task<Result<Entry>> SnapshotNamespace::resolve_reserved_name(Result<Entry> live_entry) {
  if (live_entry || live_entry.error().code != ENOENT) {
    co_return live_entry;
  }
  const Attributes attributes = CO_TRY(co_await get_list_attributes());
  co_return make_entry(cache_, attributes, /*is_name_cacheable=*/true);
}

Task<Result<Entry>> SnapshotNamespace::lookup(InodeId parent, std::string_view name) {
  const uint64_t hash = CO_TRY(check_and_hash_name(name, volume_.superblock));
  if (parent == kSnapshotListInode) {
    co_return co_await lookup_snapshot(name);
  }
  const LockedSnapshotInode directory = CO_TRY(co_await cache_.lock_inode(parent));
  const BucketEntry entry = CO_TRY(co_await cache_.find_entry(directory, hash, name));
  prefetcher_.record_lookup(parent.number, {entry.inode, S_ISDIR(entry.file_type)});
  co_return co_await resolve_entry(cache_, entry.inode);
}

Task<Result<Entry>> SnapshotNamespace::lookup_snapshot(std::string_view name) {
  const LockGuard guard = CO_TRY(co_await cache_.lock_table());
  const std::vector<SnapshotEntry> snapshots = CO_TRY(co_await cache_.read_snapshots());
  const auto snapshot = std::ranges::find(snapshots, name, &SnapshotEntry::name);
  if (snapshot == snapshots.end()) {
    co_return make_error(ENOENT);
  }
  co_return co_await resolve_entry(cache_, make_snapshot_id(snapshot->epoch, kRootInode));
}

Task<Result<InodeId>> SnapshotNamespace::identify_inode(RecordNumber number) {
  if (number == kSnapshotListInode.number) {
    co_return kSnapshotListInode;
  }
  co_return CO_TRY(co_await cache_.lock_record(number))->get_id();
}

// The kernel finds the name of a handle's directory in a listing of its parent, which the list is
// not in. So both operations give it that name.
Task<Result<InodeId>> SnapshotNamespace::get_parent(InodeId directory) {
  if (directory == kSnapshotListInode) {
    co_await volume_.kernel_cache.follow_directory(directory);
    co_return kRootInode;
  }
  co_return CO_TRY(co_await cache_.lock_inode(directory))->get_parent();
}

Task<Result<Entry>> SnapshotNamespace::lookup_inode(InodeId id) {
  if (id == kSnapshotListInode) {
    co_await volume_.kernel_cache.follow_directory(id);
  }
  const Attributes attributes = CO_TRY(co_await get_attributes(id));
  co_return make_entry(cache_, attributes, /*is_name_cacheable=*/false);
}

Task<Result<>> SnapshotNamespace::add_reference(InodeId id) {
  if (id != kSnapshotListInode) {
    const LockGuard guard = CO_TRY(co_await cache_.lock_snapshot(get_snapshot_epoch(id.number)));
  }
  cache_.add_reference();
  co_return {};
}

Task<Result<Attributes>> SnapshotNamespace::get_attributes(InodeId id) {
  if (id == kSnapshotListInode) {
    co_return co_await get_list_attributes();
  }
  co_return CO_TRY(co_await cache_.lock_inode(id))->attributes;
}

// An NFS client keeps a listing while the times stay, so their nanoseconds count the changes.
Task<Result<Attributes>> SnapshotNamespace::get_list_attributes() {
  const LockGuard guard = CO_TRY(co_await cache_.lock_table());
  const std::vector<SnapshotEntry> snapshots = CO_TRY(co_await cache_.read_snapshots());
  const auto count = static_cast<uint32_t>(snapshots.size());
  const Timestamp time = snapshots.empty() ? Timestamp()
                                           : Timestamp{snapshots.back().creation_time.seconds,
                                                       (2 * (snapshots.back().epoch + 1)) - count};
  co_return Attributes{.id = kSnapshotListInode,
                       .mode = kListMode,
                       .link_count = 2 + count,
                       .size = kBlockSize,
                       .access_time = time,
                       .modification_time = time,
                       .change_time = time,
                       .max_cache_duration = kListCacheDuration};
}

Task<Result<Xattrs>> SnapshotNamespace::read_xattrs(InodeId id) {
  if (id == kSnapshotListInode) {
    co_return Xattrs();
  }
  const LockedSnapshotInode inode = CO_TRY(co_await cache_.lock_inode(id));
  CO_TRY(co_await inode->xattrs.load());
  co_return inode->xattrs.get_all();
}

Task<Result<SealState>> SnapshotNamespace::read_seal(InodeId id) {
  if (id == kSnapshotListInode) {
    co_return SealState::kNone;
  }
  const LockedSnapshotInode inode = CO_TRY(co_await cache_.lock_inode(id));
  co_return get_seal_state(inode->get_fields());
}

Task<Result<AccessRules>> SnapshotNamespace::read_access_rules(InodeId id) {
  if (id == kSnapshotListInode) {
    co_return AccessRules{{.mode = kListMode}};
  }
  const LockedSnapshotInode inode = CO_TRY(co_await cache_.lock_inode(id));
  if (volume_.superblock.may_have_acls()) {
    CO_TRY(co_await inode->xattrs.load());
  }
  co_return get_access_rules(volume_, *inode.inode);
}

Task<Result<std::vector<DirectoryEntry>>> SnapshotNamespace::read_directory(InodeId id,
                                                                            uint64_t cookie,
                                                                            size_t max_count) {
  return id == kSnapshotListInode ? list_snapshots(cookie, max_count)
                                  : list_entries(id, cookie, max_count);
}

Task<Result<std::vector<DirectoryEntry>>> SnapshotNamespace::list_snapshots(uint64_t cookie,
                                                                            size_t max_count) {
  const LockGuard guard = CO_TRY(co_await cache_.lock_table());
  const std::vector<SnapshotEntry> snapshots = CO_TRY(co_await cache_.read_snapshots());
  std::vector<BucketEntry> entries;
  for (const SnapshotEntry& snapshot : snapshots) {
    const InodeId root = make_snapshot_id(snapshot.epoch, kRootInode);
    entries.push_back({/*hash=*/root.number, snapshot.name, root, S_IFDIR});
  }
  ListingBuilder listing(cookie, max_count);
  listing.add_dot_entries(kSnapshotListInode.number, kRootInode.number);
  listing.add_entries(entries);
  co_return listing.take_entries();
}

Task<Result<std::vector<DirectoryEntry>>> SnapshotNamespace::list_entries(InodeId id,
                                                                          uint64_t cookie,
                                                                          size_t max_count) {
  const LockedSnapshotInode directory = CO_TRY(co_await cache_.lock_inode(id));
  ListingBuilder listing(cookie, max_count);
  listing.add_dot_entries(id.number, directory->get_parent().number);
  CO_TRY(co_await cache_.visit_buckets(directory, listing.get_first_key(),
                                       std::bind_front(&ListingBuilder::add_entries, &listing)));
  prefetcher_.record_listing(id.number, cookie == 0, listing.get_listed_inodes());
  co_return listing.take_entries();
}

Task<Result<LockedSnapshotInode>> SnapshotNamespace::lock_file(InodeId id) {
  if (id != kSnapshotListInode) {
    LockedSnapshotInode inode = CO_TRY(co_await cache_.lock_inode(id));
    if (!inode->is_directory()) {
      co_return inode;
    }
  }
  co_return make_error(EISDIR);
}

Task<Result<BufferList>> SnapshotNamespace::read(InodeId id, uint64_t offset, size_t size) {
  prefetcher_.record_read(id);
  const LockedSnapshotInode file = CO_TRY(co_await lock_file(id));
  co_return co_await files_.read_locked({{}, file.inode}, offset, size);
}

Task<Result<std::optional<uint64_t>>> SnapshotNamespace::read_lost_offset(InodeId id) {
  co_return CO_TRY(co_await lock_file(id)).inode->get_lost_offset();
}

Task<Result<uint64_t>> SnapshotNamespace::seek(InodeId id, uint64_t offset, SeekTarget target) {
  const LockedSnapshotInode file = CO_TRY(co_await lock_file(id));
  co_return co_await FileData::seek_locked(*file.inode, offset, target);
}

}  // namespace rollfs
