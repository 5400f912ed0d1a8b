#include "fs/operations/lost_descendants.h"

#include "fs/directory/pending_names.h"
#include "fs/operations/data_loss_operations.h"
#include "fs/system/inode_batches.h"
#include "runtime/combinators.h"

namespace rollfs {
namespace {

// Release 1.3.0 keeps these values in a directory, and ignores them.
constexpr DataLoss kLinkFlag = DataLoss::kTruncated;
constexpr DataLoss kLossFlag = DataLoss::kReported;
constexpr size_t kBatchSize = 512;
constexpr size_t kMaxConcurrentReadCount = 16;

// The reader of a file that has lost deferred writes gets an error under any name.
bool has_lost_stores(const Inode& inode) {
  return inode.has_unreported_loss() && !inode.get_lost_offset();
}

// The loss flag implies the link flag.
bool has_flag(const InodeFields& fields, DataLoss flag) {
  return S_ISDIR(fields.mode) && (fields.data_loss == flag || fields.data_loss == kLossFlag);
}

// Returns the parent of `id`. The caller commits.
Task<Result<RecordNumber>> set_flag(Volume& volume, InodeCache& inodes, InodeId id, DataLoss flag) {
  const LockedInode inode = CO_TRY(co_await inodes.lock(id, LockMode::kExclusive));
  if (!has_flag(inode->get_fields(), flag)) {
    CO_TRY(co_await volume.log.wait_for_capacity());
    inode->modify_unversioned_fields().data_loss = flag;
  }
  co_return inode->get_fields().parent.number;
}

Task<Result<>> flag_directories(Volume& volume, InodeCache& inodes, RecordNumber number,
                                DataLoss flag) {
  std::set<RecordNumber> visited{0, kRootInode.number};  // Damaged parents can form a cycle.
  bool has_changed = false;
  while (visited.insert(number).second) {
    const InodeId id = CO_TRY(co_await inodes.identify_inode(number));
    const InodeFields fields = CO_TRY(co_await inodes.read_fields(id));
    number = fields.parent.number;
    if (S_ISDIR(fields.mode) && !has_flag(fields, flag)) {
      number = CO_TRY(co_await set_flag(volume, inodes, id, flag));
      has_changed = true;
    }
  }
  co_return has_changed ? co_await volume.log.commit() : Result<>();
}

Task<Result<>> flag_directory(Volume& volume, InodeCache& inodes, RecordNumber number,
                              DataLoss flag) {
  return skip_if_freed_or_damaged("flag the directories from inode", number,
                                  flag_directories(volume, inodes, number, flag));
}

Task<Result<>> flag_file_ancestors(Volume& volume, InodeCache& inodes, InodeId file) {
  LockedInode inode = CO_TRY(co_await inodes.lock(file, LockMode::kProtectedRead));
  const InodeFields fields = inode->get_fields();
  if (!has_lost_stores(*inode) || fields.link_count == 0) {
    co_return {};
  }
  inode = {};
  if (fields.link_count > 1 || fields.has_removed_link) {
    CO_TRY(co_await set_flag(volume, inodes, kRootInode, kLossFlag));
    CO_TRY(co_await volume.log.commit());
  }
  co_return co_await flag_directory(volume, inodes, fields.last_parent, kLossFlag);
}

Task<Result<>> check_child(const NamespaceServices& services, InodeId id, DataLoss flag,
                           std::vector<InodeId>& flagged_directories) {
  const LockedInode inode = CO_TRY(co_await services.inodes.lock(id, LockMode::kProtectedRead));
  if (has_flag(inode->get_fields(), flag)) {
    flagged_directories.push_back(id);
  }
  co_return has_lost_stores(*inode) ? services.losses.check_publication(*inode) : Result<>();
}

Task<Result<>> check_children(const NamespaceServices& services, InodeId directory, DataLoss flag,
                              std::vector<InodeId>& flagged_directories) {
  for (uint64_t key = 0; key < kHashKeyCount;) {
    EntryBatch batch = CO_TRY(co_await read_entry_batch(services, directory, key, kBatchSize));
    std::ranges::copy(batch.subdirectories, std::back_inserter(batch.files));
    std::vector<Task<Result<>>> checks;
    checks.reserve(batch.files.size());
    for (const InodeId id : batch.files) {
      checks.push_back(skip_if_freed_or_damaged(
          "check inode", id.number, check_child(services, id, flag, flagged_directories)));
    }
    CO_TRY(
        co_await run_all(services.volume.get_loop(), std::move(checks), kMaxConcurrentReadCount));
    key = batch.next_key;
  }
  co_return {};
}

}  // namespace

Task<Result<>> flag_ancestors(const NamespaceServices& services, InodeId file) {
  return flag_file_ancestors(services.volume, services.inodes, file);
}

Task<Result<>> flag_ancestors(Volume& volume, InodeCache& inodes, std::span<const InodeId> files) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(files.size());
  for (const InodeId id : files) {
    tasks.push_back(skip_if_freed_or_damaged("flag the directories above inode", id.number,
                                             flag_file_ancestors(volume, inodes, id)));
  }
  return run_all(volume.get_loop(), std::move(tasks), kMaxConcurrentReadCount);
}

Task<Result<>> flag_link_directory(const NamespaceServices& services, RecordNumber directory) {
  return flag_directory(services.volume, services.inodes, directory, kLinkFlag);
}

void DirectoryFlagger::add_name(const Inode& inode, InodeId parent, bool keeps_old_name) {
  const InodeFields& fields = inode.get_fields();
  awaits_adoption_ |= inode.is_directory() && !ignores_adoption_ &&
                      !services_.pending_names.get_adoption_barrier().is_open();
  const RecordNumber old_parent = inode.is_directory() ? fields.parent.number : fields.last_parent;
  if (old_parent == parent.number && fields.link_count > 0) {
    return;
  }
  if (may_have_lost_descendant(fields)) {
    add_directory(parent.number, fields.data_loss);
  }
  if (S_ISREG(fields.mode) && fields.link_count > (keeps_old_name ? 0 : 1)) {
    add_directory(old_parent, kLinkFlag);
  }
}

void DirectoryFlagger::add_directory(RecordNumber number, DataLoss flag) {
  if (number != 0 && number != kRootInode.number && known_flags_.emplace(number, flag).second) {
    pending_flags_.emplace_back(number, flag);
  }
}

Task<Result<>> DirectoryFlagger::flag_directories() {
  if (std::exchange(awaits_adoption_, false)) {
    const Result<> result =
        co_await services_.pending_names.get_adoption_barrier().wait_until_open();
    ignores_adoption_ = !result && result.error().code == kErrorCorrupt;
    if (!ignores_adoption_) {
      CO_TRY(result);
    }
  }
  for (const auto& [number, flag] : std::exchange(pending_flags_, {})) {
    CO_TRY(co_await flag_directory(services_.volume, services_.inodes, number, flag));
  }
  co_return {};
}

bool may_have_lost_descendant(const InodeFields& fields) { return has_flag(fields, kLinkFlag); }

Task<Result<>> check_lost_descendants(const NamespaceServices& services, InodeId directory) {
  const InodeFields root = CO_TRY(co_await services.inodes.read_fields(kRootInode));
  const DataLoss flag = has_flag(root, kLossFlag) ? kLinkFlag : kLossFlag;
  if (const Result<InodeFields> fields = co_await services.inodes.read_fields(directory);
      fields && !has_flag(*fields, flag)) {
    co_return {};
  }
  std::set<InodeId> visited;
  for (std::vector<InodeId> pending{directory}; !pending.empty();) {
    const InodeId id = pending.back();
    pending.pop_back();
    if (visited.insert(id).second) {
      CO_TRY(co_await skip_if_freed_or_damaged("check directory", id.number,
                                               check_children(services, id, flag, pending)));
    }
  }
  co_return {};
}

}  // namespace rollfs
