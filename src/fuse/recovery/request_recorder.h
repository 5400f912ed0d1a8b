// Enters the effects of requests in the RecoveryRecord, before their replies.
#pragma once

#include "fs/filesystem.h"
#include "fuse/mapping/page_writer.h"
#include "fuse/names/inode_table.h"
#include "runtime/task_scope.h"

namespace rollfs {

// An inode is marked before the reply to each change that a crash could lose, and is unmarked by an
// FSYNC, a FLUSH or a periodic check. So the filesystem need not report its commits, and a crash
// can fail the descriptors of a file whose data became durable within the last kCheckInterval.
class RequestRecorder {
 public:
  static constexpr Duration kCheckInterval = 100ms;

  RequestRecorder(EventLoop& loop, InodeTable& table, const PageWriter& page_writer)
      : loop_(loop), table_(table), page_writer_(page_writer), tasks_(loop) {}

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
  const PageWriter& page_writer_;
  const Filesystem* filesystem_ = nullptr;
  std::vector<KernelInodeId> marked_inodes_;  // Can have duplicates and unmarked inodes.
  TaskScope tasks_;
};

}  // namespace rollfs
