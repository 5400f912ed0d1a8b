// The set-user-ID and set-group-ID bits after a change of a file, by the rules of Linux
// (setattr_should_drop_suidgid() in fs/attr.c).
#pragma once

#include <sys/stat.h>

#include "format/inode.h"
#include "fs/filesystem.h"

namespace rollfs {

// For a change of the owner or the group, before it. A null `caller` is a member of the group.
inline void clear_privileges(InodeFields& fields, Caller* caller) {
  fields.mode &= ~uint32_t{S_ISUID};
  if ((fields.mode & S_ISGID) != 0 &&
      ((fields.mode & S_IXGRP) != 0 ||
       (caller != nullptr &&
        !caller->may_keep_set_group_id({fields.mode, fields.user_id, fields.group_id})))) {
    fields.mode &= ~uint32_t{S_ISGID};
  }
}

// For a change of the data.
inline void clear_privileges_after_write(InodeFields& fields, Caller* caller) {
  if ((fields.mode & (S_ISUID | S_ISGID)) != 0 &&
      (caller == nullptr || !caller->may_keep_privileges())) {
    clear_privileges(fields, caller);
  }
}

}  // namespace rollfs
