// The client of one port of the disk stand-in.
#pragma once

#include "disk/handshake.h"

namespace rollfs {

// The whole disk if the stand-in has one port.
class PortDevice : public BlockDevice {
 public:
  // `first` is the connection of the small lane. See DeviceOptions for `waits_for_repair`.
  static std::unique_ptr<PortDevice> create(Environment environment, const DiskEndpoint& endpoint,
                                            const DiskClientIdentity& identity,
                                            DiskConnection first, bool waits_for_repair);

  // True if commands of a lane have been waiting since before `time`, without any completion.
  [[nodiscard]] virtual bool is_stalled_since(TimePoint time) const = 0;

  // Only for the authority. Returns its reservation table, and nothing if that still has
  // `known_generation`.
  virtual Task<Result<std::optional<ReservationCopy>>> export_reservations(
      uint64_t known_generation) = 0;
  // For the other ports. Returns once the port enforces `copy` or a newer table.
  virtual Task<Result<>> import_reservations(ReservationCopy copy) = 0;
  // Lets flush() succeed again, as register_key() does.
  virtual void forget_lost_writes() = 0;
};

// Commands that are this late mean that their lane or port has failed.
inline constexpr Duration kMaxLaneLag = 3s;
inline constexpr Duration kFailedLanePollInterval = 20ms;

}  // namespace rollfs
