// Records in an inode that a node has lost data of the file, so that no other node publishes it.
#pragma once

#include "fs/inode/inode_cache.h"
#include "fs/space/space_manager.h"

namespace rollfs {

class DataLossOperations {
 public:
  DataLossOperations(Volume& volume, SpaceManager& space, InodeCache& inodes)
      : volume_(volume), space_(space), inodes_(inodes) {}

  // See Filesystem.
  Task<Result<>> withdraw_write_intent(InodeId id, uint32_t mount_tag, IntentKind kind);
  Task<Result<>> record_data_loss(InodeId id, std::optional<Timestamp> failure_time);
  Task<Result<>> abandon_pages(InodeId id, bool is_loss);
  Task<Result<>> block_reads_after_loss(InodeId id);
  Task<Result<>> acknowledge_data_loss(InodeId id);
  Task<Result<LostFileState>> inspect_lost_file(InodeId id);
  Task<Result<>> accept_lost_data(InodeId id);
  [[nodiscard]] bool may_acknowledge_loss(InodeId id) const { return refused_files_.contains(id); }

  // After a rejoin, removes an intent that this mount has left without a loss. `fields` are recent
  // ones of `id`.
  Task<Result<>> withdraw_obsolete_intent(InodeId id, const InodeFields& fields);

  // Precedes a rename or a link of `inode`. Fails with EIO if it has lost data.
  Result<> check_publication(const Inode& inode);
  // For an fsync. Acknowledges the loss and fails with EIO if check_publication() has failed for
  // `id`. A node that only writes to the file has lost nothing, and gets no error.
  Task<Result<>> report_data_loss(InodeId id);

 private:
  // Returns true if `id` had a loss.
  Task<Result<bool>> clear_data_loss(InodeId id);
  Task<Result<>> commit_state(Inode& inode, DataLoss state);
  // Precedes a change of the loss of `inode`. Snapshots keep a lost offset that ends.
  Task<Result<>> wait_for_admission(const Inode& inode, bool ends_lost_offset);

  Volume& volume_;
  SpaceManager& space_;
  InodeCache& inodes_;
  std::set<InodeId> refused_files_;
};

}  // namespace rollfs
