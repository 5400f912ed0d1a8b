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
// EOPNOTSUPP if the device rejects the command, and EIO. A preemption that has timed out, and may
// still be running, fails with ETIMEDOUT.
class ReservationPort {
 public:
  virtual ~ReservationPort() = default;

  virtual Result<ReservationCapabilities> read_capabilities() = 0;
  virtual Result<bool> is_scsi_device() = 0;
  virtual Result<bool> has_volatile_cache() = 0;
  // True if the current registrations survive a power loss.
  virtual Result<bool> is_persistence_active() = 0;

  // Replaces any key of this host, and requests persistence.
  virtual Result<> register_key(ReservationKey key) = 0;
  // Fails with kErrorFenced unless this host is registered with `key`.
  virtual Result<> confirm_registration(ReservationKey key) = 0;
  virtual Result<> unregister_key(ReservationKey key) = 0;
  virtual Result<> reserve(ReservationKey key) = 0;
  virtual Result<> preempt_and_abort(ReservationKey key, ReservationKey victim) = 0;
  // The same, but the device need not wait for the commands of `victim`.
  virtual Result<> preempt(ReservationKey key, ReservationKey victim) {
    return preempt_and_abort(key, victim);
  }

  // Lists a key once for each path on which it is registered.
  virtual Result<std::vector<ReservationKey>> read_keys() = 0;
  // Returns those of `keys` that the device attributes to this host. Changes no registration.
  virtual Result<std::vector<ReservationKey>> select_host_keys(
      std::vector<ReservationKey> keys) = 0;
  // Fails with EBUSY if the reservation has another type than rollfs uses.
  virtual Result<std::optional<ReservationKey>> read_reservation() = 0;
};

// Returns the one of `keys` with which the single path `port` is registered, if any.
inline Result<std::vector<ReservationKey>> select_registered_key(
    ReservationPort& port, const std::vector<ReservationKey>& keys) {
  for (const ReservationKey key : keys) {
    const Result<> result = port.confirm_registration(key);
    if (result || result.error().code != kErrorFenced) {
      TRY(result);
      return std::vector{key};
    }
  }
  return {};
}

inline Failure make_foreign_reservation_error(unsigned type) {
  return make_error(EBUSY, "other software holds a persistent reservation of type {} on the device",
                    type);
}

}  // namespace rollfs
