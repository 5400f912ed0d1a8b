#include "fs/operations/temporary_file_epoch.h"

namespace rollfs {

Task<Result<>> move_to_current_epoch(const NamespaceServices& services, InodeId id) {
  const SnapshotSet& snapshots = services.volume.snapshots;
  if (snapshots.epochs.empty() || !services.orphans.is_temporary_file(id)) {
    co_return {};
  }
  const LockedInode locked = CO_TRY(co_await services.files.lock_with_exact_extents(id));
  Inode& inode = *locked;
  if (inode.get_fields().link_count > 0 || !services.orphans.is_linkable(inode) ||
      !snapshots.is_needed({inode.get_fields().history.epoch, snapshots.current_epoch})) {
    co_return {};
  }
  for (uint64_t key = 0;;) {
    Extents extents = CO_TRY(co_await inode.extents.load_next_extents(key));
    if (extents.empty()) {
      co_return {};
    }
    const Reservation reservation =
        CO_TRY(co_await services.space.reserve(0, SpacePriority::kGrowth));
    inode.enter_current_epoch();
    for (Extent& extent : extents) {
      extent.birth_epoch = extent.is_unwritten ? 0 : inode.get_fields().history.epoch;
    }
    key = extents.back().get_end();
    inode.extents.replace(extents.front().key, key, extents);
  }
}

}  // namespace rollfs
