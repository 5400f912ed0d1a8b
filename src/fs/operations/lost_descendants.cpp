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
  return inode.has_unreported_loss() && !inode.get_lost_offset();
}

Task<Result<>> flag_directories(const NamespaceServices& services, RecordNumber number) {
  std::set<RecordNumber> visited{0, kRootInode.number};  // Damaged parents can form a cycle.
  bool has_changed = false;
  while (visited.insert(number).second) {
    const InodeId id = CO_TRY(co_await services.inodes.identify_inode(number));
    const InodeFields fields = CO_TRY(co_await services.inodes.read_fields(id));
    number = fields.parent.number;
    if (S_ISDIR(fields.mode) && !may_have_lost_descendant(fields)) {
      const LockedInode inode = CO_TRY(co_await services.inodes.lock(id, LockMode::kExclusive));
      CO_TRY(co_await services.volume.log.wait_for_capacity());
      inode->modify_unversioned_fields().data_loss = kAncestorFlag;
      number = inode->get_fields().parent.number;
      has_changed = true;
    }
  }
  co_return has_changed ? co_await services.volume.log.commit() : Result<>();
}

Task<Result<>> flag_directory(const NamespaceServices& services, RecordNumber number) {
  return skip_if_freed_or_damaged("flag the directories from inode", number,
                                  flag_directories(services, number));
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
  const InodeFields fields = CO_TRY(co_await services.inodes.read_fields(file));
  if (fields.link_count == 0 || !services.volume.has_format_2()) {
    co_return {};
  }
  co_return co_await flag_directory(services, fields.last_parent);
}

void DirectoryFlagger::add_name(const Inode& inode, InodeId parent, bool keeps_old_name) {
  const InodeFields& fields = inode.get_fields();
  const RecordNumber old_parent = inode.is_directory() ? fields.parent.number : fields.last_parent;
  if (!services_.volume.has_format_2() || (old_parent == parent.number && fields.link_count > 0)) {
    return;
  }
  if (may_have_lost_descendant(fields) || inode.own_write_intent) {
    add_directory(parent.number);
  }
  if (S_ISREG(fields.mode) && fields.link_count > (keeps_old_name ? 0 : 1)) {
    add_directory(old_parent);
  }
}

void DirectoryFlagger::add_directory(RecordNumber number) {
  if (number != 0 && number != kRootInode.number && known_numbers_.insert(number).second) {
    pending_numbers_.push_back(number);
  }
}

Task<Result<>> DirectoryFlagger::flag_directories() {
  for (const RecordNumber number : std::exchange(pending_numbers_, {})) {
    CO_TRY(co_await flag_directory(services_, number));
  }
  co_return {};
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
