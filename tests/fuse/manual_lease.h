// A MountBackend whose lease the test sets.
#pragma once

#include "node/mount_backend.h"
#include "runtime/sync.h"

namespace rollfs {

class ManualLease final : public MountBackend {
 public:
  [[nodiscard]] TimePoint get_lease_expiry() const override { return expiry_; }
  Task<> wait_for_lease_renewal() override { co_await renewed_.wait(); }
  [[nodiscard]] bool is_waiting_for_disk() override { return is_waiting_for_disk_; }

  void set_waiting_for_disk(bool is_waiting) { is_waiting_for_disk_ = is_waiting; }
  void set_expiry(TimePoint expiry) {
    expiry_ = expiry;
    renewed_.notify_all();
  }

 private:
  TimePoint expiry_ = TimePoint::max();
  bool is_waiting_for_disk_ = false;
  WaitQueue renewed_;
};

}  // namespace rollfs
