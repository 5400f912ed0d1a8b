#include "fs/space/orphan_reclaimer.h"

#include "base/log.h"
#include "base/probe.h"
#include "base/scope_exit.h"
#include "fs/background_change.h"
#include "runtime/continuation.h"

namespace rollfs {
namespace {

constexpr uint64_t kMaxBacklogCount = 1024;
// Bounds the memory and the table entries of the unclaimed files that are removed during a grace
// period.
constexpr size_t kMaxDeferredCount = 8192;
// For an orphan whose grace period has begun on another node. Each adopter would otherwise restart
// it.
constexpr std::chrono::seconds kMaxResumedDeferral = 10s;
// An adopter records its progress at this interval, so that the waits of several adopters add up.
constexpr std::chrono::seconds kResumedDeferralStep = 4s;
constexpr Duration kDropRepetitionInterval = 15s;
constexpr Duration kIdleReferenceDelay = 200ms;
constexpr Duration kRetryInterval = 1s;
// Another node that has not dropped its reference after this long is taken to have the file open.
constexpr Duration kReferenceDropTimeout = 2s;
// Replaces it for a while after a long wait, since the refused calls on one file wait in turn, and
// after a failure, which has already stalled them.
constexpr Duration kShortDropTimeout = 25ms;
constexpr Duration kLongWaitDuration = 200ms;
constexpr Duration kLongWaitInterval = 10s;
constexpr Duration kPollInterval = 5ms;

bool is_transient_failure(const Result<>& result) {
  return !result && result.error().code != kErrorCorrupt && result.error().code != ESTALE;
}

// The grant proves that no member references the inode, and none can while the guard exists.
Task<Result<LockGuard>> exclude_references(const Volume& volume, InodeId id) {
  return volume.lock(LockType::kOpen, id.number, LockMode::kExclusive, LockQueueing::kYielding);
}

Task<Result<>> finish_truncation(Volume& volume, InodeCache& inodes, FileData& files, InodeId id) {
  const BackgroundGate::Permit change = co_await volume.background_gate.acquire_permit();
  const LockedInode inode = CO_TRY(co_await inodes.lock(id, LockMode::kExclusive));
  co_return co_await files.finish_truncation(*inode);
}

}  // namespace

OrphanReclaimer::OrphanReclaimer(Volume& volume, SlotTable& table, SpaceManager& space,
                                 InodeCache& inodes, ReferenceTable& references, FileData& files,
                                 DirectoryCache& directories)
    : volume_(volume),
      table_(table),
      space_(space),
      inodes_(inodes),
      references_(references),
      files_(files),
      directories_(directories),
      tasks_(volume.get_loop()),
      scan_task_(volume.get_loop()) {
  scan_task_.spawn(run_idle_reference_scan());
  scan_task_.spawn(repeat_reference_drops());
}

void OrphanReclaimer::drop_link(Inode& inode, Timestamp time) {
  InodeFields& fields = inode.modify_fields();
  fields.change_time = time;
  if (--fields.link_count > 0) {
    fields.has_removed_link = true;
    return;
  }
  inode.end_deferral();  // A scratch file needs no commit at its close.
  const InodeId id = inode.get_id();
  if (fields.is_temporary) {  // The adopter of its first entry frees it.
    fields.has_removed_link = true;
    schedule_reference_drop(id);
    return;
  }
  const TablePosition position = table_.insert({SlotEntryKind::kOrphan, id.number, id.generation});
  if (references_.is_only_holder(id)) {
    ++orphan_count_;
    private_orphans_[id.number] = {{id, volume_.get_loop().get_time()}, position};
    schedule_reference_drop(id);
  } else {
    start_reclaim(id, position, own_backlog_);
  }
}

void OrphanReclaimer::handle_reference_drop(InodeId id) {
  if (private_orphans_.empty() || references_.find(id.number)) {
    return;
  }
  const std::optional<PrivateOrphan> orphan = take_private_orphan(id);
  if (!orphan) {
    return;
  }
  if (!try_free_at_once(*orphan)) {
    spawn_reclaim(*orphan);
    return;
  }
  --orphan_count_;
  if (private_orphans_.empty()) {
    space_.record_idle_moment();
  }
}

std::optional<OrphanReclaimer::PrivateOrphan> OrphanReclaimer::take_private_orphan(InodeId id) {
  const auto found = private_orphans_.find(id.number);
  if (found == private_orphans_.end() || found->second.id != id) {
    return std::nullopt;
  }
  const PrivateOrphan orphan = found->second;
  private_orphans_.erase(found);
  return orphan;
}

// Cancels free_inode() if it has to wait, which a later call resumes as it does after a failure.
bool OrphanReclaimer::try_free_at_once(const PrivateOrphan& orphan) {
  const std::shared_ptr<Inode> inode = inodes_.find(orphan.id.number);
  // free_inode() dirties the inode before it waits for the log, and no permit limits this caller.
  if (!inode || inode->is_directory() || inode->get_fields().block_count > 0 ||
      !volume_.log.has_capacity() || volume_.background_gate.is_closed()) {
    return false;
  }
  const LockGuard open_guard = volume_.locks.acquire_if_cached(
      make_lock_name(LockType::kOpen, orphan.id.number), LockMode::kExclusive);
  if (!open_guard) {
    return false;
  }
  Task<Result<>> task = start_task(volume_.get_loop(), free_inode(orphan.id, orphan.position));
  return task.is_ready() && task.get_value();
}

void OrphanReclaimer::spawn_reclaim(const PrivateOrphan& orphan) {
  tasks_.spawn(reclaim_with_retries(orphan, orphan.position, own_backlog_));
}

void OrphanReclaimer::adopt(TablePosition position) {
  const SlotEntry& entry = table_.get_entry(position);
  const InodeId id{entry.number, entry.detail};
  if (entry.kind == SlotEntryKind::kOrphan && restored_temporary_files_.erase(id) > 0) {
    start_temporary_file(id, position);
  } else if (entry.kind == SlotEntryKind::kOrphan) {
    count_probe("fs.orphan_adopted");
    start_reclaim(id, position, adopted_backlog_);
  } else {
    count_probe("fs.truncation_resumed");
    tasks_.spawn(resume_truncation(id, position));
  }
}

void OrphanReclaimer::add_temporary_file(InodeId id) {
  start_temporary_file(id, table_.insert({SlotEntryKind::kOrphan, id.number, id.generation}));
}

void OrphanReclaimer::start_temporary_file(InodeId id, TablePosition position) {
  ++orphan_count_;
  tasks_.spawn_inline(reclaim_unless_linked(id, position));
}

Task<> OrphanReclaimer::reclaim_unless_linked(InodeId id, TablePosition position) {
  TaskScope reclaim_task(volume_.get_loop());
  temporary_files_[id] = {position, &reclaim_task};
  const ScopeExit unregister([&] { temporary_files_.erase(id); });
  reclaim_task.spawn(
      reclaim_with_retries({id, volume_.get_loop().get_time()}, position, own_backlog_));
  co_await reclaim_task.join();
}

bool OrphanReclaimer::is_linkable(const Inode& inode) const {
  const InodeFields& fields = inode.get_fields();
  return is_temporary_file(inode.get_id()) || (fields.is_temporary && !fields.has_removed_link);
}

// The reference of the caller keeps the task from getting the open lock, so it has changed nothing.
// After a rejoin, the entry stays with its adopter until that gets the lock.
void OrphanReclaimer::cancel_reclaim(Inode& inode) {
  inode.enter_current_epoch();
  const auto entry = temporary_files_.extract(inode.get_id());
  if (entry.empty()) {
    return;
  }
  inode.modify_fields().is_temporary = false;
  entry.mapped().reclaim_task->cancel_all();
  table_.erase(entry.mapped().position);
  --orphan_count_;
}

void OrphanReclaimer::start_reclaim(InodeId id, TablePosition position, Backlog& backlog) {
  ++orphan_count_;
  schedule_reference_drop(id);
  tasks_.spawn(reclaim_with_retries({id, volume_.get_loop().get_time()}, position, backlog));
}

void OrphanReclaimer::schedule_reference_drop(InodeId id) {
  recent_orphans_.push_back(id);
  orphan_added_.notify_all();
}

// Other nodes drop their idle references on the callback of the open lock. This node gets none, and
// its kernel may know the inode under a name that another node has changed.
Task<> OrphanReclaimer::run_idle_reference_scan() {
  while (true) {
    while (recent_orphans_.empty()) {
      co_await orphan_added_.wait();
    }
    const std::vector<InodeId> orphans = std::exchange(recent_orphans_, {});
    co_await sleep_for(volume_.get_loop(), kIdleReferenceDelay);
    for (const InodeId id : orphans) {
      // Its last reference may end inside the filesystem, without handle_reference_drop().
      if (const std::optional<PrivateOrphan> orphan = take_private_orphan(id)) {
        spawn_reclaim(*orphan);
      }
      if (references_.find(id.number) == id) {
        volume_.kernel_cache.drop_idle_references(id);
      }
    }
  }
}

// The request for the open lock of a temporary file can precede its link, after which the kernel
// caches it again. Its removal causes no second request.
Task<> OrphanReclaimer::repeat_reference_drops() {
  while (true) {
    co_await sleep_for(volume_.get_loop(), kDropRepetitionInterval);
    std::vector<InodeId> ids = references_.list_requested_inodes();
    for (const ListedOrphan& orphan : pending_orphans_) {
      ids.push_back(orphan.id);
    }
    const auto is_idle = [this](InodeId id) {
      return references_.find(id.number) == id &&
             volume_.kernel_cache.get_open_counts(id).total == 0;
    };
    for (const InodeId id : ids) {
      if (!is_idle(id)) {
        continue;
      }
      const Result<InodeFields> fields = co_await inodes_.read_fields(id);
      if (fields && fields->is_temporary && fields->has_removed_link && fields->link_count == 0 &&
          is_idle(id)) {
        volume_.kernel_cache.drop_idle_references(id);
      }
    }
  }
}

// A freeze is not complete while a call of any node awaits the orphans.
bool OrphanReclaimer::is_suspended() const {
  return volume_.background_gate.is_closed() && awaiting_call_count_ == 0;
}

Result<BackgroundGate::Permit> OrphanReclaimer::begin_change() {
  if (awaiting_call_count_ > 0) {
    return volume_.background_gate.try_acquire_permit();
  }
  return begin_background_change(volume_);
}

Task<> OrphanReclaimer::reclaim_with_retries(PendingOrphan pending, TablePosition position,
                                             Backlog& backlog) {
  const InodeId id = pending.id;
  ListedOrphan orphan{pending};
  pending_orphans_.push_back(orphan);
  Result<> result = co_await reclaim(orphan, position, backlog);
  while (is_transient_failure(result)) {
    if (!is_suspended()) {
      co_await sleep_for(volume_.get_loop(), kRetryInterval);
    }
    while (is_suspended()) {
      co_await volume_.background_gate.wait_for_change();
    }
    result = co_await reclaim(orphan, position, backlog);
  }
  if (result) {
    --orphan_count_;
  } else {
    log_error("cannot free orphan {}; run fsck: {}", id.number, result.error().to_string());
  }
}

// Invariant: while an inode has its deferral mark, only a node that failed before the mark was
// added can hold it, because the mark is added under the open lock in EX and each new reference
// removes it. Each orphan therefore waits once per mark, however many other nodes fail meanwhile.
Task<Result<LockGuard>> OrphanReclaimer::lock_unreferenced(ListedOrphan& orphan, bool is_adopted) {
  GracePeriod& grace_period = space_.get_grace_period();
  while (true) {
    orphan.state = OrphanState::kLocking;
    orphan.lock_request_time = volume_.get_loop().get_time();
    LockGuard guard = CO_TRY(co_await exclude_references(volume_, orphan.id));
    orphan.state = OrphanState::kUnreferenced;
    if (references_.is_private(orphan.id)) {
      co_return guard;
    }
    if (grace_period.is_claimed(orphan.id.number)) {
      guard = {};
      ++claimed_count_;
      const ScopeExit end_wait([this] { --claimed_count_; });
      co_await grace_period.wait_until_unclaimed(orphan.id.number);
      continue;
    }
    const std::optional<GraceKind> kind = choose_grace_kind(orphan, is_adopted);
    if (!kind) {
      co_return guard;
    }
    size_t& waiting_count = kind == GraceKind::kClaimDelivery ? claimed_count_ : deferred_count_;
    ++waiting_count;
    const ScopeExit end_deferral([&waiting_count] { --waiting_count; });
    const Deferral deferral = CO_TRY(co_await mark_deferral(orphan, *kind));
    if (grace_period.is_claimed(orphan.id.number)) {
      continue;  // The claim has arrived during mark_deferral().
    }
    if (deferral.duration <= 0s) {
      co_return guard;
    }
    guard = {};
    if (kind == GraceKind::kFailure) {
      orphan.state = OrphanState::kProtected;
    }
    co_await grace_period.defer_orphan(*kind, deferral.duration);
    orphan.unrecorded_progress = deferral.progress;
  }
}

std::optional<GraceKind> OrphanReclaimer::choose_grace_kind(const PendingOrphan& orphan,
                                                            bool is_adopted) const {
  const GracePeriod& grace_period = space_.get_grace_period();
  const bool follows_failure = grace_period.is_active(GraceKind::kFailure);
  if (follows_failure && (is_adopted || orphan.start_time < grace_period.get_last_failure_time())) {
    return GraceKind::kFailure;
  }
  if (grace_period.is_active(GraceKind::kRevocable) &&
      (is_adopted || (follows_failure && deferred_count_ < kMaxDeferredCount))) {
    return GraceKind::kRevocable;
  }
  if (grace_period.is_active(GraceKind::kClaimDelivery)) {
    return GraceKind::kClaimDelivery;
  }
  return std::nullopt;
}

// The mark holds the time for which an adopter still has to wait.
Task<Result<OrphanReclaimer::Deferral>> OrphanReclaimer::mark_deferral(ListedOrphan& orphan,
                                                                       GraceKind kind) {
  const Semaphore::Permit permit = co_await acquire_permit(adopted_backlog_);
  const BackgroundGate::Permit change = CO_TRY(begin_change());
  ++change_count_;
  const ScopeExit end_change([this] { --change_count_; });
  const LockedInode inode = CO_TRY(co_await inodes_.lock(orphan.id, LockMode::kExclusive));
  const InodeFields& fields = inode->get_fields();
  if (fields.is_being_freed || fields.link_count != 0) {
    co_return Deferral{};
  }
  // Also takes the space lock, whose holders learn that another node has run out of space.
  CO_TRY(co_await space_.wait_for_admission(SpacePriority::kUnversioned));
  const GracePeriod& grace_period = space_.get_grace_period();
  const Duration period_time = std::max(grace_period.get_remaining_time(kind),
                                        grace_period.get_remaining_time(GraceKind::kClaimDelivery));
  if (period_time <= 0s) {
    co_return Deferral{};
  }
  if (!fields.reclaim_time) {
    orphan.unrecorded_progress = 0s;
    inode->modify_fields().reclaim_time = kMaxResumedDeferral;
    co_return Deferral{.duration = period_time, .progress = kMaxResumedDeferral};
  }
  // Release 1.3.1 stores a time of day in the mark.
  const std::chrono::seconds remaining_time =
      std::clamp(std::chrono::ceil<std::chrono::seconds>(*fields.reclaim_time), 1s,
                 kMaxResumedDeferral) -
      orphan.unrecorded_progress;
  if (remaining_time <= 0s) {
    co_return Deferral{};
  }
  if (std::exchange(orphan.unrecorded_progress, 0s) > 0s) {
    inode->modify_fields().reclaim_time = remaining_time;
  }
  const std::chrono::seconds step = std::min(remaining_time, kResumedDeferralStep);
  co_return Deferral{.duration = step, .progress = step};
}

Task<Semaphore::Permit> OrphanReclaimer::acquire_permit(Backlog& backlog) const {
  Semaphore::Permit permit = co_await backlog.permits.acquire_permit();
  if (orphan_count_ > kMaxActiveCount) {
    const Semaphore::Permit poll_permit = co_await backlog.poll_permits.acquire_permit();
    co_await sleep_for(volume_.get_loop(), 0s);  // Lets the reactor poll for requests.
  }
  co_return permit;
}

Task<Result<>> OrphanReclaimer::reclaim(ListedOrphan& orphan, TablePosition position,
                                        Backlog& backlog) {
  const LockGuard open_guard =
      CO_TRY(co_await lock_unreferenced(orphan, /*is_adopted=*/&backlog == &adopted_backlog_));
  ++backlog.count;
  const ScopeExit finish([&] {
    --backlog.count;
    if (own_backlog_.count <= kMaxBacklogCount) {
      backlog_shrunk_.notify_all();
    }
  });
  const Semaphore::Permit permit = co_await acquire_permit(backlog);
  const BackgroundGate::Permit change = CO_TRY(begin_change());
  ++change_count_;
  const ScopeExit end_change([this] { --change_count_; });
  co_return co_await free_inode(orphan.id, position);
}

Task<Result<>> OrphanReclaimer::free_inode(InodeId id, TablePosition position) {
  LockedDirectory directory;
  LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  if (inode->get_fields().link_count != 0 && inode->get_fields().is_temporary) {
    CO_TRY(co_await space_.wait_for_admission(SpacePriority::kUnversioned));
    inode->modify_unversioned_fields().is_temporary = false;
    table_.erase(position);
    co_return {};
  }
  if (inode->get_fields().link_count != 0) {
    co_return make_error(kErrorCorrupt, "it has {} links", inode->get_fields().link_count);
  }
  // Freeing can take several transactions. If this node dies between them, a fenced holder that
  // rejoins must not mistake the rest for its file.
  inode->modify_fields().is_being_freed = true;
  if (inode->is_directory()) {
    inode = {};  // The index lock comes first.
    directory = CO_TRY(co_await directories_.lock(id, LockMode::kExclusive));
    CO_TRY(co_await directories_.free_buckets(*directory));
    inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  }
  CO_TRY(co_await files_.remove_all_data(*inode));
  CO_TRY(co_await space_.wait_for_admission(SpacePriority::kUnversioned));
  table_.erase(position);
  if (inode->is_directory()) {
    directories_.destroy(*directory);
  }
  inodes_.destroy(*inode);
  co_return {};
}

Task<> OrphanReclaimer::resume_truncation(InodeId id, TablePosition position) {
  Result<> result = co_await finish_truncation(volume_, inodes_, files_, id);
  while (is_transient_failure(result)) {
    co_await sleep_for(volume_.get_loop(), kRetryInterval);
    result = co_await finish_truncation(volume_, inodes_, files_, id);
  }
  if (result || result.error().code == ESTALE) {
    table_.erase(position);
  } else {
    log_error("cannot finish the truncation of inode {}; run fsck: {}", id.number,
              result.error().to_string());
  }
}

std::vector<PendingOrphan> OrphanReclaimer::list_orphans(size_t max_count) const {
  std::vector<PendingOrphan> orphans;
  for (auto orphan = pending_orphans_.begin();
       orphan != pending_orphans_.end() && orphans.size() < max_count; ++orphan) {
    orphans.push_back(*orphan);
  }
  for (const auto& [number, orphan] : private_orphans_) {
    orphans.push_back(orphan);
  }
  std::ranges::sort(orphans, {}, &PendingOrphan::start_time);
  orphans.resize(std::min(orphans.size(), max_count));
  return orphans;
}

Task<> OrphanReclaimer::finish_unused_orphans(std::function<bool(const InodeFields&)> filter) {
  {
    ++awaiting_call_count_;
    const ScopeExit end_wait([this] { --awaiting_call_count_; });
    volume_.background_gate.notify_change();
    co_await wait_for_unused_orphans(std::move(filter));
  }
  // This node may have flushed for a freeze already.
  while (is_suspended() && change_count_ > 0) {
    co_await sleep_for(volume_.get_loop(), kPollInterval);
  }
  if (volume_.background_gate.is_closed()) {
    std::ignore = co_await volume_.log.checkpoint();
  }
}

Task<> OrphanReclaimer::wait_for_unused_orphans(std::function<bool(const InodeFields&)> filter) {
  EventLoop& loop = volume_.get_loop();
  GracePeriod& grace_period = space_.get_grace_period();
  const TimePoint start_time = loop.get_time();
  const bool uses_short_timeout =
      start_time < next_long_wait_time_ || grace_period.is_active(GraceKind::kFailure);
  const Duration drop_timeout = uses_short_timeout ? kShortDropTimeout : kReferenceDropTimeout;
  // The kernel forgets a file just after its last close. That is awaited once for each close seen.
  for (ListedOrphan& orphan : pending_orphans_) {
    const bool is_open = volume_.kernel_cache.get_open_counts(orphan.id).total > 0;
    if (std::exchange(orphan.may_be_open, is_open) && !is_open &&
        references_.find(orphan.id.number)) {
      orphan.lock_request_time = start_time;
    }
  }
  const auto is_being_dropped = [&](TimePoint request_time) {
    return loop.get_time() < request_time + drop_timeout;
  };
  const auto is_candidate = [&](const PendingOrphan& orphan) {
    const std::shared_ptr<Inode> inode = inodes_.find(orphan.id.number);
    return orphan.start_time <= start_time && (!inode || filter(inode->get_fields())) &&
           volume_.kernel_cache.get_open_counts(orphan.id).total == 0;
  };
  const auto is_listed_unused = [&](const ListedOrphan& orphan) {
    const bool is_unused = orphan.state == OrphanState::kLocking
                               ? is_being_dropped(orphan.lock_request_time)
                               : orphan.state == OrphanState::kUnreferenced &&
                                     (deferred_count_ == 0 || inodes_.find(orphan.id.number));
    return is_unused && !grace_period.is_claimed(orphan.id.number) && is_candidate(orphan);
  };
  const auto may_await_grace_period = [&](const ListedOrphan& orphan) {
    return orphan.state == OrphanState::kUnreferenced && is_listed_unused(orphan);
  };
  const auto is_private_unused = [&](const auto& item) {
    return is_being_dropped(item.second.start_time) && is_candidate(item.second);
  };
  while (loop.get_time() < start_time + kReferenceDropTimeout &&
         (std::any_of(pending_orphans_.begin(), pending_orphans_.end(), is_listed_unused) ||
          std::ranges::any_of(private_orphans_, is_private_unused))) {
    if (deferred_count_ > 0 &&
        std::any_of(pending_orphans_.begin(), pending_orphans_.end(), may_await_grace_period)) {
      grace_period.handle_space_shortage();
    }
    co_await sleep_for(loop, kPollInterval);
  }
  if (loop.get_time() - start_time > kLongWaitDuration) {
    next_long_wait_time_ = loop.get_time() + kLongWaitInterval;
  }
}

Task<> OrphanReclaimer::throttle_creation() {
  return own_backlog_.count > kMaxBacklogCount ? wait_for_backlog() : Task<>();
}

Task<> OrphanReclaimer::wait_for_backlog() {
  while (own_backlog_.count > kMaxBacklogCount) {
    count_probe("fs.creation_throttled");
    co_await backlog_shrunk_.wait();
  }
}

Task<> OrphanReclaimer::drain_orphans(Duration timeout) {
  constexpr int kMaxTimeoutCount = 10;
  for (const auto& [number, orphan] : std::exchange(private_orphans_, {})) {
    spawn_reclaim(orphan);
  }
  // Other nodes can keep closing one orphan at a time.
  const TimePoint last_restart_time = volume_.get_loop().get_time() + (kMaxTimeoutCount * timeout);
  grace_deadline_ =
      grace_deadline_.value_or(volume_.get_loop().get_time() + GracePeriod::kDuration);
  size_t task_count = tasks_.get_task_count();
  const auto is_overdue = [this] { return volume_.get_loop().get_time() >= grace_deadline_; };
  for (Duration idle_time{};
       task_count > 0 && (idle_time < timeout ||
                          own_backlog_.count + adopted_backlog_.count + deferred_count_ > 0);) {
    const bool awaits_claims = claimed_count_ > 0 && !is_overdue();
    if (is_overdue()) {
      space_.get_grace_period().end_all_periods();
    }
    co_await sleep_for(volume_.get_loop(), kPollInterval);
    const size_t previous_count = std::exchange(task_count, tasks_.get_task_count());
    const bool restarts_timeout =
        awaits_claims ||
        (task_count < previous_count && volume_.get_loop().get_time() < last_restart_time);
    idle_time = restarts_timeout ? Duration() : idle_time + kPollInterval;
  }
}

Task<> OrphanReclaimer::stop(Duration timeout) {
  co_await drain_orphans(timeout);
  tasks_.cancel_all();
}

void OrphanReclaimer::save_state(StateWriter& writer) const {
  std::set<InodeId> ids = restored_temporary_files_;
  for (const auto& [id, file] : temporary_files_) {
    ids.insert(id);
  }
  writer.write(ids);
}

void OrphanReclaimer::restore_state(StateReader& reader) {
  reader.read_into(restored_temporary_files_);
}

}  // namespace rollfs
