// Keeps the calls of a node without a lease from finding the end of a file at an outdated size.
#pragma once

#include <set>

#include "fuse/open_files/size_synchronizer.h"

namespace rollfs {

// sendfile(), splice(), copy_file_range() and AIO reads end at the cached size without a request.
// Above kMaxFileSize they send one, which waits for the lease. A file with a writable descriptor
// keeps its size: an append would get it as its position, or exceed RLIMIT_FSIZE.
class SizeInflater {
 public:
  SizeInflater(const SizeSynchronizer::Dependencies& dependencies,
               const DescriptorCounts& descriptors, SizeSynchronizer& synchronizer)
      : dependencies_(dependencies),
        descriptors_(descriptors),
        synchronizer_(synchronizer),
        tasks_(dependencies.loop) {}

  void handle_lease_expiry();
  void handle_lease_renewal();
  [[nodiscard]] bool is_inflated(KernelInodeId inode) const;

 private:
  Task<> inflate_queued_sizes();
  Task<> restore_sizes();
  [[nodiscard]] bool needs_inflation(KernelInodeId inode) const;

  SizeSynchronizer::Dependencies dependencies_;
  const DescriptorCounts& descriptors_;
  SizeSynchronizer& synchronizer_;
  bool has_lease_ = true;
  std::vector<KernelInodeId> queued_inodes_;
  std::set<KernelInodeId> inflated_inodes_;
  TaskScope tasks_;
};

}  // namespace rollfs
