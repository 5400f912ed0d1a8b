// The base of devices that change a few commands of another device.
#pragma once

#include "disk/block_device.h"

namespace rollfs {

class ForwardingDevice : public BlockDevice {
 public:
  explicit ForwardingDevice(BlockDevice& device) : device_(device) {}

  [[nodiscard]] uint64_t get_size() const override { return device_.get_size(); }
  [[nodiscard]] uint32_t get_sector_size() const override { return device_.get_sector_size(); }
  [[nodiscard]] uint64_t get_identity() const override { return device_.get_identity(); }
  Task<Result<Buffer>> read(uint64_t offset, size_t size) override {
    return device_.read(offset, size);
  }
  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override {
    return device_.write(offset, std::move(data), durability);
  }
  bool may_have_repeated_write(TimePoint issue_time) override {
    return device_.may_have_repeated_write(issue_time);
  }
  Task<Result<>> flush() override { return device_.flush(); }
  Task<Result<>> discard(uint64_t offset, uint64_t size) override {
    return device_.discard(offset, size);
  }
  Task<Result<>> register_key(ReservationKey key) override { return device_.register_key(key); }
  Task<Result<>> unregister_key() override { return device_.unregister_key(); }
  Task<Result<>> reserve() override { return device_.reserve(); }
  Task<Result<>> preempt_and_abort(ReservationKey victim) override {
    return device_.preempt_and_abort(victim);
  }
  void tolerate_late_writes() override { device_.tolerate_late_writes(); }
  Task<Result<std::vector<ReservationKey>>> read_keys() override { return device_.read_keys(); }
  Task<Result<std::vector<ReservationKey>>> select_host_keys(
      std::vector<ReservationKey> keys) override {
    return device_.select_host_keys(std::move(keys));
  }
  Task<Result<std::optional<ReservationKey>>> read_reservation() override {
    return device_.read_reservation();
  }
  Task<> drain_cancelled_commands() override { return device_.drain_cancelled_commands(); }
  void save_initiator(StateWriter& writer) const override { device_.save_initiator(writer); }
  void restore_initiator(StateReader& reader) override { device_.restore_initiator(reader); }

 private:
  BlockDevice& device_;
};

}  // namespace rollfs
