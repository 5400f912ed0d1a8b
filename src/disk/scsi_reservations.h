// PERSISTENT RESERVE IN and OUT (SPC-4, 6.15 and 6.16) on one path to a SCSI device.
#pragma once

#include <functional>
#include <memory>

#include "disk/reservation_port.h"

namespace rollfs {

struct ScsiReply {
  uint8_t status = 0;
  Bytes sense;
};

// Executes one command. `data` is sent if `is_write`, and is filled otherwise. Fails if the device
// returned no status.
using ScsiTransport =
    std::function<Result<ScsiReply>(ByteSpan command, MutableByteSpan data, bool is_write)>;

// Uses SG_IO, which requires CAP_SYS_RAWIO. `descriptor` must stay open during the call.
Result<ScsiReply> execute_scsi_command(int descriptor, ByteSpan command, MutableByteSpan data,
                                       bool is_write);

// `get_initiator_name` returns "" unless the path uses iSCSI.
std::unique_ptr<ReservationPort> create_scsi_port(ScsiTransport transport,
                                                  std::function<std::string()> get_initiator_name);

}  // namespace rollfs
