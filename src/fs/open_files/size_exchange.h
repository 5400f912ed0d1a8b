// Tells the nodes that have a file open about each change of its size, and accepts theirs.
#pragma once

#include "fs/inode/inode_cache.h"
#include "fs/open_files/size_relay.h"

namespace rollfs {

// A change of the size that other nodes must learn before its call returns.
struct SizeChange {
  SizeUpdate update;
  WatcherList watchers;
  std::vector<NodeId> skipped_nodes;  // They learn a later size in time, from the write server.
  // A watcher needs the lock to lower its size, and a pin lasts until the truncation has returned.
  bool is_awaited = true;
  bool is_repeated = false;  // Another call has set this size.
};

// A sender holds no lock while it waits, because the kernel of a watcher can need a page of the
// file first. Updates of two senders can therefore overtake each other, and carry a version.
class SizeExchange {
 public:
  // Appends to its argument the nodes whose next append to the file waits at this node.
  using AppenderLister = std::function<void(InodeId, std::vector<NodeId>&)>;

  SizeExchange(Volume& volume, InodeCache& inodes, SizeRelay& relay)
      : volume_(volume), inodes_(inodes), relay_(relay), publications_(volume.get_loop()) {}

  void set_appender_lister(AppenderLister lister) { list_appenders_ = std::move(lister); }

  // Call it under the EX guard of each operation that can change the size, after the change.
  // Returns nothing if there is nobody to tell.
  std::optional<SizeChange> record_change(const LockedInode& inode,
                                          std::optional<uint64_t> old_size);
  // The change is committed, and the caller holds no guard.
  Task<> publish_change(SizeChange change);
  // Commits the change, releases the guard of `inode` and publishes the change, if there is one.
  Task<Result<>> commit_change(LockedInode inode, std::optional<SizeChange> change);
  // Publishes the size on behalf of a node that may have failed between a commit and that step.
  Task<Result<>> republish_size(InodeId id);

  // This node is about to give up the lock of the open file `id`.
  void start_tracking(InodeId id);
  // Returns the newest known size, which can be newer than `size`. The file is open here.
  uint64_t record_size(InodeId id, VersionedSize size);
  // The same, but returns false unless the file is tracked and no newer size is known.
  bool try_record_newest_size(InodeId id, VersionedSize size);
  // Returns when the kernel has the size. The file is open here. Returns false if there was no
  // version to compare with, as after a live upgrade, so that refresh_size() must follow.
  Task<bool> accept_update(SizeUpdate update);
  // Returns when the kernel has the size that is read under the lock.
  Task<Result<>> refresh_size(InodeId id, bool may_have_shrunk);
  // The same in the background, for a size that can only have grown.
  void start_size_refresh(InodeId id);
  Task<Result<std::optional<uint64_t>>> read_size(InodeId id);
  [[nodiscard]] std::optional<uint64_t> find_latest_size(InodeId id) const;
  void stop_tracking(InodeId id) {
    latest_sizes_.erase(id.number);
    served_files_.erase(id.number);
    forget_published_size(id.number);
  }
  // Call it if another node can shrink the file without telling this one.
  void forget_published_size(RecordNumber number) { published_sizes_.erase(number); }
  void stop_tracking_all() {
    latest_sizes_.clear();
    published_sizes_.clear();
  }

  // Only a hint: the open files whose size has lately come from a write server.
  ExpiringSet& get_served_files() { return served_files_; }

  static VersionedSize get_size(const Inode& inode) {
    return {inode.get_fields().size, inode.get_version()};
  }

 private:
  static constexpr Duration kServedHintDuration = 1s;

  Task<Result<uint64_t>> read_and_record_size(InodeId id);

  Volume& volume_;
  InodeCache& inodes_;
  SizeRelay& relay_;
  AppenderLister list_appenders_;
  // Of the open files that another node may have changed. Lacks a value until the first update if
  // the inode was not cached.
  boost::unordered_flat_map<RecordNumber, std::optional<VersionedSize>> latest_sizes_;
  // The size that all watchers have acknowledged to this node. Lacks a value until then.
  boost::unordered_flat_map<RecordNumber, std::optional<uint64_t>> published_sizes_;
  ExpiringSet served_files_{volume_.get_loop(), kServedHintDuration};
  TaskScope publications_;  // Those that are not awaited.
};

}  // namespace rollfs
