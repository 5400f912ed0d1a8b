#include "fs/directory/pending_names.h"

#include <map>

#include "base/hash.h"
#include "base/log.h"
#include "base/probe.h"
#include "dlm/lock_mode.h"
#include "dlm/lock_watch.h"
#include "fs/operations/lost_descendants.h"
#include "fs/policy/hint.h"
#include "runtime/combinators.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

Task<> flag_ancestors_and_notify(Volume& volume, InodeCache& inodes, std::vector<InodeId> files,
                                 std::shared_ptr<WaitQueue> finished) {
  if (const Result<> result = co_await flag_ancestors(volume, inodes, files); !result) {
    log_warning("cannot flag the directories above {} files of a failed node: {}", files.size(),
                result.error().to_string());
  }
  finished->notify_all();
}

void log_insertion_failure(const Error& error) {
  log_warning("cannot add a pending name to its directory, retrying: {}", error.to_string());
}

constexpr Duration kRetryInterval = 250ms;
// A directory is busy while the mean interval between its removals is shorter.
constexpr Duration kBusyInterval = 15ms;
// A name enters its bucket at the first age, or at the second while its file is open on this node.
// An open file is usually unlinked or renamed next, and under an overload that call is late.
constexpr Duration kMaxClosedFileAge = 1s;
constexpr Duration kMaxOpenFileAge = 40s;
constexpr Duration kInsertionInterval = 100ms;

}  // namespace

PendingNames::PendingNames(Volume& volume, SlotTable& table, SpaceManager& space,
                           InodeCache& inodes, DirectorySharing& sharing)
    : volume_(volume),
      space_(space),
      inodes_(inodes),
      sharing_(sharing),
      table_(volume, table, space),
      tasks_(volume.get_loop()) {
  volume.set_hooks(LockType::kPendingNames, *this);
  volume.set_hooks(LockType::kName, *this);
  space.set_recall_handler([this] { handle_recall(); });
}

void PendingNames::handle_recall() {
  next_claim_time_ = volume_.get_loop().get_time() + kClaimDelay;
  free_unused_records();
}

void PendingNames::free_unused_records() {
  table_.free_records();
  while (has_unused_spare_record()) {
    spare_records_.pop_back();
  }
}

void PendingNames::claim_spare_records() {
  RecordPool& records = space_.get_records();
  while (spare_records_.size() < table_.get_name_count() && records.get_count() > 0) {
    spare_records_.push_back(std::move(records.claim_last(1).front()));
  }
}

const BucketEntry* PendingNames::find(InodeId parent, uint64_t hash, std::string_view name) const {
  const PendingName* found = table_.find(make_name_key(parent, hash));
  return found != nullptr && found->parent == parent && found->entry.name == name ? &found->entry
                                                                                  : nullptr;
}

const BucketEntry* PendingNames::find_by_inode(InodeId parent, InodeId inode) const {
  for (const NameKey key : table_.list_keys(parent.number)) {
    if (const BucketEntry& entry = table_.find(key)->entry; entry.inode == inode) {
      return &entry;
    }
  }
  return nullptr;
}

Task<std::optional<InodeId>> PendingNames::verify_value(NameValue value) {
  // The open needs these two locks as well, if the creator then unlinks the file.
  const RecordNumber number = value.inode.number;
  volume_.locks.prefetch(make_lock_name(LockType::kOpen, number), LockMode::kProtectedRead);
  volume_.locks.prefetch(make_watch_name(make_lock_name(LockType::kInode, number)), kWatchMode);
  const Result<LockedInode> inode = co_await inodes_.lock(value.inode, LockMode::kProtectedRead);
  if (!inode || !(*inode)->is_committed() || (*inode)->get_version() != value.inode_version) {
    count_probe("fs.name_value_outdated");
    co_return std::nullopt;
  }
  count_probe("fs.name_value_used");
  co_return value.inode;
}

bool PendingNames::is_permitted(NameProposal proposal) const {
  return is_enabled() && ((proposal.is_new_file && S_ISREG(proposal.file_type)) ||
                          volume_.has_feature(kGeneralPendingNameFeature));
}

// The index lock in EX covers the bucket, so a pending name would save nothing.
bool PendingNames::should_add(const LockedDirectory& directory, NameProposal proposal) {
  return directory->get_fields().is_shared && apply_hint(volume_, !directory.is_exclusive()) &&
         accepts_name(proposal);
}

bool PendingNames::accepts_name(NameProposal proposal) {
  return can_add(proposal) ||
         (is_permitted(proposal) && volume_.get_loop().get_time() >= next_claim_time_ &&
          (table_.can_grow() || table_.has_capacity_for(proposal.get_encoded_size())));
}

bool PendingNames::can_add(NameProposal proposal) {
  return is_permitted(proposal) && table_.has_capacity_for(proposal.get_encoded_size()) &&
         has_unused_spare_record();
}

Task<Result<>> PendingNames::add_capacity(NameProposal proposal) {
  if (can_add(proposal) || !accepts_name(proposal)) {
    return Result<>();
  }
  return then(space_.claim_record(), [=, this](Result<RecordClaim>&& claim) -> Task<Result<>> {
    if (!claim && claim.error().code != ENOSPC) {
      return Failure(claim.error());
    }
    if (!claim) {
      handle_recall();
    } else if (is_enabled() && !table_.has_capacity_for(proposal.get_encoded_size())) {
      table_.add_record(std::move(*claim));
    } else if (is_enabled()) {
      spare_records_.push_back(std::move(*claim));
    }
    return add_capacity(proposal);
  });
}

void PendingNames::add(Directory& directory, BucketEntry entry) {
  count_probe("fs.pending_name_added");
  CHECK(directory.get_fields().is_shared);
  table_.insert({directory.get_id(), std::move(entry)});
  creation_credit_ = kCreationCredit;
  directory.name_lock_count = 0;
  sharing_.record_change(directory);
  start_background_insertion();
}

// A PR guard leaves an owner in that state, and its value sends each reader to the inode lock.
PendingNameGuards PendingNames::try_lock_name(InodeId parent, const BucketEntry& entry) const {
  if (const BucketEntry* found = find(parent, entry.hash, entry.name);
      found == nullptr || *found != entry) {
    return {};
  }
  const LockName name = make_lock_name(LockType::kName, make_name_key(parent, entry.hash));
  PendingNameGuards guards{
      volume_.locks.acquire_if_cached(make_lock_name(LockType::kPendingNames, parent.number),
                                      LockMode::kConcurrentWrite),
      volume_.locks.acquire_if_cached(name, LockMode::kExclusive)};
  if (!guards.name_guard) {
    LockGuard guard = volume_.locks.acquire_if_cached(name, LockMode::kProtectedRead);
    if (guard && guard.get_value() != LockValue{}) {
      guards.name_guard = std::move(guard);
    }
  }
  return guards;
}

void PendingNames::remove(const Directory& directory, uint64_t hash) {
  remove_name(make_name_key(directory.get_id(), hash));
  sharing_.record_change(directory);
}

Task<Result<>> PendingNames::commit_change(InodeId parent, bool is_removal) {
  MeanInterval& interval =
      removal_intervals_.at(mix_bits(parent.number) % removal_intervals_.size());
  if (is_removal) {
    interval.record_event(volume_.get_loop().get_time());
  }
  const bool is_busy = interval.get_mean() < kBusyInterval;
  return is_busy ? volume_.log.commit() : volume_.log.commit_shared();
}

void PendingNames::remove_name(NameKey key) {
  if (table_.erase(key)) {
    const WriteAheadLog::CommitMark mark = uncommitted_removals_[key] =
        volume_.log.get_commit_mark();
    tasks_.spawn(release_after_commit(key, mark));
  } else {
    volume_.locks.release_when_idle(make_lock_name(LockType::kName, key));
  }
}

// A release would start a commit, for which no node waits yet.
Task<> PendingNames::release_after_commit(NameKey key, WriteAheadLog::CommitMark mark) {
  std::ignore = co_await volume_.log.wait_for_commit(mark);
  if (const auto removal = uncommitted_removals_.find(key);
      removal != uncommitted_removals_.end() && volume_.log.is_durable(removal->second)) {
    uncommitted_removals_.erase(removal);
    if (table_.find(key) == nullptr) {
      volume_.locks.release_when_idle(make_lock_name(LockType::kName, key));
    }
  }
}

Task<Result<>> PendingNames::prepare_downconversion(LockName name, LockMode granted_mode,
                                                    LockMode target_mode, LockValue& value) {
  if (static_cast<LockType>(name.type) == LockType::kPendingNames) {
    const bool loses_names = is_covering(granted_mode, LockMode::kConcurrentWrite) &&
                             !is_covering(target_mode, LockMode::kConcurrentWrite);
    return loses_names ? release_directory(name.number) : Result<>();
  }
  if (!can_write_value(granted_mode)) {
    return Result<>();
  }
  if (table_.find(name.number) != nullptr || uncommitted_removals_.contains(name.number)) {
    return release_name(name.number, granted_mode, value);
  }
  value = {};
  return Result<>();
}

Task<Result<>> PendingNames::release_name(NameKey key, LockMode granted_mode, LockValue& value) {
  if (granted_mode == LockMode::kExclusive && apply_hint(volume_, true)) {
    const bool is_owner = CO_TRY(co_await try_retain_ownership(key, value));
    if (is_owner) {
      co_return {};
    }
  }
  co_await insert_with_retries({key});
  if (uncommitted_removals_.contains(key)) {
    CO_TRY(co_await volume_.log.commit());
  }
  value = {};
  co_return {};
}

// The node that asks for the name probably opens the file. It needs a directory in its bucket, to
// cache the name.
Task<Result<bool>> PendingNames::try_retain_ownership(NameKey key, LockValue& value) {
  const PendingName* name = table_.find(key);
  const std::shared_ptr<Inode> inode =
      name != nullptr ? inodes_.find(name->entry.inode.number) : nullptr;
  if (!inode || inode->is_directory()) {
    co_return false;
  }
  const InodeId id = inode->get_id();
  for (const LockType type : {LockType::kOpen, LockType::kInode}) {
    volume_.locks.try_downconvert(make_lock_name(type, id.number), LockMode::kProtectedRead);
  }
  if (!inode->is_committed()) {  // The transaction that adds the name changes the inode.
    CO_TRY(co_await volume_.log.commit());
  }
  name = table_.find(key);
  if (name == nullptr || name->entry.inode != id || !inode->is_committed() ||
      !volume_.can_retain_ownership()) {
    co_return false;
  }
  count_probe("fs.name_ownership_retained");
  value = encode_name_value(*name, inode->get_version());
  volume_.locks.retain_ownership(make_lock_name(LockType::kName, key));
  co_return true;
}

Task<Result<>> PendingNames::release_directory(RecordNumber number) {
  co_await insert_with_retries(table_.list_keys(number));
  if (!uncommitted_removals_.empty()) {
    CO_TRY(co_await volume_.log.commit());
  }
  co_return {};
}

Task<Result<>> PendingNames::insert_name(NameKey key) {
  for (uint32_t retry_count = 0; table_.find(key) != nullptr; ++retry_count) {
    const PendingName name = *table_.find(key);
    const BucketEntry& entry = name.entry;
    LockedDirectory directory = CO_TRY(co_await sharing_.lock_for_update(name.parent));
    LockedBucket bucket = CO_TRY(co_await sharing_.lock_bucket_or_yield(
        directory, entry.hash, LockMode::kExclusive, retry_count));
    if (!bucket.bucket) {
      continue;
    }
    if (!bucket->has_capacity_for(entry.name)) {
      bucket = {};
      directory = {};
      CO_TRY(co_await sharing_.ensure_bucket_capacity(name.parent, entry.name, entry.hash,
                                                      SpacePriority::kReclaim, &spare_records_));
      continue;
    }
    const Reservation reservation = CO_TRY(co_await space_.reserve(0, SpacePriority::kReclaim));
    if (const PendingName* current = table_.find(key); current != nullptr && *current == name) {
      count_probe("fs.pending_name_inserted");
      const bool reuses_bucket = bucket->has_local_change();
      bucket->put(entry);
      if (directory.is_exclusive()) {
        directory->invalidate_bucket_values();
      }
      sharing_.score_change(directory, *bucket, entry.hash);
      remove_name(key);
      // The next user of the bucket is probably another node, which then needs no callback.
      if (bucket.guard && apply_hint(volume_, !reuses_bucket)) {
        volume_.locks.release_when_idle(make_lock_name(LockType::kBucket, bucket->get_number()));
      }
    }
  }
  co_return {};
}

// A name that stayed in a damaged directory would block its locks, and those of each adopter.
Task<Result<>> PendingNames::insert_or_discard_name(NameKey key) {
  const Result<> result = co_await insert_name(key);
  if (result || (result.error().code != kErrorCorrupt && result.error().code != ESTALE)) {
    co_return result;
  }
  if (const PendingName* name = table_.find(key)) {
    log_error("inode {} has lost its name in directory {}; run fsck: {}", name->entry.inode.number,
              name->parent.number, result.error().to_string());
    remove_name(key);
  }
  co_return {};
}

Task<Result<>> PendingNames::insert_names(std::vector<NameKey> keys) {
  std::vector<Task<Result<>>> insertions;
  insertions.reserve(keys.size());
  for (const NameKey key : keys) {
    insertions.push_back(insert_or_discard_name(key));
  }
  co_return co_await run_all(volume_.get_loop(), std::move(insertions));
}

Task<> PendingNames::insert_with_retries(std::vector<NameKey> keys) {
  for (Result<> result = co_await insert_names(keys); !result;
       result = co_await insert_names(keys)) {
    log_insertion_failure(result.error());
    co_await sleep_for(volume_.get_loop(), kRetryInterval);
  }
}

void PendingNames::start_background_insertion() {
  if (background_inserter_.get_task_count() == 0) {
    background_inserter_.spawn(run_background_insertion());
  } else if (table_.is_half_full()) {
    insertion_wakeup_.notify_all();
  }
}

bool PendingNames::is_due(NameKey key) const {
  const Duration age = volume_.get_loop().get_time() - table_.get_addition_time(key);
  return age >= kMaxOpenFileAge ||
         (apply_hint(volume_, age >= kMaxClosedFileAge || table_.is_half_full()) &&
          volume_.kernel_cache.get_open_counts(table_.find(key)->entry.inode).total == 0);
}

Task<> PendingNames::run_background_insertion() {
  while (has_names()) {
    co_await insertion_wakeup_.wait_until(volume_.get_loop().get_time() + kInsertionInterval);
    const BackgroundGate::Permit permit = volume_.background_gate.try_acquire_permit();
    if (!permit || volume_.view->has_unreachable_node()) {  // It has probably read the buckets.
      continue;
    }
    std::vector<NameKey> keys = table_.list_keys();
    std::erase_if(keys, [this](NameKey key) { return !is_due(key); });
    if (const Result<> result = co_await insert_names(std::move(keys)); !result) {
      log_insertion_failure(result.error());
      co_await sleep_for(volume_.get_loop(), kRetryInterval);
    }
  }
}

Task<Result<>> PendingNames::adopt_names(SlotTable& source) {
  if (source.get_header().pending_name_incarnation == 0) {
    co_return {};
  }
  co_await flag_abandoned_files(source);
  std::vector<AbandonedRecord> records = CO_TRY(co_await table_.read_records(source));
  std::map<LockName, LockMode> modes;  // In lock order.
  for (const AbandonedRecord& record : records) {
    for (const PendingName& name : record.names) {
      count_probe("fs.pending_name_adopted");
      modes[make_lock_name(LockType::kPendingNames, name.parent.number)] =
          LockMode::kConcurrentWrite;
      modes[make_lock_name(LockType::kName, make_name_key(name))] = LockMode::kExclusive;
    }
  }
  std::vector<LockGuard> guards;
  for (const auto& [name, mode] : modes) {
    LockGuard guard = CO_TRY(co_await volume_.locks.acquire(name, mode));
    guards.push_back(std::move(guard));
  }
  CO_TRY(co_await volume_.log.wait_for_capacity());
  table_.adopt_records(source, records);
  claim_spare_records();
  source.serialize_all();
  CO_TRY(co_await source.flush_header());  // Opens the AdoptionBarrier of each node.
  start_background_insertion();
  co_return {};
}

// The closed barrier delays name operations on every node, so a slow remainder follows its opening.
Task<> PendingNames::flag_abandoned_files(const SlotTable& source) {
  constexpr Duration kTimeout = 2s;
  std::vector<InodeId> files;
  for (const TablePosition position : source.list_positions()) {
    if (const SlotEntry& entry = source.get_entry(position);
        entry.kind == SlotEntryKind::kTruncation) {
      files.push_back({entry.number, entry.detail});
    }
  }
  if (!files.empty()) {
    const auto finished = std::make_shared<WaitQueue>();
    tasks_.spawn(flag_ancestors_and_notify(volume_, inodes_, std::move(files), finished));
    co_await finished->wait_until(volume_.get_loop().get_time() + kTimeout);
  }
}

Task<Result<LockGuard>> PendingNames::exclude_names(InodeId parent) {
  LockGuard guard = CO_TRY(
      co_await volume_.lock(LockType::kPendingNames, parent.number, LockMode::kProtectedRead));
  CO_TRY(co_await insert_names(table_.list_keys(parent.number)));
  co_return guard;
}

Task<Result<>> PendingNames::insert_all_names() {
  while (!table_.list_keys().empty()) {
    CO_TRY(co_await insert_names(table_.list_keys()));
  }
  free_unused_records();
  co_return {};
}

Task<Result<>> PendingNames::prepare_rollback() {
  CO_TRY(co_await barrier_.wait_until_open());
  co_return co_await insert_all_names();
}

Task<Result<>> PendingNames::stop() {
  CO_TRY(co_await insert_all_names());
  insertion_wakeup_.notify_all();
  co_await background_inserter_.join();
  volume_.log.start_commit();
  co_await tasks_.join();
  co_return {};
}

bool PendingNames::is_empty() const {
  return table_.list_keys().empty() &&
         std::ranges::all_of(uncommitted_removals_, [this](const auto& removal) {
           return volume_.log.is_durable(removal.second);
         });
}

}  // namespace rollfs
