// Keeps a pause of the daemon from extending a kernel cache timeout beyond the lease.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <ctime>
#include <memory>
#include <optional>
#include <span>

#include "base/result.h"
#include "base/units.h"

namespace rollfs {

// The kernel starts a timeout when it gets the reply, which a stopped process can send arbitrarily
// late. So each reply with a timeout has a deadline. A timer signals the thread at that deadline,
// and the handler, which runs before a resumed thread reaches writev(), zeroes the timeout.
//
// Belongs to the thread that created it.
class PauseGuard {
 public:
  // The longest time until a deadline.
  static constexpr Duration kSendInterval = 100ms;

  static Result<std::unique_ptr<PauseGuard>> create();
  PauseGuard(const PauseGuard&) = delete;
  PauseGuard& operator=(const PauseGuard&) = delete;
  ~PauseGuard();

  // Returns the deadline of the next reply. Replies share a deadline until it expires, so most
  // calls make no system call.
  TimePoint get_send_deadline();

  // Between these calls, the timeouts become 0 once the last returned deadline has expired.
  void begin_send(uint32_t& timeout, uint32_t* second_timeout = nullptr);
  // `timeouts` must stay valid until end_send().
  void begin_send(std::span<uint32_t* const> timeouts);
  void end_send();

 private:
  PauseGuard() = default;
  void handle_expiry();

  std::optional<timer_t> timer_;
  TimePoint deadline_;
  std::atomic<bool> has_expired_ = true;
  std::array<uint32_t*, 2> timeout_pair_{};
  std::atomic<uint32_t* const*> guarded_timeouts_ = nullptr;
  std::atomic<size_t> guarded_timeout_count_ = 0;
};

}  // namespace rollfs
