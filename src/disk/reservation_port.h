// The persistent reservation commands of a kernel block device.
#pragma once

#include "disk/block_device.h"

namespace rollfs {

// The command did not reach the device, or its reply was lost. Linux reports a transport failure of
// a read or a write with the same value.
inline constexpr int kErrorUnreachable = ENOLINK;

struct ReservationCapabilities {
  bool supports_registrants_only = false;  // Write Exclusive, Registrants Only.
  bool supports_persistence = false;       // Through a power loss.
};

// Every method blocks. Errors are kErrorFenced for a reservation conflict, kErrorUnreachable,
// EOPNOTSUPP if the device rejects the command, and EIO.
class ReservationPort {
 public:
  virtual ~ReservationPort() = default;

  virtual Result<ReservationCapabilities> read_capabilities() = 0;
  virtual Result<bool> is_scsi_device() = 0;
  // True if the current registrations survive a power loss.
  virtual Result<bool> is_persistence_active() = 0;

  // Replaces any key of this host, and requests persistence.
  virtual Result<> register_key(ReservationKey key) = 0;
  // Fails with kErrorFenced unless this host is registered with `key`.
  virtual Result<> confirm_registration(ReservationKey key) = 0;
  virtual Result<> unregister_key(ReservationKey key) = 0;
  virtual Result<> reserve(ReservationKey key) = 0;
  virtual Result<> preempt_and_abort(ReservationKey key, ReservationKey victim) = 0;

  // Lists a key once for each path on which it is registered.
  virtual Result<std::vector<ReservationKey>> read_keys() = 0;
  // Fails with EBUSY if the reservation has another type than rollfs uses.
  virtual Result<std::optional<ReservationKey>> read_reservation() = 0;
};

inline Failure make_foreign_reservation_error(unsigned type) {
  return make_error(EBUSY, "other software holds a persistent reservation of type {} on the device",
                    type);
}

}  // namespace rollfs
