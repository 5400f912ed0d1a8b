#include "fs/snapshot/snapshot_cache.h"

#include "base/probe.h"
#include "disk/zero_filling_read.h"
#include "fs/damage/home_reader.h"
#include "fs/inode/block_reader.h"
#include "fs/operations/attribute_operations.h"
#include "fs/snapshot/snapshot_store.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"
#include "wal/record_chain.h"

namespace rollfs {
namespace {

constexpr size_t kPrefetchedBucketCount = 16;
constexpr uint64_t kHomeRangeSize = 16 * kKiB;

Task<Result<Extent>> find_bucket(const LockedSnapshotInode& directory, uint64_t key) {
  if (!directory->buckets) {
    co_return make_error(ENOTDIR);
  }
  const std::optional<Extent> range = CO_TRY(co_await directory->buckets->load_extent(key));
  if (!range) {
    co_return make_error(kErrorCorrupt, "directory {} of snapshot {} has no bucket for key {}",
                         get_snapshot_record(directory->get_id().number), directory->get_epoch(),
                         key);
  }
  co_return *range;
}

}  // namespace

uint64_t SnapshotInode::estimate_memory_size() const {
  constexpr uint64_t kRootSize = 256;
  return sizeof(SnapshotInode) + kRootSize + (buckets ? sizeof(ExtentTree) + kRootSize : 0) +
         (xattrs.is_empty() ? 0 : kBlockSize);
}

InodeId SnapshotInode::get_parent() const {
  return get_snapshot_record(get_id().number) == kRootInode.number
             ? kSnapshotListInode
             : make_snapshot_id(get_epoch(), get_fields().parent);
}

uint64_t SnapshotCache::BucketEntries::estimate_memory_size() const {
  uint64_t size = sizeof(BucketEntries) + (entries.capacity() * sizeof(BucketEntry));
  for (const BucketEntry& entry : entries) {
    size += entry.name.size();
  }
  return size;
}

SnapshotCache::SnapshotCache(Volume& volume, BlockPool& blocks, DataCache& data,
                             ExtentNodeCache& nodes, QuotaLedger& ledger, SnapshotStore& store)
    : volume_(volume), blocks_(blocks), data_(data), nodes_(nodes), ledger_(ledger), store_(store) {
  volume.set_hooks(LockType::kSnapshots, *this);
}

void SnapshotCache::set_capacity(uint64_t capacity) {
  inodes_.set_capacity(capacity / 2);
  buckets_.set_capacity(capacity / 8 * 3);
  homes_.set_capacity(capacity / 8);
}

void SnapshotCache::stop() {
  is_stopped_ = true;
  tasks_.cancel_all();
}

Task<Result<LockGuard>> SnapshotCache::lock_table() const {
  return volume_.lock(LockType::kSnapshots, kSnapshotTableLock, LockMode::kProtectedRead);
}

Task<Result<std::vector<SnapshotEntry>>> SnapshotCache::read_snapshots() {
  SnapshotTable table = CO_TRY(co_await store_.read_table());
  std::erase_if(table.entries, [](const SnapshotEntry& entry) { return !entry.is_complete; });
  for (const SnapshotEntry& snapshot : table.entries) {
    existing_epochs_.insert(snapshot.epoch);
  }
  co_return std::move(table.entries);
}

// Any snapshot may be destroyed next, and its name reused.
Task<Result<>> SnapshotCache::prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                                     LockMode target_mode, LockValue& /*value*/) {
  if (name.number == kSnapshotTableLock && target_mode == LockMode::kNull) {
    co_await prepare_destruction();
  }
  co_return {};
}

Task<> SnapshotCache::prepare_destruction() {
  existing_epochs_.clear();
  const std::vector<InodeId> ids = volume_.kernel_cache.list_snapshot_inodes();
  TaskScope revocations(volume_.get_loop());
  for (const InodeId id : ids) {
    if (get_snapshot_record(id.number) == kRootInode.number) {
      revocations.spawn(volume_.kernel_cache.revoke_name(id));
    }
  }
  co_await revocations.join();
  if ((!ids.empty() || get_size() > 0) && !is_stopped_) {
    tasks_.spawn(invalidate_destroyed_inodes());
  }
}

// The other snapshots keep their pages.
Task<> SnapshotCache::invalidate_destroyed_inodes() {
  Result<LockGuard> guard = co_await lock_table();
  if (!guard) {
    co_return;
  }
  std::ignore = co_await read_snapshots();  // After a failure, all count as destroyed.
  const auto is_destroyed = [this](RecordNumber number) {
    return !existing_epochs_.contains(get_snapshot_epoch(number));
  };
  inodes_.erase_keys(is_destroyed);
  buckets_.erase_keys(is_destroyed);
  homes_.erase_keys(is_destroyed);
  std::vector<InodeId> ids = volume_.kernel_cache.list_snapshot_inodes();
  std::erase_if(ids, [&](InodeId id) { return !is_destroyed(id.number); });
  guard = LockGuard();
  for (const InodeId id : ids) {
    volume_.kernel_cache.invalidate_attributes(id);
    co_await volume_.kernel_cache.invalidate_pages(id);
  }
}

Task<Result<Metadata>> SnapshotCache::read_cached_home(Epoch snapshot, RecordNumber record) {
  const Superblock& superblock = volume_.superblock;
  const uint64_t size = superblock.sector_size;
  const uint64_t index = record % superblock.records_per_group % (kHomeRangeSize / size);
  const RecordNumber first = record - index;
  const uint64_t remaining_count =
      superblock.records_per_group - (first % superblock.records_per_group);
  const auto range =
      CO_TRY(co_await homes_.find_or_load(make_snapshot_number(snapshot, first), [&] {
        return and_then(
            read_or_zero_fill(volume_.disk, superblock.get_record_offset(first),
                              std::min(kHomeRangeSize, remaining_count * size)),
            [](Buffer sectors) { return std::make_shared<HomeRange>(std::move(sectors)); });
      }));
  co_return decode_metadata(range->sectors.get_span().subspan(index * size, size),
                            superblock.volume_id, superblock.get_record_offset(record));
}

Task<Result<Metadata>> SnapshotCache::read_record(Epoch snapshot, RecordNumber record) {
  const RecordReader read_home = std::bind_front(read_home_record, std::cref(volume_));
  Result<Metadata> content = co_await read_record_at(record, snapshot, [&](RecordNumber number) {
    return number == record && volume_.superblock.is_valid_record(number)
               ? read_cached_home(snapshot, number)
               : read_home(number);
  });
  if (content) {
    co_return content;
  }
  count_probe("fs.snapshot_read_repeated");  // A prune can have freed a copy on the way.
  const LockGuard guard =
      CO_TRY(co_await volume_.lock(LockType::kSnapshots, kDeadListLock, LockMode::kProtectedRead));
  co_return co_await read_record_at(record, snapshot, read_home);
}

Task<Result<Metadata>> SnapshotCache::read_referenced_record(Epoch snapshot, RecordNumber record) {
  Result<Metadata> content = co_await read_record(snapshot, record);
  if (!content && content.error().code == ESTALE) {
    content.error().code = kErrorCorrupt;
  }
  co_return content;
}

Task<Result<LockGuard>> SnapshotCache::lock_snapshot(Epoch snapshot) {
  LockGuard guard = CO_TRY(co_await lock_table());
  if (!existing_epochs_.contains(snapshot)) {
    CO_TRY(co_await read_snapshots());
  }
  if (!existing_epochs_.contains(snapshot)) {
    co_return make_error(ESTALE);
  }
  co_return guard;
}

Task<Result<std::shared_ptr<SnapshotInode>>> SnapshotCache::get_inode(RecordNumber number) {
  if (!volume_.superblock.is_valid_record(get_snapshot_record(number))) {
    return make_error(ESTALE);
  }
  return inodes_.find_or_load(number, [this, number] { return load_inode(number); });
}

Task<Result<LockedSnapshotInode>> SnapshotCache::lock_record(RecordNumber number) {
  LockGuard guard = CO_TRY(co_await lock_snapshot(get_snapshot_epoch(number)));
  std::shared_ptr<SnapshotInode> inode = CO_TRY(co_await get_inode(number));
  co_return LockedSnapshotInode{std::move(guard), std::move(inode)};
}

Task<Result<LockedSnapshotInode>> SnapshotCache::lock_inode(InodeId id) {
  LockedSnapshotInode inode = CO_TRY(co_await lock_record(id.number));
  if (inode->get_id() != id) {
    co_return make_error(ESTALE);
  }
  co_return inode;
}

std::optional<Attributes> SnapshotCache::try_reference_inode(RecordNumber number) {
  const std::shared_ptr<SnapshotInode> inode = inodes_.find(number);
  if (!inode || !existing_epochs_.contains(inode->get_epoch())) {
    return std::nullopt;
  }
  add_reference();
  return inode->attributes;
}

Task<Result<std::shared_ptr<SnapshotInode>>> SnapshotCache::load_inode(RecordNumber number) {
  const Metadata content =
      CO_TRY(co_await read_record(get_snapshot_epoch(number), get_snapshot_record(number)));
  if (content.type != MetadataType::kInode) {
    co_return make_error(ESTALE);
  }
  InodeRecord record = CO_TRY(decode_inode(content, volume_.superblock));
  if (record.fields.link_count == 0) {
    co_return make_error(ESTALE);
  }
  record.fields.has_mapped_holes = false;  // It can be that of a live mount, or a later one.
  auto inode = std::make_shared<SnapshotInode>(volume_, blocks_, data_, nodes_, ledger_, number,
                                               nullptr, std::move(record));
  inode->attributes = AttributeOperations::make_attributes(*inode, nullptr);
  if (inode->is_directory()) {
    CO_TRY(co_await load_index(*inode));
  }
  co_return inode;
}

Task<Result<>> SnapshotCache::load_index(SnapshotInode& directory) {
  const RecordNumber number = directory.get_id().number;
  const Epoch snapshot = directory.get_epoch();
  const RecordNumber record = directory.get_fields().index_record;
  const Metadata content = CO_TRY(co_await read_referenced_record(snapshot, record));
  DirectoryIndexRecord index = CO_TRY(decode_directory_index(content, volume_.superblock));
  if (index.fields.directory != get_snapshot_record(number)) {
    co_return make_error(kErrorCorrupt, "index {} of snapshot {} belongs to directory {}", record,
                         snapshot, index.fields.directory);
  }
  apply_index_fields(directory.attributes, index.fields);
  if (index.fields.is_shared) {
    const Metadata sector =
        CO_TRY(co_await read_referenced_record(snapshot, index.fields.times_record));
    const DirectoryTimesRecord times = CO_TRY(decode_directory_times(sector));
    apply_shared_time(directory.attributes, index.fields, times.modification_time);
  }
  directory.buckets =
      std::make_unique<ExtentTree>(volume_, blocks_, TreeKind::kDirectory, number,
                                   directory.get_fields().history.epoch, std::move(index.root));
  directory.buckets->enable_eviction(nodes_);
  co_return {};
}

Task<Result<std::shared_ptr<SnapshotCache::BucketEntries>>> SnapshotCache::get_bucket(
    RecordNumber directory, RecordNumber record) {
  return buckets_.find_or_load(make_snapshot_number(get_snapshot_epoch(directory), record),
                               [=, this] { return load_bucket(directory, record); });
}

Task<Result<std::shared_ptr<SnapshotCache::BucketEntries>>> SnapshotCache::load_bucket(
    RecordNumber directory, RecordNumber record) {
  const Epoch snapshot = get_snapshot_epoch(directory);
  const Metadata content = CO_TRY(co_await read_referenced_record(snapshot, record));
  BucketRecord bucket = CO_TRY(decode_bucket(content, volume_.superblock));
  std::vector<BucketEntry> entries = CO_TRY(
      co_await read_bucket_entries(volume_, get_snapshot_record(directory), std::move(bucket)));
  entries.shrink_to_fit();
  for (BucketEntry& entry : entries) {
    entry.inode = make_snapshot_id(snapshot, entry.inode);
  }
  co_return std::make_shared<BucketEntries>(std::move(entries));
}

Task<Result<BucketEntry>> SnapshotCache::find_entry(const LockedSnapshotInode& directory,
                                                    uint64_t hash, std::string_view name) {
  const Extent range = CO_TRY(co_await find_bucket(directory, get_hash_key(hash)));
  const auto bucket = CO_TRY(co_await get_bucket(directory->get_id().number, range.value));
  const auto entries = std::ranges::equal_range(bucket->entries, hash, {}, &BucketEntry::hash);
  const auto entry = std::ranges::find(entries, name, &BucketEntry::name);
  if (entry == entries.end()) {
    co_return make_error(ENOENT);
  }
  co_return *entry;
}

// A failure recurs in the call that needs the bucket.
Task<> SnapshotCache::prefetch_buckets(const LockedSnapshotInode& directory, uint64_t key) {
  const Extents ranges = (co_await directory->buckets->load_next_extents(key)).value_or(Extents());
  std::vector<Task<Result<>>> loads;
  for (size_t index = 0; index < std::min(ranges.size(), kPrefetchedBucketCount); ++index) {
    loads.push_back(then(get_bucket(directory->get_id().number, ranges[index].value),
                         [](const auto& /*bucket*/) { return Result<>(); }));
  }
  std::ignore = co_await run_all(volume_.get_loop(), std::move(loads));
}

Task<Result<>> SnapshotCache::visit_buckets(const LockedSnapshotInode& directory, uint64_t key,
                                            const EntryVisitor& visit_entries) {
  while (key < kHashKeyCount) {
    const Extent range = CO_TRY(co_await find_bucket(directory, key));
    if (!buckets_.contains(make_snapshot_number(directory->get_epoch(), range.value))) {
      co_await prefetch_buckets(directory, key);
    }
    const auto bucket = CO_TRY(co_await get_bucket(directory->get_id().number, range.value));
    key = visit_entries(bucket->entries) ? range.get_end() : kHashKeyCount;
  }
  co_return {};
}

}  // namespace rollfs
