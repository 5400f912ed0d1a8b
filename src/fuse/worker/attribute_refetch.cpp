#include "fuse/worker/attribute_refetch.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "base/file_descriptor.h"
#include "fuse/caller/process_files.h"
#include "fuse/caller/process_scan.h"
#include "fuse/worker/detached_mount.h"
#include "fuse/worker/internal_call.h"
#include "fuse/worker/mount_root.h"
#include "node/mount_table.h"

namespace rollfs {
namespace {

bool is_directory_on_device(const std::filesystem::path& path, dev_t device_number) {
  struct statx status{};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor) == device_number &&
         S_ISDIR(status.stx_mode);
}

// Reading the mount table costs more than a refetch, so each thread tries its last result first.
std::optional<std::filesystem::path> find_mountpoint(dev_t device_number) {
  thread_local std::optional<std::filesystem::path> mountpoint;
  if (!mountpoint || !is_directory_on_device(*mountpoint, device_number)) {
    std::vector<std::filesystem::path> mountpoints = list_mountpoints(device_number);
    std::erase_if(mountpoints,
                  [&](const auto& path) { return !is_directory_on_device(path, device_number); });
    mountpoint = mountpoints.empty() ? std::nullopt : std::optional(mountpoints.front());
  }
  return mountpoint;
}

enum class MountChoice : uint8_t { kOriginal, kDetachedIfPossible };

Result<FileDescriptor> open_handle(const MountedFile& file, MountChoice choice) {
  FileDescriptor root = choice == MountChoice::kOriginal
                            ? FileDescriptor()
                            : open_detached_root(file.device_number, find_mountpoint);
  if (!root.is_valid()) {
    root = open_mount_root(find_mountpoint(file.device_number).value_or(""));
  }
  FuseFileHandle handle{.inode_high = static_cast<uint32_t>(file.node_id >> 32U),
                        .inode_low = static_cast<uint32_t>(file.node_id),
                        .generation = file.node_id == FUSE_ROOT_ID ? 0 : file.id.generation};
  const int descriptor =
      ::open_by_handle_at(root.get(), reinterpret_cast<file_handle*>(&handle), O_PATH | O_CLOEXEC);
  if (descriptor < 0) {
    return make_error(errno);
  }
  return FileDescriptor(descriptor);
}

// A handle also finds a file that has been renamed or unlinked.
FileDescriptor open_path_descriptor(const MountedFile& file,
                                    MountChoice choice = MountChoice::kOriginal) {
  if (Result<FileDescriptor> descriptor = open_handle(file, choice)) {
    return std::move(*descriptor);
  }
  const std::optional<std::filesystem::path> mountpoint = find_mountpoint(file.device_number);
  if (!mountpoint) {
    return {};
  }
  const std::string path = mountpoint->string() + file.path;
  return FileDescriptor(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
}

// Returns nothing unless `descriptor` refers to `file`.
std::optional<struct statx> read_status(const MountedFile& file, int descriptor, int sync_flag) {
  struct statx status{};
  if (::statx(descriptor, "", AT_EMPTY_PATH | sync_flag, STATX_BASIC_STATS, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != file.device_number ||
      status.stx_ino != file.id.number) {
    return std::nullopt;
  }
  return status;
}

// The process can have reused the descriptor for another file.
FileDescriptor open_process_link(const MountedFile& file, const std::filesystem::path& link) {
  FileDescriptor descriptor(::open(link.c_str(), O_PATH | O_CLOEXEC));
  return read_status(file, descriptor.get(), AT_STATX_DONT_SYNC) ? std::move(descriptor)
                                                                 : FileDescriptor();
}

// Needs neither a privilege nor a name. A scan reads all descriptors of the machine, so one runs at
// a time, and none after an abort, when each refetch of each open file would come here. The callers
// that have waited for a scan share its result, and later ones try its link first.
FileDescriptor open_through_process(const MountedFile& file, FuseChannel channel) {
  constexpr size_t kMaxScanResultCount = 4096;
  struct ScanResult {
    uint64_t scan_number = 0;
    std::filesystem::path link;
  };
  static std::mutex scan_mutex;
  static std::atomic<uint64_t> scan_count = 0;
  static std::map<std::pair<dev_t, RecordNumber>, ScanResult> results;

  const uint64_t earlier_scan_count = scan_count;
  const std::scoped_lock lock(scan_mutex);
  if (!channel.is_connected()) {
    return {};
  }
  if (results.size() > kMaxScanResultCount) {
    results.clear();
  }
  ScanResult& result = results[{file.device_number, file.id.number}];
  FileDescriptor descriptor = open_process_link(file, result.link);
  if (!descriptor.is_valid() && result.scan_number <= earlier_scan_count) {
    result.scan_number = ++scan_count;
    for (const ProcessFileUse& use : find_file_uses(file.device_number, {file.id.number})) {
      // A link of this process can be that of another refetch, which ends soon.
      if (FileDescriptor opened = open_process_link(file, use.link);
          opened.is_valid() && (!descriptor.is_valid() || use.process_id != ::getpid())) {
        descriptor = std::move(opened);
        result.link = use.link;
      }
    }
  }
  return descriptor;
}

FileDescriptor open_file_in_use(const MountedFile& file, FuseChannel channel) {
  FileDescriptor descriptor = open_path_descriptor(file);
  if (!read_status(file, descriptor.get(), AT_STATX_DONT_SYNC)) {
    return open_through_process(file, channel);
  }
  return descriptor;
}

RefetchOutcome refetch_attributes(const MountedFile& file, const FileDescriptor& descriptor,
                                  bool (*is_stored)(const struct statx& fetched,
                                                    const struct statx& cached)) {
  const auto fetched = read_status(file, descriptor.get(), AT_STATX_FORCE_SYNC);
  const auto cached = read_status(file, descriptor.get(), AT_STATX_DONT_SYNC);
  if (!fetched || !cached) {
    return RefetchOutcome::kUnreachable;
  }
  return is_stored(*fetched, *cached) ? RefetchOutcome::kStored : RefetchOutcome::kDiscarded;
}

RefetchOutcome send_empty_change(const MountedFile& file, const FileDescriptor& descriptor) {
  const std::array<timespec, 2> times = {{{.tv_nsec = UTIME_NOW}, {.tv_nsec = UTIME_OMIT}}};
  const bool is_stored = read_status(file, descriptor.get(), AT_STATX_DONT_SYNC) &&
                         ::utimensat(descriptor.get(), "", times.data(), AT_EMPTY_PATH) == 0;
  return is_stored ? RefetchOutcome::kStored : RefetchOutcome::kUnreachable;
}

}  // namespace

std::optional<uint64_t> read_cached_size(const MountedFile& file, ThreadDescriptor handle) {
  const FileDescriptor descriptor = open_process_link(
      file, fmt::format("/proc/self/task/{}/fd/{}", handle.thread_id, handle.descriptor));
  const auto status = read_status(file, descriptor.get(), AT_STATX_DONT_SYNC);
  return status ? std::optional<uint64_t>(status->stx_size) : std::nullopt;
}

RefetchOutcome refetch_size(const MountedFile& file, FuseChannel channel,
                            std::atomic<ThreadDescriptor>* handle) {
  const InternalCall call;
  const FileDescriptor descriptor = open_file_in_use(file, channel);
  // Unlike gettid(), this is in the PID namespace of /proc.
  std::error_code error;
  if (const auto thread = std::filesystem::read_symlink("/proc/thread-self", error);
      handle != nullptr && !error) {
    *handle = {std::stoi(thread.filename()), descriptor.get()};
  }
  const auto is_stored = [](const struct statx& fetched, const struct statx& cached) {
    return cached.stx_size <= fetched.stx_size;
  };
  // The second request finds the inode lock still pinned for the reply to the first.
  const RefetchOutcome outcome = refetch_attributes(file, descriptor, is_stored);
  return outcome == RefetchOutcome::kDiscarded ? refetch_attributes(file, descriptor, is_stored)
                                               : outcome;
}

FileDescriptor open_mounted_file(const MountedFile& file) {
  FileDescriptor descriptor = open_path_descriptor(file);
  return read_status(file, descriptor.get(), AT_STATX_DONT_SYNC) ? std::move(descriptor)
                                                                 : FileDescriptor();
}

RefetchOutcome refetch_permissions(const MountedFile& file) {
  const InternalCall call;
  return refetch_attributes(file, open_path_descriptor(file, MountChoice::kDetachedIfPossible),
                            [](const struct statx& fetched, const struct statx& cached) {
                              return cached.stx_mode == fetched.stx_mode &&
                                     cached.stx_uid == fetched.stx_uid &&
                                     cached.stx_gid == fetched.stx_gid &&
                                     (cached.stx_nlink > 0 || fetched.stx_nlink == 0);
                            });
}

RefetchOutcome force_attributes(const MountedFile& file) {
  const InternalCall call;
  return send_empty_change(file, open_path_descriptor(file));
}

void force_size(const MountedFile& file, FuseChannel channel) {
  const InternalCall call;
  send_empty_change(file, open_file_in_use(file, channel));
}

}  // namespace rollfs
