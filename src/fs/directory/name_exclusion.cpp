#include "fs/directory/name_exclusion.h"

#include "fs/policy/hint.h"
#include "fs/policy/lock_withdrawal.h"

namespace rollfs {
namespace {

// After this many kName locks in a directory without scratch files, a node locks all its names.
constexpr uint8_t kMaxNameLockCount = 4;

LockName make_directory_lock_name(const Directory& directory) {
  return make_lock_name(LockType::kPendingNames, directory.get_id().number);
}

LockName make_name_lock_name(const Directory& directory, uint64_t hash) {
  return make_lock_name(LockType::kName, make_name_key(directory.get_id(), hash));
}

}  // namespace

// A pending name can outlast the sharing of its directory.
bool NameExclusion::may_have_pending_names(const Directory& directory) {
  return directory.get_fields().times_record != 0;
}

NameExclusion::RequiredLock& NameExclusion::require_lock(LockName name, LockMode mode) {
  auto lock = std::ranges::lower_bound(locks_, name, {}, &RequiredLock::name);
  if (lock == locks_.end() || lock->name != name) {
    lock = locks_.insert(lock, RequiredLock{name});
  }
  lock->mode = std::max(lock->mode, mode);
  return *lock;
}

bool NameExclusion::excludes_other_nodes(LockName name) const {
  if (const auto lock = std::ranges::find(locks_, name, &RequiredLock::name);
      lock != locks_.end() && lock->guard) {
    return lock->guard.get_mode() != LockMode::kConcurrentWrite &&
           lock->guard.get_value() == LockValue{};
  }
  const LockGuard guard = names_->volume_.locks.acquire_if_cached(name, LockMode::kProtectedRead);
  return guard && guard.get_value() == LockValue{};
}

bool NameExclusion::keep_guard(LockName name, LockMode mode) {
  LockGuard& guard = require_lock(name, mode).guard;
  if (!guard) {
    guard = names_->volume_.locks.acquire_if_cached(name, mode);
  }
  return guard && guard.get_mode() == mode;
}

bool NameExclusion::check_name(Directory& directory, uint64_t hash, LockMode mode) {
  if (!may_have_pending_names(directory)) {
    return true;
  }
  const LockName name = make_name_lock_name(directory, hash);
  if (names_->barrier_.is_open() && names_->table_.find(name.number) == nullptr &&
      (excludes_other_nodes(name) || excludes_other_nodes(make_directory_lock_name(directory)))) {
    return true;
  }
  // Only EX ends an ownership, and clears an outdated value.
  if (RequiredLock& lock = require_lock(name, mode); lock.guard) {
    lock.mode = LockMode::kExclusive;
  }
  record_name_lock(directory);
  return false;
}

void NameExclusion::record_name_lock(Directory& directory) {
  const Volume& volume = names_->volume_;
  if (!directory.get_fields().has_term() && !names_->sharing_.has_scratch_files(directory) &&
      !volume.view->has_unreachable_node() &&
      apply_hint(volume, ++directory.name_lock_count >= kMaxNameLockCount)) {
    directory.name_lock_count = 0;
    volume.locks.prefetch(make_directory_lock_name(directory), LockMode::kProtectedRead);
  }
}

bool NameExclusion::check_new_name(Directory& directory, uint64_t hash) {
  if (!check_name(directory, hash)) {
    return false;
  }
  if (may_have_pending_names(directory)) {
    names_->volume_.locks.release_when_idle(make_name_lock_name(directory, hash));
  }
  return true;
}

bool NameExclusion::check_pending_name(const Directory& directory, uint64_t hash) {
  const LockName name = make_name_lock_name(directory, hash);
  const bool has_directory_guard =
      keep_guard(make_directory_lock_name(directory), LockMode::kConcurrentWrite);
  return keep_guard(name, LockMode::kExclusive) && has_directory_guard &&
         names_->barrier_.is_open() && names_->table_.find(name.number) == nullptr;
}

bool NameExclusion::check_directory(const Directory& directory) {
  const LockName name = make_directory_lock_name(directory);
  if (!may_have_pending_names(directory) ||
      (names_->barrier_.is_open() && excludes_other_nodes(name) &&
       names_->table_.list_keys(name.number).empty())) {
    return true;
  }
  require_lock(name, LockMode::kProtectedRead);
  return false;
}

bool NameExclusion::predict_creation(const Directory& directory) {
  if (!directory.get_fields().is_shared || !names_->is_enabled() || names_->creation_credit_ == 0) {
    return false;
  }
  LockManager& locks = names_->volume_.locks;
  const LockName name = make_directory_lock_name(directory);
  if (names_->sharing_.has_scratch_files(directory)) {
    locks.prefetch(name, LockMode::kConcurrentWrite);
  } else if (!locks.acquire_if_cached(name, LockMode::kConcurrentWrite)) {
    return false;  // This node has added no name since the last listing.
  }
  --names_->creation_credit_;
  return true;
}

void NameExclusion::release_locks() {
  for (RequiredLock& lock : locks_) {
    lock.guard = {};
  }
}

Task<Result<>> NameExclusion::acquire_locks() {
  const Volume& volume = names_->volume_;
  release_locks();
  if (!locks_.empty() && !names_->barrier_.is_open()) {
    CO_TRY(co_await names_->barrier_.wait_until_open());
  }
  for (auto& [name, mode, guard] : locks_) {
    std::vector<NameKey> own_keys;
    if (static_cast<LockType>(name.type) == LockType::kName) {
      guard = CO_TRY(co_await (mode == kProbablyExclusive ? volume.locks.acquire_for_update(name)
                                                          : volume.locks.acquire(name, mode)));
      if (guard.get_mode() == LockMode::kExclusive) {
        guard.set_value({});
      }
      own_keys.assign(names_->table_.find(name.number) != nullptr ? 1 : 0, name.number);
    } else {
      guard = CO_TRY(co_await acquire_with_withdrawals(volume, name, mode));
      if (mode == LockMode::kProtectedRead) {
        own_keys = names_->table_.list_keys(name.number);
      }
    }
    if (!own_keys.empty()) {
      CO_TRY(co_await names_->insert_names(std::move(own_keys)));
    }
  }
  co_return {};
}

std::optional<NameValue> NameExclusion::find_value(InodeId parent, std::string_view name) const {
  return decode_name_value(locks_.back().guard.get_value(), parent, name);
}

}  // namespace rollfs
