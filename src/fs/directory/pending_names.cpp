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

constexpr Duration kRetryInterval = 250ms;
// A directory is busy while the mean interval between its removals is shorter.
constexpr Duration kBusyInterval = 15ms;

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

std::optional<InodeId> PendingNames::find(InodeId parent, uint64_t hash,
                                          std::string_view name) const {
  const PendingName* found = table_.find(make_name_key(parent, hash));
  return found != nullptr && found->parent == parent && found->entry.name == name
             ? std::optional(found->entry.inode)
             : std::nullopt;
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

bool PendingNames::accepts_name(std::string_view name) {
  return can_add(name) || (is_enabled() && volume_.get_loop().get_time() >= next_claim_time_ &&
                           (table_.can_grow() || table_.has_capacity_for(name)));
}

bool PendingNames::can_add(std::string_view name) {
  return is_enabled() && table_.has_capacity_for(name) && has_unused_spare_record();
}

Task<Result<>> PendingNames::add_capacity(std::string_view name) {
  if (can_add(name) || !accepts_name(name)) {
    return Result<>();
  }
  return and_then(space_.claim_record(), [this, name](RecordClaim claim) {
    if (is_enabled() && !table_.has_capacity_for(name)) {
      table_.add_record(std::move(claim));
    } else if (is_enabled()) {
      spare_records_.push_back(std::move(claim));
    }
    return add_capacity(name);
  });
}

void PendingNames::add(PendingName name) {
  count_probe("fs.pending_name_added");
  table_.insert(std::move(name));
  creation_credit_ = kCreationCredit;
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

// The node that asks for the name probably opens the file.
Task<Result<bool>> PendingNames::try_retain_ownership(NameKey key, LockValue& value) {
  const PendingName* name = table_.find(key);
  const std::shared_ptr<Inode> inode =
      name != nullptr ? inodes_.find(name->entry.inode.number) : nullptr;
  if (!inode) {
    co_return false;
  }
  const InodeId id = inode->get_id();
  for (const LockType type : {LockType::kOpen, LockType::kInode}) {
    volume_.locks.try_downconvert(make_lock_name(type, id.number), LockMode::kProtectedRead);
  }
  if (!inode->is_committed()) {  // The transaction that creates the inode has the name.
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
      bucket->put(entry);
      if (directory.is_exclusive()) {
        directory->invalidate_bucket_values();
      }
      sharing_.score_change(directory, *bucket, entry.hash);
      remove_name(key);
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
    log_warning("cannot add a pending name to its directory, retrying: {}",
                result.error().to_string());
    co_await sleep_for(volume_.get_loop(), kRetryInterval);
  }
}

// A lost node has probably read the bucket.
void PendingNames::start_insertion(InodeId parent, uint64_t hash) {
  if (const NameKey key = make_name_key(parent, hash);
      table_.find(key) != nullptr && !volume_.view->has_unreachable_node()) {
    tasks_.spawn(insert_with_retries({key}));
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
  for (const AbandonedRecord& record : records) {
    for (const PendingName& name : record.names) {
      start_insertion(name.parent, name.entry.hash);
    }
  }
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

Task<Result<>> PendingNames::insert_all_names() {
  while (!table_.list_keys().empty()) {
    CO_TRY(co_await insert_names(table_.list_keys()));
  }
  free_unused_records();
  co_return {};
}

Task<Result<>> PendingNames::stop() {
  CO_TRY(co_await insert_all_names());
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
