// Opens files relative to a directory, without following a symbolic link.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace rollfs {

// Returns the error "cannot <action>: <errno>" if `return_value` is that of a failed system call.
Result<> check_call(int64_t return_value, std::string_view action);

// A file of any type. Its descriptor has O_PATH, so opening a FIFO or a device has no effect.
class PinnedFile {
 public:
  static Result<PinnedFile> open_entry(int directory, const std::string& name);
  // Also refuses a mount point, and a name that is not that of an entry, such as "..".
  [[nodiscard]] Result<PinnedFile> open_child(const std::string& name) const;
  // Calls open_child() for each component of the relative `path`. An empty one is this file.
  [[nodiscard]] Result<PinnedFile> open_descendant(std::string_view path) const;
  // Opens the file of `descriptor` once more, without a lookup.
  static Result<PinnedFile> open_descriptor(int descriptor);
  // Follows symbolic links.
  static Result<PinnedFile> open_directory(const std::string& path);

  // Opens a regular file or a directory for I/O. Fails with EINVAL for any other type.
  [[nodiscard]] Result<FileDescriptor> reopen(int flags) const;
  [[nodiscard]] Result<std::string> read_link() const;
  [[nodiscard]] Result<std::vector<std::string>> list_names() const;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  // Leads to this very file, even if it is a symbolic link or has been renamed.
  [[nodiscard]] std::string get_proc_path() const;
  // As of the open.
  [[nodiscard]] const struct stat& get_status() const { return status_; }
  [[nodiscard]] bool is_directory() const { return S_ISDIR(status_.st_mode); }
  [[nodiscard]] bool is_same_file(const PinnedFile& other) const {
    return status_.st_dev == other.status_.st_dev && status_.st_ino == other.status_.st_ino;
  }
  [[nodiscard]] bool is_mount_point() const;

 private:
  static Result<PinnedFile> open_path(int directory, const std::string& path, int flags);

  FileDescriptor descriptor_;
  struct stat status_{};
};

bool is_entry_name(std::string_view name);
// Either part may be empty.
std::string join_path(std::string_view directory, std::string_view name);

struct PathParts {
  std::string directory;  // Empty if the path has one component.
  std::string name;
};

// Ignores trailing slashes. The name of "/" is empty.
PathParts split_path(std::string_view path);

// Creates anything but a hard link. `link_target` is that of a symbolic link.
Result<> create_entry(const PinnedFile& directory, const std::string& name, mode_t mode,
                      dev_t device, const std::string& link_target);
// Gives the file at `path` below `root` the further name `name` in `directory`.
Result<> create_hard_link(const PinnedFile& root, std::string_view path,
                          const PinnedFile& directory, const std::string& name);

}  // namespace rollfs
