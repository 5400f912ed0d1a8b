// Keeps a running program from getting pages of its file after another node has overwritten that.
#pragma once

#include <map>

#include "fuse/state/descriptor_counts.h"
#include "runtime/task_scope.h"

namespace rollfs {

// ETXTBSY does not protect the programs of a fenced node. All processes share the pages of a file,
// so they fail until the last process with the old program has ended.
class ProgramGuard {
 public:
  ProgramGuard(InodeTable& table, const DescriptorCounts& descriptors)
      : table_(table), descriptors_(descriptors) {}

  // Adds the joined layout hash to the programs that an earlier release has passed on.
  void start_completion(EventLoop& loop, Filesystem& filesystem) {
    (completion_ ? *completion_ : completion_.emplace(loop)).spawn(complete_programs(filesystem));
  }
  void cancel_completion() {
    if (completion_) {
      completion_->cancel_all();
    }
  }
  Task<> wait_for_completion() { return completion_ ? completion_->join() : Task<>(); }

  // The kernel admits no writer beside a program, but a refused execve() has a descriptor too.
  [[nodiscard]] bool is_running(KernelInodeId inode) const {
    const OpenCounts counts = descriptors_.get_counts(inode);
    return counts.executing > 0 && counts.writable == 0;
  }
  // Fails with EIO if the data has changed since the first call. Follows the OPEN of each execve(),
  // and each page READ while is_running() is true.
  Task<Result<>> check_content(Filesystem& filesystem, KernelInodeId inode);
  // Call it when a descriptor of `inode` is opened or closed.
  void handle_count_change(KernelInodeId inode);

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);
  void publish_state();
  void recover_state();

 private:
  // Stands for the data version on a volume of format 1.
  struct Program {
    uint32_t layout_hash = 0;
    uint32_t head_checksum = 0;  // Overwrites can restore the layout. The head has the build ID.
    uint32_t time_hash = 0;      // At the last comparison of `head_checksum`.
    std::optional<uint32_t> joined_layout_hash;  // Releases 1.2.1 and 1.3.0 do not pass it on.

    bool operator==(const Program&) const = default;
  };

  Task<> complete_programs(Filesystem& filesystem);
  Task<Result<bool>> is_unchanged(Filesystem& filesystem, KernelInodeId inode);
  Task<Result<bool>> has_same_layout(Filesystem& filesystem, KernelInodeId inode);
  void publish_program(KernelInodeId inode, const Program& program);

  InodeTable& table_;
  const DescriptorCounts& descriptors_;
  std::map<KernelInodeId, uint32_t> data_versions_;
  std::map<KernelInodeId, Program> programs_;  // Those that started without a data version.
  std::optional<TaskScope> completion_;
};

}  // namespace rollfs
