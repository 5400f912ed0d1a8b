#include "trees/file_access.h"

#include <climits>
#include <filesystem>

namespace rollfs {
namespace {

std::string format_proc_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

}  // namespace

Result<> check_call(int64_t return_value, std::string_view action) {
  return return_value < 0 ? make_system_error("cannot {}", action) : Result<>();
}

Result<PinnedFile> PinnedFile::open_path(int directory, const std::string& path, int flags) {
  PinnedFile file;
  file.descriptor_ = FileDescriptor(::openat(directory, path.c_str(), O_PATH | O_CLOEXEC | flags));
  TRY(check_call(file.get_descriptor(), "open"));
  TRY(check_call(::fstat(file.get_descriptor(), &file.status_), "read the attributes"));
  return file;
}

Result<PinnedFile> PinnedFile::open_entry(int directory, const std::string& name) {
  return open_path(directory, name, O_NOFOLLOW);
}

Result<PinnedFile> PinnedFile::open_child(const std::string& name) const {
  if (!is_entry_name(name)) {
    return make_error(EINVAL, "'{}' is not the name of a directory entry", name);
  }
  PinnedFile child = TRY(open_entry(get_descriptor(), name));
  if (child.is_mount_point()) {
    return make_error(EXDEV, "'{}' is a mount point", name);
  }
  return child;
}

Result<PinnedFile> PinnedFile::open_descendant(std::string_view path) const {
  if (path.empty()) {
    return open_descriptor(get_descriptor());
  }
  PinnedFile file;
  for (size_t begin = 0; begin <= path.size();) {
    const size_t end = std::min(path.find('/', begin), path.size());
    file = TRY((begin == 0 ? *this : file).open_child(std::string(path, begin, end - begin)));
    begin = end + 1;
  }
  return file;
}

Result<PinnedFile> PinnedFile::open_descriptor(int descriptor) {
  return open_path(AT_FDCWD, format_proc_path(descriptor), 0);
}

Result<PinnedFile> PinnedFile::open_directory(const std::string& path) {
  return open_path(AT_FDCWD, path.empty() ? "." : path, O_DIRECTORY);
}

Result<FileDescriptor> PinnedFile::reopen(int flags) const {
  if (!S_ISREG(status_.st_mode) && !is_directory()) {
    return make_error(EINVAL, "it is neither a regular file nor a directory");
  }
  FileDescriptor descriptor(::open(get_proc_path().c_str(), flags | O_CLOEXEC));
  TRY(check_call(descriptor.get(), "open"));
  return descriptor;
}

Result<std::string> PinnedFile::read_link() const {
  std::string target(PATH_MAX, '\0');
  const ssize_t size = ::readlinkat(get_descriptor(), "", target.data(), target.size());
  TRY(check_call(size, "read the symbolic link"));
  target.resize(size);
  return target;
}

Result<std::vector<std::string>> PinnedFile::list_names() const {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator next(get_proc_path(), error), end; !error && next != end;
       next.increment(error)) {
    names.push_back(next->path().filename());
  }
  if (error) {
    return make_error(error.value(), "cannot list the directory: {}", error.message());
  }
  return names;
}

std::string PinnedFile::get_proc_path() const { return format_proc_path(get_descriptor()); }

bool PinnedFile::is_mount_point() const {
  struct statx status{};
  return ::statx(get_descriptor(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

bool is_entry_name(std::string_view name) {
  return !name.empty() && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

std::string join_path(std::string_view directory, std::string_view name) {
  const bool needs_separator = !directory.empty() && !name.empty() && !directory.ends_with('/');
  return fmt::format("{}{}{}", directory, needs_separator ? "/" : "", name);
}

PathParts split_path(std::string_view path) {
  while (path.size() > 1 && path.ends_with('/')) {
    path.remove_suffix(1);
  }
  const size_t separator = path.rfind('/');
  if (separator == std::string_view::npos) {
    return {"", std::string(path)};
  }
  return {std::string(path.substr(0, std::max<size_t>(separator, 1))),
          std::string(path.substr(separator + 1))};
}

Result<> create_entry(const PinnedFile& directory, const std::string& name, mode_t mode,
                      dev_t device, const std::string& link_target) {
  const int parent = directory.get_descriptor();
  if (S_ISDIR(mode)) {
    return check_call(::mkdirat(parent, name.c_str(), mode & ACCESSPERMS), "create the directory");
  }
  if (S_ISLNK(mode)) {
    return check_call(::symlinkat(link_target.c_str(), parent, name.c_str()),
                      "create the symbolic link");
  }
  return check_call(::mknodat(parent, name.c_str(), mode & (S_IFMT | ACCESSPERMS), device),
                    "create the file");
}

Result<> create_hard_link(const PinnedFile& root, std::string_view path,
                          const PinnedFile& directory, const std::string& name) {
  const PinnedFile file = TRY(root.open_descendant(path));
  return check_call(::linkat(AT_FDCWD, file.get_proc_path().c_str(), directory.get_descriptor(),
                             name.c_str(), AT_SYMLINK_FOLLOW),
                    "create the hard link");
}

}  // namespace rollfs
