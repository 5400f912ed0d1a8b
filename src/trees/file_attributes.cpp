#include "trees/file_attributes.h"

#include <linux/limits.h>
#include <sys/xattr.h>

#include <array>
#include <ranges>
#include <thread>

#include "base/seal_xattr.h"
#include "base/units.h"

namespace rollfs {
namespace {

using XattrMap = decltype(FileAttributes::xattrs);

// The daemon learns of a close only after the call has returned.
constexpr Duration kSealTimeout = 10s;
constexpr Duration kSealRetryInterval = 1ms;
constexpr size_t kInitialValueSize = 4096;

bool is_absent_xattr(ssize_t return_value) {
  return return_value < 0 && (errno == ENODATA || errno == EOPNOTSUPP);
}

// `read_value` is a call with the conventions of getxattr(). An absent value is empty.
template <typename Function>
Result<std::string> read_xattr_value(Function read_value) {
  std::string value(kInitialValueSize, '\0');
  ssize_t size = read_value(value.data(), value.size());
  if (size < 0 && errno == ERANGE) {
    value.resize(XATTR_SIZE_MAX);
    size = read_value(value.data(), value.size());
  }
  if (is_absent_xattr(size)) {
    return std::string();
  }
  TRY(check_call(size, "read the extended attributes"));
  return value.substr(0, size);
}

Result<XattrMap> read_xattrs(const PinnedFile& file) {
  const std::string path = file.get_proc_path();
  const std::string names = TRY(read_xattr_value(
      [&](char* buffer, size_t size) { return ::listxattr(path.c_str(), buffer, size); }));
  XattrMap xattrs;
  for (size_t offset = 0; offset < names.size(); offset += std::strlen(&names[offset]) + 1) {
    std::string value = TRY(read_xattr(file, &names[offset]));
    xattrs[&names[offset]] = std::move(value);
  }
  return xattrs;
}

Result<> remove_xattr(const std::string& path, const char* name) {
  const int result = ::removexattr(path.c_str(), name);
  return is_absent_xattr(result)
             ? Result<>()
             : check_call(result, fmt::format("remove the extended attribute {}", name));
}

// Returns whether anything has changed.
Result<bool> apply_xattrs(const PinnedFile& file, const XattrMap& xattrs, bool may_have_xattrs) {
  const std::string path = file.get_proc_path();
  const XattrMap old_xattrs = TRY(may_have_xattrs ? read_xattrs(file) : XattrMap());
  for (const auto& [name, value] : old_xattrs) {
    if (!xattrs.contains(name) && name != "security.selinux") {  // No file may lack its label.
      TRY(remove_xattr(path, name.c_str()));
    }
  }
  // An ACL can end the write permission that the names "user.*" need.
  for (const auto& [name, value] : std::views::reverse(xattrs)) {
    if (const auto old = old_xattrs.find(name); old == old_xattrs.end() || old->second != value) {
      const int result = ::setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0);
      TRY(check_call(result, "set the extended attribute " + name));
    }
  }
  return old_xattrs != xattrs;
}

// Returns the permissions that are safe with the resulting owner and group.
Result<mode_t> apply_owner(const std::string& path, const struct stat& status,
                           const FileAttributes& attributes) {
  const mode_t permissions = attributes.mode & ALLPERMS;
  const bool has_user = status.st_uid == attributes.user_id;
  const bool has_group = status.st_gid == attributes.group_id;
  if ((has_user && has_group) ||
      ::chown(path.c_str(), attributes.user_id, attributes.group_id) == 0) {
    return permissions;
  }
  if (errno != EPERM || ::geteuid() == 0) {
    return make_system_error("cannot set the owner {}:{}", attributes.user_id, attributes.group_id);
  }
  const bool keeps_group = has_group || ::chown(path.c_str(), -1, attributes.group_id) == 0;
  return permissions & ~((has_user ? 0 : S_ISUID) | (keeps_group ? 0 : S_ISGID));
}

Result<> apply_seal(const std::string& path, bool is_directory) {
  const std::string_view value = is_directory ? kSealOnCloseValue : kSealedValue;
  const auto deadline = std::chrono::steady_clock::now() + kSealTimeout;
  while (::setxattr(path.c_str(), kSealXattr, value.data(), value.size(), 0) != 0) {
    if (errno == EOPNOTSUPP) {
      break;  // Other filesystems have no seals.
    }
    if (errno != ETXTBSY || std::chrono::steady_clock::now() > deadline) {
      return make_system_error("cannot seal");
    }
    std::this_thread::sleep_for(kSealRetryInterval);
  }
  return {};
}

Result<bool> read_seal(const PinnedFile& file) {
  if (!file.is_directory() && !S_ISREG(file.get_status().st_mode)) {
    return false;
  }
  const std::string value = TRY(read_xattr(file, kSealXattr));
  return value == (file.is_directory() ? kSealOnCloseValue : kSealedValue);
}

}  // namespace

Result<std::string> read_xattr(const PinnedFile& file, const char* name) {
  const std::string path = file.get_proc_path();
  return read_xattr_value(
      [&](char* buffer, size_t size) { return ::getxattr(path.c_str(), name, buffer, size); });
}

FileAttributes get_basic_attributes(const PinnedFile& file) {
  const struct stat& status = file.get_status();
  return {status.st_mode, status.st_uid, status.st_gid, status.st_atim, status.st_mtim};
}

Result<FileAttributes> read_attributes(const PinnedFile& file) {
  FileAttributes attributes = get_basic_attributes(file);
  attributes.xattrs = TRY(read_xattrs(file));
  attributes.has_seal = TRY(read_seal(file));
  return attributes;
}

Result<> apply_attributes(const PinnedFile& file, const FileAttributes& attributes,
                          bool may_have_xattrs) {
  const std::string path = file.get_proc_path();
  const struct stat& status = file.get_status();
  const mode_t permissions = TRY(apply_owner(path, status, attributes));
  const bool has_new_xattrs = TRY(apply_xattrs(file, attributes.xattrs, may_have_xattrs));
  // A change of the owner clears the set-ID bits, and an ACL changes the others.
  if (!S_ISLNK(status.st_mode) &&
      (has_new_xattrs || (status.st_mode & ALLPERMS) != permissions || permissions > ACCESSPERMS)) {
    TRY(check_call(::chmod(path.c_str(), permissions), "set the mode"));
  }
  if (attributes.has_seal) {
    TRY(apply_seal(path, file.is_directory()));
  }
  const std::array times{attributes.access_time, attributes.modification_time};
  return check_call(::utimensat(AT_FDCWD, path.c_str(), times.data(), 0), "set the times");
}

Result<> prepare_for_changes(const PinnedFile& file) {
  const struct stat& status = file.get_status();
  const mode_t needed_bits = file.is_directory() ? S_IRWXU : S_IRUSR | S_IWUSR;
  if (status.st_uid != 0 && status.st_uid == ::geteuid() &&
      (status.st_mode & needed_bits) != needed_bits) {
    TRY(check_call(::chmod(file.get_proc_path().c_str(), (status.st_mode & ALLPERMS) | needed_bits),
                   "set the mode"));
  }
  if (file.is_directory() && TRY(read_seal(file))) {
    return remove_xattr(file.get_proc_path(), kSealXattr);
  }
  return {};
}

Result<> remove_default_acl(const PinnedFile& directory) {
  return remove_xattr(directory.get_proc_path(), "system.posix_acl_default");
}

}  // namespace rollfs
