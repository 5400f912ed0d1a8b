// Keeps a node that resumes from a pause from writing under the registration of another host.
#pragma once

#include "disk/forwarding_device.h"
#include "runtime/sync.h"

namespace rollfs {

// A host with the same initiator name takes a silent member for an earlier mount of its own, and
// replaces its key. The disk then accepts the writes of both. So after a silence that is long
// enough for that, a write fails with kErrorFenced unless `key` is still registered.
class KeyVerifyingDevice final : public ForwardingDevice {
 public:
  KeyVerifyingDevice(EventLoop& loop, BlockDevice& disk, const ReservationKey& key)
      : ForwardingDevice(disk), loop_(loop), key_(key), write_time_(loop.get_time()) {}

  Task<Result<>> write(uint64_t offset, BufferList data, Durability durability) override;

 private:
  [[nodiscard]] bool has_been_silent() const;
  Task<Result<>> verify_key();
  Task<Result<>> verify_key_and_write(uint64_t offset, BufferList data, Durability durability);

  EventLoop& loop_;
  const ReservationKey& key_;
  TimePoint write_time_;  // Of the last issued write.
  Mutex verification_mutex_;
};

}  // namespace rollfs
