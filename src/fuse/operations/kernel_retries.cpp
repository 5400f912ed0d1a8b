#include "fuse/operations/kernel_retries.h"

namespace rollfs {
namespace {

constexpr Duration kRetryTimeout = 1s;

}  // namespace

void KernelRetries::begin_retry(uint32_t thread_id, NameView name,
                                std::optional<InodeId> found_file) {
  end_retry(thread_id);
  const TimePoint expiry = loop_.get_time() + kRetryTimeout;
  retries_[thread_id] = {{name.parent, std::string(name.text)}, found_file, expiry};
  expiries_.spawn(expire_retry(thread_id, expiry));
  if (thread_id == 0) {
    end_retry(thread_id);  // All callers outside the PID namespace share this identifier.
  }
}

std::optional<InodeId> KernelRetries::take_found_file(uint32_t thread_id, NameView name) {
  const auto found = retries_.find(thread_id);
  return found != retries_.end() && name == found->second.name
             ? std::exchange(found->second.found_file, std::nullopt)
             : std::nullopt;
}

void KernelRetries::end_retry(uint32_t thread_id) {
  if (const auto retry = retries_.extract(thread_id)) {
    if (const std::optional<InodeId> file = retry.mapped().found_file) {
      filesystem_.drop_references(*file, 1);
    }
  }
}

void KernelRetries::end_all_retries() {
  while (!retries_.empty()) {
    end_retry(retries_.begin()->first);
  }
}

Task<> KernelRetries::expire_retry(uint32_t thread_id, TimePoint expiry) {
  co_await sleep_until(expiry);
  if (is_retrying(thread_id) && retries_.at(thread_id).expiry == expiry) {
    end_retry(thread_id);
  }
}

}  // namespace rollfs
