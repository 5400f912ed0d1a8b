// BlockDevice on a block device of the kernel: a SCSI or NVMe disk, or a dm-multipath map.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "disk/device_topology.h"
#include "runtime/reactor.h"

namespace rollfs {

struct KernelDeviceOptions {
  // The wait for the host lock. The commands of a killed process can hold it for a while.
  Duration lock_timeout = 10s;
  std::function<std::unique_ptr<ReservationPort>(dev_t)> create_port = create_device_port;
};

// A registration belongs to the host, so a host has one initiator per device. Reads need no lock.
// The first write, flush, discard or register_key() takes the host lock, or fails with EBUSY; the
// lock lasts until the device is destroyed and its commands have completed. register_key() replaces
// the key of an earlier initiator of the host, and inherits its reservation. It fails with
// EOPNOTSUPP if the device cannot fence, or would not make writes durable.
//
// Every write is durable: the kernel hides the power loss of a device, so a flush could not report
// that volatile writes were lost.
Task<Result<std::unique_ptr<BlockDevice>>> open_kernel_device(Reactor& reactor, std::string path,
                                                              KernelDeviceOptions options = {});

}  // namespace rollfs
