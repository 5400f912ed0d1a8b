#include "fuse/caller/process_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <sstream>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "base/parse.h"
#include "fuse/caller/fatal_signal.h"
#include "fuse/caller/file_identity.h"
#include "fuse/caller/thread_status.h"

namespace rollfs {
namespace {

// The files of a process are empty once its main thread has exited. Sets `thread_id` to the owner
// of the result.
std::ifstream open_maps(const std::filesystem::path& process_directory, std::string& thread_id) {
  thread_id = process_directory.filename();
  std::ifstream lines(process_directory / "maps");
  if (lines.is_open() && lines.peek() == EOF) {
    for (const std::filesystem::path& task : list_proc_directory(process_directory / "task")) {
      thread_id = task.filename();
      if (lines = std::ifstream(task / "maps"); lines.peek() != EOF) {
        break;
      }
    }
  }
  return lines;
}

// The mode of a link in map_files is that with which its file was opened.
bool was_opened_for_writing(const std::string& link) {
  struct stat status{};
  return ::lstat(link.c_str(), &status) == 0 && (status.st_mode & S_IWUSR) != 0;
}

// `device_text` is a field of `maps`. An overlay that has been detached is in no mount table.
bool may_be_overlay(const std::string& thread_id, const std::string& device_text) {
  constexpr int kBase = 16;
  if (!device_text.starts_with("00:")) {
    return false;
  }
  const dev_t device = makedev(0, std::stoul(device_text.substr(3), nullptr, kBase));
  return read_filesystem_type(parse_integer<pid_t>(thread_id).value_or(0), device)
             .value_or("overlay") == "overlay";
}

}  // namespace

std::optional<std::string> read_filesystem_type(pid_t thread_id, dev_t device) {
  constexpr std::string_view kSeparator = " - ";
  const std::string mounts = read_thread_file(thread_id, "mountinfo");
  const size_t separator =
      mounts.find(kSeparator, mounts.find(fmt::format(" {}:{} ", major(device), minor(device))));
  if (separator == std::string::npos) {
    return std::nullopt;
  }
  const size_t begin = separator + kSeparator.size();
  return mounts.substr(begin, mounts.find(' ', begin) - begin);
}

std::vector<std::filesystem::path> list_proc_directory(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

std::optional<uint32_t> read_fuse_generation(const std::filesystem::path& path) {
  FuseFileHandle handle;
  int mount_id = 0;
  if (::name_to_handle_at(AT_FDCWD, path.c_str(), reinterpret_cast<file_handle*>(&handle),
                          &mount_id, AT_SYMLINK_FOLLOW) != 0) {
    return std::nullopt;
  }
  return handle.generation;
}

CachedStatus get_cached_status(const std::filesystem::path& path) {
  struct statx status{};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO | STATX_SIZE, &status);
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino, status.stx_size,
          status.stx_blksize, S_ISREG(status.stx_mode)};
}

std::vector<FileMapping> list_file_mappings(const std::filesystem::path& process_directory,
                                            dev_t device) {
  // Each line is: addresses, permissions, offset, device, inode, path.
  const std::string device_field = fmt::format(" {:02x}:{:02x} ", major(device), minor(device));
  std::vector<FileMapping> mappings;
  std::map<std::string, bool> overlay_devices;
  std::string thread_id;
  std::ifstream lines = open_maps(process_directory, thread_id);
  for (std::string line; std::getline(lines, line);) {
    const std::string_view numbers = std::string_view(line).substr(0, line.find('/'));
    const bool is_on_device = numbers.find(device_field) != std::string_view::npos;
    if (!is_on_device && numbers.find("s ") == std::string_view::npos) {
      continue;
    }
    std::istringstream fields(line);
    FileMapping mapping;
    char separator = 0;
    std::string permissions;
    std::string device_text;
    fields >> std::hex >> mapping.begin_address >> separator >> mapping.end_address >>
        permissions >> mapping.file_offset >> device_text >> std::dec >> mapping.inode_number >>
        std::ws;
    mapping.is_shared = permissions.ends_with('s');
    // The directory of a thread has map_files only directly below /proc. Unlike `maps`, it waits
    // for the address space, which a process can keep locked in a call to another mount.
    const std::string link = fmt::format("/proc/{}/map_files/{:x}-{:x}", thread_id,
                                         mapping.begin_address, mapping.end_address);
    if (!is_on_device) {
      const auto [entry, is_new] = overlay_devices.try_emplace(device_text);
      if (is_new) {
        entry->second = may_be_overlay(thread_id, device_text);
      }
      const CachedStatus file = entry->second ? identify_file(link, device) : CachedStatus();
      if (file.device != device) {
        continue;
      }
      mapping.inode_number = file.inode_number;
    }
    mapping.is_shared_and_writable = mapping.is_shared && permissions.at(1) == 'w';
    mapping.allows_stores =
        mapping.is_shared_and_writable || (mapping.is_shared && was_opened_for_writing(link));
    if (std::getline(fields, mapping.path)) {
      mappings.push_back(std::move(mapping));
    }
  }
  return mappings;
}

bool signal_if_mapped(pid_t process_id, dev_t device, RecordNumber inode_number) {
  const auto is_writable = [&](const FileMapping& mapping) {
    return mapping.inode_number == inode_number && mapping.allows_stores;
  };
  const std::string directory = fmt::format("/proc/{}", process_id);
  const FileDescriptor process(::open(directory.c_str(), O_DIRECTORY | O_CLOEXEC));
  std::error_code error;
  if (!std::filesystem::equivalent(directory, "/proc/self", error) &&
      std::ranges::any_of(list_file_mappings(directory, device), is_writable)) {
    log_warning("terminating process {}, which maps inode {}", process_id, inode_number);
    ::syscall(SYS_pidfd_send_signal, process.get(), choose_fatal_signal(process_id), nullptr, 0);
    return true;
  }
  return false;
}

}  // namespace rollfs
