#include "disk/suspendable_device.h"

#include "base/scope_exit.h"

namespace rollfs {

template <typename T>
Task<T> SuspendableDevice::execute_command(Task<T> command) {
  while (is_suspended_) {
    co_await resumed_.wait();
  }
  ++running_count_;
  const ScopeExit finish([this] {
    if (--running_count_ == 0) {
      drained_.notify_all();
    }
  });
  co_return co_await command;
}

Task<> SuspendableDevice::suspend() {
  is_suspended_ = true;
  while (running_count_ > 0) {
    co_await drained_.wait();
  }
  co_await device_->drain_cancelled_commands();
}

void SuspendableDevice::resume() {
  is_suspended_ = false;
  resumed_.notify_all();
}

Task<Result<Buffer>> SuspendableDevice::read(uint64_t offset, size_t size) {
  return execute_command(device_->read(offset, size));
}

Task<Result<>> SuspendableDevice::write(uint64_t offset, BufferList data, Durability durability) {
  return execute_command(device_->write(offset, std::move(data), durability));
}

Task<Result<>> SuspendableDevice::flush() { return execute_command(device_->flush()); }

Task<Result<>> SuspendableDevice::discard(uint64_t offset, uint64_t size) {
  return execute_command(device_->discard(offset, size));
}

Task<Result<>> SuspendableDevice::register_key(ReservationKey key) {
  return execute_command(device_->register_key(key));
}

Task<Result<>> SuspendableDevice::unregister_key() {
  return execute_command(device_->unregister_key());
}

Task<Result<>> SuspendableDevice::reserve() { return execute_command(device_->reserve()); }

Task<Result<>> SuspendableDevice::preempt_and_abort(ReservationKey victim) {
  return execute_command(device_->preempt_and_abort(victim));
}

Task<Result<std::vector<ReservationKey>>> SuspendableDevice::read_keys() {
  return execute_command(device_->read_keys());
}

Task<Result<std::optional<ReservationKey>>> SuspendableDevice::read_reservation() {
  return execute_command(device_->read_reservation());
}

}  // namespace rollfs
