#include "fuse/data/cached_size.h"

#include <utility>

namespace rollfs {
namespace {

constexpr uint32_t kRefetchCountBeforeForcing = 2;

}  // namespace

void CachedSize::raise_to(uint64_t size) {
  target_ = std::max(target_, size);
  if (limit_) {
    limit_ = std::max(*limit_, size);
  }
}

void CachedSize::reset_goals(uint64_t size) {
  limit_ = target_ = size;
  is_unreachable_ = false;
  can_force_ = true;
}

void CachedSize::set_descriptors(bool has_reader, bool has_writer) {
  has_reader_ = has_reader;
  if (!std::exchange(has_writer_, has_writer) || !has_writer) {
    finish_extension();
    append_offsets_ = get_next_append_offsets();
  }
  if (!is_open()) {
    finish_creation();
    is_inflation_required_ = is_unreachable_ = false;
  }
  // Later, the next holder of the lock could be waiting for a page.
  needs_lock_pass_ |= has_reader && forced_ && forced_->may_resize;
}

void CachedSize::begin_locked_request(LockedRequest kind) {
  if (kind != LockedRequest::kWrite || forced_) {
    finish_locked_call();
  }
  ++locked_request_count_;
  is_unstable_ = kind == LockedRequest::kUnstable;
  has_unfinished_call_ = true;
  needs_lock_pass_ = is_lock_pass_valid_ = false;
}

void CachedSize::end_locked_request() {
  locked_request_count_ -= std::min(locked_request_count_, 1U);
  is_unstable_ = allows_refetch_ = false;
  resume_extension();
  append_offsets_ = get_next_append_offsets();
}

void CachedSize::record_extension(uint64_t size) {
  extension_ = {std::max(extension_.min, size), std::max(extension_.max, size)};
  later_extension_ = std::max(later_extension_, size);
  inherited_offsets_.max = std::max(inherited_offsets_.max, size);
  is_refetch_overtaken_ |= refetched_ && refetched_->size < size;
  if (created_ && created_->size < size) {
    overtake_callers(size);
    target_ = std::max(target_, std::min(size, limit_.value_or(size)));
  }
}

void CachedSize::merge_extension() {
  extension_.min = 0;
  finish_extension();
}

void CachedSize::suspend_extension() {
  if (const uint64_t size = extension_.max; limit_ && size > *limit_) {
    merge_extension();
    suspended_extension_ = std::max(suspended_extension_, size);
    allows_refetch_ |= !is_locked();
  }
}

void CachedSize::resume_extension() {
  if (const uint64_t size = is_locked() ? 0 : std::exchange(suspended_extension_, 0)) {
    lower_to(std::max(target_, get_bounds().max));
    extension_.max = std::max(extension_.max, size);
    is_refetch_overtaken_ |= refetched_.has_value();
  }
}

CachedSize::Caller CachedSize::make_caller(uint64_t size) {
  target_ = std::min(target_, size);
  if (limit_) {
    limit_ = size;
  }
  inherited_offsets_.include(size);
  const Caller caller{.size = size, .may_resize = !is_exact(size)};
  overtake_callers(size);
  return caller;
}

void CachedSize::overtake_callers(uint64_t size) {
  for (std::optional<Caller>* caller : {&forced_, &created_, &refetched_}) {
    if (*caller && (*caller)->size != size) {
      (*caller)->may_resize = (*caller)->may_be_overtaken = true;
    }
  }
}

void CachedSize::record_forced_reply(uint64_t size) {
  if (is_unstable_ && refetched_) {
    finish_refetch_reply();
    is_refetch_overtaken_ = true;
  }
  forced_ = make_caller(size);
  forced_->is_truncation = is_unstable_;
  if (may_creation_undo(size)) {
    forced_->may_be_overtaken = true;
    reset_goals(size);
  }
}

void CachedSize::record_create_reply(uint64_t size) {
  created_ = make_caller(size);
  needs_parent_pass_ = is_parent_pass_valid_ = false;
  widen_append_offsets();
}

void CachedSize::record_refetch_reply(uint64_t size, uint64_t call_id) {
  refetched_ = make_caller(size);
  zeroed_offsets_[call_id] = size;
  is_refetch_valid_ = true;
  widen_append_offsets();
}

void CachedSize::record_unguarded_size(uint64_t size) {
  has_unguarded_caller_ |= !is_open() && !is_exact(size);
  if (size < kMaxFileSize) {
    inherited_offsets_.include(size);
  }
  overtake_callers(size);
  settle_size(size);
  widen_append_offsets();
}

// The kernel may have stored `size`, before or after the other changes.
void CachedSize::settle_size(uint64_t size) {
  settled_.include(size);
  extension_.min = std::min(extension_.min, size);
  stored_.min = std::min(stored_.min, size);
  discard_observations();
}

void CachedSize::finish_extension() {
  resume_extension();
  if (extension_.max > 0) {
    settled_ = {std::max(settled_.min, extension_.min), std::max(settled_.max, extension_.max)};
    extension_ = {0, 0};
    later_extension_ = 0;
    discard_observations();
  }
}

void CachedSize::finish_locked_call() {
  has_unfinished_call_ = false;
  finish_extension();
  if (const std::optional<Caller> caller = std::exchange(forced_, {})) {
    settle_size(caller->size);
    if (!caller->may_be_overtaken) {
      settled_ = {caller->size, caller->size};
    }
  }
}

void CachedSize::finish_creation() {
  if (const std::optional<Caller> caller = std::exchange(created_, {})) {
    settle_size(caller->size);
  }
}

void CachedSize::finish_refetch_reply() {
  if (const std::optional<Caller> caller = std::exchange(refetched_, {})) {
    settle_size(caller->size);
  }
}

void CachedSize::remove_reached_goals() {
  if (target_ > 0 && !is_raising_to(target_)) {
    target_ = 0;
  }
  if (limit_ && (get_bounds().max <= *limit_ || !is_open() || is_unreachable_)) {
    limit_.reset();
    ++lowering_count_;
    refetch_count_ = 0;
    allows_refetch_ = false;
  }
}

bool CachedSize::needs_inflation() const {
  return is_inflation_required_ && settled_.min <= kMaxFileSize;
}

// The holder of the lock can be waiting for the pin of an earlier refetch.
bool CachedSize::can_refetch() const {
  return !is_unstable_ && extension_.max <= limit_.value_or(0) &&
         (forced_ ? forced_->may_be_overtaken
                  : allows_refetch_ || !can_force_ || !zeroed_offsets_.empty());
}

// A caller stores its size before it waits for the pages, whose READs can be waiting for the goal.
bool CachedSize::can_caller_reach_goal() const {
  return std::ranges::any_of(list_callers(), [this](const std::optional<Caller>* caller) {
    return *caller && limit_ && settled_.max > *limit_ && settled_.max > (*caller)->size;
  });
}

bool CachedSize::needs_step(SizeStep step) const {
  const bool has_goal = target_ > 0 || limit_;
  switch (step) {
    case SizeStep::kStore:  // Without a lease, a caller can wait for a page until the rejoin.
      return needs_inflation() ||
             (target_ > 0 && include_callers({target_, target_}).min == target_);
    case SizeStep::kPassLock:
      return !is_locked() &&
             (needs_lock_pass_ || (forced_ && (has_goal || is_inflation_required_)) ||
              (limit_ && extension_.max > *limit_));
    case SizeStep::kPassParentLock:
      return created_ && (needs_parent_pass_ || has_goal || is_inflation_required_);
    case SizeStep::kRefetch:
      return limit_ && settled_.max > *limit_ && can_refetch() && !is_running(SizeStep::kStore);
    case SizeStep::kForce:
      return limit_ && can_force_ && !forced_ &&
             (!allows_refetch_ || refetch_count_ >= kRefetchCountBeforeForcing);
    case SizeStep::kObserve:
      return (can_caller_reach_goal() || (limit_ && (may_extend_beyond(*limit_) ||
                                                     (is_unstable_ && settled_.min <= *limit_)))) &&
             is_open() && !is_unreachable_ && !is_running(SizeStep::kStore);
    case SizeStep::kUnblockCaller:
      return is_blocked_by_caller();
  }
  return false;
}

std::optional<SizeStep> CachedSize::begin_step() {
  if (is_locked()) {  // A WRITE, which can be waiting for the lowering.
    suspend_extension();
  }
  remove_reached_goals();
  size_t index = 0;
  while (index < kStepCount &&
         (running_steps_[index] || !needs_step(static_cast<SizeStep>(index)))) {
    ++index;
  }
  if (index == kStepCount) {
    return std::nullopt;
  }
  running_steps_.set(index);
  const auto step = static_cast<SizeStep>(index);
  switch (step) {
    case SizeStep::kStore:
      stored_.min = stored_.max = needs_inflation() ? inflate_size(get_final_min_size()) : target_;
      discard_observations();
      widen_append_offsets();
      if (stored_.max > kMaxFileSize) {
        overtake_callers(stored_.max);
      } else {
        inherited_offsets_.max = std::max(inherited_offsets_.max, stored_.max);
      }
      break;
    case SizeStep::kPassLock:
      needs_lock_pass_ = false;
      is_lock_pass_valid_ = true;
      later_extension_ = 0;
      later_append_offsets_ = get_next_append_offsets();
      break;
    case SizeStep::kPassParentLock:
      is_parent_pass_valid_ = true;
      break;
    case SizeStep::kRefetch:
      is_refetch_valid_ = true;
      is_refetch_overtaken_ = false;
      break;
    case SizeStep::kObserve:
      is_observation_valid_ = true;
      break;
    case SizeStep::kForce:
    case SizeStep::kUnblockCaller:
      break;
  }
  return step;
}

void CachedSize::end_step(SizeStep step, std::optional<uint64_t> size) {
  running_steps_.reset(to_index(step));
  const auto observe_size = [&](bool is_valid) {
    is_unreachable_ = !size && is_open();
    if (size && is_valid && is_open()) {
      if (*size > include_callers(settled_).max && *size == extension_.max) {
        merge_extension();
      }
      settled_ = {*size, *size};
    }
  };
  switch (step) {
    case SizeStep::kStore:
      settled_ = {std::max(settled_.min, stored_.min), std::max(settled_.max, stored_.max)};
      stored_ = {0, 0};
      break;
    case SizeStep::kPassLock:
      if (is_lock_pass_valid_) {
        finish_locked_call();
        append_offsets_ = later_append_offsets_;
      } else if (extension_.max > later_extension_) {
        settled_.max = std::max(settled_.max, std::exchange(extension_.max, later_extension_));
        extension_.min = std::min(extension_.min, extension_.max);
        discard_observations();
      }
      break;
    case SizeStep::kPassParentLock:
      if (is_parent_pass_valid_) {
        finish_creation();
      }
      break;
    case SizeStep::kRefetch: {
      const bool is_valid = is_refetch_valid_ && !is_refetch_overtaken_;
      finish_refetch_reply();
      observe_size(is_valid);
      refetch_count_ += limit_ ? 1 : 0;
      break;
    }
    case SizeStep::kForce:
      can_force_ = size.has_value();
      break;
    case SizeStep::kObserve:
      observe_size(is_observation_valid_);
      break;
    case SizeStep::kUnblockCaller:
      break;
  }
}

SizeBounds CachedSize::include_callers(SizeBounds bounds) const {
  for (const std::optional<Caller>* caller : list_callers()) {
    if (*caller) {
      bounds.include((*caller)->size);
    }
  }
  return bounds;
}

SizeBounds CachedSize::get_bounds() const {
  return include_callers({settled_.min, std::max({settled_.max, stored_.max, extension_.max})});
}

uint64_t CachedSize::get_final_min_size() const {
  uint64_t size = forced_ && !forced_->may_be_overtaken ? forced_->size
                                                        : std::max(settled_.min, extension_.min);
  for (const std::optional<Caller>* caller : list_callers()) {
    size = *caller ? std::min(size, (*caller)->size) : size;
  }
  return size;
}

bool CachedSize::may_refetch_zero_data(uint64_t end) const {
  return std::ranges::any_of(zeroed_offsets_, [end](auto entry) { return entry.second < end; });
}

bool CachedSize::may_zero_data(uint64_t end) const {
  // Until a truncation returns, the pinned file has only zeros beyond a refetched size.
  if (!is_unstable_ && !(forced_ && forced_->is_truncation) && may_refetch_zero_data(end)) {
    return true;
  }
  return std::ranges::any_of(list_callers(), [end](const std::optional<Caller>* caller) {
    return *caller && (*caller)->may_resize && (*caller)->size < end;
  });
}

SizeBounds CachedSize::get_next_append_offsets() const {
  const uint64_t min_size = get_final_min_size();
  if (forced_ && !forced_->may_be_overtaken) {
    return {min_size, forced_->size};
  }
  if (!is_inflated()) {
    return {min_size, std::max(get_bounds().max, suspended_extension_)};
  }
  // The inflation hides which of the other sizes the kernel can have had.
  SizeBounds offsets = append_offsets_;
  for (const uint64_t size : {min_size, extension_.max, suspended_extension_, stored_.max}) {
    if (size >= min_size && size <= kMaxFileSize) {
      offsets.include(size);
    }
  }
  return include_callers(offsets);
}

SizeBounds CachedSize::get_future_append_offsets() const {
  SizeBounds offsets = get_next_append_offsets();
  offsets.include(append_offsets_.min);
  offsets.include(append_offsets_.max);
  return offsets.intersect(inherited_offsets_);
}

void CachedSize::widen_append_offsets() {
  const SizeBounds next = get_next_append_offsets();
  for (SizeBounds* offsets : {&append_offsets_, &later_append_offsets_}) {
    offsets->include(next.min);
    offsets->include(next.max);
  }
}

bool CachedSize::has_outdated_append_offsets() const {
  return has_writer_ && !is_locked() && append_offsets_ != get_next_append_offsets();
}

bool CachedSize::may_caller_wait_for_pages(SizeStep step) const {
  const std::optional<Caller>& caller = step == SizeStep::kPassLock ? forced_ : created_;
  return caller && caller->may_resize && has_reader_;
}

bool CachedSize::is_waiting_for_caller() const {
  return is_running(SizeStep::kPassLock) || is_running(SizeStep::kPassParentLock) ||
         !zeroed_offsets_.empty();
}

bool CachedSize::accepts_refetch_reply() const {
  return is_running(SizeStep::kRefetch) && can_refetch() && is_open();
}

bool CachedSize::is_blocked_by_caller() const {
  const auto is_blocking = [this](const std::optional<Caller>* caller) {
    return *caller && ((*caller)->size < target_ ||
                       (limit_ && ((*caller)->size > *limit_ || (*caller)->may_be_overtaken)));
  };
  // The replies to the holder of the lock wait for the caller of a CREATE.
  return has_reader_ && (std::ranges::any_of(list_callers(), is_blocking) ||
                         (limit_ && created_ && created_->may_resize));
}

}  // namespace rollfs
