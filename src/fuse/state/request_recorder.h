// Enters the effects of requests in the RecoveryRecord, before their replies.
#pragma once

#include <functional>

#include "fs/filesystem.h"
#include "fuse/protocol/request.h"
#include "fuse/state/inode_table.h"
#include "runtime/task_scope.h"

namespace rollfs {

// An inode is marked before the reply to each change that a crash could lose, and is unmarked by an
// FSYNC, a FLUSH or a periodic check. So the filesystem need not report its commits, and a crash
// can fail the descriptors of a file whose data became durable within the last kCheckInterval.
class RequestRecorder {
 public:
  static constexpr Duration kCheckInterval = 100ms;

  // `has_write_back` is true from the arrival of a write-back until its pages are written or lost.
  RequestRecorder(EventLoop& loop, InodeTable& table,
                  std::function<bool(KernelInodeId)> has_write_back)
      : loop_(loop), table_(table), has_write_back_(std::move(has_write_back)), tasks_(loop) {}

  // Null while the node has none.
  void set_filesystem(const Filesystem* filesystem) { filesystem_ = filesystem; }

  // Call it when a write-back of `inode` arrives.
  void record_write_back(KernelInodeId inode);
  // Precedes the successful reply to `request`. `entry_inode` is the inode that it adds, or 0.
  void record_reply(const Request& request, KernelInodeId entry_inode);
  // Precedes the reply to a FLUSH.
  void remove_outdated_marks(KernelInodeId inode);
  // Precedes the handling of a RELEASE. Returns false if a crashed daemon has counted `request`.
  bool record_release(const Request& request);

 private:
  void record_open(KernelInodeId inode, uint32_t flags);
  void record_data_change(KernelInodeId inode);
  void mark_inode(KernelInodeId inode, bool RecordedInode::* mark);
  Task<> check_marked_inodes();

  EventLoop& loop_;
  InodeTable& table_;
  std::function<bool(KernelInodeId)> has_write_back_;
  const Filesystem* filesystem_ = nullptr;
  std::vector<KernelInodeId> marked_inodes_;  // Can have duplicates and unmarked inodes.
  TaskScope tasks_;
};

}  // namespace rollfs
