#include "fuse/host/process_files.h"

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
#include "fuse/host/fatal_signal.h"
#include "fuse/host/file_identity.h"
#include "fuse/host/overlay_detection.h"
#include "fuse/host/thread_status.h"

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

// A line of `maps`.
struct MappingLine {
  FileMapping mapping;
  pid_t thread_id = 0;
  dev_t device = 0;
  bool is_on_device = false;
  // In map_files. Unlike `maps`, it waits for the address space, which a process can keep locked in
  // a call to any mount.
  std::string link;
};

// Returns the mappings on `device`, and the shared ones of each possible overlay.
std::vector<MappingLine> read_mapping_lines(const std::filesystem::path& process_directory,
                                            dev_t device) {
  // Each line is: addresses, permissions, offset, device, inode, path.
  const std::string device_field = fmt::format(" {:02x}:{:02x} ", major(device), minor(device));
  std::vector<MappingLine> result;
  std::map<dev_t, bool> overlay_devices;
  std::string thread_name;
  std::ifstream lines = open_maps(process_directory, thread_name);
  const pid_t thread_id = parse_integer<pid_t>(thread_name).value_or(0);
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
    uint32_t major_number = 0;
    uint32_t minor_number = 0;
    fields >> std::hex >> mapping.begin_address >> separator >> mapping.end_address >>
        permissions >> mapping.file_offset >> major_number >> separator >> minor_number >>
        std::dec >> mapping.inode_number >> std::ws;
    if (!std::getline(fields, mapping.path)) {
      continue;
    }
    const auto [entry, is_new] =
        overlay_devices.try_emplace(makedev(major_number, minor_number), false);
    if (is_new && !is_on_device && mapping.path.starts_with('/')) {
      entry->second = may_be_overlay(thread_id, entry->first);
    }
    if (is_on_device || entry->second) {
      mapping.is_shared = permissions.ends_with('s');
      mapping.is_shared_and_writable = mapping.is_shared && permissions.at(1) == 'w';
      // The directory of a thread has map_files only directly below /proc.
      std::string link = fmt::format("/proc/{}/map_files/{:x}-{:x}", thread_name,
                                     mapping.begin_address, mapping.end_address);
      result.push_back(
          {std::move(mapping), thread_id, entry->first, is_on_device, std::move(link)});
    }
  }
  return result;
}

// Returns false if `line` maps no file of `device`. Otherwise it then has the inode number there.
bool resolve_mapping(MappingLine& line, dev_t device) {
  if (line.is_on_device) {
    return true;
  }
  if (is_foreign_file(line.thread_id, line.mapping, line.device)) {
    return false;
  }
  const CachedStatus file = identify_file(line.link, device);
  line.mapping.inode_number = file.inode_number;
  return file.device == device;
}

std::vector<FileMapping> resolve_mappings(std::vector<MappingLine> lines, dev_t device) {
  std::vector<FileMapping> mappings;
  for (MappingLine& line : lines) {
    if (resolve_mapping(line, device)) {
      mappings.push_back(std::move(line.mapping));
    }
  }
  return mappings;
}

}  // namespace

ProcessMaps read_process_maps(pid_t process_id) {
  std::string thread_name;
  std::ostringstream text;
  text << open_maps(fmt::format("/proc/{}", process_id), thread_name).rdbuf();
  return {parse_integer<pid_t>(thread_name).value_or(0), std::move(text).str()};
}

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
  return resolve_mappings(read_mapping_lines(process_directory, device), device);
}

std::vector<FileMapping> list_writable_mappings(const std::filesystem::path& process_directory,
                                                dev_t device) {
  std::vector<MappingLine> lines = read_mapping_lines(process_directory, device);
  std::erase_if(lines,
                [](const MappingLine& line) { return !line.mapping.is_shared_and_writable; });
  return resolve_mappings(std::move(lines), device);
}

std::set<RecordNumber> find_storable_files(pid_t process_id, dev_t device,
                                           const std::set<RecordNumber>& inode_numbers,
                                           MappingKind kind) {
  const std::string directory = fmt::format("/proc/{}", process_id);
  std::set<RecordNumber> found_numbers;
  std::error_code error;
  if (inode_numbers.empty() || std::filesystem::equivalent(directory, "/proc/self", error)) {
    return found_numbers;
  }
  for (MappingLine& line : read_mapping_lines(directory, device)) {
    const FileMapping& mapping = line.mapping;
    const bool is_direct = line.is_on_device && mapping.is_shared_and_writable;
    if (mapping.is_shared && is_direct == (kind == MappingKind::kDirect) &&
        resolve_mapping(line, device) && inode_numbers.contains(mapping.inode_number) &&
        (mapping.is_shared_and_writable || was_opened_for_writing(line.link))) {
      found_numbers.insert(mapping.inode_number);
    }
  }
  return found_numbers;
}

std::set<RecordNumber> signal_storing_process(pid_t process_id, dev_t device,
                                              const std::set<RecordNumber>& inode_numbers,
                                              MappingKind kind) {
  const FileDescriptor process(
      ::open(fmt::format("/proc/{}", process_id).c_str(), O_DIRECTORY | O_CLOEXEC));
  std::set<RecordNumber> numbers = find_storable_files(process_id, device, inode_numbers, kind);
  if (!numbers.empty()) {
    log_warning("terminating process {}, which maps inode {}", process_id, *numbers.begin());
    ::syscall(SYS_pidfd_send_signal, process.get(), choose_fatal_signal(process_id), nullptr, 0);
  }
  return numbers;
}

void signal_if_mapped(pid_t process_id, dev_t device, RecordNumber inode_number) {
  std::ignore = std::ranges::any_of(kMappingKinds, [&](MappingKind kind) {
    return !signal_storing_process(process_id, device, {inode_number}, kind).empty();
  });
}

}  // namespace rollfs
