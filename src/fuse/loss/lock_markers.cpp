#include "fuse/loss/lock_markers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "base/checksum.h"
#include "base/log.h"
#include "base/parse.h"
#include "fuse/caller/process_files.h"

namespace rollfs {
namespace {

FileDescriptor open_directory(const std::filesystem::path& path) {
  return FileDescriptor(::open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
}

struct flock make_byte_lock(int16_t type, off_t offset) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
}

}  // namespace

LockMarkers::LockMarkers(std::filesystem::path root_directory,
                         const std::filesystem::path& mountpoint, dev_t device_number)
    : root_directory_(std::move(root_directory)),
      mountpoint_checksum_(compute_checksum(std::as_bytes(std::span(mountpoint.native())))),
      name_prefix_(fmt::format("{:08x} ", mountpoint_checksum_)),
      device_number_(device_number) {
  if (root_directory_.empty()) {
    return;
  }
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
  if (!directory_.is_valid() || marked_files_.contains(file) == is_locked) {
    return;
  }
  const std::filesystem::path path = get_marker_path(device_number_, file);
  if (is_locked) {
    marked_files_.insert(file);
    ::mknod(path.c_str(), S_IFREG, 0);
  } else {
    marked_files_.erase(file);
    ::unlink(path.c_str());
  }
}

void LockMarkers::find_earlier_mounts() {
  std::set<std::filesystem::path> current_paths;
  for (const InodeId file : marked_files_) {
    current_paths.insert(get_marker_path(device_number_, file));
  }
  for (const std::filesystem::path& path : list_proc_directory(get_directory(device_number_))) {
    if (!current_paths.contains(path)) {
      ::unlink(path.c_str());
    }
  }
  for (const std::filesystem::path& directory : list_proc_directory(root_directory_)) {
    const dev_t device = parse_integer<dev_t>(directory.filename().native()).value_or(0);
    if (device != device_number_ && !list_markers(device).empty()) {
      earlier_mounts_[device] = open_directory(directory);
    }
  }
}

LockMarkers::FilesByDevice LockMarkers::take_ended_mounts() {
  FilesByDevice files;
  std::erase_if(earlier_mounts_, [&](const auto& entry) {
    const auto& [device, directory] = entry;
    struct flock lock = make_byte_lock(F_WRLCK, mountpoint_checksum_);
    if (::fcntl(directory.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) {
      return false;
    }
    if (std::set<InodeId> markers = list_markers(device); !markers.empty()) {
      files[device] = std::move(markers);
    }
    return true;
  });
  return files;
}

void LockMarkers::remove_markers(const FilesByDevice& files) const {
  for (const auto& [device, ids] : files) {
    for (const InodeId file : ids) {
      ::unlink(get_marker_path(device, file).c_str());
    }
  }
}

std::filesystem::path LockMarkers::get_directory(dev_t device) const {
  return root_directory_ / std::to_string(device);
}

std::filesystem::path LockMarkers::get_marker_path(dev_t device, InodeId file) const {
  return get_directory(device) / fmt::format("{}{} {}", name_prefix_, file.number, file.generation);
}

std::set<InodeId> LockMarkers::list_markers(dev_t device) const {
  std::set<InodeId> files;
  for (const std::filesystem::path& path : list_proc_directory(get_directory(device))) {
    const std::string name = path.filename();
    if (InodeId file;
        name.starts_with(name_prefix_) &&
        std::istringstream(name.substr(name_prefix_.size())) >> file.number >> file.generation) {
      files.insert(file);
    }
  }
  return files;
}

}  // namespace rollfs
