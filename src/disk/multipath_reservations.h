// Persistent reservations over all paths to a device. SCSI registers each path separately.
#pragma once

#include <functional>
#include <memory>

#include "disk/reservation_port.h"

namespace rollfs {

struct ReservationPath {
  std::string name;
  std::unique_ptr<ReservationPort> port;
  bool is_failed = false;  // The multipath map sends no command on it.
};

// Returns the paths that may currently be reachable. Called once per command.
using PathLister = std::function<Result<std::vector<ReservationPath>>()>;

// register_key() covers the paths that are reachable at that time, and confirm_registration() adds
// the others. The latter can register a preempted key for a moment, so the host must not write
// during the call, nor ever again under that key if it fails with another error than
// kErrorUnreachable. A command on a failed path can take until its timeout, so it is a last resort.
// With `is_lio`, a preemption that has timed out is repeated on the same path.
std::unique_ptr<ReservationPort> create_multipath_port(PathLister list_paths, bool is_lio = false);

}  // namespace rollfs
