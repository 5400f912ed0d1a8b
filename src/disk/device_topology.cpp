#include "disk/device_topology.h"

#include <fcntl.h>
#include <linux/dm-ioctl.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>

#include <fstream>

#include "base/file_descriptor.h"
#include "base/hash.h"
#include "base/parse.h"
#include "disk/multipath_reservations.h"
#include "disk/nvme_reservations.h"
#include "disk/scsi_reservations.h"

namespace rollfs {
namespace {

// Returns "" if the attribute does not exist.
std::string read_attribute(const std::filesystem::path& path) {
  std::string value;
  std::ifstream(path) >> value;
  return value;
}

bool is_multipath_map(const std::filesystem::path& directory) {
  return read_attribute(directory / "dm/uuid").starts_with("mpath-");
}

// Appends the device of `directory` to `paths`, unless it is down.
Result<> append_path(const std::filesystem::path& directory, std::vector<DevicePath>& paths) {
  std::error_code error;
  const std::string name = std::filesystem::canonical(directory, error).filename();
  if (error) {
    return make_error(ENODEV, "cannot read {}: {}", directory.string(), error.message());
  }
  if (std::filesystem::exists(directory / "partition", error)) {
    return make_error(EOPNOTSUPP, "{} is a partition, and a reservation covers the whole device",
                      name);
  }
  if (std::filesystem::exists(directory / "nsid", error)) {
    paths.push_back({name, StorageProtocol::kNvme});
  } else if (!std::filesystem::exists(directory / "device/scsi_disk", error)) {
    return make_error(EOPNOTSUPP, "{} is not a SCSI, NVMe or dm-multipath device", name);
  } else if (read_attribute(directory / "device/state") == "running") {
    // A command on a blocked path would wait until the transport gives the path up.
    paths.push_back({name, StorageProtocol::kScsi});
  }
  return {};
}

// scsi_complete() counts each command that fails. One that times out is repeated without that. NVMe
// has no such counter, so there only the duration of a write shows that it was repeated.
void add_path_errors(const std::filesystem::path& directory, PathErrors& errors) {
  constexpr uint32_t kDefaultTimeoutSeconds = 1;
  const auto timeout = parse_integer<uint32_t>(read_attribute(directory / "device/timeout"));
  errors.counters += fmt::format("{}={} ", directory.filename().string(),
                                 read_attribute(directory / "device/ioerr_cnt"));
  errors.command_timeout =
      std::min<Duration>(errors.command_timeout, timeout.value_or(kDefaultTimeoutSeconds) * 1s);
}

// Returns "" if the status is not available.
std::string read_map_status(dev_t device_number) {
  struct Request {
    dm_ioctl header;
    dm_target_spec target;
    std::array<char, 16 * kKiB> status;
  };
  const auto request = std::make_unique<Request>();
  request->header = {.version = {DM_VERSION_MAJOR, 0, 0},
                     .data_size = sizeof(Request) - 1,  // Keeps the terminator.
                     .data_start = sizeof(dm_ioctl),
                     .dev = device_number};
  const FileDescriptor control(::open("/dev/mapper/control", O_RDWR | O_CLOEXEC));
  if (::ioctl(control.get(), DM_TABLE_STATUS, request.get()) != 0) {
    return {};
  }
  return request->status.data();
}

// Read-only, because udev scans a device again when a writer closes it.
Result<FileDescriptor> open_path(const std::string& name) {
  FileDescriptor descriptor(::open(("/dev/" + name).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!descriptor.is_valid()) {
    return errno == ENXIO ? make_error(kErrorUnreachable, "the path is offline")
                          : make_system_error("cannot open /dev/{}", name);
  }
  return descriptor;
}

// Returns "" unless the SCSI disk `name` uses iSCSI, where its device is two levels below a
// session.
std::string read_initiator_name(const std::string& name) {
  std::error_code error;
  const std::filesystem::path session =
      std::filesystem::canonical("/sys/block/" + name + "/device/../..", error);
  return read_attribute(session / "iscsi_session" / session.filename() / "initiatorname");
}

std::unique_ptr<ReservationPort> create_path_port(const DevicePath& path) {
  if (path.protocol == StorageProtocol::kNvme) {
    return create_nvme_port(
        [name = path.name](NvmeCommand command, MutableByteSpan data) -> Result<uint16_t> {
          const FileDescriptor descriptor = TRY(open_path(name));
          return execute_nvme_command(descriptor.get(), command, data);
        });
  }
  const auto transport = [name = path.name](ByteSpan command, MutableByteSpan data,
                                            bool is_write) -> Result<ScsiReply> {
    const FileDescriptor descriptor = TRY(open_path(name));
    return execute_scsi_command(descriptor.get(), command, data, is_write);
  };
  return create_scsi_port(transport, std::bind_front(read_initiator_name, path.name));
}

std::string read_wwid(const std::filesystem::path& directory) {
  std::string wwid;
  for (const char* name : {"wwid", "device/wwid"}) {  // NVMe, SCSI
    std::getline(std::ifstream(directory / name), wwid);
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory / "slaves", error), end;
       wwid.empty() && entry != end; entry.increment(error)) {
    wwid = read_wwid(entry->path());
  }
  return wwid;
}

}  // namespace

std::filesystem::path get_sysfs_directory(dev_t device_number) {
  return fmt::format("/sys/dev/block/{}:{}", major(device_number), minor(device_number));
}

Result<std::vector<DevicePath>> list_device_paths(const std::filesystem::path& directory,
                                                  std::string_view map_status) {
  std::vector<DevicePath> paths;
  if (!is_multipath_map(directory)) {
    TRY(append_path(directory, paths));
    return paths;
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory / "slaves", error), end; entry != end;
       entry.increment(error)) {
    // A path that has been deleted stays in the map until multipathd reloads it.
    if (const Result<> result = append_path(entry->path(), paths);
        !result && result.error().code != ENODEV) {
      return Failure(result.error());
    }
  }
  // The status has "MAJOR:MINOR A" or "MAJOR:MINOR F" for each path (multipath_status in Linux).
  for (DevicePath& path : paths) {
    const std::string number = read_attribute(directory / "slaves" / path.name / "dev");
    path.is_failed = map_status.find(fmt::format(" {} F ", number)) != std::string_view::npos;
  }
  std::ranges::sort(paths, {}, &DevicePath::name);
  return paths;
}

PathErrors read_path_errors(const std::filesystem::path& directory) {
  PathErrors errors{.command_timeout = Duration::max()};
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory / "slaves", error), end; entry != end;
       entry.increment(error)) {
    add_path_errors(entry->path(), errors);
  }
  if (errors.counters.empty()) {
    add_path_errors(directory, errors);
  }
  return errors;
}

uint64_t read_device_identity(const std::filesystem::path& directory) {
  std::string name = read_wwid(directory);
  if (name.empty()) {
    name = read_attribute("/proc/sys/kernel/random/boot_id") + directory.string() +
           read_attribute(directory / "diskseq");
  }
  uint64_t identity = 0;
  for (const char character : name) {
    identity = mix_bits(identity + static_cast<uint8_t>(character));
  }
  return identity;
}

bool is_lio_device(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory / "slaves", error), end; entry != end;
       entry.increment(error)) {
    if (is_lio_device(entry->path())) {
      return true;
    }
  }
  return read_attribute(directory / "device/wwid").starts_with("naa.6001405");
}

std::unique_ptr<ReservationPort> create_device_port(dev_t device_number) {
  const std::filesystem::path directory = get_sysfs_directory(device_number);
  return create_multipath_port(
      [directory, device_number]() -> Result<std::vector<ReservationPath>> {
        const bool is_map = is_multipath_map(directory);
        const std::vector<DevicePath> device_paths =
            TRY(list_device_paths(directory, is_map ? read_map_status(device_number) : ""));
        std::vector<ReservationPath> paths;
        paths.reserve(device_paths.size());
        for (const DevicePath& path : device_paths) {
          paths.push_back({path.name, create_path_port(path), path.is_failed});
        }
        return paths;
      },
      is_lio_device(directory));
}

}  // namespace rollfs
