#include "fuse/protocol/kernel_mount.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <vector>

#include "base/log.h"
#include "fuse/protocol/kernel_limits.h"

namespace rollfs {
namespace {

// The kernel numbers its requests in steps of 2.
constexpr uint64_t kRequestIdStep = 2;
constexpr uint64_t kFailedRequestIdRange = kRequestIdStep * 65536;

bool is_root() { return ::geteuid() == 0; }

// glibc 2.34 has no functions for these calls.
FileDescriptor create_detached_mount(const char* type,
                                     const std::map<std::string, std::string>& parameters = {}) {
  const FileDescriptor context(static_cast<int>(::syscall(SYS_fsopen, type, FSOPEN_CLOEXEC)));
  for (const auto& [key, value] : parameters) {
    ::syscall(SYS_fsconfig, context.get(), FSCONFIG_SET_STRING, key.c_str(), value.c_str(), 0);
  }
  ::syscall(SYS_fsconfig, context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  return FileDescriptor(
      static_cast<int>(::syscall(SYS_fsmount, context.get(), FSMOUNT_CLOEXEC, 0)));
}

FileDescriptor open_abort_file(dev_t device_number) {
  // A private instance of fusectl, because containers rarely have it mounted.
  FileDescriptor directory = create_detached_mount("fusectl");
  if (!directory.is_valid()) {
    directory = FileDescriptor(::open("/sys/fs/fuse/connections", O_PATH | O_CLOEXEC));
  }
  const std::string path = fmt::format("{}/abort", minor(device_number));
  return FileDescriptor(::openat(directory.get(), path.c_str(), O_WRONLY | O_CLOEXEC));
}

Result<FileDescriptor> mount_as_root(const KernelMountOptions& options) {
  FileDescriptor device(::open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device.is_valid()) {
    return make_system_error(
        "cannot open /dev/fuse (load the fuse module, or give the container --device /dev/fuse)");
  }
  TRY(mount_connection(device.get(), options));
  return device;
}

// fusermount3 reports the cause of a failure on the inherited standard error.
Result<> run_fusermount(std::vector<std::string> arguments, std::string environment_entry = {}) {
  arguments.insert(arguments.begin(), "fusermount3");
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    pointers.push_back(argument.data());
  }
  pointers.push_back(nullptr);
  const std::array<char*, 2> environment = {
      environment_entry.empty() ? nullptr : environment_entry.data(), nullptr};
  pid_t child = 0;
  errno =
      ::posix_spawnp(&child, pointers[0], nullptr, nullptr, pointers.data(), environment.data());
  if (errno != 0) {
    return make_system_error("cannot run fusermount3 (package fuse3), which non-root users need");
  }
  if (int status = 0; ::waitpid(child, &status, 0) != child || status != 0) {
    return make_error(EPERM,
                      "fusermount3 failed on {}; it needs access to /dev/fuse and write permission "
                      "on the mountpoint, or else run as root",
                      arguments.back());
  }
  return {};
}

Result<FileDescriptor> receive_descriptor(int socket) {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (::recvmsg(socket, &message, MSG_CMSG_CLOEXEC | MSG_DONTWAIT) != 1 ||
      CMSG_FIRSTHDR(&message) == nullptr) {
    return make_error(EPROTO, "fusermount3 did not send the /dev/fuse descriptor");
  }
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof(descriptor));
  return FileDescriptor(descriptor);
}

Result<FileDescriptor> mount_with_fusermount(const KernelMountOptions& options) {
  constexpr auto kFlagNames = std::to_array<std::pair<uint64_t, std::string_view>>({
      {MS_RDONLY, ",ro"},
      {MS_NOEXEC, ",noexec"},
      {MS_SYNCHRONOUS, ",sync"},
      {MS_NOATIME, ",noatime"},
  });
  std::string source = boost::replace_all_copy(options.source, "\\", "\\\\");
  boost::replace_all(source, ",", "\\,");
  std::string text = fmt::format("fsname={},subtype=rollfs,default_permissions{}", source,
                                 options.allows_other_users ? ",allow_other" : "");
  for (const auto& [flag, name] : kFlagNames) {
    text += (options.mount_flags & flag) != 0 ? name : "";
  }
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) != 0) {
    return make_system_error("cannot create a socket for fusermount3");
  }
  const FileDescriptor receiver(sockets[0]);
  const FileDescriptor sender(sockets[1]);
  TRY(run_fusermount({"-o", text, "--", options.mountpoint},
                     fmt::format("_FUSE_COMMFD={}", sender.get())));
  return receive_descriptor(receiver.get());
}

}  // namespace

Result<> mount_connection(int device, const KernelMountOptions& options) {
  const std::string data =
      fmt::format("fd={},rootmode={:o},user_id={},group_id={},default_permissions,allow_other",
                  device, S_IFDIR, ::geteuid(), ::getegid());
  if (::mount(options.source.c_str(), options.mountpoint.c_str(), kFilesystemType,
              options.mount_flags, data.c_str()) != 0) {
    return make_system_error("cannot mount at {}{}", options.mountpoint.native(),
                             errno == EPERM ? " (the process needs CAP_SYS_ADMIN)" : "");
  }
  return {};
}

// Without the other parameters of mount_connection(), the kernel cannot create a new filesystem.
FileDescriptor mount_detached(int device) {
  return create_detached_mount("fuse", {{"fd", std::to_string(device)}});
}

Result<> check_not_mounted(const std::filesystem::path& mountpoint) {
  const std::vector<MountEntry> mounts = TRY(list_rollfs_mounts());
  for (const MountEntry& mount : mounts) {
    if (mount.mountpoint == mountpoint) {
      return make_error(EBUSY, "rollfs is already mounted at {}; unmount it first",
                        mountpoint.string());
    }
  }
  return {};
}

Result<KernelMount> KernelMount::create(KernelMountOptions options) {
  std::filesystem::path mountpoint = TRY(resolve_mountpoint(options.mountpoint));
  TRY(check_not_mounted(mountpoint));
  TRY(check_kernel_limits());
  options.mountpoint = mountpoint;
  FileDescriptor device = TRY(is_root() ? mount_as_root(options) : mount_with_fusermount(options));
  CHECK(::fcntl(device.get(), F_SETFL, O_NONBLOCK) == 0);
  return KernelMount(std::move(mountpoint), std::move(device));
}

KernelMount::KernelMount(std::filesystem::path mountpoint, FileDescriptor device)
    : mountpoint_(std::move(mountpoint)),
      device_(std::move(device)),
      device_number_(get_device_number(mountpoint_)),
      abort_file_(open_abort_file(device_number_)) {
  if (!abort_file_.is_valid()) {
    log_warning("fusectl is not available, so a crash of the daemon can leave {} hanging",
                mountpoint_.string());
  }
}

void KernelMount::save_state(StateWriter& writer) const {
  writer.write(mountpoint_.native(), uint64_t{device_number_}, abort_file_.is_valid());
  writer.write_descriptor(device_.get());
  if (abort_file_.is_valid()) {
    writer.write_descriptor(abort_file_.get());
  }
}

Result<KernelMount> KernelMount::restore_state(StateReader& reader) {
  KernelMount mount;
  mount.mountpoint_ = reader.read<std::string>();
  mount.device_number_ = reader.read<uint64_t>();
  mount.device_ = reader.read_descriptor();
  if (reader.read<bool>()) {
    mount.abort_file_ = reader.read_descriptor();
  }
  TRY(reader.get_status());
  return mount;
}

Result<> KernelMount::unmount() const {
  // A later mount can reuse the device number, but only after this connection has ended.
  if (get_device_number(mountpoint_) != device_number_ || !get_channel().is_connected()) {
    return {};
  }
  if (!is_root()) {
    return run_fusermount({"-u", "-z", "--", mountpoint_});
  }
  if (::umount2(mountpoint_.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) != 0) {
    return make_system_error("cannot unmount {}", mountpoint_.native());
  }
  return {};
}

void KernelMount::abort_connection() const { std::ignore = ::write(abort_file_.get(), "1", 1); }

// A request belongs to the open file that has read it, and fails when that is released. But a dead
// process keeps its files while one of its threads waits in the kernel for such a request.
Result<> KernelMount::fail_unanswered_requests(uint64_t last_request_id) const {
  for (uint64_t id = round_up(last_request_id, kRequestIdStep) + kFailedRequestIdRange;
       id > 0 && id + kFailedRequestIdRange > last_request_id; id -= kRequestIdStep) {
    get_channel().send_error(id, EIO);
  }
  const FileDescriptor clone(::open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  auto original = static_cast<uint32_t>(device_.get());
  if (!clone.is_valid() || ::ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &original) != 0 ||
      ::dup3(clone.get(), device_.get(), O_CLOEXEC) < 0) {
    return make_system_error("cannot clone the /dev/fuse descriptor of {}", mountpoint_.native());
  }
  return {};
}

}  // namespace rollfs
