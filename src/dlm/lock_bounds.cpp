#include "dlm/lock_bounds.h"

#include "dlm/lock_mode.h"

namespace rollfs {
namespace {

LockNameRange get_aligned_range(LockName name) {
  return {{name.type, name.number - (name.number % LockBounds::kRangeSize)},
          LockBounds::kRangeSize};
}

}  // namespace

LockBounds::LockBounds(const LockManagerOptions& options)
    : period_(options.bound_period), max_lock_count_(options.max_bounded_lock_count) {
  for (const uint8_t type : options.transient_types) {
    transient_types_.set(type);
  }
}

LockMode LockBounds::get_mode(LockName name) const {
  LockMode mode = LockMode::kNull;
  for (const LockNameRange range : {get_aligned_range(name), LockNameRange{name, 1}}) {
    if (const auto entry = bounds_.find(range); entry != bounds_.end()) {
      mode = join_modes(mode, entry->second.mode);
    }
  }
  return mode;
}

LockBounds::Coverage LockBounds::cover_request(LockName name, LockMode mode, uint64_t next_sequence,
                                               TimePoint now) {
  for (const LockNameRange range : {get_aligned_range(name), LockNameRange{name, 1}}) {
    if (const auto entry = bounds_.find(range);
        entry != bounds_.end() && is_covering(entry->second.mode, mode)) {
      entry->second.requested_mode = join_modes(entry->second.requested_mode, mode);
      return {.sequence = entry->second.sequence};
    }
  }
  const LockNameRange range = record_miss(name, mode, now);
  Bound& bound = open_bound(range, now);
  lock_count_ += bound.mode == LockMode::kNull ? range.size : 0;
  bound.sequence = next_sequence;
  bound.mode = join_modes(bound.mode, mode);
  bound.requested_mode = join_modes(bound.requested_mode, mode);
  return {next_sequence, range};
}

LockNameRange LockBounds::record_miss(LockName name, LockMode mode, TimePoint now) {
  if (transient_types_[name.type]) {
    return get_aligned_range(name);
  }
  if (is_covering(LockMode::kProtectedRead, mode)) {
    Bound& bound = open_bound(get_aligned_range(name), now);
    if (bound.miss_count + 1 == kMissesPerRange) {
      return get_aligned_range(name);
    }
    ++bound.miss_count;
  } else if (const auto entry = bounds_.find(get_aligned_range(name));
             entry != bounds_.end() && entry->second.mode != LockMode::kNull &&
             ++entry->second.write_miss_count >= kWriteMissesPerRange) {
    return entry->first;
  }
  return {name, 1};
}

LockBounds::Bound& LockBounds::open_bound(LockNameRange range, TimePoint now) {
  const auto [entry, is_new] = bounds_.try_emplace(range);
  if (is_new) {
    periods_.push_back({range, now + period_});
  }
  return entry->second;
}

std::optional<TimePoint> LockBounds::get_period_end() const {
  if (periods_.empty()) {
    return std::nullopt;
  }
  return lock_count_ > max_lock_count_ ? TimePoint() : periods_.front().end_time;
}

LockBounds::Expiry LockBounds::end_period(TimePoint now) {
  const LockNameRange range = periods_.front().range;
  periods_.pop_front();
  const auto entry = bounds_.find(range);
  const LockMode mode = std::exchange(entry->second.requested_mode, LockMode::kNull);
  const LockMode previous_mode = std::exchange(entry->second.mode, mode);
  if (mode == LockMode::kNull) {
    bounds_.erase(entry);
    lock_count_ -= previous_mode != LockMode::kNull ? range.size : 0;
  } else {
    entry->second.write_miss_count = 0;
    periods_.push_back({range, now + period_});
  }
  return {mode != previous_mode ? range : LockNameRange{}, previous_mode};
}

std::vector<LockNameRange> LockBounds::list_ranges() const {
  std::vector<LockNameRange> ranges;
  for (const auto& [range, bound] : bounds_) {
    if (bound.mode != LockMode::kNull) {
      ranges.push_back(range);
    }
  }
  return ranges;
}

}  // namespace rollfs
