#include "dlm/lock_client.h"

#include "base/check.h"
#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "dlm/lock_report.h"
#include "rpc/protocol_version.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

// Only protocol 1.2 has watchers, and every binary that speaks it knows this section.
constexpr StateSection kWatcherSection{"dlm.watchers"};

// Eviction pauses while this many hooks run. Downconversions for other nodes have no limit, since
// a hook may wait for a lock that depends on one of them.
constexpr size_t kMaxEvictionConcurrency = 256;
constexpr size_t kWorkerBatchSize = 256;

static_assert(sizeof(CachedLock) <= 200, "the budget is 256 bytes, with allocator and table");

Failure make_stopped_error() { return make_error(ESHUTDOWN, "the lock manager is stopped"); }

}  // namespace

LockClient::LockClient(EventLoop& loop, LockRouter& router, LockManagerOptions options,
                       Callbacks callbacks)
    : loop_(loop),
      router_(router),
      options_(std::move(options)),
      callbacks_(std::move(callbacks)),
      downconversions_(loop),
      worker_(loop) {
  worker_.spawn(run_worker());
}

void LockClient::visit_locks(const auto& visit) const {
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    for (CachedLock* lock : locks_.list_entries(index)) {
      visit(*lock);
    }
  }
}

void LockClient::discard_values() {
  visit_locks([](CachedLock& lock) { lock.get_value() = {}; });
}

void LockClient::apply_view(const View* previous_view) {
  std::vector<ShardIndex> moved_shards;
  for (ShardIndex index = 0; index < kShardCount; ++index) {
    if (previous_view != nullptr &&
        previous_view->shards[index] == router_.get_view().shards[index]) {
      continue;
    }
    moved_shards.push_back(index);
    for (CachedLock* lock : locks_.list_entries(index)) {
      lock->reset_master_state();
      update_lock(*lock);  // The worker sends the requests again, after the report.
    }
  }
  send_lock_reports(router_, NodeId{}, moved_shards,
                    [this](ShardIndex index) { return list_held_locks(index); });
}

LockMode LockClient::get_held_mode(LockName name) const {
  const CachedLock* lock = find_lock(name);
  return lock != nullptr ? lock->get_registered_mode() : LockMode::kNull;
}

std::vector<ReportedLock> LockClient::list_held_locks(ShardIndex shard_index) const {
  std::vector<ReportedLock> locks;
  for (CachedLock* lock : locks_.list_entries(shard_index)) {
    if (const LockMode mode = lock->get_registered_mode(); mode != LockMode::kNull) {
      locks.push_back({lock->get_name(), mode,
                       mode == LockMode::kProtectedRead ? lock->get_value() : LockValue{}});
    }
  }
  return locks;
}

void LockClient::stop() {
  if (std::exchange(is_stopped_, true)) {
    return;
  }
  worker_.cancel_all();
  downconversions_.cancel_all();
  ranges_.stop();
  visit_locks([](CachedLock& lock) { lock.set_failed(ESHUTDOWN); });
  downconversion_finished_.notify_all();
}

Task<Result<LockGuard>> LockClient::acquire(LockName name, LockMode mode, LockQueueing queueing) {
  if (LockGuard guard = acquire_if_cached(name, mode)) {
    return guard;
  }
  return wait_for_guard(name, mode, queueing);
}

Task<Result<LockGuard>> LockClient::acquire_for_update(LockName name) {
  return wait_for_guard(name, LockMode::kExclusive, LockQueueing::kFair,
                        /*accepts_read_mode=*/true);
}

LockGuard LockClient::acquire_if_cached(LockName name, LockMode mode) {
  // Every node holds every lock in NL without the master's knowledge.
  CachedLock* lock = mode == LockMode::kNull && !is_stopped_ ? &open_lock(name) : find_lock(name);
  if (lock == nullptr || !lock->can_issue_guard(mode)) {
    return {};
  }
  lock->add_guard(mode);
  if (mode != LockMode::kNull) {
    set_idle(*lock, false);
  }
  return {*lock, mode};
}

Task<Result<LockGuard>> LockClient::wait_for_guard(LockName name, LockMode mode,
                                                   LockQueueing queueing, bool accepts_read_mode) {
  CHECK(router_.has_view());
  if (is_stopped_) {
    co_return make_stopped_error();
  }
  CachedLock& lock = open_lock(name);
  LockWaiter waiter{.mode = mode, .queueing = queueing, .accepts_read_mode = accepts_read_mode};
  lock.add_waiter(waiter);
  const ScopeExit remove_waiter([&] {
    lock.remove_waiter(waiter);
    update_lock(lock);
  });
  update_lock(lock);
  if (waiter.is_linked()) {
    ListedWait wait{{name, mode, loop_.get_time()}, {}, ledger_.allocate_serial()};
    if (queueing != LockQueueing::kYielding) {
      waits_.push_back(wait);
    }
    co_await waiter.completed.wait();
  }
  if (is_stopped_) {
    co_return make_stopped_error();
  }
  if (waiter.error_code == EAGAIN) {
    co_return make_error(EAGAIN);
  }
  if (waiter.error_code != 0) {
    co_return make_error(waiter.error_code, "lock {}:{} is unusable: its downconversion failed",
                         name.type, name.number);
  }
  co_return std::move(waiter.guard);
}

void LockClient::prefetch(LockName name, LockMode mode) {
  CHECK(router_.has_view());
  if (!is_stopped_) {
    CachedLock& lock = open_lock(name);
    lock.request_prefetch(mode);
    update_lock(lock);
  }
}

void LockClient::release_when_idle(LockName name) {
  if (CachedLock* lock = find_lock(name)) {
    lock->request_release();
    update_lock(*lock);
  }
}

void LockClient::try_downconvert(LockName name, LockMode mode) {
  if (CachedLock* lock = find_lock(name); lock != nullptr && lock->can_downconvert(mode)) {
    lock->begin_downconversion(mode);
    update_lock(*lock);
  }
}

void LockClient::retain_ownership(LockName name) { open_lock(name).retain_ownership(); }

void LockClient::set_cached_lock_limit(size_t count) {
  cached_lock_limit_ = std::min(count, options_.max_cached_lock_count);
  if (is_eviction_due()) {
    work_added_.notify_all();
  }
}

size_t LockClient::release_idle_locks(ShardIndex shard_index,
                                      const std::function<bool(LockName)>& is_selected) {
  const std::vector<CachedLock*> locks = locks_.list_entries(shard_index);
  for (const CachedLock* lock : locks) {
    if (lock->is_idle() && is_selected(lock->get_name())) {
      release_when_idle(lock->get_name());
    }
  }
  return locks.size();
}

Task<Result<>> LockClient::release_all() {
  ++release_all_count_;
  const ScopeExit restore_limit([this] { --release_all_count_; });
  work_added_.notify_all();
  while (!is_stopped_ && held_lock_count_ > failed_lock_count_) {
    co_await downconversion_finished_.wait();
  }
  if (is_stopped_) {
    co_return make_stopped_error();
  }
  co_return first_hook_result_;
}

Result<> LockClient::handle_message(const LockMessageBody& body) {
  if (const auto* grant = std::get_if<LockGrant>(&body)) {
    return handle_grant(*grant);
  }
  if (const auto* denial = std::get_if<LockDenial>(&body)) {
    handle_denial(*denial);
  } else {
    handle_callback(std::get<LockCallback>(body));
  }
  return {};
}

Result<> LockClient::handle_grant(const LockGrant& grant) {
  if (is_stopped_) {
    return {};
  }
  const LockMode held_mode = get_held_mode(grant.name);
  if (grant.mode == held_mode || !is_covering(grant.mode, held_mode)) {
    return make_error(EPROTO, "grant of lock {}:{} in mode {} does not raise the held mode {}",
                      grant.name.type, grant.name.number, static_cast<int>(grant.mode),
                      static_cast<int>(held_mode));
  }
  // The lock is absent if the grant crossed the cancellation of its request.
  CachedLock& lock = open_lock(grant.name);
  held_lock_count_ += lock.get_held_mode() == LockMode::kNull ? 1 : 0;
  if (grant.watchers.empty()) {
    watchers_.erase(grant.name);
  } else {
    watchers_[grant.name] = std::make_shared<std::vector<NodeId>>(grant.watchers);
  }
  lock.apply_grant(grant);
  record_obligation(lock);
  update_lock(lock);
  return {};
}

WatcherList LockClient::find_watchers(LockName name) const {
  const auto found = watchers_.find(name);
  return found == watchers_.end() || found->second->empty() ? nullptr : found->second;
}

void LockClient::handle_denial(const LockDenial& denial) {
  if (CachedLock* lock = find_lock(denial.name)) {
    lock->apply_denial(denial.mode);
    update_lock(*lock);
  }
}

void LockClient::handle_callback(const LockCallback& callback) {
  if (callback.name.type == options_.sparse_type || ranges_.is_member(callback.name)) {
    router_.flush_messages_to_master(callback.name);  // They can include its release.
  }
  if (CachedLock* lock = find_lock(callback.name)) {
    lock->apply_conflicts(callback.conflicts);
    record_obligation(*lock);
    update_lock(*lock);
  }
}

void LockClient::record_obligation(const CachedLock& lock) {
  if (lock.get_conflicting_mode() != LockMode::kNull) {
    obligation_serials_.try_emplace(lock.get_name(), ledger_.allocate_serial());
  }
}

WaitSnapshot LockClient::take_wait_snapshot() const {
  WaitSnapshot snapshot = ledger_.take_snapshot();
  for (const auto& [name, serial] : obligation_serials_) {
    if (const CachedLock* lock = find_lock(name);
        lock != nullptr && lock->get_conflicting_mode() != LockMode::kNull) {
      snapshot.obligations.push_back({name, serial});
    }
  }
  for (const ListedWait& wait : waits_) {
    const CachedLock& lock = *find_lock(wait.name);
    // A conversion queues behind the request that this node blocks.
    const bool awaits_grant = !is_covering(lock.get_held_mode(), wait.mode) &&
                              lock.get_conflicting_mode() == LockMode::kNull;
    if (awaits_grant ||
        (lock.is_write_blocked() && !is_covering(LockMode::kProtectedRead, wait.mode))) {
      snapshot.remote_waits.push_back({wait.name, wait.serial});
    }
  }
  return snapshot;
}

void LockClient::update_lock(CachedLock& lock) {
  if (is_stopped_) {
    return;
  }
  ranges_.update_lock(lock);
  lock.advance_state();
  set_idle(lock, lock.is_idle());
  if (!lock.WorkListHook::is_linked() && (lock.has_actions() || lock.is_unused())) {
    work_list_.push_back(lock);
  }
  if (!work_list_.empty() || is_eviction_due()) {
    work_added_.notify_all();
  }
}

void LockClient::set_idle(CachedLock& lock, bool is_idle) {
  if (is_idle == lock.IdleListHook::is_linked()) {
    return;
  }
  if (is_idle) {
    idle_locks_.push_back(lock);
    ++idle_lock_count_;
  } else {
    lock.IdleListHook::unlink();
    --idle_lock_count_;
  }
}

CachedLock& LockClient::open_lock(LockName name) {
  if (CachedLock* lock = find_lock(name)) {
    return *lock;
  }
  return locks_.insert_entry(std::make_unique<CachedLock>(*this, name));
}

void LockClient::erase_lock(LockName name) {
  locks_.erase_entry(name);
  watchers_.erase(name);
  ranges_.handle_erasure(name);
}

Task<> LockClient::run_worker() {
  for (size_t step_count = 1;; ++step_count) {
    while (work_list_.empty() && !is_eviction_due()) {
      co_await work_added_.wait();
      step_count = 1;
    }
    if (!work_list_.empty()) {
      perform_actions(work_list_.front());
    }
    if (is_eviction_due()) {
      CachedLock& lock = idle_locks_.front();
      lock.begin_downconversion(LockMode::kNull);
      update_lock(lock);
      perform_actions(lock);
    }
    if (step_count % kWorkerBatchSize == 0) {
      co_await yield_to_loop();
    }
  }
}

bool LockClient::is_eviction_due() const {
  const size_t running_count = downconversions_.get_task_count();
  // These stay even if the locks of open files exceed the limit, and take memory beyond it.
  const size_t min_idle_count =
      std::clamp<size_t>(8192, cached_lock_limit_ / 16, cached_lock_limit_ / 4);
  const bool is_over_limit =
      release_all_count_ > 0 ||
      (held_lock_count_ > cached_lock_limit_ + running_count && idle_lock_count_ > min_idle_count);
  return is_over_limit && !idle_locks_.empty() && running_count < kMaxEvictionConcurrency;
}

void LockClient::perform_actions(CachedLock& lock) {
  LockHooks* hooks = hooks_[lock.get_name().type];
  while (lock.has_actions()) {
    if (const auto mode = lock.take_conflict()) {
      if (hooks != nullptr) {
        hooks->handle_conflict(lock.get_name(), *mode);
      }
    } else if (const auto downconversion = lock.take_downconversion()) {
      downconversions_.spawn_inline(run_downconversion(lock, *downconversion));
    } else if (const auto request = lock.take_request()) {
      router_.send_to_master(*request);
      if (request->mode != LockMode::kNull) {
        callbacks_.on_request(request->name, join_modes(request->mode, lock.get_held_mode()));
      }
    }
  }
  lock.WorkListHook::unlink();
  if (lock.is_unused()) {
    erase_lock(lock.get_name());
  }
}

// `lock` outlives the task, since a held lock is never erased.
Task<> LockClient::run_downconversion(CachedLock& lock, CachedLock::Downconversion downconversion) {
  LockHooks* hooks = hooks_[lock.get_name().type];
  Task<Result<>> hook = hooks == nullptr ? Result<>()
                                         : hooks->prepare_downconversion(
                                               lock.get_name(), downconversion.source_mode,
                                               downconversion.target_mode, lock.get_value());
  return then(start_task(loop_, std::move(hook)),
              [this, &lock](Result<>&& result) { end_downconversion(lock, std::move(result)); });
}

void LockClient::end_downconversion(CachedLock& lock, Result<> result) {
  const LockName name = lock.get_name();
  // Another node rarely needs the same sparse lock, or a member of a range that has readers. Its
  // request causes a callback.
  const bool is_rarely_needed = name.type == options_.sparse_type ||
                                (ranges_.is_member(name) && ranges_.is_yielding(name.number));
  const MessageUrgency urgency = is_rarely_needed && !lock.has_conflict()
                                     ? MessageUrgency::kDeferred
                                     : MessageUrgency::kImmediate;
  if (!result) {
    log_warning("lock {}:{} stays held: its downconversion failed: {}", name.type, name.number,
                result.error().to_string());
    // EAGAIN is reserved for a refused kTry request.
    lock.set_failed(result.error().code == EAGAIN ? EIO : result.error().code);
    if (failed_lock_count_++ == 0) {
      if (options_.handle_failure) {
        options_.handle_failure(result.error());
      }
      first_hook_result_ = std::move(result);
    }
  } else if (const auto release = lock.finish_downconversion()) {
    router_.send_to_master(*release, urgency);
    callbacks_.on_release(name, release->previous_mode);
  }
  obligation_serials_.erase(name);
  record_obligation(lock);
  held_lock_count_ -= lock.get_held_mode() == LockMode::kNull ? 1 : 0;
  update_lock(lock);
  work_added_.notify_all();  // The end of this task can make an eviction due.
  downconversion_finished_.notify_all();
}

void LockClient::save_state(StateWriter& writer) const {
  writer.write_count(locks_.size() - ranges_.count_blank_range_locks());
  visit_locks([&](const CachedLock& lock) {
    if (!ranges_.is_blank_range_lock(lock)) {
      writer.write(lock.get_name());
      lock.save_state(writer);
    }
  });
  ranges_.save_state(writer);
  if (!watchers_.empty()) {
    writer.write_section(kWatcherSection, [&] {
      writer.write_count(watchers_.size());
      for (const auto& [name, nodes] : watchers_) {
        writer.write(name, *nodes);
      }
    });
  }
}

void LockClient::restore_state(StateReader& reader) {
  worker_.cancel_all();
  for (size_t count = reader.read_count(); count > 0; --count) {
    CachedLock& lock = open_lock(reader.read<LockName>());
    if (!reader.require(lock.is_unused(), "a lock is listed twice")) {
      return;
    }
    lock.restore_state(reader);
    has_restored_sparse_lock_ |= lock.get_name().type == options_.sparse_type;
    held_lock_count_ += lock.get_held_mode() != LockMode::kNull ? 1 : 0;
  }
  std::vector<CachedLock*> locks;
  visit_locks([&](CachedLock& lock) { locks.push_back(&lock); });
  ranges_.restore_state(reader, locks);
  reader.read_section(kWatcherSection, [&] {
    for (size_t count = reader.read_count(); count > 0; --count) {
      const auto name = reader.read<LockName>();
      watchers_[name] = std::make_shared<std::vector<NodeId>>(reader.read<std::vector<NodeId>>());
    }
  });
}

// Unlike an acquisition, this ignores the conflicts, which the saved guard preceded.
LockGuard LockClient::restore_guard(LockName name, LockMode mode) {
  CachedLock* lock = find_lock(name);
  if (lock == nullptr || !is_covering(lock->get_usable_mode(), mode)) {
    return {};
  }
  lock->add_guard(mode);
  return {*lock, mode};
}

void LockClient::resume() {
  visit_locks([this](CachedLock& lock) {
    record_obligation(lock);
    update_lock(lock);
  });
  worker_.spawn(run_worker());
}

}  // namespace rollfs
