// Finds the inodes whose counts a crash or a live upgrade of the daemon has left too high.
#pragma once

#include <functional>
#include <map>

#include "fuse/state/inode_table.h"
#include "runtime/task_scope.h"

namespace rollfs {

// The kernel sends no FORGET twice, so one that the crashed daemon has read is lost. The same error
// remains if it has counted a reply that it did not send. Such an inode would keep its reference,
// and an unlinked file its space.
class CountReconciler {
 public:
  // `try_release_inode` gets each inode that the kernel has forgotten although its count is above
  // 0. If it returns false, it is called again later.
  CountReconciler(EventLoop& loop, FuseChannel channel, const InodeTable& table,
                  std::function<bool(KernelInodeId)> try_release_inode)
      : loop_(loop),
        channel_(channel),
        table_(table),
        try_release_inode_(std::move(try_release_inode)),
        tasks_(loop) {}

  // Suspects every inode of the table, and drops the attributes that the kernel has of them.
  void suspect_all_inodes();
  // For an inode of the table that the kernel has just been seen to lack.
  void suspect_inode(KernelInodeId inode);
  [[nodiscard]] bool is_suspect(KernelInodeId inode) const {
    return inode < suspects_.size() && suspects_[inode];
  }
  [[nodiscard]] bool has_suspects() const { return std::ranges::count(suspects_, true) > 0; }
  // Follows each FORGET of a suspect.
  void record_forget(KernelInodeId inode);
  void erase_inode(KernelInodeId inode);

  void save_state(StateWriter& writer) const;
  void restore_state(StateReader& reader);

 private:
  struct Check {
    TimePoint due_time;
    uint64_t lookup_count = 0;
  };

  void schedule_check(KernelInodeId inode);
  Task<> run_checks();

  EventLoop& loop_;
  FuseChannel channel_;
  const InodeTable& table_;
  std::function<bool(KernelInodeId)> try_release_inode_;
  std::vector<bool> suspects_;  // Indexed by KernelInodeId.
  std::map<KernelInodeId, Check> checks_;
  TaskScope tasks_;
};

}  // namespace rollfs
