#include "fs/operations/data_loss_operations.h"

#include "runtime/continuation.h"

namespace rollfs {

Task<Result<>> DataLossOperations::record_data_loss(InodeId id, Timestamp loss_time) {
  const LockedInode inode = CO_TRY(co_await inodes_.lock(id, LockMode::kExclusive));
  const InodeFields& fields = inode->get_fields();
  if (fields.link_count > 0 &&
      std::min(fields.modification_time, fields.change_time) <= loss_time) {
    CO_TRY(co_await commit_state(*inode, DataLoss::kUnreported));
  } else if (fields.data_loss == DataLoss::kTruncated) {  // That refers to an earlier loss.
    CO_TRY(co_await commit_state(*inode, DataLoss::kNone));
  }
  co_return {};
}

Task<Result<>> DataLossOperations::acknowledge_data_loss(InodeId id) {
  CO_TRY(co_await clear_data_loss(id));
  co_return {};
}

Task<Result<LostFileState>> DataLossOperations::inspect_lost_file(InodeId id) {
  const Result<InodeFields> fields = co_await inodes_.read_fields(id);
  if (!fields && fields.error().code != ESTALE) {
    co_return Failure(fields.error());
  }
  if (!fields || fields->link_count == 0) {
    co_return LostFileState::kRemoved;
  }
  co_return fields->data_loss == DataLoss::kTruncated ? LostFileState::kTruncated
                                                      : LostFileState::kIncomplete;
}

Result<> DataLossOperations::check_publication(const Inode& inode) {
  if (inode.get_fields().data_loss != DataLoss::kUnreported) {
    return {};
  }
  refused_files_.insert(inode.get_id());
  return make_error(EIO, "inode {} has lost data in the failure of a node", inode.get_id().number);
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
  if (inode->get_fields().data_loss != DataLoss::kUnreported) {
    co_return false;
  }
  CO_TRY(co_await commit_state(*inode, DataLoss::kReported));
  co_return true;
}

Task<Result<>> DataLossOperations::commit_state(Inode& inode, DataLoss state) {
  CO_TRY(co_await volume_.log.wait_for_capacity());
  inode.modify_fields().data_loss = state;
  co_return co_await volume_.log.commit();
}

}  // namespace rollfs
