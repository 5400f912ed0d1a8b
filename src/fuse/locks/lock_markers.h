// Tells the later mounts on this machine which files had locks when this mount ended.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <set>

#include "base/file_descriptor.h"
#include "base/node_id.h"
#include "format/file_types.h"
#include "format/superblock.h"

namespace rollfs {

// Each mount has a directory below `root_directory` that is named after its device number. Until
// the connection ends, its daemons hold a read lock there on the byte that identifies the
// mountpoint, since an unrelated daemon can outlive its use of that number. A *marker* is an empty
// file in it, which outlives a killed daemon. Nothing is stored without a `root_directory` that can
// be written.
class LockMarkers {
 public:
  using FilesByDevice = std::map<dev_t, std::set<InodeId>>;

  // Called only when the mount has a lock or serves a request.
  struct Dependencies {
    std::function<VolumeId()> get_volume_id;
    std::function<NodeId()> get_node_id;     // NodeId{} while the node is not a member.
    std::function<bool(NodeId)> is_evicted;  // False then.
  };

  LockMarkers() = default;
  LockMarkers(std::filesystem::path root_directory, const std::filesystem::path& mountpoint,
              dev_t device_number, Dependencies dependencies);

  [[nodiscard]] bool is_enabled() const { return directory_.is_valid(); }
  void set_marker(InodeId file, bool is_locked);
  // Makes the marker of `file`, if there is one, name the current member.
  void renew_marker(InodeId file);
  // Keeps the markers for the next mount, and stores no further ones.
  void record_unmount() { directory_ = {}; }
  // Call after the commit of a live upgrade. Removes the markers unless the successor keeps them.
  void record_handover();
  // Removes the markers whose files no process can have open, and finds the other mounts with
  // markers at this mountpoint, and the ended or detached ones of this volume.
  void find_earlier_mounts();
  [[nodiscard]] bool has_earlier_mounts() const { return !earlier_mounts_.empty(); }
  // Returns the markers of those that have ended or been evicted since the last call.
  FilesByDevice take_ended_mounts();
  void remove_markers(const FilesByDevice& files) const;

 private:
  struct Marker {
    std::filesystem::path path;
    uint32_t mountpoint_checksum = 0;
    VolumeId volume_id = 0;
    NodeId node;  // It was granted the lock.
    InodeId file;
  };

  struct EarlierMount {
    FileDescriptor directory;
    uint32_t mountpoint_checksum = 0;
    std::set<NodeId> nodes;  // Those of its markers that have not been taken.
  };

  VolumeId get_volume_id();
  [[nodiscard]] std::filesystem::path get_directory(dev_t device) const;
  [[nodiscard]] std::filesystem::path get_marker_path(InodeId file);
  [[nodiscard]] std::vector<Marker> list_markers(dev_t device) const;

  std::filesystem::path root_directory_;
  uint32_t mountpoint_checksum_ = 0;
  Dependencies dependencies_;
  std::optional<VolumeId> volume_id_;
  dev_t device_number_ = 0;
  FileDescriptor directory_;  // Invalid if nothing is stored.
  std::map<InodeId, std::filesystem::path> marker_paths_;
  std::map<dev_t, EarlierMount> earlier_mounts_;
};

}  // namespace rollfs
