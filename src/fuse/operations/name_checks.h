// The checks of a change of names. The kernel makes them before its request, and another node can
// change the permissions in between, so the filesystem repeats them under its locks.
#pragma once

#include "fuse/host/caller_permissions.h"
#include "fuse/state/inode_table.h"

namespace rollfs {

// Serves one request, with one or two names.
class NameChecker {
 public:
  // `new_mode` is that of the file that the request creates, or 0.
  NameChecker(const fuse_in_header& header, InodeTable& table, uint32_t new_mode = 0)
      : header_(header), table_(table), caller_(header), new_mode_(new_mode) {}

  // This object and the text of `name` must outlive the result. That fails with ESTALE if only the
  // kernel can decide, which then repeats the call.
  NameCheck make_check(NameView name);

 private:
  struct CheckedName {
    NameView name;
    uint32_t reported_user_id = 0;  // The owner of its file when the request started.
    KernelCheck kernel_check = KernelCheck::kValid;  // The worst so far.
  };

  [[nodiscard]] const AttributeTracker& get_tracker(NameView name) const {
    return table_.get_inode(table_.find_name(name)).metadata.attributes;
  }
  Result<uint32_t> check_name(CheckedName& checked, const AccessRules& directory,
                              const Permissions* file);
  Result<> check_sticky_removal(const CheckedName& checked, const Permissions& file);
  Result<uint32_t> get_forbidden_bits(const Permissions& directory, KernelCheck kernel_check);

  const fuse_in_header& header_;
  InodeTable& table_;
  CallerPermissions caller_;
  uint32_t new_mode_;
  std::array<CheckedName, 2> names_;
  size_t name_count_ = 0;
};

}  // namespace rollfs
