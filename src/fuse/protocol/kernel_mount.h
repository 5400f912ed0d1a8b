// Creation and removal of a FUSE mount.
#pragma once

#include <filesystem>
#include <string>

#include "base/saved_state.h"
#include "fuse/protocol/channel.h"
#include "node/mount_table.h"

namespace rollfs {

struct KernelMountOptions {
  std::string source;  // The first column of /proc/mounts.
  std::filesystem::path mountpoint;
  uint64_t mount_flags = 0;         // MS_* flags of mount(2).
  bool allows_other_users = false;  // Implied for root.
  bool is_exported = false;         // Its file handles are persistent.
};

// Fails with EBUSY if rollfs is mounted at the resolved `mountpoint`.
Result<> check_not_mounted(const std::filesystem::path& mountpoint);
// Mounts the filesystem of the open /dev/fuse `device`, which may have one already. Requires root.
Result<> mount_connection(int device, const KernelMountOptions& options);
// Returns the root of a new mount of that filesystem, which is in no mount namespace. Requires
// root, and waits while the kernel writes the filesystem back.
FileDescriptor mount_detached(int device);

// A mount of type fuse.rollfs. Destruction only closes this process's descriptors.
class KernelMount {
 public:
  // Uses mount(2) as root and fusermount3 otherwise. Calls on the mount wait until INIT is served.
  static Result<KernelMount> create(KernelMountOptions options);
  static Result<KernelMount> restore_state(StateReader& reader);
  void save_state(StateWriter& writer) const;

  // Detaches the mount, like `umount --lazy`, if it is still at its mountpoint.
  [[nodiscard]] Result<> unmount() const;
  // Fails every pending and future call on the mount. Without access to fusectl this does nothing,
  // and the connection ends when the last descriptor of it is closed.
  void abort_connection() const;
  // Fails the requests that a dead process has read, on a kernel that cannot resend them. Those
  // near `last_request_id` get EIO at once, and the others ECONNABORTED when it has exited.
  [[nodiscard]] Result<> fail_unanswered_requests(uint64_t last_request_id) const;

  [[nodiscard]] FuseChannel get_channel(const NodeIdArray* node_ids = nullptr) const {
    return FuseChannel(device_.get(), node_ids);
  }
  // Absolute and without symbolic links.
  [[nodiscard]] const std::filesystem::path& get_mountpoint() const { return mountpoint_; }
  [[nodiscard]] dev_t get_device() const { return device_number_; }

 private:
  KernelMount() = default;
  KernelMount(std::filesystem::path mountpoint, FileDescriptor device);

  std::filesystem::path mountpoint_;
  FileDescriptor device_;
  dev_t device_number_ = 0;
  FileDescriptor abort_file_;
};

}  // namespace rollfs
