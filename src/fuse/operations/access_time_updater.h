// Implements the mount option `relatime`, which the kernel leaves to a FUSE filesystem.
#pragma once

#include <set>

#include "fs/filesystem.h"
#include "fuse/data/page_invalidator.h"
#include "fuse/names/metadata_cache.h"
#include "fuse/protocol/request.h"
#include "runtime/task_scope.h"

namespace rollfs {

class AccessTimeUpdater {
 public:
  // `mount_flags` are those of mount(2).
  AccessTimeUpdater(EventLoop& loop, Filesystem& filesystem, KernelMetadataCache& metadata_cache,
                    uint64_t mount_flags)
      : loop_(loop),
        filesystem_(filesystem),
        metadata_cache_(metadata_cache),
        mount_flags_(mount_flags) {}

  // True if `request` on `inode` is an access that this mount records. An OPEN counts if the kernel
  // may serve the reads of its descriptor from `pages`.
  [[nodiscard]] bool is_access(const Request& request, const KernelInode& inode,
                               const PageInvalidator& pages) const;
  // Precedes such a request on the file `id`. As in Linux, a failure does not fail the access.
  Task<Result<>> record_access(const Request& request, InodeId id);

 private:
  Task<> update_if_outdated(InodeId id, KernelInodeId inode);

  EventLoop& loop_;
  Filesystem& filesystem_;
  KernelMetadataCache& metadata_cache_;
  uint64_t mount_flags_;
  std::set<InodeId> updating_files_;
  TaskScope background_updates_{loop_};
};

}  // namespace rollfs
