// Tells the next mount at the same path which files had locks when this mount ended.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <set>

#include "base/file_descriptor.h"
#include "format/file_types.h"

namespace rollfs {

// Each mount has a directory below `root_directory` that is named after its device number. Until
// the connection ends, its daemons hold a read lock there on the byte that identifies the
// mountpoint, since an unrelated daemon can outlive its use of that number. A *marker* is an empty
// file in it, which outlives a killed daemon. Nothing is stored if `root_directory` is empty or
// cannot be written.
class LockMarkers {
 public:
  using FilesByDevice = std::map<dev_t, std::set<InodeId>>;

  LockMarkers(std::filesystem::path root_directory, const std::filesystem::path& mountpoint,
              dev_t device_number);

  [[nodiscard]] bool is_enabled() const { return directory_.is_valid(); }
  void set_marker(InodeId file, bool is_locked);
  // Keeps the markers for the next mount, and stores no further ones.
  void record_unmount() { directory_ = {}; }
  // Removes the markers that an earlier user of this device number has left, and finds the other
  // mounts at this mountpoint that have markers.
  void find_earlier_mounts();
  [[nodiscard]] bool has_earlier_mounts() const { return !earlier_mounts_.empty(); }
  // Returns the markers of those that have ended since the last call.
  FilesByDevice take_ended_mounts();
  void remove_markers(const FilesByDevice& files) const;

 private:
  [[nodiscard]] std::filesystem::path get_directory(dev_t device) const;
  [[nodiscard]] std::filesystem::path get_marker_path(dev_t device, InodeId file) const;
  [[nodiscard]] std::set<InodeId> list_markers(dev_t device) const;

  std::filesystem::path root_directory_;
  uint32_t mountpoint_checksum_;
  std::string name_prefix_;  // Identifies the mountpoint.
  dev_t device_number_;
  FileDescriptor directory_;  // Invalid if nothing is stored.
  std::set<InodeId> marked_files_;
  std::map<dev_t, FileDescriptor> earlier_mounts_;  // Their directories.
};

}  // namespace rollfs
