#include "sim_cluster/slow_write_device.h"

#include "disk/forwarding_device.h"

namespace rollfs {
namespace {

class SlowWriteDevice final : public ForwardingDevice {
 public:
  SlowWriteDevice(Environment environment, std::unique_ptr<BlockDevice> device,
                  const WriteDelay& delay, const uint64_t& size_limit)
      : ForwardingDevice(*device),
        environment_(environment),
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
