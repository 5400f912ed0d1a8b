// Keeps a running program from getting pages of its file after another node has overwritten that.
#pragma once

#include <map>

#include "fuse/open_files/descriptor_counts.h"

namespace rollfs {

// ETXTBSY does not protect the programs of a fenced node, nor any under protocol 1.1. All processes
// share the pages of a file, so they fail until the last process with the old program has ended.
class ProgramGuard {
 public:
  ProgramGuard(InodeTable& table, const DescriptorCounts& descriptors)
      : table_(table), descriptors_(descriptors) {}

  [[nodiscard]] bool is_running(KernelInodeId inode) const {
    return descriptors_.get_counts(inode).executing > 0;
  }
  // Fails with EIO if the data has changed since the first call. Follows the OPEN of each execve(),
  // and each page READ while is_running() is true.
  Task<Result<>> check_content(Filesystem& filesystem, KernelInodeId inode);
  // Call it when a descriptor of `inode` is closed.
  void record_close(KernelInodeId inode);
  // Call it when the node has lost its locks.
  void record_lock_loss();

  void save_state(SnapshotWriter& writer) const;
  void restore_state(SnapshotReader& reader);
  void publish_state();
  void recover_state();

 private:
  struct Program {
    uint64_t layout_hash = 0;
    uint32_t modification_time_hash = 0;
    // Two overwrites can restore the layout, so a new time then counts as a change too.
    bool has_lost_locks = false;

    bool operator==(const Program&) const = default;
  };

  void publish_program(KernelInodeId inode, const Program& program);

  InodeTable& table_;
  const DescriptorCounts& descriptors_;
  std::map<KernelInodeId, Program> programs_;
};

}  // namespace rollfs
