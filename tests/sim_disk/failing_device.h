// A device whose reads and writes fail at random, above the retries of the device that it wraps.
#pragma once

#include <memory>

#include "disk/forwarding_device.h"
#include "runtime/environment.h"

namespace rollfs {

class FailingDevice final : public ForwardingDevice {
 public:
  // `failure_percent` must outlive the device, and may change.
  FailingDevice(Environment environment, std::unique_ptr<BlockDevice> device,
                const uint64_t& failure_percent)
      : ForwardingDevice(*device),
        environment_(environment),
        device_(std::move(device)),
        failure_percent_(failure_percent) {}

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override {
    return should_fail() ? fail_command<Buffer>() : device_->read(offset, size);
  }

  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override {
    return should_fail() ? fail_command<void>()
                         : device_->write(offset, std::move(data), durability);
  }

 private:
  static constexpr Duration kRetryDuration = 511ms;

  bool should_fail() {
    return failure_percent_ > 0 && environment_.random.generate_below(100) < failure_percent_;
  }

  template <typename T>
  Task<Result<T>> fail_command() {
    co_await sleep_for(environment_.loop, kRetryDuration);
    co_return make_error(EIO, "injected final I/O error");
  }

  Environment environment_;
  std::unique_ptr<BlockDevice> device_;
  const uint64_t& failure_percent_;
};

}  // namespace rollfs
