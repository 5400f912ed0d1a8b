#include "fs/operations/lost_descendants.h"

#include "fs/operations/data_loss_operations.h"
#include "fs/system/inode_batches.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Release 1.3.0 keeps this value in a directory, and ignores it.
constexpr DataLoss kAncestorFlag = DataLoss::kReported;
constexpr size_t kBatchSize = 512;
constexpr size_t kMaxConcurrentReadCount = 16;

// The reader of a file that has lost deferred writes gets an error under any name.
bool has_lost_stores(const Inode& inode) {
  return inode.get_fields().data_loss == DataLoss::kUnreported && !inode.get_lost_offset();
}

Task<Result<>> flag_directories(const NamespaceServices& services, RecordNumber number) {
  std::set<RecordNumber> visited{0, kRootInode.number};  // Damaged parents can form a cycle.
  while (visited.insert(number).second) {
    const InodeId id = CO_TRY(co_await services.inodes.identify_inode(number));
    const LockedInode inode = CO_TRY(co_await services.inodes.lock(id, LockMode::kExclusive));
    if (inode->is_directory() && !may_have_lost_descendant(inode->get_fields())) {
      CO_TRY(co_await services.volume.log.wait_for_capacity());
      inode->modify_unversioned_fields().data_loss = kAncestorFlag;
    }
    number = inode->get_fields().parent.number;
  }
  co_return co_await services.volume.log.commit();
}

Task<Result<>> check_child(const NamespaceServices& services, InodeId id,
                           std::vector<InodeId>& flagged_directories) {
  const LockedInode inode = CO_TRY(co_await services.inodes.lock(id, LockMode::kProtectedRead));
  if (may_have_lost_descendant(inode->get_fields())) {
    flagged_directories.push_back(id);
  }
  co_return has_lost_stores(*inode) ? services.losses.check_publication(*inode) : Result<>();
}

Task<Result<>> check_children(const NamespaceServices& services, InodeId directory,
                              std::vector<InodeId>& flagged_directories) {
  for (uint64_t key = 0; key < kHashKeyCount;) {
    EntryBatch batch = CO_TRY(co_await read_entry_batch(services, directory, key, kBatchSize));
    std::ranges::copy(batch.subdirectories, std::back_inserter(batch.files));
    std::vector<Task<Result<>>> checks;
    checks.reserve(batch.files.size());
    for (const InodeId id : batch.files) {
      checks.push_back(skip_if_freed_or_damaged("check inode", id.number,
                                                check_child(services, id, flagged_directories)));
    }
    CO_TRY(
        co_await run_all(services.volume.get_loop(), std::move(checks), kMaxConcurrentReadCount));
    key = batch.next_key;
  }
  co_return {};
}

}  // namespace

Task<Result<>> flag_ancestors(const NamespaceServices& services, InodeId file) {
  LockedInode inode = CO_TRY(co_await services.inodes.lock(file, LockMode::kProtectedRead));
  if (!has_lost_stores(*inode) || inode->get_fields().link_count == 0 ||
      !services.volume.has_format_2()) {
    co_return {};
  }
  const RecordNumber parent = inode->get_fields().last_parent;
  inode = {};
  co_return co_await skip_if_freed_or_damaged("flag the directories above inode", file.number,
                                              flag_directories(services, parent));
}

bool may_have_lost_descendant(const InodeFields& fields) {
  return S_ISDIR(fields.mode) && fields.data_loss == kAncestorFlag;
}

Task<Result<>> check_lost_descendants(const NamespaceServices& services, InodeId directory) {
  std::set<InodeId> visited;
  for (std::vector<InodeId> pending{directory}; !pending.empty();) {
    const InodeId id = pending.back();
    pending.pop_back();
    if (visited.insert(id).second) {
      CO_TRY(co_await skip_if_freed_or_damaged("check directory", id.number,
                                               check_children(services, id, pending)));
    }
  }
  co_return {};
}

}  // namespace rollfs
