// An overlay without root stores an empty origin in a file that it copies up. It then makes a
// second inode, an *alias*, for a new hard link, and checks each caller against the permissions
// that the alias has last seen. Its requests have the credentials of its mounter, so the daemon
// repeats the checks with those of the thread.
#pragma once

#include <linux/fuse.h>

#include "fs/filesystem.h"

namespace rollfs {

Task<Result<bool>> may_have_overlay_aliases(Filesystem& filesystem, InodeId id);

// These succeed for a thread that is not visible.
Result<> check_alias_access(const fuse_in_header& header, const AccessRules& rules,
                            uint32_t access_mask);
// `is_open_for_writing` admits a truncation, since that of a descriptor looks the same.
Result<> check_alias_change(const fuse_in_header& header, const AccessRules& rules,
                            const fuse_setattr_in& input, bool is_open_for_writing);
Result<> check_alias_xattr_change(const fuse_in_header& header, const AccessRules& rules,
                                  std::string_view name);

}  // namespace rollfs
