// What the rules of set-user-ID and set-group-ID need to know about the sender of a request.
#pragma once

#include "fs/filesystem.h"
#include "fuse/host/caller_permissions.h"

namespace rollfs {

// A thread that /proc does not show has no capability, and only its primary group.
class RequestCaller final : public Caller {
 public:
  // A write or a truncation asks to clear the bits only if the caller lacks CAP_FSETID.
  explicit RequestCaller(const fuse_in_header& header, bool is_known_unprivileged = false)
      : header_(header), permissions_(header), is_known_unprivileged_(is_known_unprivileged) {}

  bool may_keep_privileges() override;
  bool may_keep_set_group_id(const Permissions& file) override;

 private:
  fuse_in_header header_;
  CallerPermissions permissions_;
  bool is_known_unprivileged_;
};

}  // namespace rollfs
