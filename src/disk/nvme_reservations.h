// The reservation commands of an NVMe namespace (NVM Express Base Specification 2.0, 7.2 to 7.5).
#pragma once

#include <functional>
#include <memory>

#include "disk/reservation_port.h"

namespace rollfs {

struct NvmeCommand {
  bool is_admin = false;
  bool has_namespace = true;
  uint8_t opcode = 0;  // Its lowest two bits are the direction of the data.
  uint32_t dword10 = 0;
  uint32_t dword11 = 0;
};

// Executes one command on the namespace, and returns the status field of its completion.
using NvmeTransport = std::function<Result<uint16_t>(NvmeCommand command, MutableByteSpan data)>;

// Uses the passthrough ioctls, which require CAP_SYS_ADMIN. `descriptor` must stay open during the
// call.
Result<uint16_t> execute_nvme_command(int descriptor, NvmeCommand command, MutableByteSpan data);

// A registration belongs to the host identifier, so it covers every path of the host.
std::unique_ptr<ReservationPort> create_nvme_port(NvmeTransport transport);

}  // namespace rollfs
