#include "file_locks/file_lock_manager.h"

#include <algorithm>
#include <list>
#include <map>

#include "base/check.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "file_locks/deadlock_detector.h"
#include "file_locks/holder_summary.h"
#include "rpc/protocol_version.h"
#include "runtime/task_scope.h"

namespace rollfs {
namespace {

// A request asks this many holders at first, and this many times more in each further round.
constexpr size_t kFirstQueryCount = 2;
constexpr size_t kQueryCountFactor = 8;
// Most waits for another node end earlier, and so send no probe.
constexpr Duration kRemoteProbeDelay = 50ms;

uint64_t get_table_number(FileLockTarget target) {
  return (2 * target.inode_number) + static_cast<uint64_t>(target.kind);
}

// The locks of another node. It cannot add any while this node holds the token, so they remain an
// upper bound until then.
struct PeerLocks {
  uint64_t query_id = 0;
  std::optional<LockSnapshot> snapshot;  // Absent until the answer arrives.
};

struct LockedFile {
  uint64_t table_number = 0;
  RangeTable table;
  LockGuard presence;
  std::map<NodeId, PeerLocks> peers;
  // The nodes that await an UnlockNotice, each with a range that contains what it waits for.
  std::map<NodeId, LockRange> subscribers;
  uint64_t unlock_count = 0;  // Local unlocks and received notices.
  size_t call_count = 0;
  WaitQueue changed;  // Also notified for each snapshot and each view.
};

struct HeldLock {
  NodeId node;
  FileLock lock;
};

struct ListedRequest : FileLockUse, ListHook {
  DeadlockDetector::AwaitedLock awaited;
  bool is_deadlocked = false;
};

struct QueuedQuery {
  NodeId sender;
  uint64_t table_number = 0;
  SnapshotQuery query;
};

void record_holder(HolderSummary& summary, SlotIndex slot, std::span<const FileLock> locks) {
  for (const FileLock& lock : locks) {
    summary.holders.insert_slot(slot);
    if (lock.mode == FileLockMode::kExclusive) {
      summary.exclusive_holders.insert_slot(slot);
    }
  }
}

class TokenFileLockManager final : public FileLockManager, private LockHooks {
 public:
  TokenFileLockManager(EventLoop& loop, Transport& transport, LockManager& locks, NodeId self)
      : loop_(loop), transport_(transport), locks_(locks), self_(self), tasks_(loop) {
    locks_.set_hooks(kTokenLockType, *this);
    transport_.set_handler(Channel::kFileLock, [this](NodeId sender, ByteSpan encoded_message) {
      return receive_message(sender, encoded_message);
    });
    tasks_.spawn(answer_queries());
  }
  TokenFileLockManager(const TokenFileLockManager&) = delete;
  TokenFileLockManager& operator=(const TokenFileLockManager&) = delete;
  ~TokenFileLockManager() override { transport_.set_handler(Channel::kFileLock, nullptr); }

  void apply_view(std::shared_ptr<const View> view) override {
    view_ = std::move(view);
    for (auto& [table_number, file] : files_) {
      file.changed.notify_all();
    }
  }

  void set_close_barrier(std::function<Task<>(FileLockTarget)> barrier) override {
    close_barrier_ = std::move(barrier);
  }

  void set_queries_paused(bool is_paused) override {
    are_queries_paused_ = is_paused;
    queries_resumed_.notify_all();
  }

  void release_all() override {
    for (auto& [table_number, file] : files_) {
      CHECK(file.call_count == 0);
      announce_unlock(file, {});
    }
    files_.clear();
  }

  Task<Result<>> set_lock(FileLockTarget target, FileLock lock, FileLockWait wait) override {
    return run_request(target, lock, wait == FileLockWait::kBlocking ? Intent::kWait : Intent::kTry,
                       nullptr);
  }

  Task<Result<>> wait_for_lock(FileLockTarget target, FileLock lock,
                               std::function<Task<bool>()> is_process_lock) override {
    return run_request(target, lock, Intent::kWait, std::move(is_process_lock));
  }

  Task<Result<std::optional<FileLock>>> find_conflict(FileLockTarget target,
                                                      FileLock request) override {
    LockedFile& file = begin_call(target);
    const ScopeExit finish([&] { end_call(file); });
    const auto conflict = CO_TRY(co_await attempt_lock(file, request, Intent::kTest));
    co_return conflict ? std::optional(conflict->lock) : std::nullopt;
  }

  void release_owner(FileLockTarget target, uint64_t owner) override {
    LockedFile& file = begin_call(target);
    const Result<> result = apply_lock(file, {.owner = owner});
    CHECK(result.has_value());  // Unlocking the whole file splits no range.
    end_call(file);
  }

  [[nodiscard]] std::span<const FileLock> get_locks(FileLockTarget target) const override {
    const auto file = files_.find(get_table_number(target));
    return file == files_.end() ? std::span<const FileLock>() : file->second.table.get_locks();
  }

  [[nodiscard]] std::vector<FileLockUse> list_uses() const override {
    std::vector<FileLockUse> uses(requests_.begin(), requests_.end());
    for (const auto& [table_number, file] : files_) {
      for (const FileLock& lock : file.table.get_locks()) {
        uses.push_back({get_file_lock_target(table_number), lock});
      }
    }
    return uses;
  }

  [[nodiscard]] uint64_t get_message_count() const override { return message_count_; }

  // The snapshots of other nodes are only a cache.
  void save_state(StateWriter& writer) const override {
    writer.write(last_query_id_);
    writer.write_count(files_.size());
    for (const auto& [table_number, file] : files_) {
      writer.write(table_number, file.table, file.subscribers);
    }
    writer.write_count(queries_.size());
    for (const auto& [sender, table_number, query] : queries_) {
      writer.write(sender, table_number, query.query_id, query.awaited_lock);
    }
  }

  void restore_state(StateReader& reader) override {
    reader.read_into(last_query_id_);
    for (size_t count = reader.read_count(); count > 0; --count) {
      const auto table_number = reader.read<uint64_t>();
      LockedFile& file = files_[table_number];
      file.table_number = table_number;
      reader.read_into(file.table, file.subscribers);
      file.presence =
          locks_.restore_guard({kPresenceLockType, table_number}, LockMode::kProtectedRead);
      reader.require(file.presence || file.table.is_empty(), "a file lock has no presence lock");
      release_if_unused(file);
    }
    queries_.resize(reader.read_count());
    for (auto& [sender, table_number, query] : queries_) {
      reader.read_into(sender, table_number, query.query_id, query.awaited_lock);
    }
  }

 private:
  enum class Intent : uint8_t { kTest, kTry, kWait };

  Task<Result<>> run_request(FileLockTarget target, FileLock lock, Intent intent,
                             std::function<Task<bool>()> is_process_lock) {
    LockedFile& file = begin_call(target);
    const ScopeExit finish([&] { end_call(file); });
    if (lock.mode == FileLockMode::kUnlocked) {
      co_return apply_lock(file, lock);
    }
    // As in Linux, so that two flock holders that both upgrade do not deadlock.
    if (target.kind == FileLockKind::kFlock && lock.mode == FileLockMode::kExclusive &&
        std::ranges::any_of(file.table.get_locks(), [&](const FileLock& held) {
          return held.owner == lock.owner && held.mode == FileLockMode::kShared;
        })) {
      release_owner(target, lock.owner);
    }
    ListedRequest request{{target, lock, loop_.get_time()}};
    requests_.push_back(request);
    TaskScope detection(loop_);
    while (true) {
      const uint64_t unlock_count = file.unlock_count;
      const std::optional<HeldLock> conflict = CO_TRY(co_await attempt_lock(file, lock, intent));
      if (!conflict) {
        co_return {};
      }
      if (intent == Intent::kTry) {
        co_return make_error(EAGAIN);
      }
      count_probe("file_locks.waited");
      request.awaited = {file.table_number, lock, conflict->node};
      if (is_process_lock) {
        detection.spawn(detect_deadlock(file, request, std::exchange(is_process_lock, nullptr)));
      }
      while (!request.is_deadlocked && file.unlock_count == unlock_count &&
             can_hold_locks(conflict->node)) {
        co_await file.changed.wait();
      }
      if (request.is_deadlocked) {
        co_return make_error(EDEADLK);
      }
    }
  }

  Task<> detect_deadlock(LockedFile& file, ListedRequest& request,
                         std::function<Task<bool>()> is_process_lock) {
    const WaitId id = deadlocks_.make_wait_id();
    if (request.awaited.holder != self_) {
      co_await sleep_for(loop_, kRemoteProbeDelay);
    }
    if (co_await is_process_lock()) {
      co_await deadlocks_.wait_for_deadlock(id, request.awaited);
      request.is_deadlocked = true;
      file.changed.notify_all();
    }
  }

  void send_probe(NodeId receiver, uint64_t table_number, DeadlockProbe probe) {
    send_message(receiver, table_number, std::move(probe));
  }

  // Returns a conflicting lock. If there is none, sets `request` unless `intent` is kTest. After a
  // conflict under kWait, its release raises LockedFile::unlock_count.
  Task<Result<std::optional<HeldLock>>> attempt_lock(LockedFile& file, FileLock request,
                                                     Intent intent) {
    if (const auto lock = file.table.find_conflict(request)) {
      co_return HeldLock{self_, *lock};
    }
    LockGuard token =
        CO_TRY(co_await locks_.acquire({kTokenLockType, file.table_number}, LockMode::kExclusive));
    HolderSummary summary = CO_TRY(co_await load_summary(file, token));
    SlotFilter unasked =
        request.mode == FileLockMode::kShared ? summary.exclusive_holders : summary.holders;
    // One conflict ends the request, so it does not keep the token until every holder has answered.
    // Only the answers of all members can replace a lost summary.
    size_t query_count = summary.view_epoch == 0 ? SlotFilter::kBitCount : kFirstQueryCount;
    while (true) {
      const SlotFilter candidates = unasked.take_slots(query_count);
      co_await collect_snapshots(file, candidates, summary.view_epoch, request, intent);
      const std::optional<HeldLock> conflict = find_known_conflict(file, request);
      if (!conflict && unasked.is_empty() && intent != Intent::kTest) {
        CO_TRY(apply_lock(file, request));
      }
      update_summary(file, candidates, summary);
      if (conflict || unasked.is_empty()) {
        token.set_value(LockValue(as_bytes(summary)));
        co_return conflict;
      }
      query_count *= kQueryCountFactor;
    }
  }

  // Also acquires the presence lock.
  Task<Result<HolderSummary>> load_summary(LockedFile& file, const LockGuard& token) {
    const LockName name{kPresenceLockType, file.table_number};
    auto summary = ByteReader(token.get_value()).read<HolderSummary>();
    if (summary.view_epoch == 0 && !file.presence) {
      if (auto guard = co_await locks_.acquire(name, LockMode::kExclusive, LockQueueing::kTry)) {
        file.presence = std::move(*guard);
        file.presence.downgrade(LockMode::kProtectedRead);
        co_return summary;
      }
    }
    if (summary.view_epoch == 0) {
      count_probe("file_locks.holders_unknown");
      summary.holders.insert_all_slots();
      summary.exclusive_holders.insert_all_slots();
    }
    if (!file.presence) {
      file.presence = CO_TRY(co_await locks_.acquire(name, LockMode::kProtectedRead));
    }
    co_return summary;
  }

  // Returns when `file` has a snapshot of every node among `candidates` that can hold locks, and
  // each one that conflicts with `request` was taken during this call. Requires the token.
  Task<> collect_snapshots(LockedFile& file, SlotFilter candidates, uint64_t min_view_epoch,
                           FileLock request, Intent intent) {
    std::erase_if(file.peers, [&](const auto& entry) {
      const std::optional<LockSnapshot>& snapshot = entry.second.snapshot;
      return !snapshot || find_conflicting_lock(snapshot->locks, request);
    });
    const FileLock awaited_lock = intent == Intent::kWait ? request : FileLock{};
    while (true) {
      bool is_complete = true;
      for (const NodeId node : list_candidates(candidates)) {
        const auto [entry, is_new] = file.peers.try_emplace(node);
        PeerLocks& peer = entry->second;
        if (is_new) {
          // A node that awaits recovery never answers, so this waits until it leaves the view.
          peer.query_id = ++last_query_id_;
          send_message(node, file.table_number, SnapshotQuery{peer.query_id, awaited_lock});
        }
        is_complete = is_complete && peer.snapshot;
        // If the summary was lost, the token's master answers too, and it knows every holder.
        min_view_epoch = std::max(min_view_epoch, peer.snapshot ? peer.snapshot->view_epoch : 0);
      }
      if (is_complete && view_->epoch >= min_view_epoch) {
        break;
      }
      co_await file.changed.wait();
    }
    std::erase_if(file.peers, [&](const auto& entry) { return !can_hold_locks(entry.first); });
  }

  [[nodiscard]] std::vector<NodeId> list_candidates(const SlotFilter& candidates) const {
    std::vector<NodeId> nodes;
    const auto add_nodes = [&](const auto& entries) {
      for (const auto& entry : entries) {
        if (entry.id != self_ && candidates.contains_slot(entry.id.slot)) {
          nodes.push_back(entry.id);
        }
      }
    };
    add_nodes(view_->members);
    add_nodes(view_->recoveries);
    return nodes;
  }

  [[nodiscard]] std::optional<HeldLock> find_known_conflict(const LockedFile& file,
                                                            const FileLock& request) const {
    if (const auto lock = file.table.find_conflict(request)) {
      return HeldLock{self_, *lock};
    }
    for (const auto& [node, peer] : file.peers) {
      if (const auto lock = find_conflicting_lock(peer.snapshot->locks, request)) {
        return HeldLock{node, *lock};
      }
    }
    return std::nullopt;
  }

  // Recomputes the bits of `candidates`, and drops the snapshots that `summary` makes redundant.
  void update_summary(LockedFile& file, const SlotFilter& candidates,
                      HolderSummary& summary) const {
    summary.view_epoch = view_->epoch;
    summary.holders.erase_slots(candidates);
    summary.exclusive_holders.erase_slots(candidates);
    record_holder(summary, self_.slot, file.table.get_locks());
    for (const auto& [node, peer] : file.peers) {
      record_holder(summary, node.slot, peer.snapshot->locks);
    }
    std::erase_if(file.peers, [&](const auto& entry) {
      return !summary.holders.contains_slot(entry.first.slot);
    });
  }

  Result<> apply_lock(LockedFile& file, const FileLock& lock) {
    const bool is_lowered = TRY(file.table.apply_lock(lock));
    if (is_lowered) {
      announce_unlock(file, lock.range);
    }
    return {};
  }

  void announce_unlock(LockedFile& file, LockRange range) {
    ++file.unlock_count;
    file.changed.notify_all();
    for (auto next = file.subscribers.begin(); next != file.subscribers.end();) {
      if (const auto subscriber = next++; subscriber->second.overlaps(range)) {
        send_message(subscriber->first, file.table_number, UnlockNotice{});
        file.subscribers.erase(subscriber);
      }
    }
  }

  Task<Result<>> prepare_downconversion(LockName name, LockMode /*granted_mode*/,
                                        LockMode /*target_mode*/, LockValue& /*value*/) override {
    if (LockedFile* file = find_file(name.number)) {
      file->peers.clear();
      release_if_unused(*file);
    }
    co_return {};
  }

  Result<> receive_message(NodeId sender, ByteSpan encoded_message) {
    FileLockMessage message = TRY(decode_file_lock_message(encoded_message));
    TRY(check_message_version(message.version, view_->active_version,
                              transport_.get_previous_version()));
    if (const auto* query = std::get_if<SnapshotQuery>(&message.body)) {
      queries_.push_back({sender, message.table_number, *query});
      query_queued_.notify_all();
    } else if (const auto* probe = std::get_if<DeadlockProbe>(&message.body)) {
      deadlocks_.receive_probe(message.table_number, *probe);
    } else if (LockedFile* file = find_file(message.table_number)) {
      if (auto* snapshot = std::get_if<LockSnapshot>(&message.body)) {
        const auto peer = file->peers.find(sender);
        if (peer != file->peers.end() && peer->second.query_id == snapshot->query_id) {
          peer->second.snapshot = std::move(*snapshot);
        }
      } else {
        ++file->unlock_count;
      }
      file->changed.notify_all();
    }
    return {};
  }

  // The barrier of one file must not delay the queries of another.
  Task<> answer_queries() {
    TaskScope answers(loop_);
    started_query_count_ = 0;
    while (true) {
      while (queries_.size() == started_query_count_) {
        co_await query_queued_.wait();
      }
      const auto new_count = static_cast<ptrdiff_t>(queries_.size() - started_query_count_++);
      answers.spawn_inline(answer_after_barrier(std::prev(queries_.end(), new_count)));
    }
  }

  Task<> answer_after_barrier(std::list<QueuedQuery>::iterator query) {
    const FileLockTarget target = get_file_lock_target(query->table_number);
    while (are_queries_paused_ && !get_locks(target).empty()) {
      co_await queries_resumed_.wait();
    }
    if (close_barrier_ && !get_locks(target).empty()) {
      co_await close_barrier_(target);
    }
    answer_query(*query);
    queries_.erase(query);
    --started_query_count_;
  }

  void answer_query(const QueuedQuery& queued) {
    LockSnapshot snapshot{.query_id = queued.query.query_id, .view_epoch = view_->epoch};
    if (LockedFile* file = find_file(queued.table_number)) {
      snapshot.locks = file->table.get_locks();
      const FileLock& awaited = queued.query.awaited_lock;
      if (awaited.mode != FileLockMode::kUnlocked &&
          find_conflicting_lock(snapshot.locks, awaited)) {
        LockRange& range =
            file->subscribers.try_emplace(queued.sender, awaited.range).first->second;
        range = range.extend_to(awaited.range);
      }
    }
    send_message(queued.sender, queued.table_number, std::move(snapshot));
  }

  void send_message(NodeId receiver, uint64_t table_number, FileLockMessage::Body body) {
    ++message_count_;
    transport_.send(
        receiver, Channel::kFileLock,
        encode_file_lock_message({view_->active_version, table_number, std::move(body)}));
  }

  [[nodiscard]] bool can_hold_locks(NodeId node) const {
    return view_->find_member(node) != nullptr || view_->find_recovery(node) != nullptr;
  }

  LockedFile* find_file(uint64_t table_number) {
    const auto file = files_.find(table_number);
    return file == files_.end() ? nullptr : &file->second;
  }

  // The result stays valid until end_call().
  LockedFile& begin_call(FileLockTarget target) {
    const uint64_t table_number = get_table_number(target);
    LockedFile& file = files_[table_number];
    file.table_number = table_number;
    ++file.call_count;
    return file;
  }

  void end_call(LockedFile& file) {
    --file.call_count;
    release_if_unused(file);
  }

  // An empty table has no subscriber, because each one awaits a range that is locked.
  void release_if_unused(LockedFile& file) {
    if (file.call_count == 0 && file.table.is_empty()) {
      file.presence = {};
      if (file.peers.empty()) {
        files_.erase(files_.find(file.table_number));
      }
    }
  }

  EventLoop& loop_;
  Transport& transport_;
  LockManager& locks_;
  NodeId self_;
  std::shared_ptr<const View> view_;
  std::map<uint64_t, LockedFile> files_;  // By table number.
  std::list<QueuedQuery> queries_;        // Unanswered.
  std::function<Task<>(FileLockTarget)> close_barrier_;
  size_t started_query_count_ = 0;  // The first ones of `queries_` have a task.
  WaitQueue query_queued_;
  bool are_queries_paused_ = false;
  WaitQueue queries_resumed_;
  uint64_t last_query_id_ = 0;
  IntrusiveList<ListedRequest> requests_;  // The running calls of set_lock().
  uint64_t message_count_ = 0;
  DeadlockDetector deadlocks_{
      {loop_, self_, [this](uint64_t number) { return get_locks(get_file_lock_target(number)); },
       std::bind_front(&TokenFileLockManager::send_probe, this)}};
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<FileLockManager> FileLockManager::create(EventLoop& loop, Transport& transport,
                                                         LockManager& locks, NodeId self) {
  return std::make_unique<TokenFileLockManager>(loop, transport, locks, self);
}

}  // namespace rollfs
