// Persistent reservations over all paths to a device. SCSI registers each path separately.
#pragma once

#include <functional>
#include <memory>

#include "disk/reservation_port.h"

namespace rollfs {

struct ReservationPath {
  std::string name;
  std::unique_ptr<ReservationPort> port;
};

// Returns the paths that may currently be reachable. Called once per command.
using PathLister = std::function<Result<std::vector<ReservationPath>>()>;

// register_key() covers the paths that are reachable at that time. No path is registered later,
// because that could undo a preemption; a write on such a path fails with a reservation conflict.
std::unique_ptr<ReservationPort> create_multipath_port(PathLister list_paths);

}  // namespace rollfs
