#include "disk/fencing_support.h"

namespace rollfs {
namespace {

// Keys are random, so no initiator has this one.
constexpr ReservationKey kUnusedKey = 0x726f'6c6c'6673'3f3f;

Result<> register_and_verify(ReservationPort& port, ReservationKey key) {
  const ReservationCapabilities capabilities = TRY(port.read_capabilities());
  if (!capabilities.supports_registrants_only) {
    return make_error(EOPNOTSUPP, "it has no Write Exclusive, Registrants Only reservations");
  }
  if (!capabilities.supports_persistence) {
    return make_error(EOPNOTSUPP, "its reservations do not persist through a power loss");
  }
  TRY(port.register_key(key));
  const bool is_persistent = TRY(port.is_persistence_active());
  if (!is_persistent) {
    return make_error(EOPNOTSUPP, "it ignores the request to persist its reservations");
  }
  // No capability bit covers this command. For an absent victim, a device that has it reports a
  // conflict (SCSI) or may do nothing (NVMe).
  const Result<> preemption = port.preempt_and_abort(key, kUnusedKey);
  return preemption || preemption.error().code == kErrorFenced ? Result<>() : preemption;
}

}  // namespace

Result<> register_if_able_to_fence(ReservationPort& port, ReservationKey key) {
  Result<> result = register_and_verify(port, key);
  if (!result && result.error().code == EOPNOTSUPP) {
    return add_context(result.error(), "the device cannot fence a failed node");
  }
  return result;
}

Result<> preempt_and_abort_all(ReservationPort& port, ReservationKey key, ReservationKey victim) {
  const std::optional<ReservationKey> holder = TRY(port.read_reservation());
  // A conflict may answer the repetition of a command that has removed the victim.
  Result<> result = port.preempt_and_abort(key, victim);
  if (holder == key && (result || result.error().code == kErrorFenced)) {
    TRY(port.preempt_and_abort(key, key));
  }
  return result;
}

}  // namespace rollfs
