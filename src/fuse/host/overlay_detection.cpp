#include "fuse/host/overlay_detection.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/file_descriptor.h"
#include "fuse/host/file_identity.h"

namespace rollfs {
namespace {

dev_t get_device(const FileDescriptor& file) {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 ? status.st_dev : 0;
}

// No table lists the mounts of anonymous shared memory (also memfd and SysV) and anonymous inodes.
bool is_internal_device(dev_t device) {
  static const std::array devices = {
      get_device(FileDescriptor(::memfd_create("rollfs-device", MFD_CLOEXEC))),
      get_device(FileDescriptor(::eventfd(0, EFD_CLOEXEC)))};
  return std::ranges::count(devices, device) > 0;
}

// Fails if the lookup would need a request.
FileDescriptor open_cached_path(pid_t thread_id, const std::string& path) {
  const FileDescriptor root(
      ::open(fmt::format("/proc/{}/root", thread_id).c_str(), O_PATH | O_CLOEXEC));
  const open_how options{.flags = O_PATH | O_CLOEXEC,
                         .resolve = RESOLVE_CACHED | RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS};
  return FileDescriptor(static_cast<int>(
      ::syscall(SYS_openat2, root.get(), path.c_str(), &options, sizeof(options))));
}

}  // namespace

bool may_be_overlay(pid_t thread_id, dev_t device) {
  return major(device) == 0 && !is_internal_device(device) &&
         read_filesystem_type(thread_id, device).value_or("overlay") == "overlay";
}

// The mapping keeps its path in the cache. An overlay reports the st_blksize of the file's layer.
// A writable file, which can be deleted, is in the upper layer, and so is its directory.
bool is_foreign_file(pid_t thread_id, const FileMapping& mapping, dev_t device) {
  const auto read_status = [&](const std::string& path) {
    const FileDescriptor file = open_cached_path(thread_id, path);
    return get_cached_status(fmt::format("/proc/thread-self/fd/{}", file.get()));
  };
  if (const CachedStatus file = read_status(mapping.path);
      file.is_regular_file && file.inode_number == mapping.inode_number) {
    return file.block_size < kMinReportedBlockSize;
  }
  const CachedStatus directory = read_status(std::filesystem::path(mapping.path).parent_path());
  return mapping.is_shared_and_writable && directory.device == device &&
         directory.block_size < kMinReportedBlockSize;
}

}  // namespace rollfs
