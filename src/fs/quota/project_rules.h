// Decides the project of an inode that a rename or a link puts into a directory.
#pragma once

#include "fs/inode/inode_cache.h"
#include "fs/quota/quota_manager.h"

namespace rollfs {

struct ProjectChange {
  uint32_t project_id = 0;
  QuotaReservation reservation;
};

// The projects are those of the two directories; a link has no source. The caller has locked both,
// and `inode` in EX. Fails with EXDEV unless one inode's charge can follow the name.
// `exchanged` leaves the target directory in the same step, which makes room there.
Task<Result<ProjectChange>> prepare_project_change(QuotaManager& quotas, const Inode& inode,
                                                   std::optional<uint32_t> source_project,
                                                   uint32_t target_project,
                                                   const Inode* exchanged = nullptr);
// Call it in the step that changes the name.
void apply_project_change(Inode& inode, ProjectChange change);

}  // namespace rollfs
