#include "base/check.h"
#include "dlm/lock_client.h"
#include "dlm/lock_manager.h"

namespace rollfs {

LockGuard::LockGuard(LockGuard&& other) noexcept
    : lock_(std::exchange(other.lock_, nullptr)), mode_(other.mode_) {}

LockGuard& LockGuard::operator=(LockGuard&& other) noexcept {
  LockGuard previous(std::move(other));
  std::swap(lock_, previous.lock_);
  std::swap(mode_, previous.mode_);
  return *this;
}

LockGuard::~LockGuard() {
  if (lock_ != nullptr) {
    lock_->remove_guard(mode_);
    lock_->get_client().update_lock(*lock_);
  }
}

LockMode LockGuard::get_granted_mode() const { return lock_->get_usable_mode(); }

LockMode LockGuard::get_conflicting_mode() const { return lock_->get_conflicting_mode(); }

WatcherList LockGuard::get_watchers() const {
  return lock_->get_client().find_watchers(lock_->get_name());
}

const LockValue& LockGuard::get_value() const { return lock_->get_value(); }

void LockGuard::set_value(const LockValue& value) {
  CHECK(can_write_value(mode_));
  lock_->get_value() = value;
}

void LockGuard::downgrade(LockMode mode) {
  CHECK(is_covering(mode_, mode));
  lock_->add_guard(mode);
  *this = LockGuard(*lock_, mode);
}

}  // namespace rollfs
