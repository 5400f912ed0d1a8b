#include "dlm/lock_ranges.h"

#include <algorithm>

#include "base/probe.h"
#include "base/scope_exit.h"
#include "dlm/lock_client.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Only protocol 1.2 has implied locks, and every binary that speaks it knows this section.
constexpr StateSection kImpliedSection{"dlm.implied_locks", SectionKind::kCritical};

constexpr int kMaxQuietDurationRatio = 256;
constexpr int kQuietDurationFactor = 4;
constexpr Duration kRequestTimeout = 30s;
constexpr size_t kMaxRequestCount = 4096;

bool is_writable(const CachedLock& range_lock) {
  return is_covering(range_lock.get_usable_mode(), LockMode::kConcurrentWrite);
}

bool has_waiting_reader(const CachedLock& range_lock) {
  return range_lock.get_yielding_conflict() != LockMode::kNull;
}

void set_listed(std::vector<CachedLock*>& locks, CachedLock& lock, bool is_listed) {
  if (is_listed) {
    locks.push_back(&lock);
  } else {
    std::erase(locks, &lock);
  }
}

}  // namespace

LockRanges::LockRanges(EventLoop& loop, LockClient& client, const LockManagerOptions& options)
    : loop_(loop),
      client_(client),
      range_type_(options.range_type),
      requests_(loop),
      yield_tasks_(loop) {
  for (const uint8_t type : options.range_member_types) {
    member_types_.set(type);
  }
}

LockRanges::Range* LockRanges::find_range(uint64_t index) const {
  const auto found = ranges_.find(index);
  return found == ranges_.end() ? nullptr : found->second.get();
}

LockRanges::Range& LockRanges::open_range(uint64_t index) {
  std::unique_ptr<Range>& range = ranges_[index];
  if (!range) {
    range = std::make_unique<Range>(Range{.lock = &client_.open_lock(make_range_name(index)),
                                          .quiet_duration = min_quiet_duration_});
  }
  return *range;
}

void LockRanges::handle_erasure(LockName name) {
  if (name.type == range_type_) {
    ranges_.erase(name.number);
  }
}

bool LockRanges::is_readable(const Range& range) const {
  return range.lock->can_issue_guard(LockMode::kProtectedRead);
}

bool LockRanges::is_readable(uint64_t number) const {
  const Range* range = find_range(number / kSize);
  return range != nullptr && is_readable(*range);
}

bool LockRanges::is_unwritten_since(uint64_t number, TimePoint time) const {
  const Range* range = find_range(number / kSize);
  return range != nullptr && is_readable(*range) && range->write_locks.empty() &&
         range->last_write_time < time;
}

bool LockRanges::is_quiet(const Range& range) const {
  return loop_.get_time() >= range.last_write_time + range.quiet_duration;
}

bool LockRanges::is_yielding(uint64_t number) const {
  const Range* range = find_range(number / kSize);
  return range != nullptr && has_waiting_reader(*range->lock) && is_quiet(*range);
}

void LockRanges::request_range(uint64_t number) {
  if (!is_readable(number) && request_times_.size() < kMaxRequestCount &&
      request_times_.try_emplace(number / kSize, loop_.get_time()).second) {
    requests_.spawn_inline(run_request(number / kSize));
  }
}

Task<bool> LockRanges::try_acquire_range(uint64_t number) {
  const Result<LockGuard> guard = co_await client_.acquire(
      make_range_name(number / kSize), LockMode::kProtectedRead, LockQueueing::kTry);
  co_return guard.has_value();
}

Task<> LockRanges::run_request(uint64_t index) {
  const ScopeExit finish_request([&] {
    request_times_.erase(index);
    request_ended_.notify_all();
  });
  // Without the range, each lock is requested by itself.
  std::ignore = co_await run_with_timeout(
      loop_, kRequestTimeout,
      client_.acquire(make_range_name(index), LockMode::kProtectedRead, LockQueueing::kYielding));
}

Task<> LockRanges::wait_for_request(uint64_t number, Duration max_age) {
  while (true) {
    const auto request = request_times_.find(number / kSize);
    if (request == request_times_.end() || loop_.get_time() >= request->second + max_age) {
      co_return;
    }
    co_await request_ended_.wait_until(request->second + max_age);
  }
}

bool LockRanges::is_implied(LockName name) const {
  const CachedLock* lock = client_.find_lock(name);
  return lock != nullptr && lock->is_implied();
}

LockGuard LockRanges::acquire_if_implied(LockName name) {
  if (!is_readable(name.number)) {
    return {};
  }
  CachedLock& lock = client_.open_lock(name);
  try_imply(lock);
  client_.update_lock(lock);
  return lock.is_implied() ? client_.acquire_if_cached(name, LockMode::kProtectedRead)
                           : LockGuard();
}

LockGuard LockRanges::acquire_without_message(LockName name) {
  LockGuard guard = client_.acquire_if_cached(name, LockMode::kProtectedRead);
  return guard ? std::move(guard) : acquire_if_implied(name);
}

Task<> LockRanges::register_lock(LockName name) {
  while (!is_stopped_ && is_implied(name)) {
    CachedLock& lock = *client_.find_lock(name);
    lock.request_registration();
    client_.update_lock(lock);
    co_await implied_lock_ended_.wait();
  }
}

void LockRanges::stop() {
  is_stopped_ = true;
  requests_.cancel_all();
  yield_tasks_.cancel_all();
  implied_lock_ended_.notify_all();
}

void LockRanges::update_lock(CachedLock& lock) {
  const LockName name = lock.get_name();
  if (member_types_[name.type]) {
    if (lock.awaits_only_read_mode()) {
      try_imply(lock);
    }
    if (update_member(lock)) {
      client_.update_lock(*open_range(name.number / kSize).lock);
    }
  } else if (name.type == range_type_ && member_types_.any()) {
    update_range(open_range(name.number));
  }
}

void LockRanges::try_imply(CachedLock& lock) {
  if (lock.is_blank() && is_readable(lock.get_name().number)) {
    count_probe("dlm.lock_implied");
    lock.imply();
    ++client_.held_lock_count_;
  }
}

bool LockRanges::update_member(CachedLock& lock) {
  RangeMembership& membership = lock.get_range_membership();
  const bool is_implied = lock.is_implied();
  const bool is_write_lock = lock.holds_or_awaits_write_mode();
  const bool has_new_role =
      is_implied != membership.is_listed_as_implied || is_write_lock != membership.is_write_lock;
  if (!has_new_role && !membership.was_written && !lock.is_write_blocked()) {
    return false;
  }
  Range& range = open_range(lock.get_name().number / kSize);
  if (membership.was_written || (is_write_lock && !membership.is_write_lock)) {
    membership.was_written = false;
    range.last_write_time = loop_.get_time();
  }
  if (is_write_lock != membership.is_write_lock) {
    membership.is_write_lock = is_write_lock;
    set_listed(range.write_locks, lock, is_write_lock);
  }
  if (is_implied != membership.is_listed_as_implied) {
    membership.is_listed_as_implied = is_implied;
    set_listed(range.implied_locks, lock, is_implied);
    if (is_implied) {
      ++implied_count_;
      range.is_ending_implied_locks = false;
    } else {
      --implied_count_;
      implied_lock_ended_.notify_all();
    }
  }
  // A write mode can be held without the range: its grant crossed the cancellation of the request,
  // or a release that takes no range locks held it before a live upgrade.
  lock.set_write_blocked(is_write_lock && !is_writable(*range.lock));
  range.has_blocked_writers |= lock.is_write_blocked();
  return has_new_role;
}

void LockRanges::update_range(Range& range) {
  CachedLock& lock = *range.lock;
  // Updating a member changes the lists, and calls this function again.
  if (is_writable(lock) && std::exchange(range.has_blocked_writers, false)) {
    if (std::exchange(range.was_writable, true)) {
      count_probe("dlm.range_taken_back");
      range.quiet_duration = std::min(range.quiet_duration * kQuietDurationFactor,
                                      min_quiet_duration_ * kMaxQuietDurationRatio);
    }
    for (CachedLock* member : std::vector(range.write_locks)) {
      client_.update_lock(*member);
    }
  }
  if (!range.implied_locks.empty() && !is_readable(range) &&
      !std::exchange(range.is_ending_implied_locks, true)) {
    end_implied_locks(range);
  }
  if (!range.write_locks.empty()) {
    lock.request_prefetch(LockMode::kConcurrentWrite);
  }
  lock.set_retained_mode(
      join_modes(range.implied_locks.empty() ? LockMode::kNull : LockMode::kProtectedRead,
                 range.write_locks.empty() ? LockMode::kNull : LockMode::kConcurrentWrite));
  const bool delays_reader =
      has_waiting_reader(lock) && (!range.write_locks.empty() || !is_quiet(range));
  lock.set_yielding_deferred(delays_reader);
  if (delays_reader && !std::exchange(range.has_yield_task, true)) {
    yield_tasks_.spawn(yield_to_readers(lock.get_name().number));
  }
}

// No other node has a write mode on a member, so a registration waits for no guard and no kernel.
void LockRanges::end_implied_locks(Range& range) {
  for (CachedLock* member : std::vector(range.implied_locks)) {
    if (member->is_idle() && !is_in_use_(member->get_name())) {
      member->begin_downconversion(LockMode::kNull);
    } else {
      count_probe("dlm.implied_lock_registered");
      member->request_registration();
    }
    client_.update_lock(*member);
  }
}

// The members go first, so that a local writer never waits for their hooks through the range lock.
Task<> LockRanges::yield_to_readers(uint64_t index) {
  const auto can_lower = [](const CachedLock* member) {
    return member->can_downconvert(LockMode::kProtectedRead);
  };
  while (Range* range = find_range(index)) {
    if (!has_waiting_reader(*range->lock)) {
      range->has_yield_task = false;
      client_.update_lock(*range->lock);
      co_return;
    }
    TimePoint next_attempt_time = range->last_write_time + range->quiet_duration;
    if (is_quiet(*range)) {
      next_attempt_time = loop_.get_time() + range->quiet_duration;
      if (std::ranges::all_of(range->write_locks, can_lower)) {
        count_probe("dlm.range_yielded");
        for (CachedLock* member : std::vector(range->write_locks)) {
          client_.try_downconvert(member->get_name(), LockMode::kProtectedRead);
        }
        client_.update_lock(*range->lock);
      }
    }
    co_await sleep_for(loop_, next_attempt_time - loop_.get_time());
  }
}

bool LockRanges::is_blank_range_lock(const CachedLock& lock) const {
  return lock.get_name().type == range_type_ && lock.is_blank() &&
         ranges_.contains(lock.get_name().number);
}

size_t LockRanges::count_blank_range_locks() const {
  return std::ranges::count_if(ranges_,
                               [](const auto& entry) { return entry.second->lock->is_blank(); });
}

void LockRanges::save_state(StateWriter& writer) const {
  if (implied_count_ == 0) {
    return;
  }
  writer.write_section(kImpliedSection, [&] {
    writer.write_count(implied_count_);
    for (const auto& [index, range] : ranges_) {
      for (const CachedLock* member : range->implied_locks) {
        writer.write(member->get_name());
      }
    }
  });
}

// A range lock must learn of all its members before it is updated, or it could be released.
void LockRanges::restore_state(StateReader& reader, const std::vector<CachedLock*>& locks) {
  reader.read_section(kImpliedSection, [&] {
    for (const LockName name : reader.read<std::vector<LockName>>()) {
      CachedLock* lock = client_.find_lock(name);
      if (reader.require(lock != nullptr && member_types_[name.type] &&
                             lock->get_held_mode() == LockMode::kProtectedRead,
                         "an implied lock is invalid")) {
        lock->restore_implied();
      }
    }
  });
  for (CachedLock* lock : locks) {
    if (member_types_[lock->get_name().type]) {
      update_member(*lock);
    }
  }
}

}  // namespace rollfs
