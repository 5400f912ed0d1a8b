#include "fuse/host/inode_opener.h"

#include <fcntl.h>
#include <linux/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include "fuse/host/process_files.h"
#include "fuse/host/process_scan.h"
#include "fuse/host/process_watcher.h"
#include "fuse/protocol/kernel_mount.h"

namespace rollfs {
namespace {

constexpr int kDirectoryFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
// By this much, a mount of the channel delays the node's departure after its last other mount.
constexpr Duration kChannelMountLifetime = 1s;

// Sends no request. Returns zeros on failure.
struct statx read_cached_status(int directory, const char* path) {
  struct statx status{};
  ::statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status);
  return status;
}

dev_t get_device(const struct statx& status) {
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

Result<FileDescriptor> open_by_handle(int root, const WorkerTarget& target) {
  FuseFileHandle handle{.inode_high = static_cast<uint32_t>(target.node_id >> 32U),
                        .inode_low = static_cast<uint32_t>(target.node_id),
                        .generation = target.node_id == FUSE_ROOT_ID ? 0 : target.id.generation};
  const int descriptor =
      ::open_by_handle_at(root, reinterpret_cast<file_handle*>(&handle), O_PATH | O_CLOEXEC);
  if (descriptor < 0) {
    return make_error(errno);
  }
  return FileDescriptor(descriptor);
}

}  // namespace

FileDescriptor reopen_file(int descriptor, const StageReporter& report_stage) {
  report_stage(JobStage::kOpening);
  const std::string link = fmt::format("/proc/thread-self/fd/{}", descriptor);
  FileDescriptor file(::open(link.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  report_stage(JobStage::kRunning);
  return file;
}

std::shared_ptr<const OpenedInode> InodeOpener::open_inode(const WorkerTarget& target,
                                                           const StageReporter& report_stage) {
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(opened_inodes_, [](const auto& entry) { return entry.second.expired(); });
    if (std::shared_ptr<const OpenedInode> inode = opened_inodes_[target.id].lock()) {
      return inode;
    }
  }
  const std::shared_ptr<const Mount> mount = open_mount(report_stage);
  const auto inode = std::make_shared<OpenedInode>();
  inode->is_detached = mount->is_detached;
  Result<FileDescriptor> descriptor = open_by_handle(mount->root.get(), target);
  // The kernel has evicted the inode, so it is closed, although the daemon has yet to learn that.
  const bool is_evicted = !descriptor && descriptor.error().code == ESTALE;
  if (descriptor) {
    inode->descriptor = std::move(*descriptor);
  } else if (target.path.starts_with('/') || target.id == kRootInode) {
    // Unlike ".", the link needs no permission to search the root.
    inode->descriptor =
        target.id == kRootInode
            ? open_path(target, AT_FDCWD,
                        fmt::format("/proc/thread-self/fd/{}", mount->path_root.get()), 0)
            : open_path(target, mount->path_root.get(), target.path.substr(1), O_NOFOLLOW);
  }
  if (!inode->descriptor.is_valid() && target.is_open && !is_evicted) {
    *inode = {open_through_process(target)};
  }
  if (!inode->descriptor.is_valid()) {
    return nullptr;
  }
  const std::scoped_lock lock(mutex_);
  opened_inodes_[target.id] = inode;
  return inode;
}

Result<FileDescriptor> InodeOpener::open_handle(const WorkerTarget& target,
                                                const StageReporter& report_stage) {
  return open_by_handle(open_mount(report_stage)->root.get(), target);
}

// A bind mount can show a subdirectory.
std::shared_ptr<const OpenedInode> InodeOpener::open_ancestor(std::span<const PathElement>& path,
                                                              const StageReporter& report_stage) {
  if (auto root = open_inode({FUSE_ROOT_ID, kRootInode}, report_stage)) {
    return root;
  }
  for (const std::filesystem::path& mountpoint : list_mountpoints(device_number_)) {
    FileDescriptor directory(::open(mountpoint.c_str(), kDirectoryFlags));
    const struct statx status = read_cached_status(directory.get(), "");
    if (const auto first = std::ranges::find(path, status.stx_ino, &PathElement::parent_number);
        first != path.end() && get_device(status) == device_number_) {
      path = {first, path.end()};
      return std::make_shared<OpenedInode>(OpenedInode{std::move(directory)});
    }
  }
  return nullptr;
}

void InodeOpener::release_detached_mount() {
  std::shared_ptr<const Mount> mount;
  const std::scoped_lock lock(mutex_);
  mount.swap(detached_mount_);
}

void InodeOpener::release_expired_mount() {
  std::unique_lock lock(mutex_);
  if (detached_mount_ && detached_mount_->expiry <= std::chrono::steady_clock::now()) {
    lock.unlock();
    release_detached_mount();
  }
}

// The descriptors of the result are invalid if this process neither sees a mountpoint nor may
// mount.
std::shared_ptr<const InodeOpener::Mount> InodeOpener::open_mount(
    const StageReporter& report_stage) {
  if (const std::scoped_lock lock(mutex_); detached_mount_) {
    return detached_mount_;
  }
  const std::filesystem::path mountpoint = find_mountpoint();
  const auto mount = std::make_shared<Mount>();
  mount->path_root = FileDescriptor(static_cast<int>(  // glibc 2.34 lacks the wrapper.
      ::syscall(SYS_open_tree, AT_FDCWD, mountpoint.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)));
  mount->is_detached = mount->path_root.is_valid();
  if (!mount->is_detached) {
    mount->path_root = FileDescriptor(::open(mountpoint.c_str(), kDirectoryFlags));
  }
  if (get_device(read_cached_status(mount->path_root.get(), "")) != device_number_) {
    *mount = {.path_root = mount_channel(),
              .is_detached = true,
              .expiry = std::chrono::steady_clock::now() + kChannelMountLifetime};
  }
  if (get_device(read_cached_status(mount->path_root.get(), "")) != device_number_) {
    return std::make_shared<Mount>();
  }
  mount->root = reopen_file(mount->path_root.get(), report_stage);
  if (const std::scoped_lock lock(mutex_);
      mount->is_detached && mount->root.is_valid() && !detached_mount_) {
    detached_mount_ = mount;
  }
  return mount;
}

// Reading the mount table costs more than most jobs, so the last result is tried first.
std::filesystem::path InodeOpener::find_mountpoint() {
  const auto is_mountpoint = [&](const std::filesystem::path& path) {
    const struct statx status = read_cached_status(AT_FDCWD, path.c_str());
    return !path.empty() && get_device(status) == device_number_ && S_ISDIR(status.stx_mode);
  };
  std::unique_lock lock(mutex_);
  std::filesystem::path last_mountpoint = mountpoint_;
  lock.unlock();
  if (is_mountpoint(last_mountpoint)) {
    return last_mountpoint;
  }
  for (const std::filesystem::path& mountpoint : list_mountpoints(device_number_)) {
    if (is_mountpoint(mountpoint)) {
      lock.lock();
      return mountpoint_ = mountpoint;
    }
  }
  return {};
}

// After umount(2), the filesystem can still be in use through another mount namespace, an overlay
// or an open file. Unlike a copy of a mountpoint, this waits for the kernel's lock on the
// superblock.
FileDescriptor InodeOpener::mount_channel() const {
  const FileDescriptor channel = copy_descriptor(::getppid(), channel_descriptor_);
  return channel.is_valid() ? mount_detached(channel.get()) : FileDescriptor();
}

// Needs neither a privilege nor a name. A scan reads all descriptors of the machine, so one runs at
// a time. The callers that have waited for a scan share its result, and later ones try its link
// first.
FileDescriptor InodeOpener::open_through_process(const WorkerTarget& target) {
  constexpr size_t kMaxScanResultCount = 4096;
  const uint64_t earlier_scan_count = scan_count_;
  const std::scoped_lock lock(scan_mutex_);
  if (scan_results_.size() > kMaxScanResultCount) {
    scan_results_.clear();
  }
  ScanResult& result = scan_results_[target.id.number];
  FileDescriptor descriptor = open_path(target, AT_FDCWD, result.link, 0);
  if (!descriptor.is_valid() && result.scan_number <= earlier_scan_count) {
    result.scan_number = ++scan_count_;
    for (const ProcessFileUse& use : find_file_uses(device_number_, {target.id.number})) {
      if (!descriptor.is_valid()) {
        descriptor = open_path(target, AT_FDCWD, use.link, 0);
        result.link = use.link;
      }
    }
  }
  return descriptor;
}

FileDescriptor InodeOpener::open_path(const WorkerTarget& target, int directory,
                                      const std::string& path, int flags) const {
  FileDescriptor descriptor(::openat(directory, path.c_str(), O_PATH | O_CLOEXEC | flags));
  const struct statx status = read_cached_status(descriptor.get(), "");
  const bool is_target = get_device(status) == device_number_ && status.stx_ino == target.id.number;
  return is_target ? std::move(descriptor) : FileDescriptor();
}

}  // namespace rollfs
