#include "membership/key_verifying_device.h"

#include <algorithm>

#include "format/view.h"
#include "membership/retry.h"

namespace rollfs {
namespace {

// check_distinct_initiator() waits for the whole timeout, on a clock that may run faster.
constexpr Duration kMaxSilence = Timeouts().silence * 3 / 4;

}  // namespace

bool KeyVerifyingDevice::has_been_silent() const {
  return loop_.get_time() - write_time_ > kMaxSilence;
}

Task<Result<>> KeyVerifyingDevice::write(uint64_t offset, BufferList data, Durability durability) {
  if (has_been_silent()) {
    return verify_key_and_write(offset, std::move(data), durability);
  }
  write_time_ = loop_.get_time();
  return ForwardingDevice::write(offset, std::move(data), durability);
}

Task<Result<>> KeyVerifyingDevice::verify_key() {
  const Mutex::Guard guard = co_await verification_mutex_.lock();
  if (has_been_silent()) {
    const std::vector<ReservationKey> keys = CO_TRY(co_await retry_operation(
        loop_, [this] { return read_keys(); }, loop_.get_time() + Timeouts().silence));
    if (std::ranges::count(keys, key_) == 0) {
      co_return make_error(kErrorFenced, "reservation key {:#x} is no longer registered", key_);
    }
    write_time_ = loop_.get_time();
  }
  co_return {};
}

Task<Result<>> KeyVerifyingDevice::verify_key_and_write(uint64_t offset, BufferList data,
                                                        Durability durability) {
  CO_TRY(co_await verify_key());
  co_return co_await ForwardingDevice::write(offset, std::move(data), durability);
}

}  // namespace rollfs
