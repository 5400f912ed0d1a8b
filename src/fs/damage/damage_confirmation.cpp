#include "fs/damage/damage_confirmation.h"

#include "base/log.h"
#include "base/probe.h"

namespace rollfs {
namespace {

// Other nodes write the record home before they give up the lock, and this one at the checkpoint.
Task<Result<LockGuard>> lock_home_inode(const NamespaceServices& services, RecordNumber number) {
  const Volume& volume = services.volume;
  LockGuard guard = CO_TRY(co_await volume.lock(LockType::kInode, number, LockMode::kExclusive));
  CO_TRY(co_await volume.log.checkpoint());
  const Result<Metadata> record = co_await read_home_record(volume, number);
  const std::optional<Metadata> copy = services.inodes.find_record_copy(number, guard);
  if (copy && (record ? record->version < copy->version : is_damage(record.error()))) {
    CO_TRY(
        co_await volume.log.overwrite_sector(volume.superblock.get_record_offset(number), *copy));
    count_probe("fs.inode_restored_from_copy");
    log_warning("restored the damaged inode {} from its copy in memory", number);
  }
  co_return guard;
}

}  // namespace

Task<Result<PartCheck>> confirm_inode_part(const NamespaceServices& services, InodePart part) {
  count_probe("fs.check_repeated_under_lock");
  // The record can become that of a directory at any time before its inode is locked.
  const LockGuard index_guard = CO_TRY(
      co_await services.volume.lock(LockType::kDirectoryIndex, part.number, LockMode::kExclusive));
  const LockGuard inode_guard = CO_TRY(co_await lock_home_inode(services, part.number));
  co_return co_await check_inode_part(services.volume, part);
}

Task<Result<std::optional<Error>>> confirm_listed_inode(const NamespaceServices& services,
                                                        InodeId id) {
  const LockGuard guard = CO_TRY(co_await lock_home_inode(services, id.number));
  const Result<> result = co_await check_listed_inode(services.volume, id);
  if (result) {
    co_return std::nullopt;
  }
  CO_TRY(co_await require_read_failure(services.volume, result.error()));
  co_return add_context(result.error(), "inode").value();
}

Task<Result<std::optional<Error>>> confirm_dangling_entry(const NamespaceServices& services,
                                                          InodeId directory, BucketEntry entry) {
  const Result<LockedDirectory> locked =
      co_await services.directories.lock(directory, LockMode::kProtectedRead);
  Result<LockedBucket> bucket = locked ? make_error(ESTALE) : Failure(locked.error());
  if (locked && !(*locked)->get_fields().is_removed) {
    bucket =
        co_await services.directories.lock_bucket(*locked, entry.hash, LockMode::kProtectedRead);
  }
  if (!bucket && bucket.error().code != ESTALE) {
    CO_TRY(co_await require_read_failure(services.volume, bucket.error()));
  }
  const BucketEntry* const current = bucket ? (*bucket)->find(entry.hash, entry.name) : nullptr;
  if (current == nullptr || *current != entry) {
    co_return std::nullopt;
  }
  co_return co_await confirm_listed_inode(services, entry.inode);
}

}  // namespace rollfs
