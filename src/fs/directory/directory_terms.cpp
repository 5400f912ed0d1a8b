#include "fs/directory/directory_terms.h"

#include "base/hash.h"
#include "base/log.h"
#include "base/probe.h"
#include "fs/directory/maintainer_election.h"
#include "fs/policy/hint.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// A term opens after this many changes of all nodes together, at this mean interval or less.
constexpr uint64_t kMinChangeCountToOpen = 8;
constexpr Duration kMaxIntervalToOpen = 200ms;
// The server closes its term after a period with fewer changes.
constexpr Duration kActivityPeriod = 2s;
constexpr uint32_t kMinChangeCountPerPeriod = 2;
// Bounds the time that the changes of one term add to about 1 ms.
constexpr uint32_t kMaxChangeCount = 1'000'000;

constexpr Duration kMaintenanceInterval = 250ms;
// A node without changes checks this often that the term is open, and that its server knows it.
constexpr Duration kCheckInterval = 20s;
constexpr Duration kCheckDelayAfterClose = 1s;
// All users of the directory queue behind an EX request, which can wait for a lost node.
constexpr Duration kBackgroundLockTimeout = 500ms;
// Doubles with each retry. Another node has often closed the term by then.
constexpr Duration kMinCloseLockTimeout = 20ms;
constexpr uint32_t kMaxBackoffExponent = 10;
// The closed AdoptionBarrier delays all nodes, so it does not wait for the recovery of a server.
constexpr Duration kAdoptionTimeout = 1s;
constexpr Duration kStopTimeout = 60s;

TermId get_term_id(const LockedDirectory& directory) {
  return {directory->get_id(), directory->get_fields().term};
}

// After damage, a repair replaces the index by one without a term.
bool is_missing_directory(const Error& error) {
  return error.code == ESTALE || error.code == ENOTDIR || error.code == EROFS ||
         error.code == kErrorCorrupt;
}

}  // namespace

DirectoryTerms::DirectoryTerms(Volume& volume, Transport& transport, SlotTable& table,
                               DirectoryCache& directories, ScratchTimeExchange& scratch_times,
                               std::function<TimePoint()> get_lease_expiry)
    : volume_(volume),
      directories_(directories),
      tallies_(volume, table),
      exchange_({volume, transport, tallies_, scratch_times, std::move(get_lease_expiry),
                 [this](TermId id) { schedule_check(id, kCheckDelayAfterClose); },
                 [this] { term_added_.notify_all(); }}) {}

void DirectoryTerms::start(AdoptionBarrier& barrier) {
  exchange_.start(barrier);
  is_running_ = true;
  maintenance_tasks_.spawn(run_maintenance());
}

Task<Result<>> DirectoryTerms::adopt_tallies(SlotTable& source) {
  CO_TRY(co_await volume_.log.wait_for_capacity());
  const bool is_after_upgrade =
      source.get_header().pending_name_incarnation == volume_.incarnation &&
      tallies_.is_own_table(source);
  const std::vector<TermId> ids = CO_TRY(tallies_.adopt_tallies(
      source, [this](TermId id) { return exchange_.find_server(id) == nullptr; }));
  std::vector<Task<Result<>>> waits;
  for (const TermId id : ids) {
    schedule_check(id, kCheckDelayAfterClose);
    const auto announcement = std::make_shared<Announcement>();
    announcement->tallies = tallies_.list_tallies(id);
    announcement->commit_mark = tallies_.get_commit_mark();
    announcers_.spawn(announce_change(id, announcement));
    if (!is_after_upgrade && exchange_.find_server(id) != nullptr) {
      waits.push_back(wait_for_announcement(announcement));
    }
    volume_.log.start_commit();
  }
  if (!waits.empty()) {
    EventLoop& loop = volume_.get_loop();
    CO_TRY(co_await volume_.log.commit());
    std::ignore =
        co_await run_with_timeout(loop, kAdoptionTimeout, run_all(loop, std::move(waits)));
  }
  co_return {};
}

Task<Result<>> DirectoryTerms::close_joined_terms() {
  while (!tallies_.is_empty()) {
    std::vector<Task<Result<>>> closes;
    for (const TermId id : tallies_.list_terms()) {
      closes.push_back(close_term(id));
    }
    CO_TRY(co_await run_all(volume_.get_loop(), std::move(closes)));
  }
  co_return {};
}

Task<Result<>> DirectoryTerms::stop() {
  is_running_ = false;
  maintenance_tasks_.cancel_all();
  return run_with_timeout(volume_.get_loop(), kStopTimeout, close_joined_terms());
}

bool DirectoryTerms::can_join_term() const {
  return is_running_ && volume_.has_feature(kDirectoryTermFeature) &&
         !volume_.is_changing_version && !volume_.is_preparing_snapshot && !tallies_.is_full();
}

// The versions of the two records count the changes of all nodes.
bool DirectoryTerms::sample_change_rate(const Directory& directory) {
  if (!can_join_term() || volume_.view->has_unreachable_node()) {
    return false;
  }
  const bool is_shared = directory.get_fields().is_shared;
  const RateSample current{directory.get_id(), is_shared, volume_.get_loop().get_time(),
                           directory.get_index_version() +
                               (is_shared ? directory.times_sector->get_content().version : 0)};
  RateSample& first = rate_samples_.at(mix_bits(current.directory.number) % rate_samples_.size());
  if (first.directory != current.directory || first.is_shared != is_shared) {
    first = current;
  }
  const uint64_t count = current.update_count - first.update_count;
  const Duration duration = current.time - first.time;
  const bool is_busy =
      count >= std::max<uint64_t>(kMinChangeCountToOpen, duration / kMaxIntervalToOpen);
  if (is_busy || duration > kMinChangeCountToOpen * kMaxIntervalToOpen) {
    first = current;
  }
  return apply_hint(volume_, is_busy);
}

Result<> DirectoryTerms::join_term(const LockedDirectory& directory) {
  const TermId id = get_term_id(directory);
  if (!tallies_.contains(id) && !can_join_term()) {
    count_probe("fs.term_join_refused");
    return make_error(kErrorTermBusy);
  }
  tallies_.add_term(id);
  schedule_check(id, kCheckInterval);
  return {};
}

void DirectoryTerms::record_change(const LockedDirectory& directory, Timestamp time,
                                   int subdirectory_delta) {
  count_probe("fs.term_change_recorded");
  const TermId id = get_term_id(directory);
  std::shared_ptr<Announcement>& announcement = unsent_announcements_[id];
  if (!announcement) {
    announcement = std::make_shared<Announcement>();
    announcers_.spawn(announce_change(id, announcement));
  }
  announcement->tallies = {tallies_.add_changes(id, {1, subdirectory_delta, time})};
  announcement->commit_mark = tallies_.get_commit_mark();
  directory.announcement = announcement;
}

// Runs in the background, so that a cancelled call is announced too.
Task<> DirectoryTerms::announce_change(TermId id, std::shared_ptr<Announcement> announcement) {
  unsent_announcements_.erase(id);
  const Result<> result = co_await volume_.log.wait_for_commit(announcement->commit_mark);
  if (result) {
    const TermSummary summary = co_await exchange_.announce_tallies(id, announcement->tallies);
    if (const std::shared_ptr<Directory> directory = directories_.find(id.directory.number);
        directory && directory->get_fields().term == id.term) {
      directory->term_summary.keep_newer(summary);
    }
  }
  announcement->result = result;
  announcement->completed.notify_all();
}

Task<Result<>> DirectoryTerms::refresh_summary(const LockedDirectory& directory) {
  const TermSummary summary = CO_TRY(co_await exchange_.read_summary(get_term_id(directory)));
  directory->term_summary.keep_newer(summary);
  co_return {};
}

// The index gets the time of the times record, which no node changes during the term.
Task<Result<>> DirectoryTerms::open_term(const LockedDirectory& directory) {
  const SectorPtr times_sector =
      CO_TRY(co_await volume_.load_record(directory->get_fields().times_record));
  const Timestamp time =
      CO_TRY(decode_directory_times(times_sector->get_content())).modification_time;
  CO_TRY(co_await directories_.get_space().wait_for_admission(SpacePriority::kRemoval));
  if (!can_join_term()) {
    co_return {};
  }
  count_probe("fs.term_opened");
  DirectoryIndexFields& fields = directory->modify_fields();
  if (time > fields.change_time) {
    fields.modification_time = fields.change_time = time;
  }
  // A successor daemon has the same incarnation, and starts elsewhere.
  last_term_sequence_ = last_term_sequence_
                            ? *last_term_sequence_ + 1
                            : static_cast<uint32_t>(volume_.environment.random.generate_integer());
  fields.term = make_term(volume_.get_node_id(), *last_term_sequence_);
  directory->term_summary = {};
  CO_TRY(join_term(directory));
  tallies_.add_changes(get_term_id(directory), {});
  exchange_.serve_new_term(get_term_id(directory));
  co_await volume_.kernel_cache.revoke_attributes(directory->get_id());
  co_return co_await volume_.log.commit();
}

Task<Result<>> DirectoryTerms::open_term_if_absent(InodeId id) {
  const LockGuard election = CO_TRY(co_await elect_maintainer(volume_, id));
  for (const LockMode mode : {LockMode::kProtectedRead, LockMode::kExclusive}) {
    const LockedDirectory directory =
        CO_TRY(co_await directories_.lock(id, mode, kBackgroundLockTimeout));
    const DirectoryIndexFields& fields = directory->get_fields();
    if (!fields.is_shared || fields.is_removed || fields.has_term()) {
      break;
    }
    if (directory.is_exclusive()) {
      CO_TRY(co_await open_term(directory));
    }
  }
  co_return {};
}

Task<Result<>> DirectoryTerms::close_locked_term(const LockedDirectory& directory) {
  const TermId id = get_term_id(directory);
  const TermSummary summary = CO_TRY(co_await exchange_.read_final_summary(id));
  // The opening has made any copy that a snapshot needs, so a full volume cannot prevent this.
  const bool needs_copy = directory->get_fields().history.epoch != volume_.snapshots.current_epoch;
  CO_TRY(co_await directories_.get_space().wait_for_admission(
      needs_copy ? SpacePriority::kReclaim : SpacePriority::kUnversioned));
  count_probe("fs.term_closed");
  apply_term_summary(directory->modify_fields(), summary);
  directory->term_summary = {};
  leave_term(id);
  co_return co_await volume_.log.commit();
}

void DirectoryTerms::leave_term(TermId id) {
  tallies_.erase_term(id);
  check_times_.erase(id);
  exchange_.stop_serving(id);
}

Task<Result<LockedDirectory>> DirectoryTerms::lock_open_term(TermId id, LockMode mode,
                                                             std::optional<Duration> timeout) {
  Result<LockedDirectory> directory = co_await directories_.lock(id.directory, mode, timeout);
  if (directory ? get_term_id(*directory) == id : !is_missing_directory(directory.error())) {
    co_return directory;
  }
  directory = LockedDirectory();
  CO_TRY(co_await volume_.log.wait_for_capacity());
  leave_term(id);
  co_return directory;
}

// Fails with ETIMEDOUT or kErrorTermBusy.
Task<Result<>> DirectoryTerms::try_close_term(TermId id, Duration timeout, bool renews) {
  if (!CO_TRY(co_await lock_open_term(id, LockMode::kProtectedRead)).directory) {
    co_return {};
  }
  if (!exchange_.can_gather()) {
    co_return make_error(kErrorTermBusy);
  }
  const LockedDirectory directory =
      CO_TRY(co_await lock_open_term(id, LockMode::kExclusive, timeout));
  if (!directory.directory) {
    co_return {};
  }
  CO_TRY(co_await close_locked_term(directory));
  co_return renews && !directory->get_fields().is_removed ? co_await open_term(directory)
                                                          : Result<>();
}

Task<Result<>> DirectoryTerms::close_term(TermId id) {
  for (uint32_t retry_count = 0;; ++retry_count) {
    const Result<> result = co_await try_close_term(
        id, kMinCloseLockTimeout * (1U << std::min(retry_count, kMaxBackoffExponent)),
        /*renews=*/false);
    if (result || (result.error().code != kErrorTermBusy && result.error().code != ETIMEDOUT)) {
      co_return result;
    }
    CO_TRY(co_await wait_for_retry(retry_count));
  }
}

Task<Result<>> DirectoryTerms::close_terms(std::array<InodeId, 2> directories) {
  for (const InodeId id : directories) {
    if (id == InodeId{} || !has_feature(volume_.view->active_version, kDirectoryTermFeature)) {
      continue;
    }
    Result<LockedDirectory> directory = co_await directories_.lock(id, LockMode::kProtectedRead);
    if (!directory && !is_missing_directory(directory.error())) {
      co_return Failure(directory.error());
    }
    if (directory && (*directory)->get_fields().has_term()) {
      const TermId term = get_term_id(*directory);
      directory = LockedDirectory();
      CO_TRY(co_await close_term(term));
    }
  }
  co_return {};
}

void DirectoryTerms::schedule_check(TermId id, Duration delay) {
  if (tallies_.contains(id)) {
    check_times_[id] = volume_.get_loop().get_time() + delay;
    term_added_.notify_all();
  }
}

void DirectoryTerms::start_task(InodeId id, Task<Result<>> task) {
  if (maintained_directories_.insert(id).second) {
    maintenance_tasks_.spawn(run_task(id, std::move(task)));
  }
}

// A failed task is repeated after the next measurement or check.
Task<> DirectoryTerms::run_task(InodeId id, Task<Result<>> task) {
  if (const BackgroundGate::Permit permit = volume_.background_gate.try_acquire_permit()) {
    if (const Result<> result = co_await task; !result) {
      log_debug("maintenance of the term of directory {} failed: {}", id.number,
                result.error().to_string());
    }
  }
  maintained_directories_.erase(id);
}

Task<Result<>> DirectoryTerms::maintain_term(TermId id, Maintenance maintenance) {
  if (maintenance == Maintenance::kCheck) {
    schedule_check(id, kCheckInterval);
    const LockedDirectory directory = CO_TRY(co_await lock_open_term(id, LockMode::kProtectedRead));
    co_return directory.directory ? co_await refresh_summary(directory) : Result<>();
  }
  if (!CO_TRY(co_await lock_open_term(id, LockMode::kProtectedRead)).directory) {
    co_return {};
  }
  CO_TRY(co_await wait_for_retry(0));
  const LockGuard election = CO_TRY(co_await elect_maintainer(volume_, id.directory));
  co_return co_await try_close_term(id, kBackgroundLockTimeout, maintenance == Maintenance::kRenew);
}

Task<> DirectoryTerms::run_maintenance() {
  while (true) {
    while (check_times_.empty() && !exchange_.is_serving()) {
      co_await term_added_.wait();
    }
    co_await sleep_for(volume_.get_loop(), kMaintenanceInterval);
    if (volume_.view->has_unreachable_node()) {
      continue;
    }
    const auto start_maintenance = [this](TermId id, Maintenance maintenance) {
      start_task(id.directory, maintain_term(id, maintenance));
    };
    for (const auto& [id, change_count, recent_count] :
         exchange_.measure_activity(kActivityPeriod)) {
      if (apply_hint(volume_, recent_count < kMinChangeCountPerPeriod)) {
        start_maintenance(id, Maintenance::kClose);
      } else if (apply_hint(volume_, change_count >= kMaxChangeCount)) {
        start_maintenance(id, Maintenance::kRenew);
      }
    }
    for (const auto& [id, check_time] : check_times_) {
      if (exchange_.find_server(id) == nullptr) {
        start_maintenance(id, Maintenance::kRenew);
      } else if (check_time <= volume_.get_loop().get_time()) {
        start_maintenance(id, Maintenance::kCheck);
      }
    }
  }
}

}  // namespace rollfs
