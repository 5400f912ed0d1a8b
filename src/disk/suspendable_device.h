// A disk whose commands can be held back, so that another process can take over its initiator.
#pragma once

#include <memory>

#include "base/work_counters.h"
#include "disk/block_device.h"
#include "runtime/sync.h"

namespace rollfs {

class SuspendableDevice final : public BlockDevice {
 public:
  explicit SuspendableDevice(std::unique_ptr<BlockDevice> device) : device_(std::move(device)) {}

  // Holds back new commands until resume(), also if cancelled. Returns when no earlier command can
  // execute any more.
  Task<> suspend();
  void resume();
  [[nodiscard]] bool is_idle() const { return running_count_ == 0 && !is_suspended_; }

  [[nodiscard]] uint64_t get_size() const override { return device_->get_size(); }
  [[nodiscard]] uint32_t get_sector_size() const override { return device_->get_sector_size(); }
  [[nodiscard]] uint64_t get_identity() const override { return device_->get_identity(); }

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override;
  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override;
  bool may_have_repeated_write(TimePoint issue_time) override {
    return device_->may_have_repeated_write(issue_time);
  }
  Task<Result<>> flush() override;
  Task<Result<>> discard(uint64_t offset, uint64_t size) override;
  Task<Result<>> register_key(ReservationKey key) override;
  Task<Result<>> unregister_key() override;
  Task<Result<>> reserve() override;
  Task<Result<>> preempt_and_abort(ReservationKey victim) override;
  void tolerate_late_writes() override { device_->tolerate_late_writes(); }
  Task<Result<std::vector<ReservationKey>>> read_keys() override;
  Task<Result<std::vector<ReservationKey>>> select_host_keys(
      std::vector<ReservationKey> keys) override {
    return device_->select_host_keys(std::move(keys));  // No node is suspended during its join.
  }
  Task<Result<std::optional<ReservationKey>>> read_reservation() override;

  Task<> drain_cancelled_commands() override { return device_->drain_cancelled_commands(); }
  void save_initiator(StateWriter& writer) const override { device_->save_initiator(writer); }
  void restore_initiator(StateReader& reader) override { device_->restore_initiator(reader); }

 private:
  // `command` has not started, since a Task starts when it is awaited.
  template <typename T>
  Task<T> execute_command(Task<T> command, uint64_t WorkCounters::* counter);

  std::unique_ptr<BlockDevice> device_;
  bool is_suspended_ = false;
  size_t running_count_ = 0;
  WaitQueue resumed_;
  WaitQueue drained_;
};

}  // namespace rollfs
