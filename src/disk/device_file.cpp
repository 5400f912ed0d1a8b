#include "disk/device_file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <array>

namespace rollfs {

Result<FileDescriptor> open_device_for_reading(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) == 0 && !S_ISBLK(status.st_mode)) {
    return make_error(ENOTBLK, "{} is neither a block device nor tcp://HOST:PORT", path);
  }
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  if (!descriptor.is_valid()) {
    return make_system_error("cannot open the disk {}", path);
  }
  return descriptor;
}

Result<FileDescriptor> claim_device(int descriptor) {
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  FileDescriptor claim(::open(path.c_str(), O_RDWR | O_EXCL | O_DIRECT | O_CLOEXEC));
  if (!claim.is_valid()) {
    return make_system_error("cannot open the device for writing");
  }
  // If a direct write cannot evict a page that another program has cached, the kernel writes
  // through the page cache, in whole blocks. A larger block would revert sectors of other nodes.
  const int block_size = TRY(get_logical_sector_size(descriptor));
  if (::ioctl(claim.get(), BLKBSZSET, &block_size) != 0) {
    return make_system_error("cannot set the block size to {} (requires root)", block_size);
  }
  return claim;
}

Result<dev_t> get_device_number(int descriptor) {
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) {
    return make_system_error("fstat");
  }
  return status.st_rdev;
}

Result<uint64_t> get_device_size(int descriptor) {
  uint64_t size = 0;
  if (::ioctl(descriptor, BLKGETSIZE64, &size) != 0) {
    return make_system_error("BLKGETSIZE64");
  }
  return size;
}

Result<uint32_t> get_logical_sector_size(int descriptor) {
  int size = 0;
  if (::ioctl(descriptor, BLKSSZGET, &size) != 0) {
    return make_system_error("BLKSSZGET");
  }
  return size;
}

Result<> discard_device_range(int descriptor, uint64_t offset, uint64_t size) {
  const std::array<uint64_t, 2> range{offset, size};
  if (::ioctl(descriptor, BLKDISCARD, range.data()) != 0 && errno != EOPNOTSUPP) {
    return make_error(errno);
  }
  return {};
}

}  // namespace rollfs
