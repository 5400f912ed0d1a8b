#include "fs/operations/data_loss_operations.h"

#include "base/log.h"
#include "base/probe.h"
#include "runtime/continuation.h"

namespace rollfs {

Task<Result<>> DataLossOperations::withdraw_write_intent(InodeId id, uint32_t mount_tag,
                                                         IntentKind kind) {
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  if (!inode->has_abandoned_write_intent() || inode->get_fields().write_intent != mount_tag) {
    co_return {};
  }
  CO_TRY(co_await wait_for_admission(*inode, kind == IntentKind::kDeferral));
  if (kind == IntentKind::kDeferral) {
    inode->set_lost_offset(std::nullopt);
  }
  InodeFields& fields = inode->modify_unversioned_fields();
  fields.write_intent = 0;
  // In that state, the flag can be that of a second mount, which has failed too.
  fields.has_mapped_holes &=
      kind == IntentKind::kDeferral || fields.data_loss == DataLoss::kUnreported;
  co_return co_await volume_.log.commit();
}

Task<Result<>> DataLossOperations::withdraw_obsolete_intent(InodeId id, const InodeFields& fields) {
  const std::optional<IntentKind> kind =
      volume_.kernel_cache.find_obsolete_intent(id, fields.write_intent);
  if (!kind) {
    return Result<>();
  }
  if (kind == IntentKind::kDeferral) {
    count_probe("fs.deferral_withdrawn");
  }
  return withdraw_write_intent(id, fields.write_intent, *kind);
}

Task<Result<>> DataLossOperations::accept_lost_data(InodeId id) {
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  refused_files_.erase(id);
  if (!inode->get_lost_offset() && !inode->get_fields().has_mapped_holes) {
    co_return {};
  }
  CO_TRY(co_await wait_for_admission(*inode, /*ends_lost_offset=*/true));
  inode->set_data_loss(DataLoss::kReported);
  inode->modify_unversioned_fields().has_mapped_holes = false;
  co_return co_await volume_.log.commit();
}

Task<Result<>> DataLossOperations::record_data_loss(InodeId id,
                                                    std::optional<Timestamp> failure_time) {
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  const InodeFields& fields = inode->get_fields();
  if (fields.is_sealed) {  // A write intent would have prevented the seal, so the stores are later.
    co_return {};
  }
  // In the other cases, a truncation or an fsync has replaced the write intent.
  if (!failure_time || inode->has_abandoned_write_intent() || fields.data_loss == DataLoss::kNone) {
    CO_TRY(co_await commit_state(*inode, DataLoss::kUnreported));
  }
  co_return {};
}

// The node stays a member for a while, so SharedMemoryRecovery needs an owner that is none.
Task<Result<>> DataLossOperations::abandon_pages(InodeId id, bool is_loss) {
  constexpr uint64_t kUnusedIncarnation = UINT32_MAX;
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  const std::optional<MappingIntent> intent = inode->own_write_intent;
  CO_TRY(co_await volume_.log.wait_for_capacity());
  if (inode->get_fields().owners.writer == volume_.get_node_id()) {
    inode->modify_unversioned_fields().owners.writer.incarnation = kUnusedIncarnation;
  }
  if (is_loss && intent) {
    inode->set_data_loss(DataLoss::kUnreported);
    inode->modify_unversioned_fields().has_mapped_holes |= intent->has_mapped_holes;
  }
  co_return co_await volume_.log.commit();
}

Task<Result<>> DataLossOperations::block_reads_after_loss(InodeId id) {
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  const InodeFields& fields = inode->get_fields();
  if (!inode->has_unreported_loss() || fields.link_count == 0 || fields.size == 0 ||
      fields.owners != SharedMemoryOwners{}) {
    co_return {};
  }
  log_warning("reads of inode {} now fail: its writer has exited without noticing lost stores",
              id.number);
  CO_TRY(co_await space_.wait_for_admission(SpacePriority::kReclaim));
  inode->protect_data();
  inode->set_lost_offset(0);
  co_return co_await commit_state(*inode, DataLoss::kUnreported);
}

Task<Result<>> DataLossOperations::acknowledge_data_loss(InodeId id) {
  CO_TRY(co_await clear_data_loss(id));
  co_return {};
}

Task<Result<LostFileState>> DataLossOperations::inspect_lost_file(InodeId id) {
  const Result<LockedInode> inode = co_await inodes_.lock(id, LockMode::kProtectedRead);
  if (!inode && inode.error().code != ESTALE) {
    co_return Failure(inode.error());
  }
  if (!inode || (*inode)->get_fields().link_count == 0) {
    co_return LostFileState::kRemoved;
  }
  const DataLoss state = (*inode)->get_fields().data_loss;
  if (state == DataLoss::kNone || (*inode)->has_unreported_loss()) {
    co_return LostFileState::kIncomplete;
  }
  co_return state == DataLoss::kTruncated ? LostFileState::kTruncated : LostFileState::kReported;
}

Result<> DataLossOperations::check_publication(const Inode& inode) {
  if (!inode.has_unreported_loss()) {
    return {};
  }
  refused_files_.insert(inode.get_id());
  return make_error(EIO, "inode {} may have lost data in the failure of a node",
                    inode.get_id().number);
}

Task<Result<>> DataLossOperations::report_data_loss(InodeId id) {
  if (!refused_files_.contains(id)) {
    return Result<>();
  }
  return and_then(clear_data_loss(id),
                  [](bool had_loss) { return had_loss ? make_error(EIO) : Result<>(); });
}

Task<Result<bool>> DataLossOperations::clear_data_loss(InodeId id) {
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  refused_files_.erase(id);
  if (!inode->has_unreported_loss() || inode->get_lost_offset()) {
    co_return false;
  }
  CO_TRY(co_await commit_state(*inode, DataLoss::kReported));
  co_return true;
}

Task<Result<>> DataLossOperations::commit_state(Inode& inode, DataLoss state) {
  CO_TRY(co_await wait_for_admission(inode, state != DataLoss::kUnreported));
  inode.set_data_loss(state);
  co_return co_await volume_.log.commit();
}

Task<Result<>> DataLossOperations::wait_for_admission(const Inode& inode, bool ends_lost_offset) {
  return ends_lost_offset && inode.get_lost_offset()
             ? space_.wait_for_admission(SpacePriority::kReclaim)
             : volume_.log.wait_for_capacity();
}

}  // namespace rollfs
