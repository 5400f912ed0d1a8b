// Sends the data of a small write to the nodes that probably read it next, and keeps theirs.
#pragma once

#include "fs/inode/inode_cache.h"
#include "fs/open_files/open_file_codec.h"
#include "rpc/transport.h"

namespace rollfs {

// A push only saves a disk read: its data counts under the kInode lock, and only while the inode
// has the committed version that the push names. It is not answered, and may be lost.
class DataPusher {
 public:
  static constexpr size_t kMaxDataSize = 256 * kKiB;

  DataPusher(Volume& volume, Transport& transport) : volume_(volume), transport_(transport) {}

  // True if a write of `size` bytes is worth sending to `watchers`.
  static bool can_push(const WatcherList& watchers, size_t size);
  // Sends the cached blocks at the start of the byte range, unless `inode` has an uncommitted
  // change. With `requests_lock`, each receiver requests the lock for reading at once.
  void push_data(Inode& inode, uint64_t offset, size_t size, const std::vector<NodeId>& receivers,
                 bool requests_lock);

  // The file is open here.
  void accept_push(DataPush push);
  // Moves the last push for `inode` to its cache, if it is current. The caller has a guard.
  void apply_push(Inode& inode);
  void discard_push(RecordNumber number) { pushes_.erase(number); }

 private:
  static constexpr size_t kMaxReceiverCount = 2;
  static constexpr size_t kMaxPushCount = 32;

  Volume& volume_;
  Transport& transport_;
  boost::unordered_flat_map<RecordNumber, DataPush> pushes_;
};

}  // namespace rollfs
