#include "fs/directory/bucket_cache.h"

#include "base/probe.h"
#include "fs/inode/block_reader.h"
#include "fs/policy/hint.h"
#include "fs/policy/lock_withdrawal.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {

BucketCache::BucketCache(Volume& volume, BlockPool& blocks, uint64_t capacity)
    : volume_(volume), blocks_(blocks), capacity_(capacity) {
  volume.set_hooks(LockType::kBucket, *this);
}

std::shared_ptr<Bucket> BucketCache::find(RecordNumber number) const {
  const auto found = buckets_.find(number);
  return found == buckets_.end() ? nullptr : found->second;
}

std::optional<RecordNumber> BucketCache::find_directory(RecordNumber number) const {
  const std::shared_ptr<Bucket> bucket = find(number);
  return bucket ? std::optional(bucket->directory_) : std::nullopt;
}

std::optional<RecordHistory> BucketCache::find_history(RecordNumber number) const {
  return is_current(number) ? std::optional(find(number)->history_) : std::nullopt;
}

bool BucketCache::is_current(RecordNumber number) const {
  const auto found = buckets_.find(number);
  return found != buckets_.end() && found->second->coverage_ != Bucket::Coverage::kNone;
}

std::optional<InodeId> BucketCache::guess_inode(RecordNumber number, uint64_t hash,
                                                std::string_view name) const {
  const std::shared_ptr<Bucket> bucket = find(number);
  const BucketEntry* entry = bucket ? bucket->find(hash, name) : nullptr;
  return entry != nullptr ? std::optional(entry->inode) : std::nullopt;
}

Task<Result<LockGuard>> BucketCache::acquire_lock(RecordNumber number, LockMode mode) {
  const LockName name = make_lock_name(LockType::kBucket, number);
  return mode == LockMode::kExclusive ? acquire_with_withdrawals(volume_, name, mode)
                                      : volume_.locks.acquire(name, mode);
}

Task<Result<LockedBucket>> BucketCache::lock(Access access, RecordNumber number, LockMode mode) {
  if (access.is_covered) {
    return find_or_load(access, number, {});
  }
  return and_then(acquire_lock(number, mode), [this, access, number](LockGuard&& guard) {
    return find_or_load(access, number, {.guard = std::move(guard)});
  });
}

Task<Result<LockedBucket>> BucketCache::find_or_load(Access access, RecordNumber number,
                                                     LockedBucket locked) {
  uint64_t min_version = 0;
  if (is_current(number)) {
    locked.bucket = find(number);
  } else if (locked.guard) {
    if (const std::optional<BucketValue> value = decode_bucket_value(locked.guard.get_value())) {
      locked.bucket = restore_from_value(access, number, *value);
      min_version = value->bucket_epoch == access.epoch ? value->version : 0;
    }
  }
  if (locked.bucket) {
    return begin_use(access, std::move(locked));
  }
  return then(
      load(access.directory, number, min_version),
      [this, access, number, result = std::move(locked)](
          Result<std::shared_ptr<Bucket>>&& loaded) mutable -> Result<LockedBucket> {
        if (!loaded) {
          volume_.report_damage({access.directory, add_context(loaded.error(), "bucket").value()});
          return add_context(loaded.error(),
                             fmt::format("bucket {} of directory {}", number, access.directory));
        }
        result.bucket = std::move(*loaded);
        return begin_use(access, std::move(result));
      });
}

LockedBucket BucketCache::begin_use(Access access, LockedBucket locked) {
  update_size(*locked);
  if (access.is_covered) {
    locked->coverage_ = Bucket::Coverage::kIndexLock;
    return locked;
  }
  locked->coverage_ = Bucket::Coverage::kBucketLock;
  locked->epoch_ = access.epoch;
  if (locked.guard.get_mode() == LockMode::kExclusive) {
    // The value stays unset if the bucket changes and is evicted before the downconversion.
    locked.guard.set_value({});
  }
  return locked;
}

// Returns the current content without a disk read if the lock value allows it, and otherwise null.
std::shared_ptr<Bucket> BucketCache::restore_from_value(Access access, RecordNumber number,
                                                        const BucketValue& value) {
  if (value.bucket_epoch != access.epoch) {
    return nullptr;
  }
  std::shared_ptr<Bucket> bucket = find(number);
  if (bucket && bucket->sector_->get_content().version == value.version) {
    return bucket;
  }
  if (!value.entries) {
    return nullptr;
  }
  Result<std::vector<BucketEntry>> entries =
      decode_bucket_entries(*value.entries, volume_.superblock);
  if (!entries) {
    return nullptr;
  }
  auto sector = std::make_shared<Sector>(
      volume_.superblock.get_record_offset(number),
      Metadata{MetadataType::kDirectoryBucket, value.version,
               encode_bucket({access.directory, 0, *value.entries, kNoChecksum, value.history})});
  bucket = std::make_shared<Bucket>(volume_, blocks_, number, access.directory, std::move(sector));
  if (!entries->empty()) {
    count_probe("fs.bucket_entries_from_value");
    bucket->set_entries(std::move(*entries));
  }
  insert(bucket);
  return bucket;
}

BucketValue BucketCache::make_value(const Bucket& bucket) {
  BucketValue value{bucket.epoch_, bucket.sector_->get_content().version};
  if (bucket.encoded_size_ <= BucketValue::kMaxEntriesSize) {
    value.entries = encode_bucket_entries(bucket.entries_);
    value.history = bucket.history_;
  }
  return value;
}

Task<Result<std::shared_ptr<Bucket>>> BucketCache::load(RecordNumber directory, RecordNumber number,
                                                        uint64_t min_version) {
  SectorPtr sector = CO_TRY(co_await volume_.load_record(number));
  CO_TRY(sector->check_min_version(min_version));
  co_return co_await load_entries(directory, number, std::move(sector));
}

Task<Result<std::shared_ptr<Bucket>>> BucketCache::load_entries(RecordNumber directory,
                                                                RecordNumber number,
                                                                SectorPtr sector) {
  const BucketRecord record = CO_TRY(decode_bucket(sector->get_content(), volume_.superblock));
  std::vector<BucketEntry> entries =
      CO_TRY(co_await read_bucket_entries(volume_, directory, record));
  co_return insert_loaded(number, std::move(sector), record, std::move(entries));
}

std::shared_ptr<Bucket> BucketCache::insert_loaded(RecordNumber number, SectorPtr sector,
                                                   const BucketRecord& record,
                                                   std::vector<BucketEntry> entries) {
  if (is_current(number)) {
    return find(number);  // Another reader has loaded it meanwhile.
  }
  auto bucket =
      std::make_shared<Bucket>(volume_, blocks_, number, record.directory, std::move(sector));
  bucket->set_entries(std::move(entries));
  bucket->block_ = record.block;
  bucket->birth_epoch_ = record.birth_epoch;
  insert(bucket);
  return bucket;
}

Task<Result<>> BucketCache::load_adjacent_buckets(RecordNumber directory, RecordNumber first,
                                                  size_t count) {
  const Result<std::vector<SectorPtr>> sectors =
      co_await volume_.log.load_sectors(volume_.superblock.get_record_offset(first), count);
  std::vector<Task<Result<>>> loads;
  for (size_t index = 0; sectors && index < count; ++index) {
    loads.push_back(then(load_entries(directory, first + index, (*sectors)[index]),
                         [](const Result<std::shared_ptr<Bucket>>&) { return Result<>(); }));
  }
  co_return co_await run_all(volume_.get_loop(), std::move(loads));
}

void BucketCache::insert_if_inline(RecordNumber directory, RecordNumber number, SectorPtr sector) {
  const Result<BucketRecord> record = decode_bucket(sector->get_content(), volume_.superblock);
  if (!record || record->directory != directory || record->block != 0) {
    return;
  }
  if (Result<std::vector<BucketEntry>> entries =
          decode_bucket_entries(record->inline_entries, volume_.superblock)) {
    insert_loaded(number, std::move(sector), *record, std::move(*entries));
  }
}

std::shared_ptr<Bucket> BucketCache::create(RecordNumber directory, RecordClaim claim) {
  const RecordNumber number = claim.get_number();
  auto bucket = std::make_shared<Bucket>(volume_, blocks_, number, directory, claim.consume());
  bucket->history_ = {volume_.snapshots.current_epoch};
  volume_.log.mark_dirty(*bucket);
  insert(bucket);
  return bucket;
}

void BucketCache::destroy(RecordNumber number) {
  volume_.locks.release_when_idle(make_lock_name(LockType::kBucket, number));
  if (const std::shared_ptr<Bucket> bucket = find(number)) {
    bucket->serialize_if_dirty();  // Frees the block that held its last entries.
    evict(number);
  }
}

void BucketCache::insert(const std::shared_ptr<Bucket>& bucket) {
  std::shared_ptr<Bucket>& cached = buckets_[bucket->number_];
  bucket->is_contended_ = cached && cached->is_contended_;
  size_ -= cached ? cached->charged_size_ : 0;
  cached = bucket;
  buckets_by_directory_[bucket->directory_].insert(bucket->number_);
  update_size(*bucket);
}

// The caller has a pointer to `bucket`, which keeps it from being evicted.
void BucketCache::update_size(Bucket& bucket) {
  const uint64_t size = bucket.estimate_memory_size();
  if (size == bucket.charged_size_ || find(bucket.number_).get() != &bucket) {
    return;
  }
  size_ = size_ + size - std::exchange(bucket.charged_size_, size);
  evict_excess();
}

void BucketCache::set_capacity(uint64_t capacity) {
  capacity_ = capacity;
  evict_excess();
}

void BucketCache::evict(RecordNumber number) {
  const auto found = buckets_.find(number);
  const auto siblings = buckets_by_directory_.find(found->second->directory_);
  siblings->second.erase(number);
  if (siblings->second.empty()) {
    buckets_by_directory_.erase(siblings);
  }
  size_ -= found->second->charged_size_;
  buckets_.erase(found);
}

bool BucketCache::is_checkpointed(const Bucket& bucket) const {
  return !bucket.is_dirty() && volume_.log.is_checkpointed(bucket.sector_->get_offset());
}

// The order of the hash table makes this a random replacement.
void BucketCache::evict_excess() {
  while (get_size() > capacity_ && !retained_buckets_.empty()) {
    take_retained_buckets(retained_buckets_.begin()->first);
  }
  if (size_ <= std::max(capacity_, size_after_eviction_ + (capacity_ / 8))) {
    return;
  }
  const uint64_t target_size = capacity_ / 8 * 7;
  std::vector<RecordNumber> victims;
  uint64_t victim_size = 0;
  for (const auto& [number, bucket] : buckets_) {
    if (size_ - victim_size > target_size && bucket.use_count() == 1 && is_checkpointed(*bucket)) {
      victims.push_back(number);
      victim_size += bucket->charged_size_;
    }
  }
  for (const RecordNumber number : victims) {
    evict(number);
  }
  size_after_eviction_ = size_ > target_size ? size_ : 0;
}

std::vector<RecordNumber> BucketCache::list_buckets(RecordNumber directory) const {
  const auto found = buckets_by_directory_.find(directory);
  if (found == buckets_by_directory_.end()) {
    return {};
  }
  return {found->second.begin(), found->second.end()};
}

Task<Result<>> BucketCache::flush_directory(RecordNumber directory) {
  std::vector<uint64_t> offsets;
  for (const RecordNumber number : list_buckets(directory)) {
    Bucket& bucket = *buckets_.at(number);
    bucket.serialize_if_dirty();
    offsets.push_back(bucket.sector_->get_offset());
  }
  return volume_.log.flush_sectors(std::move(offsets));
}

void BucketCache::evict_directory(InodeId directory,
                                  std::optional<BucketHistory::Position> position) {
  take_retained_buckets(directory);
  RetainedBuckets retained{position.value_or(BucketHistory::Position())};
  for (const RecordNumber number : list_buckets(directory.number)) {
    std::shared_ptr<Bucket> bucket = buckets_.at(number);
    evict(number);
    if (position && bucket->coverage_ == Bucket::Coverage::kIndexLock) {
      retained.size += std::exchange(bucket->charged_size_, 0);
      retained.buckets.push_back(std::move(bucket));
    }
  }
  if (!retained.buckets.empty()) {
    retained_size_ += retained.size;
    retained_buckets_[directory] = std::move(retained);
  }
}

BucketCache::RetainedBuckets BucketCache::take_retained_buckets(InodeId directory) {
  auto node = retained_buckets_.extract(directory);
  RetainedBuckets retained = node ? std::move(node.mapped()) : RetainedBuckets();
  retained_size_ -= retained.size;
  return retained;
}

void BucketCache::restore_directory(InodeId directory,
                                    const std::optional<BucketHistory>& history) {
  const RetainedBuckets retained = take_retained_buckets(directory);
  const auto changes = history ? history->list_changes(retained.position) : std::nullopt;
  if (!changes) {
    return;
  }
  count_probe("fs.buckets_restored");
  for (const std::shared_ptr<Bucket>& bucket : retained.buckets) {
    if (!buckets_.contains(bucket->number_) && std::ranges::count(*changes, bucket->number_) == 0) {
      insert(bucket);
    }
  }
}

void BucketCache::evict_covered_buckets(RecordNumber directory) {
  for (const RecordNumber number : list_buckets(directory)) {
    if (buckets_.at(number)->coverage_ == Bucket::Coverage::kIndexLock) {
      evict(number);
    }
  }
}

void BucketCache::handle_conflict(LockName name, LockMode /*requested_mode*/) {
  if (const std::shared_ptr<Bucket> bucket = find(name.number)) {
    bucket->is_contended_ = true;
  }
}

Task<Result<>> BucketCache::prepare_downconversion(LockName name, LockMode granted_mode,
                                                   LockMode target_mode, LockValue& value) {
  const std::shared_ptr<Bucket> bucket = find(name.number);
  if (!bucket) {
    co_return {};
  }
  bool stays_owner = false;
  if (bucket->coverage_ == Bucket::Coverage::kBucketLock) {
    bucket->serialize_if_dirty();
    stays_owner = granted_mode == LockMode::kExclusive && volume_.can_retain_ownership() &&
                  bucket->encoded_size_ <= BucketValue::kMaxEntriesSize &&
                  !is_checkpointed(*bucket) &&
                  apply_hint(volume_, target_mode == LockMode::kProtectedRead);
    CO_TRY(co_await (stays_owner ? volume_.commit_record(name.number)
                                 : volume_.flush_record(name.number)));
  }
  // An operation under the index lock may have taken the bucket over during the flush.
  if (bucket->coverage_ == Bucket::Coverage::kBucketLock) {
    if (granted_mode == LockMode::kExclusive && !bucket->is_dirty() &&
        volume_.log.is_committed(*bucket->sector_)) {
      value = encode_bucket_value(make_value(*bucket));
    } else {
      stays_owner = false;  // The downconversion of the index lock writes that change home.
    }
    if (stays_owner) {
      count_probe("fs.bucket_ownership_retained");
      volume_.locks.retain_ownership(name);
    } else if (target_mode != LockMode::kProtectedRead) {
      bucket->coverage_ = Bucket::Coverage::kNone;  // Kept, in case its version stays current.
    }
  }
  bucket->is_contended_ = false;
  // The lock value restores an empty bucket. The two pointers are `bucket` and that in `buckets_`.
  if (bucket->coverage_ == Bucket::Coverage::kNone && bucket->entries_.empty() &&
      bucket.use_count() == 2 && is_checkpointed(*bucket) && find(name.number) == bucket) {
    count_probe("fs.empty_bucket_evicted");
    evict(name.number);
  }
  co_return {};
}

void BucketCache::release(LockedBucket bucket) {
  if (bucket.guard) {
    volume_.locks.release_when_idle(make_lock_name(LockType::kBucket, bucket->number_));
  }
}

}  // namespace rollfs
