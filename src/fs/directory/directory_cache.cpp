#include "fs/directory/directory_cache.h"

#include "base/probe.h"
#include "format/record_copy.h"
#include "fs/policy/elapsed_time.h"
#include "fs/request_waits.h"
#include "fs/snapshot/snapshot_id.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr uint64_t kPrefetchBucketCount = 64;
// After this many misses in a directory, each further one also loads the adjacent buckets.
constexpr uint64_t kMissesBeforeReadAhead = 32;
constexpr uint64_t kReadAheadBucketCount = 32;
constexpr uint64_t kTypicalBucketMemorySize = 10 * kKiB;
// A directory with fewer buckets has no BucketHistory, since one batch of reads loads them all.
constexpr size_t kMinHistoryBucketCount = 8;

}  // namespace

Directory::Directory(Volume& volume, BlockPool& blocks, InodeId id, RecordNumber index_record,
                     SectorPtr sector, DirectoryIndexRecord record)
    : buckets(volume, blocks, TreeKind::kDirectory, id.number, fields_.history.epoch,
              std::move(record.root)),
      stable_since(volume.get_loop().get_time()),
      volume_(volume),
      retention_(blocks.get_retention()),
      id_(id),
      index_record_(index_record),
      sector_(std::move(sector)),
      fields_(record.fields) {}

DirectoryIndexFields& Directory::modify_fields() {
  if (!fields_.is_removed) {
    retention_.prepare_change(index_record_, *sector_, fields_.history);
  }
  return modify_unversioned_fields();
}

DirectoryIndexFields& Directory::modify_unversioned_fields() {
  volume_.log.mark_dirty(*this);
  return fields_;
}

// A counter would repeat an epoch that a node put into a lock value and died before committing.
void Directory::invalidate_bucket_values() {
  if (modify_fields().is_shared) {
    fields_.bucket_epoch = volume_.environment.random.generate_integer();
  }
}

void Directory::store_times(const SectorPtr& sector, bool is_new_record) {
  DirectoryTimesRecord record = times;
  record.history = is_new_record ? RecordHistory{volume_.snapshots.current_epoch}
                                 : get_record_history(sector->get_content());
  retention_.prepare_change(fields_.times_record, *sector, record.history);
  volume_.log.update_sector(sector, MetadataType::kDirectoryTimes, encode_directory_times(record));
}

void Directory::record_bucket_change(RecordNumber number) {
  if (!changed_buckets_ || std::ranges::count(*changed_buckets_, number) > 0) {
    return;
  }
  changed_buckets_->push_back(number);
  if (changed_buckets_->size() > BucketHistory::kMaxBucketCount) {
    changed_buckets_.reset();
  }
}

// The buckets of a shared directory change without the index lock in EX.
LockValue Directory::extend_bucket_history(const LockValue& value) {
  const auto changed_buckets = std::exchange(changed_buckets_, std::vector<RecordNumber>());
  if (!volume_.has_feature(kBucketHistoryFeature) || fields_.is_shared || fields_.is_removed ||
      (buckets.get_root_level() == 0 &&
       buckets.find(0, kHashKeyCount).size() < kMinHistoryBucketCount)) {
    return {};
  }
  std::optional<BucketHistory> history = decode_bucket_history(value);
  if (!history || !changed_buckets) {
    return encode_bucket_history({{.series = volume_.environment.random.generate_integer()}});
  }
  history->append_changes(*changed_buckets);
  return encode_bucket_history(*history);
}

void Directory::serialize() {
  volume_.log.update_sector(sector_, MetadataType::kDirectoryIndex,
                            encode_directory_index(fields_, buckets.serialize()));
}

DirectoryCache::DirectoryCache(Volume& volume, SpaceManager& space, InodeCache& inodes,
                               ReferenceTable& references, BucketCache& buckets)
    : volume_(volume), space_(space), inodes_(inodes), references_(references), buckets_(buckets) {
  volume.set_hooks(LockType::kDirectoryIndex, *this);
  inodes.get_range_reader().set_directory_handler(
      std::bind_front(&DirectoryCache::insert_from_range, this));
}

std::shared_ptr<Directory> DirectoryCache::find(RecordNumber number) const {
  const auto found = directories_.find(number);
  return found == directories_.end() ? nullptr : found->second;
}

std::optional<TimePoint> DirectoryCache::get_entries_stable_time(InodeId id) const {
  const std::shared_ptr<Directory> directory = find(id.number);
  // A guard is refused once a downconversion has started.
  if (!directory || directory->fields_.is_shared ||
      !volume_.locks.acquire_if_cached(make_lock_name(LockType::kDirectoryIndex, id.number),
                                       LockMode::kProtectedRead)) {
    return std::nullopt;
  }
  return directory->stable_since;
}

Duration DirectoryCache::estimate_entries_age(InodeId id) const {
  const std::shared_ptr<Directory> directory = find(id.number);
  return directory ? get_elapsed_time(directory->fields_.change_time, volume_.get_timestamp()) : 0s;
}

Task<Result<LockedDirectory>> DirectoryCache::lock(InodeId id, LockMode mode,
                                                   std::optional<Duration> timeout) {
  if (is_snapshot_inode(id)) {
    return make_error(EROFS);
  }
  Task<Result<LockGuard>> acquisition = index_locks_.acquire(id.number, mode);
  if (LockGuard* guard = find_ready_value(acquisition)) {
    if (std::shared_ptr<Directory> cached = find(id.number); cached && cached->get_id() == id) {
      return LockedDirectory{std::move(*guard), std::move(cached)};
    }
  }
  return wait_for_directory(id, std::move(acquisition), timeout);
}

Task<Result<LockedDirectory>> DirectoryCache::wait_for_directory(
    InodeId id, Task<Result<LockGuard>> acquisition, std::optional<Duration> timeout) {
  LockedDirectory locked;
  if (timeout) {
    acquisition = run_with_timeout(volume_.get_loop(), *timeout, std::move(acquisition));
  }
  locked.guard = CO_TRY(co_await acquisition);
  locked.directory = find(id.number);
  if (!locked.directory) {
    Result<std::shared_ptr<Directory>> loaded = co_await load(id);
    if (!loaded && loaded.error().code == kErrorCorrupt) {
      co_return add_context(loaded.error(), fmt::format("index of directory {}", id.number));
    }
    locked.directory = CO_TRY(std::move(loaded));
    const bool has_value = !volume_.locks.get_ranges().is_implied(
        make_lock_name(LockType::kDirectoryIndex, id.number));
    buckets_.restore_directory(
        locked->get_id(),
        has_value ? decode_bucket_history(locked.guard.get_value()) : std::nullopt);
  }
  if (locked->get_id() != id) {
    co_return make_error(ESTALE);
  }
  co_return locked;
}

Task<> DirectoryCache::preload(InodeId id) {
  for (const LockType type : {LockType::kOpen, LockType::kInode}) {
    volume_.locks.prefetch(make_lock_name(type, id.number), LockMode::kProtectedRead);
  }
  std::ignore = co_await lock(id, LockMode::kProtectedRead);
}

// The index is usually in the record after the inode, so both are read at once. That read is
// current if the inode confirms the guess, because the caller already holds the index lock.
Task<Result<DirectoryCache::IndexSector>> DirectoryCache::load_index_sector(InodeId id) {
  const RecordNumber next_record = id.number + 1;
  const bool reads_ahead = !volume_.locks.get_ranges().is_implied(
                               make_lock_name(LockType::kDirectoryIndex, id.number)) &&
                           !inodes_.contains(id.number) &&
                           volume_.superblock.is_valid_record(next_record);
  std::optional<Result<SectorPtr>> next_sector;
  WaitQueue read_completed;
  TaskScope scope(volume_.get_loop());
  if (reads_ahead) {
    scope.spawn_inline(store_result(volume_.load_record(next_record), next_sector, read_completed));
  }
  const InodeFields fields = CO_TRY(co_await inodes_.read_fields(id));
  if (!S_ISDIR(fields.mode)) {
    co_return make_error(ENOTDIR);
  }
  if (const std::shared_ptr<Directory> directory =
          find(id.number)) {  // From the read of its range.
    co_return IndexSector{directory->index_record_, directory->sector_};
  }
  if (!reads_ahead || fields.index_record != next_record) {
    SectorPtr sector = CO_TRY(co_await volume_.load_record(fields.index_record));
    co_return IndexSector{fields.index_record, std::move(sector)};
  }
  count_probe("fs.index_read_with_inode");
  if (!next_sector) {
    co_await read_completed.wait();
  }
  SectorPtr sector = CO_TRY(std::move(*next_sector));
  co_return IndexSector{next_record, std::move(sector)};
}

Task<Result<std::shared_ptr<Directory>>> DirectoryCache::load(InodeId id) {
  IndexSector index = CO_TRY(co_await load_index_sector(id));
  co_return insert_index(id, std::move(index));
}

Result<std::shared_ptr<Directory>> DirectoryCache::insert_index(InodeId id, IndexSector index) {
  if (std::shared_ptr<Directory> directory = find(id.number)) {
    return directory;  // Another reader has loaded it meanwhile.
  }
  DirectoryIndexRecord record =
      TRY(decode_directory_index(index.sector->get_content(), volume_.superblock));
  if (record.fields.directory != id.number) {
    return make_error(kErrorCorrupt, "index record {} of directory {} belongs to directory {}",
                      index.number, id.number, record.fields.directory);
  }
  return directories_[id.number] =
             std::make_shared<Directory>(volume_, space_.get_blocks(), id, index.number,
                                         std::move(index.sector), std::move(record));
}

// Any damage recurs in the read of the record that it concerns, which reports it.
void DirectoryCache::insert_from_range(RecordNumber number,
                                       const RangeReader::SectorFinder& find_sector) {
  const std::shared_ptr<Inode> inode = inodes_.find(number);
  if (!inode || !inode->is_directory() || inode->get_fields().link_count == 0 || find(number)) {
    return;
  }
  const RecordNumber index_record = inode->get_fields().index_record;
  const LockGuard guard = volume_.locks.get_ranges().acquire_if_implied(
      make_lock_name(LockType::kDirectoryIndex, number));
  if (!guard || !find_sector(index_record)) {
    return;
  }
  const std::shared_ptr<Directory> directory =
      insert_index(inode->get_id(), {index_record, find_sector(index_record)}).value_or(nullptr);
  if (!directory || directory->fields_.is_shared || directory->buckets.get_root_level() > 0) {
    return;
  }
  count_probe("fs.directory_read_with_range");
  for (const Extent& range : directory->buckets.find(0, kHashKeyCount)) {
    if (SectorPtr sector = find_sector(range.value)) {
      buckets_.insert_if_inline(number, range.value, std::move(sector));
    }
  }
}

void DirectoryCache::handle_conflict(LockName name, LockMode /*requested_mode*/) {
  if (const std::shared_ptr<Directory> directory = find(name.number)) {
    directory->lock_progress.notify_all();
  }
}

Task<Result<>> DirectoryCache::prepare_downconversion(LockName name, LockMode granted_mode,
                                                      LockMode target_mode, LockValue& value) {
  const std::shared_ptr<Directory> directory = find(name.number);
  if (granted_mode == LockMode::kExclusive) {
    value = directory ? directory->extend_bucket_history(value) : LockValue();
  }
  if (!directory) {
    // After a live upgrade, the kernel can have attributes that the previous daemon gave it.
    invalidate_kernel_attributes(name.number);
    co_return {};
  }
  if (!directory->fields_.is_shared) {  // A hold would delay the splits of a shared one.
    index_locks_.record_loss(name.number);
  }
  directory->serialize_if_dirty();
  std::vector<Task<Result<>>> flushes;
  flushes.push_back(buckets_.flush_directory(name.number));
  flushes.push_back(volume_.flush_record(directory->index_record_));
  if (directory->fields_.times_record != 0) {
    flushes.push_back(volume_.flush_record(directory->fields_.times_record));
  }
  CO_TRY(co_await run_all(volume_.get_loop(), std::move(flushes)));

  const WaitLedger::Entry wait = add_kernel_wait(volume_, name);
  const std::optional<InodeId> id = references_.find(name.number);
  if (id && (target_mode != LockMode::kProtectedRead || directory->fields_.is_shared)) {
    co_await volume_.kernel_cache.revoke_entries(*id);
  }
  if (target_mode != LockMode::kProtectedRead) {
    if (id) {
      co_await volume_.kernel_cache.revoke_attributes(*id);
    }
    const std::optional<BucketHistory> history = decode_bucket_history(value);
    buckets_.evict_directory(directory->get_id(),
                             history ? std::optional(history->position) : std::nullopt);
    directories_.erase(name.number);
  } else if (directory->fields_.is_shared) {
    buckets_.evict_covered_buckets(name.number);
  }
  co_return {};
}

void DirectoryCache::invalidate_kernel_attributes(RecordNumber number) {
  if (const std::optional<InodeId> id = references_.find(number)) {
    volume_.kernel_cache.invalidate_attributes(*id);
  }
}

Task<Result<Extent>> DirectoryCache::find_bucket(const LockedDirectory& directory, uint64_t key) {
  return and_then(directory->buckets.load_extent(key),
                  [&directory, key](std::optional<Extent> range) -> Result<Extent> {
                    if (!range) {
                      return make_error(kErrorCorrupt, "directory {} has no bucket for hash key {}",
                                        directory->get_id().number, key);
                    }
                    return *range;
                  });
}

Task<Result<LockedBucket>> DirectoryCache::lock_bucket(const LockedDirectory& directory,
                                                       uint64_t name_hash, LockMode mode) {
  return and_then(find_bucket(directory, get_hash_key(name_hash)), [this, &directory,
                                                                    mode](const Extent& range) {
    if (mode == LockMode::kExclusive) {
      directory->record_bucket_change(range.value);
    }
    const bool reads_ahead = !directory->fields_.is_shared && !buckets_.is_current(range.value) &&
                             record_bucket_miss(*directory);
    return reads_ahead ? read_ahead_and_lock(directory, range, mode)
                       : buckets_.lock(directory.get_access(), range.value, mode);
  });
}

Task<Result<LockedBucket>> DirectoryCache::read_ahead_and_lock(const LockedDirectory& directory,
                                                               Extent range, LockMode mode) {
  const uint64_t width = kReadAheadBucketCount * range.length;
  const uint64_t begin = range.key / width * width;
  // Damage in another bucket must not fail this operation.
  std::ignore = co_await prefetch_buckets(directory, begin, begin + width);
  co_return co_await buckets_.lock(directory.get_access(), range.value, mode);
}

// Returns true if the miss is to read ahead. That ends once it has loaded as much as the cache
// holds.
bool DirectoryCache::record_bucket_miss(Directory& directory) const {
  const uint64_t max_batch_count =
      buckets_.get_capacity() / (kReadAheadBucketCount * kTypicalBucketMemorySize);
  const uint64_t count = ++directory.bucket_miss_count_;
  return count > kMissesBeforeReadAhead && count <= kMissesBeforeReadAhead + max_batch_count;
}

Task<Result<>> DirectoryCache::visit_buckets(const LockedDirectory& directory, uint64_t key,
                                             const std::function<bool(const Bucket&)>& visit) {
  for (uint64_t prefetch_end = 0; key < kHashKeyCount;) {
    const Extent range = CO_TRY(co_await find_bucket(directory, key));
    if (key >= prefetch_end && !buckets_.is_current(range.value)) {
      // Hashing keeps the buckets about equally wide, so the width of one estimates the others.
      prefetch_end = range.key + kPrefetchBucketCount * range.length;
      CO_TRY(co_await prefetch_buckets(directory, range.key, prefetch_end));
    }
    const LockedBucket bucket = CO_TRY(
        co_await buckets_.lock(directory.get_access(), range.value, LockMode::kProtectedRead));
    if (!visit(*bucket)) {
      break;
    }
    key = range.get_end();
  }
  co_return {};
}

Task<Result<>> DirectoryCache::prefetch_buckets(const LockedDirectory& directory, uint64_t begin,
                                                uint64_t end) {
  CO_TRY(co_await directory->buckets.load(begin, end));
  std::vector<Task<Result<>>> loads;
  std::vector<RecordNumber> numbers;
  for (const Extent& range : directory->buckets.find(begin, end)) {
    if (!buckets_.is_current(range.value)) {
      numbers.push_back(range.value);
    }
  }
  std::ranges::sort(numbers);
  const auto is_gap = [&](RecordNumber left, RecordNumber right) {
    return !directory.get_access().is_covered || right != left + 1 ||
           right % volume_.superblock.records_per_group == 0;
  };
  for (auto first = numbers.begin(); first != numbers.end();) {
    const auto last = std::min(std::adjacent_find(first, numbers.end(), is_gap), numbers.end() - 1);
    loads.push_back(first == last ? load_bucket(directory.get_access(), *first)
                                  : buckets_.load_adjacent_buckets(directory->get_id().number,
                                                                   *first, last - first + 1));
    first = last + 1;
  }
  co_return co_await run_all(volume_.get_loop(), std::move(loads));
}

Task<Result<>> DirectoryCache::load_bucket(BucketCache::Access access, RecordNumber number) {
  CO_TRY(co_await buckets_.lock(access, number, LockMode::kProtectedRead));
  co_return {};
}

Task<Result<>> DirectoryCache::split_bucket(const LockedDirectory& directory, uint64_t key,
                                            std::span<RecordClaim> claims, ClaimContent content,
                                            SpacePriority priority) {
  const size_t part_count = claims.size() + 1;
  const Extent range = CO_TRY(co_await find_bucket(directory, key));
  if (range.length < part_count) {
    co_return make_error(ENOSPC, "directory {} has too many names with hash key {}",
                         directory->get_id().number, key);
  }
  const LockedBucket lower =
      CO_TRY(co_await buckets_.lock(directory.get_access(), range.value, LockMode::kExclusive));
  const Reservation reservation = CO_TRY(
      co_await space_.reserve(std::min(claims.size(), lower->get_entries().size()), priority));

  directory->record_bucket_change(range.value);
  Extents parts(part_count, range);
  const auto width = static_cast<uint32_t>(range.length / part_count);
  for (size_t index = claims.size(); index > 0; --index) {
    RecordClaim& claim = claims[index - 1];
    parts.front().length -= width;
    parts[index] = {parts.front().get_end(), width, claim.get_number()};
    const std::vector<BucketEntry>& entries = lower->get_entries();
    if (content == ClaimContent::kEmptyBucket &&
        (entries.empty() || get_hash_key(entries.back().hash) < parts[index].key)) {
      claim.consume();
    } else {
      lower->move_upper_entries(parts[index].key,
                                *buckets_.create(directory->get_id().number, std::move(claim)));
    }
  }
  directory->invalidate_bucket_values();
  directory->buckets.replace(range.key, range.get_end(), parts);
  count_probe("fs.bucket_split");
  co_return {};
}

void DirectoryCache::create(InodeId id, RecordClaim index_claim, RecordClaim bucket_claim,
                            Timestamp time) {
  const RecordNumber bucket = buckets_.create(id.number, std::move(bucket_claim))->get_number();
  create_index(id, std::move(index_claim), time, {.extents = {{0, kHashKeyCount, bucket}}});
}

std::shared_ptr<Directory> DirectoryCache::create_index(InodeId id, RecordClaim index_claim,
                                                        Timestamp time, ExtentNode root) {
  const RecordNumber index_record = index_claim.get_number();
  DirectoryIndexRecord record{{.directory = id.number,
                               .modification_time = time,
                               .change_time = time,
                               .last_writer = volume_.slot,
                               .history = {volume_.snapshots.current_epoch}},
                              std::move(root)};
  auto directory = std::make_shared<Directory>(volume_, space_.get_blocks(), id, index_record,
                                               index_claim.consume(), std::move(record));
  directory->changed_buckets_.reset();
  volume_.log.mark_dirty(*directory);
  directories_[id.number] = directory;
  return directory;
}

// The copies of a damaged record leak.
Task<Result<>> DirectoryCache::load_history(RecordNumber number, RecordHistory& history) {
  if (const std::optional<RecordHistory> cached = buckets_.find_history(number)) {
    history = *cached;
  } else {
    const Result<SectorPtr> sector = co_await volume_.load_record(number);
    if (sector) {
      history = get_record_history((*sector)->get_content());
    } else if (sector.error().code != kErrorCorrupt && sector.error().code != kErrorMedium) {
      co_return Failure(sector.error());
    }
  }
  co_return {};
}

Task<Result<>> DirectoryCache::free_buckets(Directory& directory) {
  const Epoch removal_epoch = directory.fields_.history.epoch;
  if (const RecordNumber number = directory.fields_.times_record; number != 0) {
    CO_TRY(co_await load_history(number, directory.times_history_));
  }
  for (uint64_t begin = ExtentTree::kEndKey; begin > 0;) {
    begin = CO_TRY(co_await directory.buckets.load_last_leaf());
    std::map<RecordNumber, RecordHistory> histories;
    std::vector<Task<Result<>>> loads;
    for (const Extent& range : directory.buckets.find(begin, ExtentTree::kEndKey)) {
      loads.push_back(load_history(range.value, histories[range.value]));
    }
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(loads)));
    const Reservation reservation = CO_TRY(co_await space_.reserve(0, SpacePriority::kUnversioned));
    for (const Extent& range : directory.buckets.replace(begin, ExtentTree::kEndKey, {})) {
      buckets_.destroy(range.value);
      space_.get_retention().free_record(range.value, nullptr, histories.at(range.value),
                                         removal_epoch);
    }
    volume_.log.mark_dirty(directory);
  }
  co_return {};
}

void DirectoryCache::destroy(Directory& directory) {
  directory.unlink();
  const DirectoryIndexFields& fields = directory.fields_;
  SnapshotRetention& retention = space_.get_retention();
  retention.free_record(directory.index_record_, nullptr, fields.history, fields.history.epoch);
  if (fields.times_record != 0) {
    retention.free_record(fields.times_record, nullptr, directory.times_history_,
                          fields.history.epoch);
  }
  directories_.erase(directory.get_id().number);
}

}  // namespace rollfs
