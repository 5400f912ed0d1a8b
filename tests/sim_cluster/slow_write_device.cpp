#include "sim_cluster/slow_write_device.h"

namespace rollfs {
namespace {

class SlowWriteDevice final : public BlockDevice {
 public:
  SlowWriteDevice(Environment environment, std::unique_ptr<BlockDevice> device,
                  const WriteDelay& delay, const uint64_t& size_limit)
      : environment_(environment),
        device_(std::move(device)),
        delay_(delay),
        size_limit_(size_limit) {}

  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override {
    if (delay_.max_delay > Duration() && offset >= delay_.first_offset &&
        get_total_size(data) == get_sector_size()) {
      co_await sleep_for(environment_.loop,
                         Duration(environment_.random.generate_below(delay_.max_delay.count())));
    }
    co_return co_await device_->write(offset, std::move(data), durability);
  }

  [[nodiscard]] uint64_t get_size() const override {
    return std::min(device_->get_size(), size_limit_);
  }
  [[nodiscard]] uint32_t get_sector_size() const override { return device_->get_sector_size(); }
  Task<Result<Buffer>> read(uint64_t offset, size_t size) override {
    return device_->read(offset, size);
  }
  Task<Result<>> flush() override { return device_->flush(); }
  Task<Result<>> discard(uint64_t offset, uint64_t size) override {
    return device_->discard(offset, size);
  }
  Task<Result<>> register_key(ReservationKey key) override { return device_->register_key(key); }
  Task<Result<>> unregister_key() override { return device_->unregister_key(); }
  Task<Result<>> reserve() override { return device_->reserve(); }
  Task<Result<>> preempt_and_abort(ReservationKey victim) override {
    return device_->preempt_and_abort(victim);
  }
  Task<Result<std::vector<ReservationKey>>> read_keys() override { return device_->read_keys(); }
  Task<Result<std::optional<ReservationKey>>> read_reservation() override {
    return device_->read_reservation();
  }
  Task<> drain_cancelled_commands() override { return device_->drain_cancelled_commands(); }
  void save_initiator(SnapshotWriter& writer) const override { device_->save_initiator(writer); }
  void restore_initiator(SnapshotReader& reader) override { device_->restore_initiator(reader); }

 private:
  Environment environment_;
  std::unique_ptr<BlockDevice> device_;
  const WriteDelay& delay_;
  const uint64_t& size_limit_;
};

}  // namespace

std::unique_ptr<BlockDevice> create_slow_write_device(Environment environment,
                                                      std::unique_ptr<BlockDevice> device,
                                                      const WriteDelay& delay,
                                                      const uint64_t& size_limit) {
  return std::make_unique<SlowWriteDevice>(environment, std::move(device), delay, size_limit);
}

}  // namespace rollfs
