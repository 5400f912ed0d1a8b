#include "dlm/lock_pin.h"

#include "dlm/lock_client.h"

namespace rollfs {

LockPin::LockPin(const LockGuard& guard) : lock_(*guard.lock_) {
  lock_.add_pin();
  lock_.get_client().update_lock(lock_);
}

LockPin::~LockPin() {
  lock_.remove_pin();
  lock_.get_client().update_lock(lock_);
}

}  // namespace rollfs
