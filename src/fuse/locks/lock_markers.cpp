#include "fuse/locks/lock_markers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <sstream>

#include "base/checksum.h"
#include "base/log.h"
#include "base/parse.h"
#include "fuse/host/process_files.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

FileDescriptor open_directory(const std::filesystem::path& path) {
  return FileDescriptor(::open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
}

struct flock make_byte_lock(int16_t type, off_t offset) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
}

bool has_other_daemon(const FileDescriptor& directory, uint32_t mountpoint_checksum) {
  struct flock lock = make_byte_lock(F_WRLCK, mountpoint_checksum);
  return ::fcntl(directory.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

// FUSE registers a backing device for as long as a mount, a descriptor or a mapping uses it.
bool may_be_in_use(dev_t device) {
  const std::string path = fmt::format("/sys/class/bdi/{}:{}", major(device), minor(device));
  return ::access("/sys/class/bdi", X_OK) != 0 || ::access(path.c_str(), F_OK) == 0 ||
         errno != ENOENT;
}

}  // namespace

LockMarkers::LockMarkers(std::filesystem::path root_directory,
                         const std::filesystem::path& mountpoint, dev_t device_number,
                         Dependencies dependencies)
    : root_directory_(std::move(root_directory)),
      mountpoint_checksum_(compute_checksum(std::as_bytes(std::span(mountpoint.native())))),
      dependencies_(std::move(dependencies)),
      device_number_(device_number) {
  // Another user who could lock a directory would hide its markers.
  ::mkdir(root_directory_.c_str(), S_IRWXU);
  ::mkdir(get_directory(device_number_).c_str(), S_IRWXU);
  directory_ = open_directory(get_directory(device_number_));
  struct flock lock = make_byte_lock(F_RDLCK, mountpoint_checksum_);
  if (!directory_.is_valid() || ::fcntl(directory_.get(), F_OFD_SETLK, &lock) != 0) {
    log_info("a later mount will not know which file locks have ended with this one: {}",
             make_system_error("cannot use {}", root_directory_.string()).value().to_string());
  }
}

void LockMarkers::set_marker(InodeId file, bool is_locked) {
  if (!directory_.is_valid() || marker_paths_.contains(file) == is_locked) {
    return;
  }
  if (is_locked) {
    ::mknod((marker_paths_[file] = get_marker_path(file)).c_str(), S_IFREG, 0);
  } else {
    ::unlink(marker_paths_.extract(file).mapped().c_str());
  }
}

void LockMarkers::renew_marker(InodeId file) {
  if (const auto marker = marker_paths_.find(file); is_enabled() && marker != marker_paths_.end()) {
    const std::filesystem::path old_path = std::exchange(marker->second, get_marker_path(file));
    ::rename(old_path.c_str(), marker->second.c_str());
  }
}

// Release 1.3.0 has no markers, and does not lock the directory.
void LockMarkers::record_handover() {
  if (is_enabled() && !has_other_daemon(directory_, mountpoint_checksum_)) {
    for (const auto& [file, path] : marker_paths_) {
      ::unlink(path.c_str());
    }
  }
}

void LockMarkers::find_earlier_mounts() {
  for (const Marker& marker : list_markers(device_number_)) {
    if (const auto own = marker_paths_.find(marker.file);
        own == marker_paths_.end() || own->second != marker.path) {
      ::unlink(marker.path.c_str());
    }
  }
  const std::set<dev_t> attached_devices = list_rollfs_devices();
  for (const std::filesystem::path& directory : list_proc_directory(root_directory_)) {
    const dev_t device = parse_integer<dev_t>(directory.filename().native()).value_or(0);
    const std::vector<Marker> markers = list_markers(device);
    if (device == device_number_ || markers.empty()) {
      continue;
    }
    if (!may_be_in_use(device)) {
      std::ranges::for_each(markers, [](const Marker& marker) { ::unlink(marker.path.c_str()); });
      continue;
    }
    EarlierMount mount{open_directory(directory), markers.front().mountpoint_checksum};
    for (const Marker& marker : markers) {
      if (marker.volume_id == get_volume_id()) {
        mount.nodes.insert(marker.node);
      }
    }
    // A running mount at another path is another node.
    if (mount.mountpoint_checksum == mountpoint_checksum_ ||
        (markers.front().volume_id == get_volume_id() &&
         (!attached_devices.contains(device) ||
          !has_other_daemon(mount.directory, mount.mountpoint_checksum)))) {
      earlier_mounts_[device] = std::move(mount);
    }
  }
}

LockMarkers::FilesByDevice LockMarkers::take_ended_mounts() {
  FilesByDevice files;
  for (auto entry = earlier_mounts_.begin(); entry != earlier_mounts_.end();) {
    auto& [device, mount] = *entry;
    const bool has_ended = !has_other_daemon(mount.directory, mount.mountpoint_checksum);
    // A daemon that is stopped keeps its lock on the directory.
    if (std::erase_if(mount.nodes, dependencies_.is_evicted) > 0 || has_ended) {
      for (const Marker& marker : list_markers(device)) {
        if (marker.mountpoint_checksum == mount.mountpoint_checksum &&
            (has_ended || dependencies_.is_evicted(marker.node))) {
          files[device].insert(marker.file);
        }
      }
    }
    entry = has_ended ? earlier_mounts_.erase(entry) : std::next(entry);
  }
  return files;
}

// A new mount can have reused one of the device numbers.
void LockMarkers::remove_markers(const FilesByDevice& files) const {
  for (const auto& [device, ids] : files) {
    const FileDescriptor directory = open_directory(get_directory(device));
    for (const Marker& marker : list_markers(device)) {
      if (ids.contains(marker.file) && !has_other_daemon(directory, marker.mountpoint_checksum)) {
        ::unlink(marker.path.c_str());
      }
    }
  }
}

VolumeId LockMarkers::get_volume_id() {
  if (!volume_id_) {
    volume_id_ = dependencies_.get_volume_id();
  }
  return *volume_id_;
}

std::filesystem::path LockMarkers::get_directory(dev_t device) const {
  return root_directory_ / std::to_string(device);
}

std::filesystem::path LockMarkers::get_marker_path(InodeId file) {
  const NodeId node = dependencies_.get_node_id();
  return get_directory(device_number_) /
         fmt::format("{:08x} {} {} {:x} {:x} {:x}", mountpoint_checksum_, file.number,
                     file.generation, get_volume_id(), node.slot, node.incarnation);
}

std::vector<LockMarkers::Marker> LockMarkers::list_markers(dev_t device) const {
  std::vector<Marker> markers;
  for (const std::filesystem::path& path : list_proc_directory(get_directory(device))) {
    Marker& marker = markers.emplace_back(Marker{path});
    std::istringstream(path.filename()) >> std::hex >> marker.mountpoint_checksum >> std::dec >>
        marker.file.number >> marker.file.generation >> std::hex >> marker.volume_id >>
        marker.node.slot >> marker.node.incarnation;
  }
  return markers;
}

}  // namespace rollfs
