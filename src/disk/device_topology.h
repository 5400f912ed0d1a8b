// Finds the paths that carry the reservation commands of a block device, in sysfs.
#pragma once

#include <filesystem>
#include <memory>

#include "disk/repetition_detector.h"
#include "disk/reservation_port.h"

namespace rollfs {

enum class StorageProtocol : uint8_t { kScsi, kNvme };

struct DevicePath {
  std::string name;  // Such as sdb or nvme0n1.
  StorageProtocol protocol = StorageProtocol::kScsi;
  bool is_failed = false;  // As its multipath map reports.

  bool operator==(const DevicePath&) const = default;
};

std::filesystem::path get_sysfs_directory(dev_t device_number);

// `directory` is the sysfs directory of a device. Returns the device itself or, for dm-multipath,
// its paths, without those that the kernel knows to be down. Fails with EOPNOTSUPP for a device
// that is not a whole SCSI logical unit or NVMe namespace. `map_status` is what `dmsetup status`
// prints for a map.
Result<std::vector<DevicePath>> list_device_paths(const std::filesystem::path& directory,
                                                  std::string_view map_status = {});

// Reads the error counters of the device of `directory` or, for dm-multipath, of its paths.
PathErrors read_path_errors(const std::filesystem::path& directory);

// See BlockDevice::get_identity(). A multipath map has the identity of its paths. A device without
// a WWID has another one on each host and after each attachment, since it could be a copy.
uint64_t read_device_identity(const std::filesystem::path& directory);

// True if the identifier of the device, or of one of its paths, has the default prefix of LIO.
bool is_lio_device(const std::filesystem::path& directory);

// Performs no I/O: the port looks up and opens the paths for each command.
std::unique_ptr<ReservationPort> create_device_port(dev_t device_number);

}  // namespace rollfs
