// What a copy keeps besides the names and the data.
#pragma once

#include <map>

#include "trees/file_access.h"

namespace rollfs {

struct FileAttributes {
  uint32_t mode = 0;  // With the file type.
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  timespec access_time{};
  timespec modification_time{};
  std::map<std::string, std::string> xattrs;  // Including the ACLs.
  bool has_seal = false;                      // For a directory: the mark that seals on close.
};

// Without the extended attributes and the seal.
FileAttributes get_basic_attributes(const PinnedFile& file);
Result<FileAttributes> read_attributes(const PinnedFile& file);
// An absent value is empty.
Result<std::string> read_xattr(const PinnedFile& file, const char* name);

// Also removes the extended attributes that `attributes` lacks. If the caller is not root and may
// not set the owner or the group, the file keeps those and gets no set-ID bit for them. The
// modification time is set last, so it shows that a file is complete. A seal requires that the file
// is not open for writing. `may_have_xattrs` = false saves a request.
Result<> apply_attributes(const PinnedFile& file, const FileAttributes& attributes,
                          bool may_have_xattrs = true);

// Lets the owner of `file` read and change it, and ends a directory's mark that seals on close.
Result<> prepare_for_changes(const PinnedFile& file);
// Keeps the new entries of `directory` from inheriting an ACL.
Result<> remove_default_acl(const PinnedFile& directory);

inline bool is_same_time(const timespec& left, const timespec& right) {
  return left.tv_sec == right.tv_sec && left.tv_nsec == right.tv_nsec;
}

}  // namespace rollfs
