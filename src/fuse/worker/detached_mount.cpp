#include "fuse/worker/detached_mount.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mount.h>
#include <unistd.h>

#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "node/mount_table.h"

namespace rollfs {
namespace {

constexpr int kIdleTimeoutMilliseconds = 1000;

struct DetachedMounts {
  struct Mount {
    std::string link;  // In /proc, since workers can have separate descriptor tables.
    bool was_used = false;
  };

  std::mutex mutex;
  std::map<dev_t, Mount> by_device;
};

// Runs on a thread of its own. Sets `link` to an empty string on failure.
void hold_mount(const std::shared_ptr<DetachedMounts>& mounts, dev_t device_number,
                const std::filesystem::path& mountpoint, std::promise<std::string> link) {
  const FileDescriptor table(::open("/proc/thread-self/mountinfo", O_RDONLY | O_CLOEXEC));
  const FileDescriptor mount(
      ::open_tree(AT_FDCWD, mountpoint.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  std::error_code error;
  const std::string thread = std::filesystem::read_symlink("/proc/thread-self", error);
  if (!table.is_valid() || !mount.is_valid() || error) {
    link.set_value("");
    return;
  }
  link.set_value(fmt::format("/proc/{}/fd/{}", thread, mount.get()));
  while (true) {
    pollfd event{.fd = table.get(), .events = POLLPRI};
    const bool has_table_changed = ::poll(&event, 1, kIdleTimeoutMilliseconds) != 0;
    const std::scoped_lock lock(mounts->mutex);
    if (has_table_changed || !std::exchange(mounts->by_device[device_number].was_used, false)) {
      mounts->by_device.erase(device_number);
      return;
    }
  }
}

std::string acquire_link(dev_t device_number, MountpointFinder find_mountpoint) {
  static const auto mounts = std::make_shared<DetachedMounts>();
  const std::scoped_lock lock(mounts->mutex);
  DetachedMounts::Mount& mount = mounts->by_device[device_number];
  mount.was_used = true;
  if (const auto mountpoint = mount.link.empty() ? find_mountpoint(device_number) : std::nullopt) {
    std::promise<std::string> promise;
    std::future<std::string> link = promise.get_future();
    try {
      std::thread(hold_mount, mounts, device_number, *mountpoint, std::move(promise)).detach();
    } catch (const std::system_error&) {
      return "";  // The process is at its limit of tasks.
    }
    mount.link = link.get();
  }
  return mount.link;
}

}  // namespace

FileDescriptor open_detached_root(dev_t device_number, MountpointFinder find_mountpoint) {
  if (::geteuid() != 0) {
    return {};
  }
  FileDescriptor root(::open(acquire_link(device_number, find_mountpoint).c_str(),
                             O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // The copy can have ended, and another file can have its descriptor.
  const bool is_current =
      get_device_number(fmt::format("/proc/thread-self/fd/{}", root.get())) == device_number;
  return is_current ? std::move(root) : FileDescriptor();
}

}  // namespace rollfs
