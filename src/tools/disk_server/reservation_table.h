// SCSI persistent reservations of type Write Exclusive, Registrants Only.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "disk/protocol.h"

namespace rollfs {

inline constexpr size_t kMaxInitiatorCount = 2048;

class ReservationTable {
 public:
  // Empty input yields an empty table.
  static Result<ReservationTable> decode(ByteSpan encoded_table);
  [[nodiscard]] Bytes encode() const;

  // Executes kRegister, kUnregister, kReserve or kPreemptAndAbort, and returns the initiators that
  // were preempted. Repeating the last successful request of an initiator succeeds without effect.
  Result<std::vector<InitiatorId>> apply_change(const InitiatorId& initiator,
                                                const DiskRequestHeader& request);

  // Returns what the other ports need to enforce this table.
  [[nodiscard]] ReservationCopy make_copy() const;
  // Adopts the table of a ReservationCopy unless it is older. Returns the initiators that have lost
  // their key, which includes those that have registered another one since.
  Result<std::vector<InitiatorId>> apply_copy(ByteSpan encoded_table);

  [[nodiscard]] uint64_t get_generation() const { return generation_; }
  [[nodiscard]] bool is_write_allowed(const InitiatorId& initiator) const;
  [[nodiscard]] std::vector<ReservationKey> get_keys() const;
  [[nodiscard]] std::optional<ReservationKey> get_holder_key() const;

 private:
  // Outlives the registration: a reissued kRegister must not undo a preemption.
  struct Entry {
    ReservationKey key = 0;  // 0 if not registered.
    uint64_t last_request_id = 0;
    uint64_t generation = 0;  // Of the table when the entry last changed.
  };

  [[nodiscard]] ReservationKey get_key(const InitiatorId& initiator) const;
  Result<> register_key(const InitiatorId& initiator, ReservationKey key);
  Result<> unregister_key(const InitiatorId& initiator);
  Result<> reserve(const InitiatorId& initiator);
  Result<std::vector<InitiatorId>> preempt_key(const InitiatorId& initiator, ReservationKey victim);
  void evict_oldest_unregistered_entry();

  std::map<InitiatorId, Entry> entries_;
  std::optional<InitiatorId> holder_;
  uint64_t generation_ = 0;
};

}  // namespace rollfs
