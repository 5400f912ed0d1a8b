#include "dlm/lock_mirror.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "dlm/lock_wildcard.h"

namespace rollfs {
namespace {

// How long a release waits for a grant to share its update. A backup overstates the mode meanwhile.
constexpr Duration kReleaseDelay = 10ms;
// Bounds the time that an update takes on this node and on a backup.
constexpr size_t kMaxReleasesPerUpdate = 2048;

void write_shard_set(StateWriter& writer, const std::bitset<kShardCount>& shards) {
  writer.write_count(shards.count());
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    if (shards[index]) {
      writer.write(index);
    }
  }
}

std::bitset<kShardCount> read_shard_set(StateReader& reader) {
  std::bitset<kShardCount> shards;
  for (const ShardIndex index : reader.read<std::vector<ShardIndex>>()) {
    if (reader.require(index < kShardCount, "a mirrored shard is unknown")) {
      shards.set(index);
    }
  }
  return shards;
}

bool is_for_client(const LockMessageBody& body) {
  return std::holds_alternative<LockGrant>(body) || std::holds_alternative<LockDenial>(body) ||
         std::holds_alternative<LockCallback>(body);
}

}  // namespace

LockMirror::LockMirror(EventLoop& loop, LockRouter& router, LockClient& client,
                       const LockManagerOptions& options)
    : loop_(loop),
      router_(router),
      client_(client),
      scope_(options.mirror_scope),
      bounds_(options),
      sparse_type_(options.sparse_type),
      flusher_(loop),
      expiry_task_(loop) {
  flusher_.spawn(run_flusher());
}

void LockMirror::discard_values() {
  for (DelayedMessage& message : delayed_messages_) {
    discard_lock_values(message.body);
  }
}

void LockMirror::apply_view() {
  const View& view = router_.get_view();
  std::vector<Backup> added_backups;
  const std::vector<Backup> previous_backups = std::exchange(backups_, {});
  for (const BackupAssignment& assignment : view.get_backups(router_.get_self().slot)) {
    const NodeId id = view.find_member_in_slot(assignment.backup)->id;
    const auto previous = std::ranges::find(previous_backups, id, &Backup::id);
    if (previous != previous_backups.end() && previous->assignment_epoch == assignment.epoch) {
      backups_.push_back(*previous);
    } else {
      added_backups.push_back({id, assignment.epoch});
    }
  }

  const ShardSet previous_shards = std::exchange(mirrored_shards_, select_shards());
  update_bounded_shards();
  MirrorUpdate update;
  if (const ShardSet added_shards = mirrored_shards_ & ~previous_shards;
      added_shards.any() && !backups_.empty()) {
    add_shards(update, added_shards);
  }
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    if (previous_shards[index] && !mirrored_shards_[index]) {
      update.removed_shards.push_back(index);
      removed_shards_.set(index);
      removal_sequence_ = sent_sequence_ + 1;
      is_acknowledgement_required_ = true;
    }
  }
  flush_changes(std::move(update));

  if (!added_backups.empty() && mirrored_shards_.any()) {
    count_probe("dlm.mirror_synchronized");
    MirrorUpdate snapshot;
    add_shards(snapshot, mirrored_shards_);
    for (const Backup& backup : added_backups) {
      send_update(backup, snapshot);
    }
  }
  for (Backup& backup : added_backups) {
    backup.acknowledged_sequence = sent_sequence_;  // The snapshot includes the delayed grants.
    backups_.push_back(backup);
  }
  deliver_acknowledged_messages();
}

Result<> LockMirror::forward_message(LockName name, uint64_t shard_epoch, LockMessageBody body) {
  const ShardIndex shard_index = get_shard_index(name);
  const auto* grant = std::get_if<LockGrant>(&body);
  if (name.type == sparse_type_) {
    raise_wildcards();  // The shard can become bounded, or get a backup, while the lock is held.
  }
  uint64_t required_sequence = 0;
  if (grant != nullptr && mirrored_shards_[shard_index] && !backups_.empty()) {
    required_sequence =
        bounded_shards_[shard_index] ? raise_bound(name, grant->mode) : record_raise(name);
  } else if (grant != nullptr && removed_shards_[shard_index]) {
    count_probe("dlm.grant_awaits_mirror_removal");
    required_sequence = removal_sequence_;
  }
  if (required_sequence <= get_acknowledged_sequence() && !delayed_locks_.contains(name)) {
    return client_.handle_message(body);
  }
  delay_message({name, shard_epoch, required_sequence, std::move(body)});
  return {};
}

void LockMirror::delay_message(DelayedMessage message) {
  DelayedLock& lock = delayed_locks_[message.name];
  ++lock.message_count;
  if (const auto* grant = std::get_if<LockGrant>(&message.body)) {
    lock.granted_mode = join_modes(lock.granted_mode, grant->mode);
  }
  delayed_messages_.push_back(std::move(message));
}

void LockMirror::handle_acknowledgement(NodeId backup, uint64_t sequence) {
  if (const auto entry = std::ranges::find(backups_, backup, &Backup::id);
      entry != backups_.end() && sequence <= sent_sequence_) {
    entry->acknowledged_sequence = std::max(entry->acknowledged_sequence, sequence);
    deliver_acknowledged_messages();
  }
}

void LockMirror::record_request(LockName name, LockMode mode) {
  if (bounded_shards_[get_shard_index(name)] && !backups_.empty()) {
    raise_bound(name, mode);
  }
}

void LockMirror::record_release(LockName name, LockMode previous_mode) {
  if (mirrored_shards_[get_shard_index(name)] && !backups_.empty() &&
      !is_covered_by_wildcard(name) && !is_covering(get_mirrored_mode(name), previous_mode)) {
    if (lowered_names_.empty()) {
      changed_.notify_all();
    }
    lowered_names_.push_back(name);
  }
}

LockMirror::ShardSet LockMirror::get_mastered_shards() const {
  ShardSet shards;
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    shards[index] = router_.get_view().shards[index].master == router_.get_self().slot;
  }
  return shards;
}

LockMirror::ShardSet LockMirror::select_shards() const {
  if (scope_ != MirrorScope::kMasteredShards) {
    return ShardSet().set();
  }
  // A suspect keeps its former shards mirrored, since its own reports may not arrive.
  const bool is_suspect = router_.get_view().is_unreachable(router_.get_self());
  return get_mastered_shards() | (is_suspect ? mirrored_shards_ : ShardSet());
}

// The mastered shards stay exact, so that the loss of one node blocks only the locks that it held.
void LockMirror::update_bounded_shards() {
  if (scope_ != MirrorScope::kRecentLocks) {
    return;
  }
  const ShardSet shards = mirrored_shards_ & ~get_mastered_shards();
  const ShardSet changed_shards = std::exchange(bounded_shards_, shards) ^ shards;
  if (changed_shards.none()) {
    return;
  }
  for (const LockNameRange range : bounds_.list_ranges()) {
    range.visit_names([&](LockName name) {
      if (changed_shards[get_shard_index(name)]) {
        bounds_.set_sequence(range, record_raise(name));
      }
    });
  }
  if (wildcard_sequence_) {
    update_wildcards(changed_shards);
  }
}

uint64_t LockMirror::raise_wildcards() {
  if (!wildcard_sequence_ && scope_ == MirrorScope::kRecentLocks) {
    update_wildcards(ShardSet().set());
  }
  return wildcard_sequence_.value_or(0);
}

// In a shard that is no longer bounded, the sparse locks precede the end of the wildcard.
void LockMirror::update_wildcards(const ShardSet& changed_shards) {
  const ShardSet exact_shards = changed_shards & ~bounded_shards_;
  for (const auto& [name, lock] : delayed_locks_) {
    if (name.type == sparse_type_ && exact_shards[get_shard_index(name)]) {
      record_raise(name);
    }
  }
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    if (exact_shards[index]) {
      for (const ReportedLock& lock : client_.list_held_locks(index)) {
        if (lock.name.type == sparse_type_) {
          record_raise(lock.name);
        }
      }
    }
    if (changed_shards[index]) {
      wildcard_sequence_ = record_raise(get_wildcard_name(index));
    }
  }
}

bool LockMirror::is_covered_by_wildcard(LockName name) const {
  return name.type == sparse_type_ && bounded_shards_[get_shard_index(name)];
}

LockMode LockMirror::get_bound(LockName name) const {
  if (!bounded_shards_[get_shard_index(name)]) {
    return LockMode::kNull;
  }
  return name.type == kWildcardLockType && wildcard_sequence_ ? LockMode::kExclusive
                                                              : bounds_.get_mode(name);
}

uint64_t LockMirror::raise_bound(LockName name, LockMode mode) {
  if (name.type == sparse_type_) {
    return raise_wildcards();
  }
  const LockBounds::Coverage coverage =
      bounds_.cover_request(name, mode, sent_sequence_ + 1, loop_.get_time());
  coverage.raised_range.visit_names([this](LockName raised) { record_raise(raised); });
  if (expiry_task_.get_task_count() == 0) {
    expiry_task_.spawn(expire_bounds());
  }
  return coverage.sequence;
}

uint64_t LockMirror::record_raise(LockName name) {
  raised_names_.push_back(name);
  is_acknowledgement_required_ = true;
  changed_.notify_all();
  return sent_sequence_ + 1;
}

uint64_t LockMirror::get_acknowledged_sequence() const {
  uint64_t sequence = sent_sequence_;
  for (const Backup& backup : backups_) {
    sequence = std::min(sequence, backup.acknowledged_sequence);
  }
  return sequence;
}

LockMode LockMirror::get_mirrored_mode(LockName name) const {
  const auto delayed = delayed_locks_.find(name);
  const LockMode mode = join_modes(client_.get_held_mode(name), get_bound(name));
  return delayed != delayed_locks_.end() ? join_modes(mode, delayed->second.granted_mode) : mode;
}

void LockMirror::add_shards(MirrorUpdate& update, const ShardSet& shards) const {
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    if (!shards[index]) {
      continue;
    }
    update.added_shards.push_back(index);
    for (const ReportedLock& lock : client_.list_held_locks(index)) {
      if (!is_covered_by_wildcard(lock.name)) {
        update.locks.push_back({lock.name, lock.mode});
      }
    }
    if (wildcard_sequence_ && bounded_shards_[index]) {
      update.locks.push_back({get_wildcard_name(index), LockMode::kExclusive});
    }
  }
  // A later entry replaces an earlier one.
  const auto add_lock = [&](LockName name) {
    if (!shards[get_shard_index(name)]) {
      return;
    }
    if (const LockMode mode = get_mirrored_mode(name); mode != client_.get_held_mode(name)) {
      update.locks.push_back({name, mode});
    }
  };
  for (const auto& [name, lock] : delayed_locks_) {
    add_lock(name);
  }
  for (const LockNameRange range : bounds_.list_ranges()) {
    range.visit_names(add_lock);
  }
}

void LockMirror::flush_changes(MirrorUpdate update) {
  for (size_t count = 0; count < kMaxReleasesPerUpdate && !lowered_names_.empty(); ++count) {
    raised_names_.push_back(lowered_names_.back());
    lowered_names_.pop_back();
  }
  update.locks.reserve(update.locks.size() + raised_names_.size());
  for (const LockName name : raised_names_) {
    if (mirrored_shards_[get_shard_index(name)]) {
      update.locks.push_back({name, get_mirrored_mode(name)});
    }
  }
  raised_names_.clear();
  if (raised_names_.capacity() > kMaxReleasesPerUpdate) {
    raised_names_.shrink_to_fit();
  }
  if (std::exchange(is_acknowledgement_required_, false)) {
    update.sequence = ++sent_sequence_;
  }
  if (update != MirrorUpdate{}) {
    for (const Backup& backup : backups_) {
      send_update(backup, update);
    }
  }
}

// Only the last chunk completes shards and is acknowledged.
void LockMirror::send_update(const Backup& backup, const MirrorUpdate& update) {
  constexpr auto kChunkSize = static_cast<ptrdiff_t>(kMaxReportedLockCount);
  auto first = update.locks.begin();
  for (; update.locks.end() - first > kChunkSize; first += kChunkSize) {
    router_.send_message(backup.id, backup.assignment_epoch,
                         MirrorUpdate{.locks = {first, first + kChunkSize}});
  }
  router_.send_message(backup.id, backup.assignment_epoch,
                       MirrorUpdate{.sequence = update.sequence,
                                    .locks = {first, update.locks.end()},
                                    .added_shards = update.added_shards,
                                    .removed_shards = update.removed_shards});
}

void LockMirror::deliver_acknowledged_messages() {
  acknowledged_.notify_all();
  const uint64_t sequence = get_acknowledged_sequence();
  if (removal_sequence_ != 0 && sequence >= removal_sequence_) {
    removed_shards_.reset();
    removal_sequence_ = 0;
  }
  while (!delayed_messages_.empty() && delayed_messages_.front().required_sequence <= sequence) {
    const DelayedMessage message = std::move(delayed_messages_.front());
    delayed_messages_.pop_front();
    if (message.shard_epoch != router_.get_shard_epoch(get_shard_index(message.name))) {
      count_probe("dlm.delayed_message_dropped");
    } else if (const Result<> result = client_.handle_message(message.body); !result) {
      log_warning("dropped a lock message: {}", result.error().to_string());
    }
    const auto lock = delayed_locks_.find(message.name);
    if (--lock->second.message_count == 0) {
      const LockMode granted_mode = lock->second.granted_mode;
      delayed_locks_.erase(lock);
      record_release(message.name, granted_mode);
    }
  }
}

Task<> LockMirror::run_flusher() {
  while (true) {
    while (!is_acknowledgement_required_ && lowered_names_.empty()) {
      co_await changed_.wait();
    }
    if (!is_acknowledgement_required_) {
      co_await changed_.wait_until(loop_.get_time() + kReleaseDelay);
    }
    // With one update in flight, the changes of a burst share the next one.
    while (get_acknowledged_sequence() < sent_sequence_) {
      co_await acknowledged_.wait();
    }
    flush_changes({});
  }
}

Task<> LockMirror::expire_bounds() {
  constexpr int kChecksPerPeriod = 64;  // The bounds that expire in one check share an update.
  constexpr size_t kBatchSize = 2048;
  size_t lock_count = 0;
  while (const std::optional<TimePoint> end_time = bounds_.get_period_end()) {
    if (*end_time > loop_.get_time()) {
      co_await sleep_for(loop_, bounds_.get_period() / kChecksPerPeriod);
      continue;
    }
    const LockBounds::Expiry expiry = bounds_.end_period(loop_.get_time());
    expiry.lowered_range.visit_names(
        [&](LockName name) { record_release(name, expiry.previous_mode); });
    lock_count += 1 + expiry.lowered_range.size;
    if (lock_count >= kBatchSize) {
      lock_count = 0;
      co_await yield_to_loop();
    }
  }
}

// The bounds are not saved. Their locks count as changed, so the successor lowers the replicas.
void LockMirror::save_state(StateWriter& writer) const {
  std::vector<LockName> changed_names = raised_names_;
  changed_names.insert(changed_names.end(), lowered_names_.begin(), lowered_names_.end());
  for (const LockNameRange range : bounds_.list_ranges()) {
    range.visit_names([&](LockName name) { changed_names.push_back(name); });
  }
  for (ShardIndex index = 0; index < kShardCount && wildcard_sequence_; ++index) {
    changed_names.push_back(get_wildcard_name(index));
  }
  writer.write(backups_, sent_sequence_, removal_sequence_, changed_names,
               is_acknowledgement_required_);
  write_shard_set(writer, mirrored_shards_);
  write_shard_set(writer, removed_shards_);
  writer.write_count(delayed_messages_.size());
  for (const DelayedMessage& message : delayed_messages_) {
    Bytes encoded_message;
    encode_lock_message({router_.get_view().active_version, message.shard_epoch, message.body},
                        encoded_message);
    writer.write(message.name, message.required_sequence, encoded_message);
  }
}

void LockMirror::restore_state(StateReader& reader) {
  reader.read_into(backups_, sent_sequence_, removal_sequence_, lowered_names_,
                   is_acknowledgement_required_);
  if (is_acknowledgement_required_) {
    std::swap(raised_names_, lowered_names_);  // The format does not tell which ones were raised.
  }
  mirrored_shards_ = read_shard_set(reader);
  removed_shards_ = read_shard_set(reader);
  update_bounded_shards();
  for (size_t count = reader.read_count(); count > 0; --count) {
    const auto name = reader.read<LockName>();
    const auto required_sequence = reader.read<uint64_t>();
    Result<LockMessage> message = decode_lock_message(reader.read<Bytes>());
    if (!reader.require(message && is_for_client(message->body), "a delayed message is invalid")) {
      return;
    }
    delay_message({name, message->epoch, required_sequence, std::move(message->body)});
  }
  const auto is_sparse = [this](const DelayedMessage& message) {
    return message.name.type == sparse_type_;
  };
  if (client_.has_restored_sparse_lock() || std::ranges::any_of(delayed_messages_, is_sparse)) {
    raise_wildcards();
  }
}

}  // namespace rollfs
