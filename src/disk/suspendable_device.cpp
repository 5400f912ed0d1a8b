#include "disk/suspendable_device.h"

#include "base/scope_exit.h"

namespace rollfs {

template <typename T>
Task<T> SuspendableDevice::execute_command(Task<T> command, uint64_t WorkCounters::* counter) {
  while (is_suspended_) {
    co_await resumed_.wait();
  }
  ++(get_work_counters().*counter);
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
  return execute_command(device_->read(offset, size), &WorkCounters::disk_reads);
}

Task<Result<>> SuspendableDevice::write(uint64_t offset, BufferList data, Durability durability) {
  return execute_command(device_->write(offset, std::move(data), durability),
                         durability == Durability::kDurable ? &WorkCounters::disk_durable_writes
                                                            : &WorkCounters::disk_cached_writes);
}

Task<Result<>> SuspendableDevice::flush() {
  return execute_command(device_->flush(), &WorkCounters::disk_flushes);
}

Task<Result<>> SuspendableDevice::discard(uint64_t offset, uint64_t size) {
  return execute_command(device_->discard(offset, size), &WorkCounters::disk_discards);
}

Task<Result<>> SuspendableDevice::register_key(ReservationKey key) {
  return execute_command(device_->register_key(key), &WorkCounters::disk_reservation_commands);
}

Task<Result<>> SuspendableDevice::unregister_key() {
  return execute_command(device_->unregister_key(), &WorkCounters::disk_reservation_commands);
}

Task<Result<>> SuspendableDevice::reserve() {
  return execute_command(device_->reserve(), &WorkCounters::disk_reservation_commands);
}

Task<Result<>> SuspendableDevice::preempt_and_abort(ReservationKey victim) {
  return execute_command(device_->preempt_and_abort(victim),
                         &WorkCounters::disk_reservation_commands);
}

Task<Result<std::vector<ReservationKey>>> SuspendableDevice::read_keys() {
  return execute_command(device_->read_keys(), &WorkCounters::disk_reservation_commands);
}

Task<Result<std::optional<ReservationKey>>> SuspendableDevice::read_reservation() {
  return execute_command(device_->read_reservation(), &WorkCounters::disk_reservation_commands);
}

}  // namespace rollfs
