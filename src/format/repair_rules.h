// What the online and the offline repair put in the place of lost metadata.
#pragma once

#include <sys/stat.h>

#include "format/quota.h"

namespace rollfs {

inline constexpr std::string_view kLostAndFoundName = "lost+found";
inline constexpr uint32_t kPrivateDirectoryMode = S_IFDIR | S_IRWXU;

inline std::string add_name_suffix(std::string_view name, size_t suffix) {
  return suffix == 0 ? std::string(name) : fmt::format("{}.{}", name, suffix);
}

// Any other directory could expose files that only their old path protected.
inline bool is_private_directory(uint32_t mode, uint32_t user_id) {
  return S_ISDIR(mode) && user_id == 0 && (mode & (S_IRWXG | S_IRWXO)) == 0;
}

// The mode alone can permit more than a lost access ACL did, so only the owner keeps access.
inline uint32_t get_mode_without_acl(uint32_t mode, const Superblock& superblock) {
  return superblock.may_have_acls() ? mode & ~uint32_t{S_IRWXG | S_IRWXO} : mode;
}

// Sets the project of the new inode of directory `id`.
inline void restore_project(InodeFields& fields, InodeId id, const QuotaLimits& limits,
                            uint32_t parent_project_id) {
  const std::optional<QuotaKey> key = limits.find_project(id);
  fields.is_project_root = key.has_value();
  fields.project_id = key ? key->id : parent_project_id;
}

// The conversion skips the inodes of a damaged allocation group, and no quota counts them.
inline bool is_skipped_by_conversion(const InodeFields& fields, const Superblock& superblock) {
  return superblock.has_format_2 && !superblock.is_converting && !fields.has_format_2 &&
         !fields.is_being_freed;
}

}  // namespace rollfs
