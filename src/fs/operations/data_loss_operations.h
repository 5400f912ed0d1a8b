// Records in an inode that a node has lost data of the file, so that no other node publishes it.
#pragma once

#include "fs/inode/inode_cache.h"

namespace rollfs {

class DataLossOperations {
 public:
  DataLossOperations(Volume& volume, InodeCache& inodes) : volume_(volume), inodes_(inodes) {}

  // See Filesystem.
  Task<Result<>> withdraw_write_intent(InodeId id, uint32_t mount_tag);
  Task<Result<>> record_data_loss(InodeId id, std::optional<Timestamp> failure_time);
  Task<Result<>> acknowledge_data_loss(InodeId id);
  Task<Result<LostFileState>> inspect_lost_file(InodeId id);
  Task<Result<std::optional<uint64_t>>> read_lost_offset(InodeId id);
  Task<Result<>> accept_lost_data(InodeId id);

  // After a rejoin, removes the intent of deferred writes that this mount has left without a loss.
  // `fields` are recent ones of `id`.
  Task<Result<>> withdraw_deferral(InodeId id, const InodeFields& fields);

  // Precedes a rename or a link of `inode`. Fails with EIO if it has lost data.
  Result<> check_publication(const Inode& inode);
  // For an fsync. Acknowledges the loss and fails with EIO if check_publication() has failed for
  // `id`. A node that only writes to the file has lost nothing, and gets no error.
  Task<Result<>> report_data_loss(InodeId id);

 private:
  // Returns true if `id` had a loss.
  Task<Result<bool>> clear_data_loss(InodeId id);
  Task<Result<>> commit_state(Inode& inode, DataLoss state);

  Volume& volume_;
  InodeCache& inodes_;
  std::set<InodeId> refused_files_;
};

}  // namespace rollfs
